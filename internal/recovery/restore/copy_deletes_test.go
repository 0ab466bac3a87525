package restore_test

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/copies"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

func (r ruin) sourceOf(tables ...string) copies.Source {
	return copies.Source{Index: r.State.Position().Index, Tables: tables, Earlier: copies.DeletesFrom(r.State.View(), tables)}
}

func TestACopyAfterGoingBackRepeatsOnlyTheDeletesSinceItsBackup(t *testing.T) {
	r := newRuin(t)
	r.save(t, firstHour)
	r.checkpoint(t)
	back := r.State.Position().Index
	r.erase(t, "wind", at(1))
	source := r.sourceOf("wind")
	r.erase(t, "wind", at(2))
	r = r.restore(t, restore.Request{To: back})
	if got := must(source.LaterDeletes(r.State.View())); len(got) != 1 || got[0].Span != at(2) {
		t.Errorf("it repeats %v", got)
	}
}

func TestACopyRepeatsADeleteThatStands(t *testing.T) {
	r := newRuin(t)
	r.save(t, at(1))
	source := r.sourceOf("sums", "wind")
	order := &logpb.Order{Table: "sums", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: r.ID().Bytes(), MaxTime: firstHour.Max}}}
	r.State.Repeat(func() { r.State.Stand(order, time.Hour, []string{"wind"}) })
	if got := must(source.LaterDeletes(r.State.View())); len(got) != 1 {
		t.Errorf("it repeats %v", got)
	}
	r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Drop{Drop: r.ID().Bytes()}})
	if got := must(source.LaterDeletes(r.State.View())); len(got) != 1 {
		t.Errorf("after a drop it repeats %v", got)
	}
}

func TestADeleteOfAShardTakesNoOtherFromTheCopyOfARollup(t *testing.T) {
	r := newRuin(t)
	source := r.sourceOf("sums", "gear")
	index := r.order(t, &logpb.Order{Table: "gear", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: r.ID().Bytes(), MaxTime: firstHour.Max, Shard: new("north")}}})
	if _, err := source.LaterDeletes(r.State.View()); model.ReasonOf(err) != model.Precondition {
		t.Errorf("while it may take rows, got %v", err)
	}
	r.run(t, &logpb.Job{Kind: jobs.Delete, Table: "gear", Cause: index}, &logpb.JobResult{Passes: []*logpb.JobResult_Pass{{Delete: index}}})
	if got := must(source.LaterDeletes(r.State.View())); len(got) != 0 {
		t.Errorf("it repeats %v", got)
	}
}

func TestACopyRepeatsNoEarlierDeleteThatARestoreTookBelowItsRollup(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	back := r.State.Position().Index
	r.setRollup(t, "hours")
	r.erase(t, "hours", firstHour)
	source := r.sourceOf("wind")
	r = r.restore(t, restore.Request{To: back})
	if got := must(source.LaterDeletes(r.State.View())); len(got) != 0 {
		t.Errorf("it repeats %v", got)
	}
}

func TestACopyRepeatsADeleteOfAllTimeAndNoDrop(t *testing.T) {
	atBothLevels(t, func(t *testing.T, r ruin) {
		r.save(t, at(1))
		r.checkpoint(t)
		backup, source := r.backUp(t), r.sourceOf("wind")
		r.erase(t, "wind", model.AllTime())
		r.save(t, at(2))
		r.drop(t, "wind")
		r.checkpoint(t)
		for _, view := range []*state.View{r.State.View(), r.restore(t, from(backup)).State.View()} {
			for _, source.Window = range []time.Duration{0, time.Hour} {
				if got := must(source.LaterDeletes(view)); len(got) != 1 || !got[0].Span.Covers(model.Span{Min: -1 << 62, Max: 1 << 62}) {
					t.Errorf("with a window of %v it repeats %v", source.Window, got)
				}
			}
		}
	})
}

