package tables_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// byEitherWay gives a test a finish that comes straight from level 2, and one that an earlier finish has prepared.
func byEitherWay(t *testing.T, test func(t *testing.T, finish func(*planner))) {
	t.Run("straight", func(t *testing.T) { test(t, (*planner).raiseToFour) })
	t.Run("by level 3", func(t *testing.T) {
		test(t, func(p *planner) {
			p.raise()
			p.Pass(time.Second)
			p.raiseToFour()
		})
	})
}

func (p *planner) raiseToFour() {
	p.t.Helper()
	p.must(p.Apply(state.EncodeRaise(level.Four)).Err())
	p.must(p.jobs().Verify())
}

func TestAClearedRollupKeepsTheRowsWhoseSourceWasEmptiedAtLevel2(t *testing.T) {
	byEitherWay(t, func(t *testing.T, finish func(*planner)) {
		for name, empty := range map[string]func(*planner, model.Span){
			"by a client": func(p *planner, hour model.Span) { p.Commit(nil, p.files("raw", hour)) },
			"by a delete of a part of the window": func(p *planner, hour model.Span) {
				p.must(p.delete("raw", model.Span{Min: hour.Min, Max: hour.Min + 5}))
			},
		} {
			p, hour := rolledUpAtLevel2(t)
			p.clearRollup("raw")
			empty(p, hour)
			p.add("raw", minute(hour, 5))
			finish(p)
			p.must(p.rollUp("raw", "minutes", time.Minute))
			p.equal("due, "+name, p.jobs().Table("minutes").Rollup.InputIndex(minute(hour, 0)), 0)
			p.land("minutes")
			p.equal("files, "+name, len(p.files("minutes", hour)), 2)
		}
	})
}

func TestAnEmptyTableStaysATargetOnlyIfItsRollupsCountTheSource(t *testing.T) {
	byEitherWay(t, func(t *testing.T, finish func(*planner)) {
		for _, slip := range []bool{true, false} {
			p := plannerAt(t, level.Two)
			hour := spans.Window(p.Now.Add(-3*day).UnixNano(), int64(time.Hour))
			p.must(p.rollUp("wind", "solar", time.Minute))
			if !slip {
				p.add("wind", minute(hour, 0))
				p.land("solar")
			}
			if p.clearRollup("wind"); slip {
				p.add("solar", minute(hour, 0))
			}
			p.must(p.rollUp("solar", "hours", time.Hour))
			p.land("hours")
			p.expire("solar", day)
			finish(p)
			p.must(p.delete("wind", hour))
			p.equal("takes a point, and is spared", []bool{p.write("solar", p.minuteAgo(0)) == nil, len(p.files("hours", hour)[0].PendingDeletes) == 0}, []bool{slip, slip})
		}
	})
}

func TestTheFinishLeavesThePresentWindowOpen(t *testing.T) {
	byEitherWay(t, func(t *testing.T, finish func(*planner)) {
		p := plannerAt(t, level.Two)
		today := spans.Window(p.Now.UnixNano()+int64(day), int64(day))
		p.Pass(time.Unix(0, today.Min).Add(3 * time.Hour).Sub(p.Now))
		p.must(p.rollUp("raw", "days", day))
		p.add("raw", p.minuteAgo(2*day))
		p.land("days")
		p.clearRollup("raw")
		p.add("raw", p.minuteAgo(2*time.Hour))
		p.add("raw", p.minuteAgo(0))
		p.equal("expired", p.expire("raw", time.Hour), 2)
		finish(p)
		p.must(p.rollUp("raw", "days", day))
		p.must(p.write("raw", p.minuteAgo(0)))
		p.Pass(day)
		p.land("days")
		p.equal("has a row, and is whole", []bool{len(p.files("days", today)) == 1, p.isWhole("days", today)}, []bool{true, false})
	})
}

