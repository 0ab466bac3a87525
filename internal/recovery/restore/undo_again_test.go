package restore_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/copies"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
)

func TestNoLaterRestoreRepeatsAnOrderWhoseRepeatWasUndone(t *testing.T) {
	for name, mistake := range map[string]func(ruin){
		"a delete": func(r ruin) { r.erase(t, "wind", firstHour) },
		"a drop":   func(r ruin) { r.drop(t, "wind") },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRuin(t)
			r.save(t, at(1))
			r.checkpoint(t)
			first, second, third := r.backUp(t), r.backUp(t), r.backUp(t) // A restore uses its backup up.
			mistake(r.byMistake())
			r = r.restore(t, from(first))
			r.undo(t, r.report.Deletes[0].RepeatedAt).shows(t, 1)
			r = r.restore(t, from(second))
			r.shows(t, 1)
			r.restore(t, from(third)).shows(t, 1)
		})
	}
}

// revive restores a backup as the last release did, which gave up the undos after it.
func (r ruin) revive(t *testing.T, backup *state.State) ruin {
	plan := must(r.plan(t, from(backup)))
	plan.GiveUpUndos(backup)
	return r.apply(t, plan, restore.Options{})
}

// A restore has given up the undo, and the delete has then been erased.
func TestADeleteThatWasOnceUndoneStaysFinal(t *testing.T) {
	r, mistake := mistaken(t)
	first, second := r.backUp(t), r.backUp(t)
	r = r.undo(t, mistake).revive(t, first)
	r.finalize(t, mistake)
	r.restore(t, from(second)).refusesUndo(t, "too late", mistake)
}

func TestARestoreRepeatsADeleteThatWasUndoneAndThenErased(t *testing.T) {
	r := newRuin(t)
	r.save(t, at(1))
	r.checkpoint(t)
	before := r.backUp(t)
	mistake := r.byMistake().erase(t, "wind", firstHour)
	between := r.backUp(t)
	r = r.undo(t, mistake).revive(t, between)
	r.finalize(t, mistake)
	r.restore(t, from(before)).shows(t)
}

// revived has a row at 1, and a mistake that has taken it. That was undone, and a restore has given the undo up.
// The backups are from before the mistake and from after its undo.
func revived(t *testing.T, err func(ruin) uint64) (r ruin, mistake uint64, before, after *state.State) {
	r = newRuin(t)
	r.save(t, at(1))
	r.checkpoint(t)
	before = r.backUp(t)
	mistake = err(r.byMistake())
	between := r.backUp(t)
	after = r.undo(t, mistake).backUp(t)
	return r.revive(t, between), mistake, before, after
}

func eachMistake(t *testing.T, test func(*testing.T, func(ruin) uint64)) {
	t.Run("a delete", func(t *testing.T) { test(t, func(r ruin) uint64 { return r.erase(t, "wind", firstHour) }) })
	t.Run("a drop", func(t *testing.T) { test(t, func(r ruin) uint64 { return r.drop(t, "wind") }) })
}

func (r ruin) outwait() {
	r.Pass(0)
	r.Pass(undoWindow)
}

func TestNoRestoreBringsBackTheRowsOfARevivedDeleteThatWasErased(t *testing.T) {
	eachMistake(t, func(t *testing.T, err func(ruin) uint64) {
		for _, forward := range []bool{false, true} {
			r, mistake, first, second := revived(t, err)
			if forward {
				first, second = second, first
			}
			r.finalize(t, mistake)
			r = r.restore(t, toTheEnd).restore(t, from(first))
			r.shows(t)
			r.refusesUndo(t, "too late", r.report.Deletes[0].RepeatedAt)
			r.restore(t, from(second)).shows(t)
		}
	})
}

func TestAWindowThatPassesOverrulesNoUndo(t *testing.T) {
	eachMistake(t, func(t *testing.T, err func(ruin) uint64) {
		r, _, before, after := revived(t, err)
		r.outwait()
		r = r.restore(t, from(after))
		r.shows(t, 1)
		r.restore(t, from(before)).shows(t, 1)
	})
}

func TestARevivedDeleteThatHasBecomeFinalCanBeLeftOut(t *testing.T) {
	eachMistake(t, func(t *testing.T, err func(ruin) uint64) {
		r, mistake, before, after := revived(t, err)
		r.finalize(t, mistake)
		request := from(after)
		request.Undo = []uint64{mistake}
		r = r.restore(t, request)
		r.shows(t, 1)
		r.restore(t, from(before)).shows(t, 1)
	})
}

func TestASecondUndoCountsThoughTheClusterHasForgottenIt(t *testing.T) {
	need.Long(t)
	r, mistake, before, _ := revived(t, func(r ruin) uint64 { return r.erase(t, "wind", firstHour) })
	r.undo(t, mistake)
	for archive.RemembersAfter(r.State.View(), r.report.SeedIndex) {
		r.archive(t)
		for range 1000 {
			r.order(t, &logpb.Order{Action: &logpb.Order_HoldSweep{HoldSweep: true}})
		}
	}
	r.restore(t, toTheEnd).restore(t, from(before)).shows(t, 1)
}

