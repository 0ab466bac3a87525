package tables_test

import (
	"fmt"
	"runtime"
	"slices"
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

// In these tests an order meets one of another kind, a late point or an expiry, within its undo window.

func setting(table string, policy *logpb.Policy) *logpb.Order {
	return &logpb.Order{Table: table, Action: &logpb.Order_Set{Set: policy}}
}

func clearing(table, into string) *logpb.Order {
	return &logpb.Order{Table: table, Into: into, Action: &logpb.Order_Clear{Clear: jobs.Rollup}}
}

func (p *planner) dropOf(table string) *logpb.Order {
	return &logpb.Order{Table: table, Action: &logpb.Order_Drop{Drop: p.ID().Bytes()}}
}

func (p *planner) deleteOf(span model.Span) *logpb.Order {
	return &logpb.Order{Table: "raw", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{
		Id: p.ID().Bytes(), MinTime: span.Min, MaxTime: span.Max, Tags: []*logpb.RowDelete_Tag{{Name: "turbine", Value: "t7"}},
	}}}
}

func (p *planner) finalize(index uint64) {
	p.t.Helper()
	p.must(p.order(&logpb.Order{Action: &logpb.Order_Finalize{Finalize: index}}))
}

func (p *planner) blocker(index uint64) string {
	return p.jobs().Blocker(p.jobs().Revocable(index), p.State.View(), p.Now.UnixNano())
}

// veil lands the job that hides the rows of a span which an undo may need.
func (p *planner) veil(table string, span model.Span) {
	p.t.Helper()
	p.must(p.end(p.open(p.job(jobs.Retention, table, span)), dropping()))
	p.equal("the rows are veiled", p.jobs().Table(table).Veils(span), true)
}

// rolledUp returns a planner with an undo window, whose raw table has one old minute that its rollup has counted.
func rolledUp(t *testing.T) (*planner, model.Span) {
	p := withUndoWindow(t)
	window := p.minuteAgo(3 * day)
	p.add("raw", window)
	p.must(p.rollUp("raw", "minutes", time.Minute))
	p.land("minutes")
	return p, window
}

func firstHalf(span model.Span) model.Span {
	return model.Span{Min: span.Min, Max: span.Min + (span.Max-span.Min)/2}
}

func TestTheUndoOfADropDestroysNothingForAnotherWindow(t *testing.T) {
	for _, table := range []string{"raw", "minutes"} {
		p, window := rolledUp(t)
		p.must(p.order(clearing("raw", "minutes")))
		p.must(p.retain(table, 3*day+30*time.Minute))
		drop := p.mistake(p.dropOf(table))
		p.Pass(59 * time.Minute)
		p.must(p.undo(drop))
		p.Pass(time.Hour)
		p.equal("the files that may go a window after the undo", p.expirable(table), 0)
		p.veil(table, window)
		p.Pass(time.Hour)
		p.equal("the files that may go in the end", p.expirable(table), 1)
		p.equal("the orders that are left", len(p.jobs().Revocables()), 0)
	}
}

func TestADeleteFromARollupSparesTheRawRowsOfADrop(t *testing.T) {
	p, window := rolledUp(t)
	p.must(p.order(clearing("raw", "minutes")))
	drop := p.mistake(p.dropOf("raw"))
	p.refused(p.delete("minutes", window), model.Precondition, fmt.Sprintf("keelson job deletes --erase %d", drop))
	p.finalize(drop)
	p.must(p.delete("minutes", window))
}

func TestADeleteSpreadsOnlyToRollupsOfTheSamePoints(t *testing.T) {
	for _, c := range []struct {
		named, beside string
		spreads       bool
	}{{"login-*", "search-*", false}, {"login-*", "", false}, {"login-*", "login-*", true}, {"", "search-*", true}} {
		p := newPlanner(t)
		window := p.minuteAgo(3 * day)
		p.add("raw", window)
		for into, spec := range map[string]string{"named": c.named, "beside": c.beside} {
			p.must(p.order(setting("raw", &logpb.Policy{Kind: jobs.Rollup, Into: into, Window: int64(time.Minute), Spec: spec})))
		}
		p.land("named", "beside")
		p.expire("raw", day)
		if err := p.delete("named", window); c.spreads {
			p.must(err)
		} else {
			p.refused(err, model.Precondition, "would take the rows of both")
		}
		p.equal(fmt.Sprint(c, " reaches the rollup beside"), len(p.jobs().Table("beside").Deletes) > 0, c.spreads)
	}
}