// expectRefusal fails unless a copy is refused until it names a delete, and then repeats none.
func (r ruin) expectRefusal(t *testing.T, source copies.Source) {
	t.Helper()
	got, err := source.LaterDeletes(r.State.View())
	named := regexp.MustCompile(`--undo (\d+)`).FindStringSubmatch(fmt.Sprint(err))
	if model.ReasonOf(err) != model.Precondition || named == nil {
		t.Fatalf("it repeats %v, and fails with %v", got, err)
	}
	source.Undo = []uint64{must(strconv.ParseUint(named[1], 10, 64))}
	if got := must(source.LaterDeletes(r.State.View())); len(got) != 0 {
		t.Errorf("with --undo it repeats %v", got)
	}
}

func TestACopyDoesNotGuessWhetherAForgottenOrderWasADrop(t *testing.T) {
	r := newRuinAt(t, level.Six)
	r.save(t, at(1))
	source := r.sourceOf("wind")
	r.erase(t, "wind", model.AllTime())
	r.forgetOrders(t)
	r.expectRefusal(t, source)
	r.Upgrade()
	r.expectRefusal(t, source)
}

func TestARecordTellsADeleteFromADropOnceItsOrderIsForgotten(t *testing.T) {
	for _, from := range []level.Level{level.Six, level.Newest} {
		r := newRuinAt(t, from)
		r.save(t, at(1))
		source := r.sourceOf("wind")
		index := r.erase(t, "wind", model.AllTime())
		r.drop(t, "wind")
		r.Upgrade()
		r.forgetOrders(t)
		if got := must(source.LaterDeletes(r.State.View())); len(got) != 1 || got[0].Index != index {
			t.Errorf("from level %d it repeats %v", from, got)
		}
	}
}

func TestOnlyTheWindowsThatStillCountErasedRowsAreNotCopied(t *testing.T) {
	atBothLevels(t, func(t *testing.T, r ruin) {
		secondHour := model.Span{Min: hour, Max: 2*hour - 1}
		r.save(t, firstHour)
		r.save(t, secondHour)
		r.rollUp(t, "hours", firstHour)
		r.land(t, "hours", secondHour)
		r.erase(t, "wind", secondHour) // It takes a whole window at once.
		cut := r.erase(t, "wind", at(1))
		try := func(table string, span model.Span, undo ...uint64) ([]uint64, error) {
			return copies.CheckRemade(r.State.View(), table, span, undo)
		}
		if _, err := try("hours", model.AllTime()); model.ReasonOf(err) != model.Precondition {
			t.Errorf("got %v", err)
		}
		must(try("wind", model.AllTime()))
		must(try("hours", secondHour))
		if later := must(try("hours", model.AllTime(), cut, 999)); !slices.Equal(later, []uint64{999}) {
			t.Errorf("the later deletes to undo are %v", later)
		}
		r.land(t, "hours", firstHour)
		must(try("hours", model.AllTime()))
	})
}

// expiredBelowARollup returns the raw table in a backup. Its rows have since expired.
func (r ruin) expiredBelowARollup(t *testing.T) copies.Source {
	file := r.save(t, at(1))
	r.rollUp(t, "hours", firstHour)
	source := r.sourceOf("wind")
	r.expire(t, file)
	return source
}

func TestACopyOfARawTableRepeatsADeleteFromItsRollup(t *testing.T) {
	atBothLevels(t, func(t *testing.T, r ruin) {
		source := r.expiredBelowARollup(t)
		r.erase(t, "solar", firstHour)
		widened := &logpb.RowDelete{Id: r.ID().Bytes(), MinTime: 5, MaxTime: 6, Cut: logpb.RowDelete_CUT_WIDEN, Shard: new(model.RollupShard)}
		index := r.order(t, &logpb.Order{Table: "hours", Action: &logpb.Order_Delete{Delete: widened}})
		expect := func(when string) {
			got := must(source.LaterDeletes(r.State.View()))
			if len(got) != 1 || got[0].Index != index || got[0].Span != firstHour || got[0].Shard != nil {
				t.Errorf("%s it repeats %v", when, got)
			}
		}
		expect("at first")
		r.clearRollups(t)
		expect("once the rollup is cleared")
		r.drop(t, "hours")
		r.erase(t, "hours", firstHour) // That name is no rollup any more.
		expect("once the rollup is dropped")
		source.Undo = []uint64{index}
		if got := must(source.LaterDeletes(r.State.View())); len(got) != 0 {
			t.Errorf("with --undo it repeats %v", got)
		}
	})
}