func TestTheFinishVouchesForFrozenWindowsOnlyIfTheRollupCameBeforeTheirExpiry(t *testing.T) {
	byEitherWay(t, func(t *testing.T, finish func(*planner)) {
		for name, c := range map[string]struct {
			before func(*planner)
			whole  bool
		}{
			"it did": {func(*planner) {}, true},
			"it came after a retention that had taken nothing": {func(p *planner) { p.must(p.retain("raw", 30*day)) }, true},
			"it began when a part had expired": {func(p *planner) {
				p.expire("raw", 3*day)
			}, false},
			"it was cleared when a part expired": {func(p *planner) {
				p.must(p.rollUp("raw", "days", day))
				p.clearRollup("raw")
				p.expire("raw", 3*day)
			}, false},
		} {
			p := plannerAt(t, level.Two)
			today := spans.Window(p.Now.UnixNano()+int64(day), int64(day))
			p.Pass(time.Unix(0, today.Min).Add(12 * time.Hour).Sub(p.Now))
			old := spans.Window(p.add("raw", p.minuteAgo(3*day+time.Hour)).Span.Min, int64(day))
			p.add("raw", p.minuteAgo(3*day-time.Hour))
			c.before(p)
			p.must(p.rollUp("raw", "days", day))
			p.Pass(day)
			next := spans.Window(p.add("raw", p.minuteAgo(0)).Span.Min, int64(day))
			p.Pass(3 * day)
			p.land("days")
			p.expire("raw", day)
			finish(p)
			p.equal(name, []bool{p.isWhole("days", old), p.isWhole("days", next)}, []bool{c.whole, true})
		}
	})
}

// Level 3 keeps no trace of the backfill once that has expired too.
func TestTheFinishDoesNotVouchForAWindowThatLevel3FrozeOverABackfill(t *testing.T) {
	for name, forget := range map[string]func(*planner){"all is remembered": func(*planner) {}, "the orders are forgotten": (*planner).forgetOrders} {
		p, hour := rolledUpAtLevel2(t)
		earlier := spans.Window(hour.Min-1, int64(time.Hour))
		p.clearRollup("raw")
		p.add("raw", minute(earlier, 0))
		p.expire("raw", day)
		p.must(p.retain("raw", 30*day))
		p.add("raw", minute(earlier, 1))
		p.raise()
		p.must(p.rollUp("raw", "minutes", time.Minute))
		p.equal("expired", p.expire("raw", day), 1)
		forget(p)
		p.raiseToFour()
		p.equal(name, p.isWhole("minutes", minute(earlier, 1)), false)
	}
}

func TestTheFinishVouchesForNoPastOfARestoredCluster(t *testing.T) {
	p := plannerAt(t, level.Three)
	p.must(p.rollUp("raw", "minutes", time.Minute))
	past := p.add("raw", p.minuteAgo(time.Hour)).Span
	p.land("minutes")
	p.restore()
	p.raiseToFour()
	from := p.jobs().WholeFrom(p.jobs().Table("minutes").Rollup, p.State.View(), p.State.View().Clock().Wall)
	p.equal("where the policy stops", from, spans.Window(past.Min, int64(time.Minute)).Min)
	p.Pass(time.Hour)
	p.equal("whole", []bool{p.isWhole("minutes", past), p.isWhole("minutes", p.minuteAgo(5*time.Minute))}, []bool{false, true})
}

func TestTheFinishDoesNotVouchForWindowsThatAnOldDeleteMissed(t *testing.T) {
	for name, c := range map[string]struct{ frozen, repeated, whole bool }{
		"it reached the window": {false, false, true}, "the window was frozen": {true, false, false}, "it was repeated": {true, true, true},
	} {
		p, hour := rolledUpAtLevel2(t)
		if c.frozen {
			p.expire("raw", day)
		}
		p.must(p.erase("raw", hour, 0))
		p.land("minutes")
		p.expire("raw", day)
		if p.raise(); c.repeated {
			p.must(p.erase("raw", hour, 0))
		}
		p.raiseToFour()
		p.equal(name, p.isWhole("minutes", hour), c.whole)
	}
}

// forgetRuns and forgetOrders push out all that have been.
func (p *planner) forgetRuns() {
	p.must(p.retain("other", day))
	for last := p.jobs().ForgottenRuns() + 10; p.jobs().ForgottenRuns() < last; {
		p.must(p.end(p.open(p.job(jobs.Retention, "other", p.minuteAgo(3*day))), dropping()))
	}
}

