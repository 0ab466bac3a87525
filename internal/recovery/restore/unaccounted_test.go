package restore_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// lostUnwitnessed loses the segment with a late point of a window that was rolled up.
func lostUnwitnessed(t *testing.T) (ruin, model.File) {
	r := newRuin(t)
	r.save(t, at(0))
	r.rollUp(t, "hours", firstHour)
	r.checkpoint(t)
	r.leaveWitness(t)
	late := r.save(t, at(1))
	r.archive(t)
	r.lose(t, r.chain().Key(2))
	return r, late
}

func TestARestoreNoticesTheLossOfASegmentThatNoWitnessHasSeen(t *testing.T) {
	r, late := lostUnwitnessed(t)
	plan := must(r.planAt(t, "prod", toTheEnd))
	if plan.EveryPoint || len(plan.Unaccounted) != 1 || plan.Unaccounted[0].Key != late.Key {
		t.Errorf("it must name %s, and not claim every point: %+v", late.Key, plan.Report)
	}
}

func TestTheOutputsOfJobsCastNoDoubtOnTheArchivesEnd(t *testing.T) {
	r := newRuin(t)
	r.save(t, at(0))
	r.checkpoint(t)
	r.rollUp(t, "landed", firstHour)
	r.setRollup(t, "open")
	work := r.State.View().Jobs()
	job := work.NewRollupJob(work.Table("open").Rollup, firstHour, model.Striping{})
	job.Outputs = []string{r.upload(t, "open", at(0)).Key}
	r.open(t, job)
	if plan := must(r.plan(t, toTheEnd)); !plan.EveryPoint {
		t.Errorf("it doubts %+v", plan.Unaccounted)
	}
}

func TestTheOutputOfAJobThatNeverLandedCastsNoDoubtOnTheArchivesEnd(t *testing.T) {
	r := newRuin(t)
	r.save(t, at(0))
	r.checkpoint(t)
	r.setRollup(t, "hours")
	work := r.State.View().Jobs()
	job := work.NewRollupJob(work.Table("hours").Rollup, firstHour, model.Striping{})
	job.Outputs = []string{r.upload(t, "hours", at(0)).Key}
	r.open(t, job)
	r.command(t, &logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Id: job.Id}}})
	uncommitted := r.upload(t, "wind", at(1))
	plan := must(r.plan(t, toTheEnd))
	if len(plan.Unaccounted) != 1 || plan.Unaccounted[0].Key != uncommitted.Key {
		t.Errorf("it must name only %s, and names %+v", uncommitted.Key, plan.Unaccounted)
	}
}

func TestADeleteOutlivesTheLossOfASegmentThatNoWitnessHasSeen(t *testing.T) {
	r := newRuin(t)
	r.save(t, at(1))
	r.checkpoint(t)
	r.leaveWitness(t)
	erasure := r.erase(t, "wind", firstHour)
	r.archive(t)
	r.leaveReceipt(t, erasure)
	r.lose(t, r.chain().Key(2))
	_, err := r.planAt(t, "prod", toTheEnd)
	good := refusal[*past.BrokenError](t, err).Good
	r.apply(t, must(r.planAt(t, "prod", restore.Request{To: good})), restore.Options{}).shows(t)
}
