package tables_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// finishUpgrade converts the state and raises it to level 7. It returns what the finish advises to vouch for.
func (p *planner) finishUpgrade() map[string][]model.Span {
	p.raiseToSix()
	p.must(p.Apply(state.EncodeRaise(level.Seven)).Err())
	p.must(p.jobs().Verify())
	vouchable := map[string][]model.Span{}
	for table := range p.jobs().Tables() {
		if parts := slices.Collect(table.Vouchable()); len(parts) > 0 {
			vouchable[table.Name] = parts
		}
	}
	return vouchable
}

func (p *planner) vouchAll(vouchable map[string][]model.Span) {
	for table, parts := range vouchable {
		for _, span := range parts {
			p.must(p.vouch(table, span))
		}
	}
}

// withTwoWindows has counted two minutes of an hour.
func withTwoWindows(t *testing.T, at level.Level) (p *planner, first, second model.Span) {
	p = plannerAt(t, at)
	hour := spans.Window(p.Now.Add(-3*day).UnixNano(), int64(time.Hour))
	p.must(p.rollUp("raw", "minutes", time.Minute))
	p.add("raw", minute(hour, 0))
	p.add("raw", minute(hour, 5))
	p.land("minutes")
	return p, minute(hour, 0), minute(hour, 5)
}

func TestTheRaiseRecallsAMissedWriteThoughTheClearIsForgotten(t *testing.T) {
	p, corrected, _ := withTwoWindows(t, level.Five)
	p.clearRollup("raw")
	p.add("raw", corrected)
	p.expire("raw", day)
	p.must(p.rollUp("raw", "minutes", time.Minute))
	p.forgetOrders()
	vouchable := p.finishUpgrade()
	p.equal("surplus", p.coverage("minutes").Surplus, []model.Span{corrected})
	p.vouchAll(vouchable)
	p.equal("surplus windows after the vouch", len(p.coverage("minutes").Surplus), 0)
}

func TestAKeptWindowIsSurplusThoughItsDeleteIsForgotten(t *testing.T) {
	need.Long(t)
	p, kept, _ := withTwoWindows(t, level.Five)
	p.expire("raw", day)
	p.must(p.erase("raw", model.Span{Min: kept.Min, Max: kept.Min + 5}, logpb.RowDelete_CUT_KEEP))
	p.purge("raw")
	for p.jobs().ForgottenErasures() == 0 {
		p.must(p.erase("other", kept, 0))
		p.purge("other")
	}
	p.raiseToSix()
	p.equal("surplus windows that level 6 recalls", len(p.coverage("minutes").Surplus), 0)
	p.finishUpgrade()
	p.equal("parts that may stand in for the raw table", len(p.State.View().Coverage("minutes", kept).Whole), 0)
}

func TestTheRaiseDoubtsNoWindowOfAClusterThatRemembersItsOldOrders(t *testing.T) {
	for _, at := range []level.Level{level.Five, level.Six} {
		p, lost, _ := withTwoWindows(t, at)
		p.expire("raw", day)
		p.raiseToSix()
		p.leave("raw", lost)
		p.forgetOrders()
		p.equal("tables to vouch for", len(p.finishUpgrade()), 0)
		p.equal("surplus windows", len(p.coverage("minutes").Surplus), 0)
	}
}

func (p *planner) textsUnknown(table string, span model.Span) bool {
	return p.State.View().Coverage(table, span).TextsUnknown
}

func TestTheStringsOfOldWindowsAreUnknownUntilTheyAreVouchedFor(t *testing.T) {
	p, first, second := withTwoWindows(t, level.Two)
	vouchable := p.finishUpgrade()
	p.must(p.rollUp("minutes", "hours", time.Hour))
	p.must(p.rollUp("backfill", "backfill_minutes", time.Minute))
	p.add("backfill", first)
	p.land("hours", "backfill_minutes")
	for table, want := range map[string]bool{"raw": true, "minutes": true, "hours": true, "backfill": false, "backfill_minutes": false} {
		p.equal("those of "+table, p.textsUnknown(table, first), want)
	}
	p.equal("those of a later time", p.textsUnknown("raw", p.minuteAgo(-time.Hour)), false)

	p.must(p.vouch("raw", first))
	p.equal("after a vouch for one window", []bool{p.textsUnknown("minutes", first), p.textsUnknown("minutes", second)}, []bool{false, true})
	p.vouchAll(vouchable)
	p.equal("after the advised vouch", p.textsUnknown("hours", model.AllTime()), false)

	p.Commit([]model.File{p.File("copy", model.RollupShard, first)}, nil)
	p.equal("those of a later copy from a backup", p.textsUnknown("copy", first), true)
}

func TestNoStringIsUnknownInAClusterThatBeganAtLevel3(t *testing.T) {
	p, first, _ := withTwoWindows(t, level.Three)
	p.equal("tables to vouch for", len(p.finishUpgrade()), 0)
	p.equal("unknown", p.textsUnknown("minutes", first), false)
}

func TestTheAdvisedVouchPassesNoWindowThatIsKnownToCountDeletedPoints(t *testing.T) {
	p, kept, other := withTwoWindows(t, level.Two)
	p.raiseToSix()
	p.expire("raw", day)
	p.must(p.erase("raw", model.Span{Min: kept.Min, Max: kept.Min + 5}, logpb.RowDelete_CUT_KEEP))
	p.vouchAll(p.finishUpgrade())
	p.equal("surplus", p.coverage("minutes").Surplus, []model.Span{kept})
	p.equal("unknown strings elsewhere", p.textsUnknown("minutes", other), false)
}