func TestADeleteThatNamesAForgottenRollupIsRefused(t *testing.T) {
	p, window := rolledUp(t)
	p.must(p.order(clearing("raw", "minutes")))
	p.expire("minutes", day)
	p.equal("the rollup is forgotten", p.jobs().Table("minutes").Rollup == nil, true)
	p.refused(p.delete("minutes", window), model.Precondition, `delete from "raw"`)
	p.add("minutes", p.minuteAgo(0))
	p.must(p.delete("minutes", window))
}

func TestRetentionKeepsThePointsThatTheUndoOfAForgottenDetailNeeds(t *testing.T) {
	for _, undone := range []bool{true, false} {
		p, integral := withUndoWindow(t), &logpb.Details{Integral: []string{"kw"}}
		p.must(p.order(setting("raw", &logpb.Policy{Kind: jobs.Rollup, Into: "minutes", Window: int64(time.Minute), Details: integral})))
		forget := p.mistake(setting("raw", &logpb.Policy{Kind: jobs.Rollup, Into: "minutes", Window: int64(time.Minute), Forget: integral}))
		window := p.minuteAgo(3 * day)
		p.add("raw", window)
		p.land("minutes")
		p.finalize(p.mistake(p.deleteOf(p.minuteAgo(0)))) // The end of another order releases nothing.
		p.equal("the files that expire meanwhile", p.expire("raw", day), 0)
		if undone {
			p.must(p.undo(forget))
			p.equal("the windows that are made again", p.due("minutes"), []model.Span{window})
			p.land("minutes")
		} else {
			p.finalize(forget)
		}
		p.equal("the files that may go in the end", p.expirable("raw"), 1)
	}
}

func TestRetentionKeepsAllOfAWindowThatAClearedRollupMayMakeAgain(t *testing.T) {
	p := withUndoWindow(t)
	hour := spans.Window(p.Now.Add(-3*day).UnixNano(), int64(time.Hour))
	p.must(p.rollUp("raw", "minutes", time.Minute))
	p.must(p.rollUp("minutes", "hours", time.Hour))
	p.add("raw", minute(hour, 0))
	p.add("raw", minute(hour, 1))
	p.land("minutes", "hours")
	lower, upper := p.mistake(clearing("raw", "minutes")), p.mistake(clearing("minutes", "hours"))
	p.add("raw", minute(hour, 0))
	p.equal("the minutes that expire meanwhile", p.expire("minutes", day), 0)
	p.must(p.undo(lower, upper))
	p.land("minutes")
	p.equal("the hours that count the late point", p.due("hours"), []model.Span{hour})
}

func TestTheUndoOfADropRemakesTheWindowsOfADeleteThatWasUndoneMeanwhile(t *testing.T) {
	p, window := rolledUp(t)
	cut := p.mistake(p.deleteOf(firstHalf(window)))
	p.land("minutes")
	cleared, drop := p.mistake(clearing("raw", "minutes")), p.mistake(p.dropOf("raw"))
	again := p.mistake(setting("raw", rollingInto("minutes", time.Minute)))
	p.must(p.undo(cut))
	p.must(p.undo(cleared, drop, again))
	p.equal("the windows that are made again", p.due("minutes"), []model.Span{window})
}

func TestANewWindowKeepsARollupsSpecAndStart(t *testing.T) {
	p, from := newPlanner(t), int64(day)
	p.must(p.order(setting("raw", &logpb.Policy{Kind: jobs.Rollup, Into: "logins", Window: int64(time.Minute), Spec: "login-*", From: &from})))
	p.must(p.rollUp("raw", "logins", time.Hour))
	r := p.jobs().Table("logins").Rollup
	p.equal("the rollup", []any{r.Spec, r.GetFrom(), r.Window}, []any{"login-*", from, int64(time.Hour)})
}

func TestNoUndoLeavesADeleteWaitingForAClearedRollup(t *testing.T) {
	p, window := rolledUp(t)
	p.must(p.order(clearing("raw", "minutes")))
	again, drop := p.mistake(setting("raw", rollingInto("minutes", time.Minute))), p.mistake(p.dropOf("minutes"))
	p.must(p.order(p.deleteOf(firstHalf(window))))
	p.refused(p.undo(again, drop), model.Precondition, fmt.Sprintf("undo its drop at index %d by itself", drop))
	p.must(p.undo(drop))
	p.land("minutes")
	p.must(p.undo(again))
	p.must(p.jobs().CheckWindows(p.index()))
}