func (p *planner) forgetOrders() {
	all, _ := p.jobs().OrderCount()
	for forgotten := uint64(0); forgotten < all; _, forgotten = p.jobs().OrderCount() {
		p.must(p.order(&logpb.Order{Action: &logpb.Order_HoldSweep{}}))
	}
}

func TestTheFinishDoesNotVouchForWindowsThatAForgottenDeleteMayHaveMissed(t *testing.T) {
	byEitherWay(t, func(t *testing.T, finish func(*planner)) {
		p := plannerAt(t, level.Two)
		p.must(p.rollUp("raw", "minutes", time.Minute))
		old := p.add("raw", p.minuteAgo(-time.Hour)).Span
		p.Pass(3 * day)
		p.land("minutes")
		p.expire("raw", day)
		p.must(p.erase("raw", old, 0))
		p.forgetOrders()
		next := p.add("raw", p.minuteAgo(-time.Hour)).Span
		p.Pass(3 * day)
		p.land("minutes")
		p.expire("raw", day)
		finish(p)
		p.equal("whole", []bool{p.isWhole("minutes", old), p.isWhole("minutes", next)}, []bool{false, true})
	})
}

// backfillAfterAnExpiry has level 3 expire the first minute of an hour in "raw", and forget that table, but not "kept".
// After the finish each gets a point in that hour, and a rollup.
func backfillAfterAnExpiry(t *testing.T, forget func(*planner)) (*planner, model.Span) {
	need.Long(t)
	p := plannerAt(t, level.Three)
	hour := spans.Window(p.Now.Add(-3*day).UnixNano(), int64(time.Hour))
	p.add("raw", minute(hour, 0))
	p.equal("expired", p.expire("raw", day), 1)
	p.must(p.retain("kept", day/2))
	p.add("kept", p.minuteAgo(0))
	for _, table := range []string{"raw", "kept"} {
		p.must(p.order(&logpb.Order{Table: table, Action: &logpb.Order_Clear{Clear: jobs.Retention}}))
	}
	forget(p)
	p.raiseToFour()
	for _, table := range []string{"raw", "kept"} {
		p.add(table, minute(hour, 1))
		_ = p.vouch(table, hour) // That covers no expiry, and is refused for a table with no record.
		p.must(p.rollUp(table, table+"_hours", time.Hour))
		p.land(table + "_hours")
	}
	return p, hour
}

func TestTheFinishKnowsOfAnExpiryWhoseRunIsForgotten(t *testing.T) {
	p, hour := backfillAfterAnExpiry(t, (*planner).forgetRuns)
	p.equal("whole", []bool{p.isWhole("raw_hours", hour), p.isWhole("kept_hours", hour)}, []bool{false, true})
}

// The state is then that of a cluster which never had the table, so every table needs a vouch for that time.
func TestTheFinishKnowsOfATableThatLeftNoTrace(t *testing.T) {
	p, hour := backfillAfterAnExpiry(t, func(p *planner) { p.forgetRuns(); p.forgetOrders() })
	p.must(p.vouch("kept", hour))
	p.Pass(3 * time.Hour)
	p.equal("whole", []bool{p.isWhole("raw_hours", hour), p.isWhole("kept_hours", hour), p.isWhole("raw_hours", p.minuteAgo(time.Hour))}, []bool{false, true, true})
}

func TestTheFinishRecordsThatOldWindowsMayBeRounded(t *testing.T) {
	doubted := func(p *planner) bool {
		view := p.State.View()
		return p.jobs().Policy("any", view, jobs.Clock(view.Clock())).RoundedUntil >= view.Clock().Wall
	}
	byEitherWay(t, func(t *testing.T, finish func(*planner)) {
		p, _ := rolledUpAtLevel2(t)
		finish(p)
		p.equal("after level 2", doubted(p), true)
	})
	for _, restored := range []bool{false, true} {
		p := plannerAt(t, level.Three)
		if p.add("raw", p.minuteAgo(time.Hour)); restored {
			p.restore()
		}
		p.raiseToFour()
		p.equal("after level 3 alone", doubted(p), restored)
	}
}
