package recovery_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/model"
)

// eraseFromAFormerTarget deletes from a raw table whose name a rollup of wind has had, though never with a row.
func (r ruin) eraseFromAFormerTarget(t *testing.T) uint64 {
	r.setRollup(t, "spare")
	r.clearRollups(t)
	return r.erase(t, "spare", firstHour)
}

func TestACopyRepeatsNoDeleteFromAFormerTargetOfARollup(t *testing.T) {
	r := newRuin(t)
	r.save(t, at(1))
	source := r.sourceOf("wind")
	r.erase(t, "hours", firstHour)
	r.eraseFromAFormerTarget(t)
	r.setRollup(t, "hours")
	if got := must(source.LaterDeletes(r.State.View())); len(got) != 0 {
		t.Errorf("it repeats %v", got)
	}
}

func TestACopyAsksAboutAnOldDeleteFromWhatMayHaveBeenARollup(t *testing.T) {
	atBothLevels(t, func(t *testing.T, r ruin) {
		r.save(t, at(1))
		source := r.sourceOf("wind")
		index := r.eraseFromAFormerTarget(t)
		r.drop(t, "spare")
		if got, err := source.LaterDeletes(r.State.View()); model.ReasonOf(err) != model.Precondition || !strings.Contains(err.Error(), fmt.Sprint("--undo ", index)) {
			t.Errorf("it repeats %v, and fails with %v", got, err)
		}
		source.Undo = []uint64{index}
		if got := must(source.LaterDeletes(r.State.View())); len(got) != 0 {
			t.Errorf("with --undo it repeats %v", got)
		}
	})
}

func TestACopyRepeatsAnOldDeleteFromAClearedRollupThatStays(t *testing.T) {
	atBothLevels(t, func(t *testing.T, r ruin) {
		source := r.expiredBelowARollup(t)
		r.clearRollups(t)
		r.erase(t, "hours", firstHour)
		if got := must(source.LaterDeletes(r.State.View())); len(got) != 1 {
			t.Errorf("it repeats %v", got)
		}
	})
}

// checkDeleteFromRetiredRollup goes back to before a rollup that has since lost its rows to a delete, and been forgotten.
func checkDeleteFromRetiredRollup(t *testing.T, at level.Level, clearedFirst bool) error {
	r := newRuinAt(t, at)
	raw := r.save(t, firstHour)
	backup := r.backUp(t)
	sums := r.rollUp(t, "hours", firstHour)
	r.expire(t, raw)
	if clearedFirst {
		r.clearRollups(t)
	}
	r.purge(t, r.erase(t, "hours", firstHour), sums)
	if !clearedFirst {
		r.clearRollups(t)
	}
	if r.State.View().Jobs().Table("hours").Rollup != nil {
		t.Fatal("the rollup is not forgotten")
	}
	r.checkpoint(t)
	h := r.restore(t, from(backup))
	if h.rollUp(t, "hours", firstHour); h.counted("hours") != 0 || !h.report.Deletes[0].Stands {
		return errors.New("the deleted window is back")
	}
	return nil
}

func TestARestoreRepeatsADeleteFromARollupThatWasThenForgotten(t *testing.T) {
	check(t, checkDeleteFromRetiredRollup(t, level.Newest, true))
	for _, at := range []level.Level{level.Four, level.Five, level.Newest} {
		check(t, checkDeleteFromRetiredRollup(t, at, false))
	}
}

func TestARestoreRepeatsADeleteFromAClearedRollupThatWasThenForgottenAtLevel5(t *testing.T) {
	known.Bug(t, checkDeleteFromRetiredRollup(t, level.Five, true))
}

func TestARestoreTakesADeleteFromAFormerTargetForNoRollups(t *testing.T) {
	r := newRuin(t)
	r.save(t, firstHour)
	backup := r.backUp(t)
	r.eraseFromAFormerTarget(t)
	r.drop(t, "spare")
	r.checkpoint(t)
	if d := r.restore(t, from(backup)).report.Deletes[0]; len(d.Below) > 0 || d.Stands {
		t.Errorf("it repeats %+v", d)
	}
}

func TestARestoreReportsTheRawRowsBelowFrozenWindowsOnlyIfTheyAreBack(t *testing.T) {
	r := newRuin(t)
	raw := r.save(t, firstHour)
	r.rollUp(t, "hours", firstHour)
	withRows := r.backUp(t)
	r.expire(t, raw)
	r.erase(t, "hours", firstHour)
	r.erase(t, "hours", model.Span{Min: hour, Max: 2*hour - 1})
	r.checkpoint(t)
	if deletes := r.restore(t, from(withRows)).report.Deletes; !deletes[0].Sealed || deletes[1].Sealed {
		t.Errorf("it reports %+v", deletes)
	}
}

func checkCopyAfterAStandingDeleteHasEnded(t *testing.T, at level.Level, dropped string) error {
	r := newRuinAt(t, at)
	raw := r.save(t, firstHour)
	backup, source := r.backUp(t), r.sourceOf("wind")
	r.rollUp(t, "hours", firstHour)
	r.expire(t, raw)
	r.erase(t, "hours", firstHour)
	r.checkpoint(t)
	h := r.restoreInPlace(t, from(backup))
	h.drop(t, dropped)
	if got := must(source.LaterDeletes(h.State.View())); len(got) != 1 || got[0].Span != firstHour {
		return fmt.Errorf("after a drop of %s it repeats %v", dropped, got)
	}
	return nil
}

func TestACopyRepeatsADeleteThatStoodUntilADrop(t *testing.T) {
	check(t, checkCopyAfterAStandingDeleteHasEnded(t, level.Newest, "hours"))
	check(t, checkCopyAfterAStandingDeleteHasEnded(t, level.Newest, "wind"))
}

func TestACopyRepeatsADeleteThatStoodUntilADropAtLevel5(t *testing.T) {
	known.Bug(t, checkCopyAfterAStandingDeleteHasEnded(t, level.Five, "hours"))
}
