package restore_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

func TestAPromotionThatLosesTheRestDoubtsEveryWindowThatTookWrites(t *testing.T) {
	for _, lossless := range []bool{true, false} {
		r, _ := withAnHour(t)
		if r = r.promoteAs(t, lossless); r.isWhole("hours", firstHour) != lossless {
			t.Errorf("the report is %+v", r.report)
		}
	}
}

func TestATableThatMayHaveBegunInTheLostTimeIsNotWholeUntilAVouch(t *testing.T) {
	for _, thenBack := range []bool{false, true} {
		r := newRuin(t)
		r.checkpoint(t)
		backup := r.backUp(t)
		if r = r.promoteAs(t, false); thenBack {
			r = r.restore(t, from(backup))
		}
		r.save(t, at(1))
		if r.rollUp(t, "hours", firstHour); r.isWhole("hours", firstHour) {
			t.Errorf("the hour is whole after %+v", r.report)
		}
		r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Vouch{Vouch: &logpb.Span{MaxTime: firstHour.Max}}})
		if !r.isWhole("hours", firstHour) {
			t.Error("the vouch ends no doubt")
		}
	}
}

func TestNoPassOverTheOldBucketCountsInTheNew(t *testing.T) {
	r := newRuin(t)
	r.run(t, &logpb.Job{Kind: jobs.Sweep}, &logpb.JobResult{Horizon: r.Now.UnixNano()})
	r.checkpoint(t)
	backup := r.backUp(t)
	isSwept := func() bool { return r.State.View().Jobs().SweptBefore(0) != 0 }
	if r = r.restore(t, toTheEnd); !isSwept() {
		t.Error("a restore in the same bucket forgets the pass")
	}
	r.checkpoint(t)
	if r = r.promote(t); isSwept() {
		t.Error("it counts after a promotion")
	}
	if r = r.restore(t, from(backup)); isSwept() {
		t.Error("it counts after going back to before the promotion")
	}
}

// The first restore has deleted the witnesses, which showed that the bucket is no copy.
func TestASecondRestoreAcceptsTheLostObjectsThatTheFirstDid(t *testing.T) {
	r := newRuin(t)
	lost := r.save(t, model.Span{Min: 1, Max: 2})
	r.checkpoint(t)
	r.lose(t, lost.Key)
	r.leaveWitness(t)
	for range 3 {
		plan, err := r.planAt(t, "prod", toTheEnd)
		check(t, err)
		if check(t, plan.Apply(t.Context(), restore.Options{})); len(plan.Lost) != 1 {
			t.Fatalf("the report is %+v", plan.Report)
		}
	}
}

// The sync job that fills the folder has yet to reach the new bucket.
func TestAnOriginalThatAMoveHasLeftBehindIsRememberedForGood(t *testing.T) {
	for _, c := range []struct {
		level level.Level
		moved bool
	}{{level.Newest, false}, {level.Newest, true}, {level.Seven, true}} {
		r, moved := newRuinAt(t, c.level), c.moved
		original, _ := r.adopt(t, "first")
		if r.checkpoint(t); moved {
			r = r.promote(t)
		}
		r.expire(t, original)
		r.collects(t, original)
		gone := &logpb.OriginalsCheck{Checked: 1, Gone: [][]byte{original.ID[:]}}
		r.command(t, &logpb.JobsCommand{Change: &logpb.JobsCommand_Note_{Note: &logpb.JobsCommand_Note{Originals: gone}}})
		work := r.backUp(t).View().Jobs()
		if known := slices.Collect(work.Released()); (len(known) == 1) != moved || len(slices.Collect(work.Kept())) > 0 {
			t.Errorf("after a move (%v) it remembers %v", moved, known)
		}
	}
}

// No vouch is printed for such a table, and an adoption would take it to have lost the rows of its originals.
func TestAPromotionDoubtsNoOldRowOfATableWithNoRollup(t *testing.T) {
	r := newRuin(t)
	r.save(t, at(1))
	r.retain(t, "wind", 1_000_000*hour)
	r.checkpoint(t)
	if r = r.promoteAs(t, false); r.State.View().Jobs().Table("wind").HasLostRows(firstHour) {
		t.Errorf("the report is %+v", r.report)
	}
}

