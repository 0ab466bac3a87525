package tables_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

func (p *planner) coverage(table string) model.Coverage {
	return p.State.View().Coverage(table, model.AllTime())
}

func (p *planner) raiseToSix() { p.must(p.Apply(state.EncodeRaise(level.Six)).Err()) }

// beforeOrAtSix gives a test a chain that has counted the first minute of an hour.
func beforeOrAtSix(t *testing.T, test func(p *planner, hour model.Span)) {
	for _, at := range []level.Level{level.Five, level.Six} {
		p := plannerAt(t, at)
		hour := spans.Window(p.Now.Add(-3*day).UnixNano(), int64(time.Hour))
		p.must(p.rollUp("raw", "minutes", time.Minute))
		p.must(p.rollUp("minutes", "hours", time.Hour))
		p.add("raw", minute(hour, 0))
		p.land("minutes", "hours")
		test(p, hour)
	}
}

func TestAKeptWindowIsSurplusUntilItIsVouchedFor(t *testing.T) {
	beforeOrAtSix(t, func(p *planner, hour model.Span) {
		p.expire("raw", day)
		p.must(p.erase("raw", model.Span{Min: hour.Min, Max: hour.Min + 5}, logpb.RowDelete_CUT_KEEP))
		p.land("hours")
		p.raiseToSix()
		p.equal("minutes", p.coverage("minutes").Surplus, []model.Span{minute(hour, 0)})
		p.equal("hours", p.coverage("hours").Surplus, []model.Span{hour})
		p.must(p.vouch("raw", hour))
		p.equal("after the vouch", len(p.coverage("minutes").Surplus)+len(p.coverage("hours").Surplus), 0)
	})
}

func TestAWindowStaysDroppedUntilItCountsANewPoint(t *testing.T) {
	beforeOrAtSix(t, func(p *planner, hour model.Span) {
		p.clearRollup("raw")
		p.must(p.drop("raw"))
		p.raiseToSix()
		p.equal("hours", p.coverage("hours").Dropped, []model.Span{hour})
		p.must(p.rollUp("raw", "minutes", time.Minute))
		p.add("raw", minute(hour, 59))
		p.land("minutes", "hours")
		p.equal("minutes", p.coverage("minutes").Dropped, []model.Span{{Min: hour.Min, Max: minute(hour, 58).Max}})
		p.equal("hours that have only dropped points", len(p.coverage("hours").Dropped), 0)
		p.equal("hours that have some", p.coverage("hours").Surplus, []model.Span{hour})
	})
}

func TestAWindowThatADeleteBelowLevel3MissedIsSurplus(t *testing.T) {
	p, hour := rolledUpAtLevel2(t)
	p.expire("raw", day)
	p.must(p.erase("raw", hour, 0))
	p.raiseToSix()
	if coverage := p.coverage("minutes"); len(coverage.Surplus) != 1 || !coverage.Surplus[0].Covers(minute(hour, 0)) {
		t.Errorf("got %+v", coverage)
	}
}

func TestAWindowIsWholeThoughARetentionOnceWentPastIt(t *testing.T) {
	beforeOrAtSix(t, func(p *planner, hour model.Span) {
		p.expire("minutes", day)
		p.must(p.order(&logpb.Order{Table: "minutes", Action: &logpb.Order_Clear{Clear: jobs.Retention}}))
		older := minute(hour, -600)
		p.add("raw", older)
		p.land("minutes", "hours")
		p.equal("whole", p.State.View().Coverage("minutes", older).Whole, []model.Span{older})
	})
}

func TestTheRaiseRecallsADropThoughItsRollupWasSetAgainAndRowsHaveExpired(t *testing.T) {
	beforeOrAtSix(t, func(p *planner, hour model.Span) {
		p.clearRollup("raw")
		p.must(p.drop("raw"))
		p.purge("raw")
		p.must(p.rollUp("raw", "minutes", time.Minute))
		p.add("raw", minute(hour, 90))
		p.land("minutes", "hours")
		p.expire("raw", day)
		p.raiseToSix()
		p.equal("minutes", p.coverage("minutes").Surplus, []model.Span{minute(hour, 0)})
	})
}

// dropAndLoadAgain is for level 5. The rollup counts the first minute of an hour from before the drop, if it is set by then.
func dropAndLoadAgain(t *testing.T, setBefore bool) (*planner, model.Span) {
	p := plannerAt(t, level.Five)
	hour := spans.Window(p.Now.Add(-3*day).UnixNano(), int64(time.Hour))
	if p.add("raw", minute(hour, 0)); setBefore {
		p.must(p.rollUp("raw", "minutes", time.Minute))
		p.land("minutes")
		p.clearRollup("raw")
	}
	p.must(p.drop("raw"))
	p.purge("raw")
	p.must(p.rollUp("raw", "minutes", time.Minute))
	p.add("raw", minute(hour, 90))
	p.land("minutes")
	p.expire("raw", day)
	return p, hour
}