func TestACopyRepeatsNoDeleteFromATableThatWasNotAboveIt(t *testing.T) {
	r := newRuin(t)
	raw := r.sourceOf("wind")
	r.erase(t, "hours", firstHour)
	r.drop(t, "hours")
	r.setRollup(t, "hours")
	if got := must(raw.LaterDeletes(r.State.View())); len(got) != 0 {
		t.Errorf("from before the table was a rollup, it repeats %v", got)
	}
}

func TestTheCopyOfARollupRepeatsADeleteFromOneBesideItOnlyIfThatReachedIt(t *testing.T) {
	for at, want := range map[level.Level]int{level.Six: 0, level.Newest: 1} {
		r := newRuinAt(t, at)
		r.setRollup(t, "hours")
		r.setRollup(t, "beside")
		source := r.sourceOf("beside", "wind")
		r.erase(t, "hours", firstHour)
		r.Upgrade()
		if got := must(source.LaterDeletes(r.State.View())); len(got) != want {
			t.Errorf("for a delete at level %d it repeats %v", at, got)
		}
	}
}

func TestACopyOfARawTableRepeatsADeleteThatStandsAboveIt(t *testing.T) {
	r := newRuin(t)
	r.save(t, at(1))
	source := r.sourceOf("wind")
	order := &logpb.Order{Table: "sums", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: r.ID().Bytes(), MaxTime: firstHour.Max}}}
	r.State.Repeat(func() { r.State.Stand(order, time.Hour, []string{"wind"}) })
	if got := must(source.LaterDeletes(r.State.View())); len(got) != 1 || got[0].Span != firstHour {
		t.Errorf("it repeats %v", got)
	}
}

// eraseFromAForgottenRollup returns a raw table in a backup. Its rollup has since had a delete, and been dropped.
func eraseFromAForgottenRollup(t *testing.T, at level.Level) (ruin, copies.Source) {
	r := newRuinAt(t, at)
	source := r.expiredBelowARollup(t)
	r.forgetOrders(t)
	r.erase(t, "hours", firstHour)
	if got := must(source.LaterDeletes(r.State.View())); len(got) != 1 {
		t.Fatalf("before the drop it repeats %v", got)
	}
	r.clearRollups(t)
	r.drop(t, "hours")
	r.Upgrade()
	return r, source
}

func TestACopyRepeatsADeleteFromADroppedRollupWhoseOrderIsForgotten(t *testing.T) {
	for _, at := range []level.Level{level.Six, level.Newest} {
		r, source := eraseFromAForgottenRollup(t, at)
		if got := must(source.LaterDeletes(r.State.View())); len(got) != 1 || got[0].Span != firstHour {
			t.Errorf("for a delete at level %d it repeats %v", at, got)
		}
	}
}

func TestACopyAsksAboutAConvertedDeleteFromADroppedRollupWhoseOrderIsForgotten(t *testing.T) {
	r, source := eraseFromAForgottenRollup(t, level.Five)
	r.expectRefusal(t, source)
}

func TestTheRaiseTiesAConvertedDeleteToItsRawTableForGood(t *testing.T) {
	r := newRuinAt(t, level.Five)
	source := r.expiredBelowARollup(t)
	r.erase(t, "hours", firstHour)
	r.erase(t, "solar", firstHour)
	r.Upgrade()
	r.clearRollups(t)
	r.drop(t, "hours")
	r.forgetOrders(t)
	if got := must(source.LaterDeletes(r.State.View())); len(got) != 1 || got[0].Span != firstHour {
		t.Errorf("it repeats %v", got)
	}
}

var secondHour = model.Span{Min: hour, Max: 2*hour - 1}