func TestNoUndoDestroysTheOnlyRecordThatADropHides(t *testing.T) {
	p := withUndoWindow(t)
	p.add("raw", p.minuteAgo(3*day))
	set := p.mistake(setting("raw", rollingInto("minutes", time.Minute)))
	p.land("minutes")
	p.expire("raw", day)
	p.refused(p.undo(set, p.mistake(p.dropOf("minutes"))), model.Precondition, "only record")
}

// The old rows of such a window may have been lost from the bucket while they were hidden, which the log cannot know.
func TestTheUndoOfADropRemakesEachWindowThatTheNewRollupHadMade(t *testing.T) {
	p, window := rolledUp(t)
	drop, again := p.mistake(p.dropOf("minutes")), p.mistake(setting("raw", rollingInto("minutes", time.Minute)))
	p.land("minutes")
	p.must(p.undo(drop, again))
	p.equal("the windows that are made again", p.due("minutes"), []model.Span{window})
}

func TestAnErasureLeavesTheDropOfARollupUndoable(t *testing.T) {
	for name, meanwhile := range map[string]*logpb.Order{
		"it is set again":             setting("raw", rollingInto("minutes", time.Minute)),
		"it is set with other window": setting("raw", rollingInto("minutes", time.Hour)),
		"its name gets a retention":   setting("minutes", keeping(30*day)),
	} {
		t.Run(name, func(t *testing.T) {
			p, window := rolledUp(t)
			p.expire("raw", day)
			drop, later := p.mistake(p.dropOf("minutes")), p.mistake(meanwhile)
			p.must(p.order(p.deleteOf(window)))
			erasure := p.index()
			p.equal("what blocks the drop", p.blocker(drop), "")
			p.must(p.undo(drop, later))
			isErasure := func(d model.Delete) bool { return d.Index == erasure }
			p.equal("the erasure hides rows of the old window", slices.ContainsFunc(p.files("minutes", window)[0].PendingDeletes, isErasure), true)
		})
	}
}

func TestADeleteSparesTheRowsOfAnotherFamilyUnderADroppedName(t *testing.T) {
	p, window := rolledUp(t)
	p.mistake(p.dropOf("minutes"))
	p.add("other", window)
	p.mistake(setting("other", rollingInto("minutes", time.Minute)))
	p.land("minutes")
	p.must(p.order(p.deleteOf(window)))
	p.equal("the deletes in that table", len(p.jobs().Table("minutes").Deletes), 1)
}

func TestNoSenderMakesADropFinal(t *testing.T) {
	for name, c := range map[string]struct {
		dropped string
		write   func(*planner, model.Span) error
	}{
		"a point past the retention":    {"raw", func(p *planner, _ model.Span) error { return p.write("raw", model.Span{Min: 17, Max: 17}) }},
		"a point from another bucket":   {"raw", func(p *planner, _ model.Span) error { return p.writeFrom("test", 0, "raw") }},
		"a point in a frozen window":    {"raw", func(p *planner, frozen model.Span) error { return p.write("raw", frozen) }},
		"one in the rollup's own":       {"minutes", func(p *planner, frozen model.Span) error { return p.write("raw", frozen) }},
		"a point for the rollup's name": {"minutes", func(p *planner, _ model.Span) error { return p.write("minutes", p.minuteAgo(0)) }},
	} {
		t.Run(name, func(t *testing.T) {
			p, window := rolledUp(t)
			p.expire("raw", day)
			p.must(p.retain("raw", 30*day))
			p.must(p.writeFrom("prod", 0, "raw"))
			p.must(p.order(clearing("raw", "minutes")))
			drop := p.mistake(p.dropOf(c.dropped))
			p.refused(c.write(p, window), model.Precondition, "")
			p.must(p.writeFrom("prod", 0, "raw"))
			p.must(p.undo(drop))

			p.finalize(p.mistake(p.dropOf(c.dropped)))
			p.must(c.write(p, window))
		})
	}
}

func TestTheDoorOfADroppedTableNamesTheDrop(t *testing.T) {
	p := withUndoWindow(t)
	p.must(p.retain("raw", day))
	p.must(p.writeFrom("prod", 0, "raw"))
	drop, view := p.mistake(p.dropOf("raw")), p.State.View()
	policy := view.Jobs().Policy("raw", view, jobs.Clock(view.Clock()))
	p.equal("the origin", []any{policy.Origin, policy.DroppedAt}, []any{"prod", drop})
	_, reason := policy.Door.Closed(spans.Hull(p.minuteAgo(2*day), p.minuteAgo(0)))
	p.refused(reason, model.Precondition, fmt.Sprintf("keelson job deletes --erase %d", drop))

	p.mistake(setting("raw", keeping(30*day))) // That one stays after an undo.
	p.must(p.write("raw", p.minuteAgo(2*day)))
	p.must(p.undo(drop))
}