func TestARollupThatAnUndoBringsBackHasTheDoubtOfAPromotion(t *testing.T) {
	r, _ := withAnHour(t)
	mistake := r.byMistake().drop(t, "hours")
	if r = r.promoteAs(t, false).undo(t, mistake); r.counted("hours") != 1 || r.isWhole("hours", firstHour) {
		t.Errorf("the hour is counted %d times, after %+v", r.counted("hours"), r.report)
	}
}

func TestAPromotionAtLevel7CondemnsTheCarriedOriginalsThatNoFileNeeds(t *testing.T) {
	r := newRuinAt(t, level.Seven)
	live, _ := r.adopt(t, "first")
	erased := model.File{Key: model.CarriedPrefix + r.ID().String()}
	for _, key := range []string{bucket.CarriedKey(live.Key), erased.Key} {
		must(r.store.Create(t.Context(), key, []byte("rows")))
	}
	r.checkpoint(t)
	r = r.promote(t)
	r.releaseSweep(t)
	r.run(t, &logpb.Job{Kind: jobs.Sweep}, &logpb.JobResult{Horizon: r.Now.UnixNano()})
	if work := r.State.View().Jobs(); work.SweptBefore(work.Collected()) != 0 {
		t.Error("a pass counts while the erased original is there")
	}
	r.collects(t, erased)
}

func TestAPromotionDoubtsTheWindowOfALostForecast(t *testing.T) {
	r := newRuin(t)
	r.setRollup(t, "hours")
	ahead := func(hours int64) model.Span { return spans.Window(r.Now.UnixNano()+hours*hour, hour) }
	known, lost, beyond := ahead(24), ahead(30), ahead(60)
	r.save(t, at(known.Min))
	r.checkpoint(t)
	r = r.promoteAs(t, false)
	r.Pass(100 * time.Hour)
	if r.isWhole("hours", lost) || !r.isWhole("hours", beyond) {
		t.Errorf("the hour of the next forecast is whole: %v, and one far beyond it: %v", r.isWhole("hours", lost), r.isWhole("hours", beyond))
	}
}

func TestTheVouchOfAPromotionEndsNoOlderDoubt(t *testing.T) {
	r := newRuin(t)
	r.save(t, at(1))
	r.save(t, at(hour))
	r.rollUp(t, "hours", firstHour)
	r.land(t, "hours", secondHour)
	r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_LeftBehind{LeftBehind: &logpb.Span{MinTime: 5, MaxTime: 5}}})
	plan := r.planPromotion(t, false)
	r = r.apply(t, plan, restore.Options{})
	for _, rows := range plan.InDoubt() {
		r.order(t, &logpb.Order{Table: rows.Table, Action: &logpb.Order_Vouch{Vouch: &logpb.Span{MinTime: rows.From.UnixNano(), MaxTime: rows.To.UnixNano()}}})
	}
	if r.isWhole("hours", firstHour) || !r.isWhole("hours", secondHour) {
		t.Errorf("only the first hour lacks points, and it advises %v", plan.InDoubt())
	}
}

// The later backup has the file, and both the source and the last state lack it.
func TestGoingBackPastAMoveAtLevel7CondemnsNoCarriedOriginalOfALaterBackup(t *testing.T) {
	r := newRuinAt(t, level.Seven)
	other, _ := r.adopt(t, "other")
	r.Commit(nil, []model.File{other})
	r.checkpoint(t)
	before := r.backUp(t)
	held, _ := r.adopt(t, "first")
	carried := bucket.CarriedKey(held.Key)
	must(r.store.Create(t.Context(), carried, []byte("rows")))
	r.hold(t, "later")
	r.Commit(nil, []model.File{held})
	r = r.promote(t).restore(t, from(before))
	if dead, _ := r.State.View().Jobs().DeadKeys(); slices.Contains(slices.Collect(dead), carried) {
		t.Error("it is condemned")
	}
}
