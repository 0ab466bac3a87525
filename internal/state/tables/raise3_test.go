package tables_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// rolledUpAtLevel2 returns a planner whose raw table is rolled up by minute, and a past hour of
// which the first minute has landed.
func rolledUpAtLevel2(t *testing.T) (*planner, model.Span) {
	p := plannerAt(t, level.Two)
	hour := spans.Window(p.Now.Add(-3*day).UnixNano(), int64(time.Hour))
	p.must(p.rollUp("raw", "minutes", time.Minute))
	p.add("raw", minute(hour, 0))
	p.land("minutes")
	return p, hour
}

func (p *planner) raise() {
	p.t.Helper()
	p.must(p.Apply(state.EncodeRaise(level.Three)).Err())
	p.must(p.jobs().Verify())
}

func (p *planner) clearRollup(table string) {
	p.must(p.order(&logpb.Order{Table: table, Action: &logpb.Order_Clear{Clear: jobs.Rollup}}))
}

func (p *planner) deleteShard(table, shard string) error {
	all := model.AllTime()
	return p.order(&logpb.Order{Table: table, Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{
		Id: p.ID().Bytes(), MinTime: all.Min, MaxTime: all.Max, Shard: &shard,
	}}})
}

func (p *planner) isWhole(table string, span model.Span) bool {
	until, _ := p.jobs().WholeUntil(table, span, p.Now.UnixNano())
	return until > span.Max
}

func TestRaisingTheLevelKeepsWhatWasKnownOfEachRollup(t *testing.T) {
	p := plannerAt(t, level.Two)
	hour := spans.Window(p.Now.Add(-3*day).UnixNano(), int64(time.Hour))
	p.must(p.rollUp("raw", "replaced", time.Minute))
	p.add("raw", minute(hour, 0))
	p.land("replaced")
	p.must(p.rollUp("raw", "minutes", time.Minute))
	p.land("minutes")
	p.expire("raw", day)
	waiting := p.add("raw", p.minuteAgo(time.Hour))
	p.raise()

	p.equal("due", p.due("minutes"), []model.Span{waiting.Span})
	p.must(p.retain("raw", 30*day))
	p.refused(p.write("raw", minute(hour, 0)), model.Precondition, "frozen")
	p.must(p.erase("raw", hour, 0))
	for _, table := range []string{"minutes", "replaced"} {
		p.equal("pending in "+table, len(p.files(table, hour)[0].PendingDeletes), 1)
	}
}

func TestATargetThatHoldsRawRowsIsNamedUntilTheyAreDeleted(t *testing.T) {
	p, hour := rolledUpAtLevel2(t)
	p.add("minutes", minute(hour, 5))
	p.raise()
	p.equal("mixed", p.jobs().Mixed(), "[minutes]")
	p.refused(p.deleteShard("minutes", model.RollupShard), model.Precondition, "delete from")
	p.must(p.deleteShard("minutes", "0"))
	p.purge("minutes")
	p.equal("mixed, and files", []int{len(p.jobs().Mixed()), len(p.files("minutes", hour))}, []int{0, 1})
}

func TestARawTableThatWasOnceATargetGoesOnTakingWrites(t *testing.T) {
	for _, cleaned := range []bool{false, true} {
		p, hour := rolledUpAtLevel2(t)
		p.add("minutes", minute(hour, 5))
		if p.clearRollup("raw"); cleaned {
			p.Commit(nil, p.files("minutes", minute(hour, 0)))
		}
		p.raise()
		p.must(p.write("minutes", minute(hour, 6)))
		p.equal("mixed", p.jobs().IsMixed("minutes"), !cleaned)
		p.must(p.deleteShard("minutes", model.RollupShard))
		p.purge("minutes")
		p.equal("mixed, and files", []int{len(p.jobs().Mixed()), len(p.files("minutes", hour))}, []int{0, 2})
	}
}