func TestARollupAndTheRetentionThatHidesItsPointsAreUndoneTogether(t *testing.T) {
	p := withUndoWindow(t)
	window := p.minuteAgo(3 * day)
	p.add("raw", window)
	rollup, retention := p.mistake(setting("raw", rollingInto("minutes", time.Minute))), p.mistake(setting("raw", keeping(day)))
	p.land("minutes")
	p.veil("raw", window)
	p.equal("what blocks the rollup", p.blocker(rollup), "")
	p.refused(p.undo(rollup), model.Precondition, fmt.Sprintf("keelson undo %d %d", rollup, retention))
	p.must(p.undo(rollup, retention))
	p.equal("the rows are veiled", p.jobs().Table("raw").Veils(window), false)
}

func TestAnUndoneDeleteForgetsANameThatHasBeenErased(t *testing.T) {
	p := withUndoWindow(t)
	other := p.deleteOf(model.AllTime())
	other.GetDelete().Tags[0].Value = "t8"
	undone := p.mistake(p.deleteOf(model.AllTime()))
	p.must(p.undo(undone, p.mistake(other)))
	p.must(p.order(p.deleteOf(model.AllTime())))
	hash := &logpb.JobsCommand_HashTags{Key: "key", Indexes: []uint64{p.index()}}
	p.purge("raw")
	for _, want := range [][]uint64{{undone}, nil} {
		p.must(p.send(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_HashTags_{HashTags: hash}}))
		hash = p.jobs().ToHash(p.State.View().Settings(), jobs.Clock(p.State.Clock()))
		p.equal("the deletes to hash", hash.GetIndexes(), want)
	}
}

func TestOneResultEndsManyDeletesAtACostInProportion(t *testing.T) {
	need.Long(t)
	bytesEach := func(deletes int) uint64 {
		p := withUndoWindow(t)
		p.add("raw", p.minuteAgo(day))
		for person := range deletes {
			p.hideOne("raw", person, true)
		}
		p.Pass(time.Second)
		p.Pass(2 * time.Hour)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		p.purge("raw")
		runtime.ReadMemStats(&after)
		p.equal("the deletes that are left", len(p.jobs().OpenErasures()), 0)
		return (after.TotalAlloc - before.TotalAlloc) / uint64(deletes)
	}
	if few, many := bytesEach(400), bytesEach(4000); many > 2*few {
		t.Errorf("to end a delete allocates %d bytes among many, and %d among few", many, few)
	}
}

func TestTheRaiseMendsTheOrdersThatAreUnderWay(t *testing.T) {
	p, integral := plannerAt(t, level.Seven), &logpb.Details{Integral: []string{"kw"}}
	p.UndoWindow = time.Hour
	p.Pass(time.Second)
	p.must(p.order(setting("raw", &logpb.Policy{Kind: jobs.Rollup, Into: "minutes", Window: int64(time.Minute), Details: integral})))
	p.mistake(setting("raw", &logpb.Policy{Kind: jobs.Rollup, Into: "minutes", Window: int64(time.Minute), Forget: integral}))
	p.add("raw", p.minuteAgo(3*day))
	p.land("minutes")
	p.add("solar", p.minuteAgo(0))
	p.must(p.setMarked("s*", keeping(time.Hour)))
	p.must(p.delete("solar", model.AllTime()))

	p.Upgrade()
	p.equal("the files that expire", p.expire("raw", day), 0)
	p.purge("solar")
	p.add("solar", p.minuteAgo(0))
	p.equal("the emptied table", p.chainOf("solar"), "solar")
}

func TestAWatchIsToldOfTheVeilOverANewFile(t *testing.T) {
	p, window := rolledUp(t)
	p.mistake(setting("raw", keeping(day)))
	p.veil("raw", window)
	p.add("raw", spans.Hull(window, p.minuteAgo(0)))
	hidden := p.State.Hidden()
	if len(hidden) != 1 || hidden[0].Output == nil || !slices.ContainsFunc(hidden[0].Output.Expired, window.Overlaps) {
		t.Errorf("the entry is said to hide %v", hidden)
	}
}