func TestTheRaiseRecallsADropThoughItsRollupsFileWasRewritten(t *testing.T) {
	p, hour := dropAndLoadAgain(t, true)
	p.must(p.erase("raw", minute(hour, 0), 0))
	old, job := p.files("minutes", minute(hour, 0))[0], p.job(jobs.Delete, "minutes", minute(hour, 0))
	job.Shard, job.Outputs = old.Shard, []string{"minutes/" + p.ID().String()}
	output := &logpb.JobResult_Output{Key: job.Outputs[0], Shard: old.Shard, MinTime: old.Span.Min, MaxTime: old.Span.Max, Rows: 1, Bytes: 1}
	p.must(p.end(p.open(job), &logpb.JobResult{ReadIndex: p.index(), Rewritten: []*logpb.JobResult_Input{jobs.InputOf(old)}, Outputs: []*logpb.JobResult_Output{output}}))
	p.raiseToSix()
	p.equal("minutes", p.coverage("minutes").Surplus, []model.Span{minute(hour, 0)})
}

func TestTheRaiseDoubtsNoRollupThatWasFirstSetAfterADrop(t *testing.T) {
	need.Long(t)
	p, _ := dropAndLoadAgain(t, false)
	p.forgetRuns()
	p.raiseToSix()
	p.equal("surplus windows", len(p.coverage("minutes").Surplus), 0)
}

func TestTheRaiseRecallsAWriteThatAClearedRollupMissed(t *testing.T) {
	for _, at := range []level.Level{level.Five, level.Six} {
		p := plannerAt(t, at)
		hour := spans.Window(p.Now.Add(-3*day).UnixNano(), int64(time.Hour))
		p.must(p.rollUp("raw", "minutes", time.Minute))
		p.add("raw", minute(hour, 0))
		p.add("raw", minute(hour, 5))
		p.land("minutes")
		p.clearRollup("raw")
		p.add("raw", minute(hour, 5))
		p.expire("raw", day)
		p.raiseToSix()
		p.equal("minutes", p.coverage("minutes").Surplus, []model.Span{minute(hour, 5)})
	}
}

func TestTheRaiseRecallsADropWhosePointsRemainOnlyInTheUpperRollup(t *testing.T) {
	beforeOrAtSix(t, func(p *planner, hour model.Span) {
		p.clearRollup("raw")
		p.must(p.drop("raw"))
		p.purge("raw")
		p.must(p.rollUp("raw", "minutes", time.Minute))
		p.add("raw", minute(hour, 90))
		p.land("minutes", "hours")
		p.expire("raw", day)
		p.expire("minutes", day)
		p.raiseToSix()
		if surplus := p.coverage("hours").Surplus; len(surplus) == 0 || !surplus[0].Covers(hour) {
			t.Errorf("got %v", surplus)
		}
	})
}

func TestTheRaiseDoubtsNoRollupThatWasDroppedWithItsTable(t *testing.T) {
	beforeOrAtSix(t, func(p *planner, hour model.Span) {
		for _, table := range []string{"hours", "minutes", "raw"} {
			p.must(p.drop(table))
			p.purge(table)
		}
		p.must(p.rollUp("raw", "minutes", time.Minute))
		p.must(p.rollUp("minutes", "hours", time.Hour))
		p.add("raw", minute(hour, 0))
		p.land("minutes", "hours")
		p.expire("raw", day)
		p.expire("minutes", day)
		p.raiseToSix()
		p.equal("surplus windows", len(p.coverage("hours").Surplus), 0)
	})
}

func TestTheRaiseRecallsAMissedWriteWhoseWindowRemainsOnlyInTheUpperRollup(t *testing.T) {
	beforeOrAtSix(t, func(p *planner, hour model.Span) {
		p.clearRollup("raw")
		p.add("raw", minute(hour, 0))
		p.expire("raw", day)
		p.expire("minutes", day)
		p.raiseToSix()
		p.equal("hours", p.coverage("hours").Surplus, []model.Span{hour})
	})
}

func TestTheRaiseDoubtsNoUpperWindowThatAClearedRollupHadFinished(t *testing.T) {
	beforeOrAtSix(t, func(p *planner, hour model.Span) {
		p.clearRollup("raw")
		p.add("raw", minute(hour, 90))
		p.expire("raw", day)
		p.expire("minutes", day)
		p.raiseToSix()
		for _, surplus := range p.coverage("hours").Surplus {
			p.equal("the finished hour is surplus", surplus.Overlaps(hour), false)
		}
	})
}

func TestTheRaiseKnowsTheWindowsOfADropThoughTheRollupWasSetAgain(t *testing.T) {
	var wrong error
	beforeOrAtSix(t, func(p *planner, hour model.Span) {
		recorded := p.State.View().Level() == level.Six
		p.clearRollup("raw")
		p.must(p.drop("raw"))
		p.purge("raw")
		p.add("raw", minute(hour, 90))
		p.must(p.rollUp("raw", "minutes", time.Minute))
		p.land("minutes", "hours")
		p.expire("raw", day)
		p.raiseToSix()
		c := p.coverage("minutes")
		p.equal("some are surplus", len(c.Surplus) > 0, true)
		if recorded {
			p.equal("some are dropped", len(c.Dropped) > 0, true)
		} else if len(c.Dropped) == 0 {
			wrong = errors.New("the old windows are only in doubt, so queries of their time are refused")
		}
	})
	known.Bug(t, wrong, "only in doubt")
}