func TestWindowsThatExpiredWhileARollupWasClearedAreNotCalledWhole(t *testing.T) {
	p, hour := rolledUpAtLevel2(t)
	p.clearRollup("raw")
	p.add("raw", minute(hour, 1))
	p.expire("raw", day)
	p.raise()
	p.must(p.rollUp("raw", "minutes", time.Minute))
	p.land("minutes")
	p.equal("whole", p.isWhole("minutes", minute(hour, 1)), false)
}

func TestWindowsThatLackAnUncountedFileAreNotCalledWhole(t *testing.T) {
	for _, expiredAgain := range []bool{false, true} {
		p, hour := rolledUpAtLevel2(t)
		p.add("raw", minute(hour, 2))
		p.land("minutes")
		p.expire("raw", day)
		p.must(p.retain("raw", 30*day))
		if p.add("raw", minute(hour, 1)); expiredAgain {
			p.expire("raw", day)
		}
		p.raise()
		p.equal("whole", []bool{p.isWhole("minutes", minute(hour, 0)), p.isWhole("minutes", minute(hour, 1))}, []bool{!expiredAgain, false})
	}
}

func TestADeleteFromBeforeTheFinishWaitsForItsRollups(t *testing.T) {
	p, hour := rolledUpAtLevel2(t)
	p.must(p.rollUp("minutes", "hours", time.Hour))
	p.land("hours")
	p.must(p.erase("raw", hour, 0))
	p.raise()
	p.purge("raw")
	for _, table := range []string{"minutes", "hours"} {
		open := p.jobs().OpenErasures()
		if len(open) != 1 || p.jobs().WaitsFor(open[0]) != table {
			t.Fatalf("the delete does not wait for %s: %v", table, open)
		}
		p.land(table)
	}
	p.equal("open", len(p.jobs().OpenErasures()), 0)
}

func TestADeleteFromBeforeTheFinishSaysWhichRollupsKeepItsRows(t *testing.T) {
	p, hour := rolledUpAtLevel2(t)
	p.must(p.rollUp("minutes", "hours", time.Hour))
	p.land("hours")
	p.expire("raw", day)
	p.must(p.erase("raw", hour, 0))
	p.raise()
	parts := p.jobs().OpenErasures()[0].Parts
	p.equal("kept", []bool{parts[0].Kept, parts[1].Kept, parts[2].Kept}, []bool{false, true, true})
	p.equal("pending", len(p.files("minutes", hour)[0].PendingDeletes), 0)
}

func TestARollupThatWasOpenAtTheFinishCannotLand(t *testing.T) {
	p, hour := rolledUpAtLevel2(t)
	p.add("raw", minute(hour, 1))
	job := p.open(p.job(jobs.Rollup, "raw", minute(hour, 1)))
	p.raise()
	p.refused(p.end(job, &logpb.JobResult{ReadIndex: job.Index, InputIndex: job.InputIndex}), model.Conflict, "has changed")
	p.must(p.end(job, nil))
	p.equal("due", p.due("minutes"), []model.Span{minute(hour, 1)})
}

func TestARollupThatWasClearedAfterARestoreIsNotMadeAgainFromWhatIsLeft(t *testing.T) {
	p, hour := rolledUpAtLevel2(t)
	p.restore(p.files("raw", hour)...)
	p.clearRollup("raw")
	p.raise()
	p.must(p.rollUp("raw", "minutes", time.Minute))
	p.land("minutes")
	p.equal("files", len(p.files("minutes", hour)), 1)
}

func TestAMixedTableIsNotTakenForAnOlderCopyOfARollup(t *testing.T) {
	for _, rawAt := range []int{-5, 5} {
		p, hour := rolledUpAtLevel2(t)
		p.clearRollup("raw")
		p.add("minutes", model.Span{Min: hour.Min + int64(rawAt)*int64(time.Minute), Max: hour.Max})
		p.raise()
		p.equal("mixed", p.jobs().IsMixed("minutes"), true)
		p.must(p.jobs().CheckWindowsKnown("minutes", p.State.View()))
	}
}