// keepAndCut deletes a span, and may keep windows. Of the rollups hours and upper above it, only the first hour of hours is frozen.
// It returns one of them in an earlier backup.
func keepAndCut(t *testing.T, at level.Level, table string, span model.Span) (ruin, copies.Source) {
	r := newRuinAt(t, at)
	old := r.save(t, firstHour)
	r.save(t, secondHour)
	r.rollUp(t, "hours", firstHour)
	r.land(t, "hours", secondHour)
	r.order(t, &logpb.Order{Table: "hours", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "upper", Window: hour}}})
	r.land(t, "upper", firstHour)
	source := r.sourceOf(copies.ChainOf(r.State.View(), table)...)
	source.Window = time.Hour
	r.expire(t, old)
	r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: r.ID().Bytes(), MinTime: span.Min, MaxTime: span.Max, Cut: logpb.RowDelete_CUT_KEEP}}})
	return r, source
}

// takenFromCopy returns what such a delete takes from the copy.
func takenFromCopy(t *testing.T, at level.Level, table string, span model.Span, afterwards func(ruin)) model.Span {
	r, source := keepAndCut(t, at, table, span)
	afterwards(r)
	r.Upgrade()
	for _, d := range must(source.LaterDeletes(r.State.View())) {
		return d.Span
	}
	return spans.Nowhere
}

func TestTheCopyOfARollupKeepsOnlyTheCutWindowsThatTheDeleteKept(t *testing.T) {
	nothing := func(ruin) {}
	vouch := func(r ruin) {
		r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Vouch{Vouch: &logpb.Span{MaxTime: firstHour.Max}}})
	}
	for _, at := range []level.Level{level.Five, level.Newest} {
		if got := takenFromCopy(t, at, "hours", model.Span{Min: hour + 7, Max: hour + 8}, nothing); got != secondHour {
			t.Errorf("at level %d it takes %v for a window that was made again", at, got)
		}
		for _, table := range []string{"hours", "upper"} {
			for _, afterwards := range []func(ruin){nothing, vouch} {
				if got := takenFromCopy(t, at, table, model.Span{Min: 5, Max: 6}, afterwards); got.Min <= got.Max {
					t.Errorf("at level %d it takes %v from %s for a window that was kept", at, got, table)
				}
			}
		}
	}
}

func TestTheCopyOfARollupKeepsOnlyOneOfTwoCutWindows(t *testing.T) {
	both := model.Span{Min: 5, Max: hour + 6}
	for _, table := range []string{"hours", "upper"} {
		if got := takenFromCopy(t, level.Newest, table, both, func(ruin) {}); got != secondHour {
			t.Errorf("it takes %v from %s", got, table)
		}
		r, source := keepAndCut(t, level.Six, table, both) // That does not record which it kept.
		r.Upgrade()
		r.expectRefusal(t, source)
	}
}

func TestTheCopyOfAWiderRollupKeepsNoWindowThatHasLostAPart(t *testing.T) {
	r, source := keepAndCut(t, level.Newest, "hours", model.Span{Min: 5, Max: secondHour.Max})
	source.Tables, source.Window = []string{"days", "hours", "wind"}, 24*time.Hour
	if got := must(source.LaterDeletes(r.State.View())); len(got) != 1 || got[0].Span != (model.Span{Max: 24*hour - 1}) {
		t.Errorf("it repeats %v", got)
	}
}

func TestTheCopyOfARollupThatMayLackItsTagsIsRefused(t *testing.T) {
	r := newRuin(t)
	r.save(t, firstHour)
	r.rollUp(t, "hours", firstHour)
	source := r.sourceOf("hours", "wind")
	source.Window = time.Hour
	byTag := &logpb.RowDelete{Id: r.ID().Bytes(), MaxTime: firstHour.Max, Tags: []*logpb.RowDelete_Tag{{Name: "turbine", Value: "a"}}, Opaque: true}
	r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Delete{Delete: byTag}})
	r.expectRefusal(t, source)
}