// One history has the delete at its first index, and the other has its repeat.
func TestAnUndoInOneHistoryCountsInTheOther(t *testing.T) {
	r := newRuin(t)
	r.save(t, at(1))
	r.checkpoint(t)
	before, again := r.backUp(t), r.backUp(t)
	mistake := r.byMistake().erase(t, "wind", firstHour)
	r = r.restore(t, from(before))
	repeated := r.backUp(t)
	r = r.restore(t, restore.Request{To: mistake}).undo(t, mistake).restore(t, from(again))
	r.shows(t, 1)
	r.restore(t, from(repeated)).shows(t, 1)
}

func TestACopyFromAfterAnUndoRepeatsTheDeleteOnceItIsRevived(t *testing.T) {
	r, _, _, after := revived(t, func(r ruin) uint64 { return r.erase(t, "wind", firstHour) })
	r.outwait()
	chain := []string{"wind"}
	source := copies.Source{Index: after.Position().Index, Tables: chain, Earlier: copies.DeletesFrom(after.View(), chain)}
	if got := must(source.LaterDeletes(r.State.View())); len(got) != 1 {
		t.Errorf("it repeats %v", got)
	}
}

func TestACopyRepeatsNoDeleteThatItsBackupHides(t *testing.T) {
	r, mistake := mistaken(t)
	source := r.sourceOf("wind")
	r.finalize(t, mistake)
	if got := must(source.LaterDeletes(r.State.View())); len(got) != 0 {
		t.Errorf("it repeats %v", got)
	}
}

// afterAShorterWindow has a backup of some level and undo window, and then a mistake under the usual one.
func afterAShorterWindow(t *testing.T, old level.Level, window time.Duration, err func(ruin) uint64) (_ ruin, _ restore.Request, mistake uint64) {
	r := newRuinAt(t, old)
	r.UndoWindow = window
	r.Pass(time.Second)
	r.save(t, at(1))
	r.checkpoint(t)
	backup := r.backUp(t)
	r.Apply(state.EncodeRaise(level.Newest))
	r.UndoWindow = undoWindow
	r.Pass(0)
	mistake = err(r.byMistake())
	r.checkpoint(t)
	return r, from(backup), mistake
}

func TestARestoreNamesTheHiddenOrdersThatItsSourceMakesFinal(t *testing.T) {
	eachMistake(t, func(t *testing.T, err func(ruin) uint64) {
		r, request, mistake := afterAShorterWindow(t, level.Six, 0, err)
		refusedAsFinal(t, r, request, mistake)
		request.GiveUp = []uint64{mistake}
		r = r.restore(t, request)
		if r.shows(t); r.report.Deletes[0].Revocable || !strings.Contains(fmt.Sprint(r.report.Caveats), fmt.Sprint("index ", mistake)) {
			t.Errorf("the report is %+v", r.report)
		}
	})
}

func TestARepeatedOrderKeepsItsWindowThoughTheBackupHadAShorterOne(t *testing.T) {
	eachMistake(t, func(t *testing.T, err func(ruin) uint64) {
		for _, window := range []time.Duration{0, time.Second} {
			r, request, _ := afterAShorterWindow(t, level.Newest, window, err)
			r = r.restore(t, request)
			r.Pass(time.Second)
			r.Pass(undoWindow / 2)
			r.shows(t)
			r.undo(t, r.report.Deletes[0].RepeatedAt).shows(t, 1)
		}
	})
}

// promote takes the bucket for a standby that has everything.
func (r ruin) promote(t *testing.T) ruin { return r.promoteAs(t, true) }

func (r ruin) promoteAs(t *testing.T, lossless bool) ruin {
	return r.apply(t, r.planPromotion(t, lossless), restore.Options{})
}

func (r ruin) planPromotion(t *testing.T, lossless bool) *restore.Restore {
	r.archive(t)
	end := must(r.chain().End(t.Context())).Cursor
	must(r.chain().FenceFrom(t.Context(), end, 0, ""))
	claim, etag, err := discovery.ReadClaimToReplace(t.Context(), r.store)
	check(t, err)
	claim.Standby.Promoting = true
	check(t, discovery.Replace(t.Context(), r.store, claim, etag))
	return must(restore.PlanPromotion(t.Context(), on(r.store), restore.Promotion{State: r.backUp(t), End: end, Lossless: lossless}))
}

func TestAPromotionPassesOnWhatBecameOfARevivedDelete(t *testing.T) {
	erase := func(r ruin) uint64 { return r.erase(t, "wind", firstHour) }
	r, mistake, before, _ := revived(t, erase)
	r.finalize(t, mistake)
	r.promote(t).restore(t, from(before)).shows(t)

	r, mistake, before, _ = revived(t, erase)
	r.undo(t, mistake).promote(t).restore(t, from(before)).shows(t, 1)
}