func TestAWidenedWindowThatRetentionHidesIsNotCalledAllButWhole(t *testing.T) {
	p, window := rolledUp(t)
	p.expire("raw", day)
	p.must(p.erase("raw", firstHalf(window), logpb.RowDelete_CUT_WIDEN))
	p.equal("the widened windows", p.coverage("minutes").Widened, []model.Span{window})
	p.mistake(setting("minutes", keeping(day)))
	p.veil("minutes", window)
	p.equal("those that are left under the veil", p.coverage("minutes").Widened, []model.Span(nil))
}

func TestNoUndoClearsARollupThatLacksTheRowsWhichItBringsBack(t *testing.T) {
	p, window := rolledUp(t)
	p.must(p.order(clearing("raw", "minutes")))
	again, cut := p.mistake(setting("raw", rollingInto("minutes", time.Minute))), p.mistake(p.deleteOf(firstHalf(window)))
	p.land("minutes")
	cleared := p.mistake(clearing("raw", "minutes"))
	p.refused(p.undo(again, cut, cleared), model.Precondition, fmt.Sprintf("leave out index %d", again))
	p.must(p.undo(cut, cleared))
	p.land("minutes")
	p.must(p.undo(again))
}

func TestANewRollupIsUndoneWithTheDropThatHasFrozenIt(t *testing.T) {
	p := withUndoWindow(t)
	p.add("raw", p.minuteAgo(3*day))
	set := p.mistake(setting("raw", rollingInto("minutes", time.Minute)))
	p.land("minutes")
	cleared, drop := p.mistake(clearing("raw", "minutes")), p.mistake(p.dropOf("raw"))
	p.equal("what blocks the rollup", p.blocker(set), "")
	p.must(p.undo(set, cleared, drop))
}

func TestTheUndoOfADropDestroysNothingUnderARetentionThatWasSetSince(t *testing.T) {
	p := withUndoWindow(t)
	p.add("raw", p.minuteAgo(3*day))
	drop := p.mistake(p.dropOf("raw"))
	p.mistake(setting("raw", keeping(day)))
	p.Pass(59 * time.Minute)
	p.must(p.undo(drop))
	p.Pass(time.Hour)
	p.equal("the files that may go a window after the undo", p.expirable("raw"), 0)
	p.Pass(time.Hour)
	p.equal("the files that may go in the end", p.expirable("raw"), 1)
}

func TestNoSettingOfARollupMakesADropFinal(t *testing.T) {
	p, window := rolledUp(t)
	p.expire("raw", day)
	drop := p.mistake(p.dropOf("minutes"))
	wrong, right := p.mistake(setting("raw", rollingInto("minutes", day))), p.mistake(setting("raw", rollingInto("minutes", time.Minute)))
	p.must(p.undo(right))
	p.equal("the window once its correction is undone", p.jobs().Table("minutes").Grain, day)

	above := p.mistake(setting("minutes", rollingInto("days", day)))
	p.refused(p.rollUp("raw", "minutes", time.Hour), model.Precondition, fmt.Sprintf("the order at index %d could no longer be", drop))
	p.must(p.undo(above))
	p.must(p.undo(drop, wrong, p.mistake(setting("raw", rollingInto("minutes", time.Minute)))))
	p.equal("the deletes that hide the old window", len(p.files("minutes", window)[0].PendingDeletes), 0)
}

func TestTheDropOfAClearedRollupIsUndoneWithItsNewSetting(t *testing.T) {
	p, window := rolledUp(t)
	p.must(p.order(clearing("raw", "minutes")))
	drop, again := p.mistake(p.dropOf("minutes")), p.mistake(setting("raw", rollingInto("minutes", time.Minute)))
	p.land("minutes")
	p.must(p.retain("raw", day))
	p.veil("raw", window)
	known.Bug(t, p.undo(drop, again), "is the only record")
}

func TestTheTimeThatAnOrderWaitsToBeSavedIsNoPartOfItsUndoWindow(t *testing.T) {
	p := withUndoWindow(t)
	p.add("raw", p.minuteAgo(0))
	archived := p.index()
	drop := p.mistake(&logpb.Order{Table: "raw", Action: &logpb.Order_Drop{Drop: p.ID().Bytes()}})
	p.Apply(state.Tick{Wall: p.Now, Settings: p.State.View().Settings(), ArchivedThrough: &archived}.Encode(p.State.Level()))
	p.Pass(2 * p.UndoWindow)
	p.must(p.undo(drop))
}