// cutAfterAClearedBackup goes back to a backup in which the rollup hours is cleared, and stays so. A later delete cuts its window.
func cutAfterAClearedBackup(t *testing.T, given level.Level) (ruin, copies.Source) {
	r := newRuinAt(t, given)
	r.save(t, firstHour)
	r.rollUp(t, "hours", firstHour)
	r.clearRollups(t)
	backup, source := r.backUp(t), r.sourceOf("hours", "wind")
	source.Window = time.Hour
	r.setRollup(t, "hours")
	setAgain := r.State.Position().Index
	r.erase(t, "wind", at(1))
	r.Upgrade()
	r.checkpoint(t)
	request := from(backup)
	if given >= level.Seven {
		request.Undo = []uint64{setAgain}
		_, err := r.plan(t, request)
		request.Widen = len(refusal[*restore.WidenedError](t, err).Deletes) == 1
	}
	return r.restore(t, request), source
}

func TestARestoreTakesFromAWindowThatItCannotMakeAgainWhatACopyDoes(t *testing.T) {
	r, source := cutAfterAClearedBackup(t, level.Newest)
	if d := r.report.Deletes[0]; d.NotApplied != "" || !slices.Equal(d.Widened, []string{"hours"}) {
		t.Errorf("the restore reports %+v", d)
	}
	if r.counted("hours") != 0 || r.isWhole("hours", firstHour) {
		t.Errorf("the window is counted %d times, or is called whole", r.counted("hours"))
	}
	if got := must(source.LaterDeletes(r.State.View())); len(got) != 1 || got[0].Span != firstHour {
		t.Errorf("the copy repeats %v", got)
	}
}

func TestACopyAsksAboutAWindowThatARestoreAtLevel6HasKept(t *testing.T) {
	r, source := cutAfterAClearedBackup(t, level.Six)
	if r.report.Deletes[0].NotApplied == "" {
		t.Fatal("the delete is applied")
	}
	r.expectRefusal(t, source)
	r.Upgrade()
	r.expectRefusal(t, source)
}

func TestACopyOfARawTableKeepsTheWindowsThatADeleteFromItsRollupKept(t *testing.T) {
	for _, at := range []level.Level{level.Five, level.Newest} {
		r := newRuinAt(t, at)
		source := r.expiredBelowARollup(t)
		cutting := &logpb.RowDelete{Id: r.ID().Bytes(), MinTime: 1, MaxTime: secondHour.Max, Cut: logpb.RowDelete_CUT_KEEP}
		r.order(t, &logpb.Order{Table: "hours", Action: &logpb.Order_Delete{Delete: cutting}})
		r.Upgrade()
		if got := must(source.LaterDeletes(r.State.View())); len(got) != 1 || got[0].Span != secondHour {
			t.Errorf("for a delete at level %d it repeats %v", at, got)
		}
	}
}

func TestADeleteKeepsItsPointsThroughARestoreAtLevel6AndTheWayForward(t *testing.T) {
	r := newRuinAt(t, level.Six)
	raw := r.save(t, firstHour)
	r.rollUp(t, "hours", firstHour)
	r.rollUp(t, "beside", firstHour)
	backup, source := r.backUp(t), r.sourceOf("wind")
	r.Upgrade()
	r.checkpoint(t)
	raised := r.State.Position().Index
	r.expire(t, raw)
	r.erase(t, "hours", firstHour)
	r.checkpoint(t)
	for _, request := range []restore.Request{from(backup), {To: raised}} {
		r = r.restore(t, request)
		r.shows(t)
		if got := must(source.LaterDeletes(r.State.View())); len(got) != 1 || r.counted("hours")+r.counted("beside") != 0 {
			t.Errorf("at level %d a rollup counts the window, or the copy repeats %v", r.State.Level(), got)
		}
		r.checkpoint(t)
	}
	if r.State.Level() != level.Newest || r.report.Deletes[0].Record.Named != "hours" {
		t.Errorf("the way forward ends at level %d, with %+v", r.State.Level(), r.report.Deletes)
	}
}
