package restore_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/copies"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// eraseFromAFormerTarget deletes from a raw table whose name a rollup of wind has had, though never with a row.
func (r ruin) eraseFromAFormerTarget(t *testing.T) {
	r.setRollup(t, "spare")
	r.clearRollups(t)
	r.erase(t, "spare", firstHour)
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
		r.eraseFromAFormerTarget(t)
		r.drop(t, "spare")
		r.Upgrade()
		r.expectRefusal(t, source)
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

// retireRollup returns a backup from before a rollup that has since lost its rows to a delete, and been forgotten.
func retireRollup(t *testing.T, at level.Level, clearedFirst bool) (ruin, *state.State) {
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
	r.Upgrade()
	r.checkpoint(t)
	return r, backup
}

func TestARestoreRepeatsADeleteFromARollupThatWasThenForgotten(t *testing.T) {
	for at, clearedFirst := range map[level.Level][]bool{level.Four: {false}, level.Five: {false}, level.Six: {false, true}, level.Newest: {false, true}} {
		for _, first := range clearedFirst {
			r, backup := retireRollup(t, at, first)
			h := r.restore(t, from(backup))
			if at >= level.Seven {
				h.shows(t)
			} else if h.rollUp(t, "hours", firstHour); h.counted("hours") != 0 || !h.report.Deletes[0].Stands {
				t.Errorf("the window that was deleted at level %d is back", at)
			}
		}
	}
}

func TestARestoreNamesAConvertedDeleteFromAClearedRollupThatWasThenForgotten(t *testing.T) {
	r, backup := retireRollup(t, level.Five, true)
	source := copies.Source{Index: backup.Position().Index, Tables: []string{"wind"}}
	h := r.restore(t, from(backup))
	if d := h.report.Deletes[0]; !strings.Contains(d.NotApplied, `"hours" was then a rollup of "wind"`) {
		t.Errorf("it reports %+v", d)
	}
	h.expectRefusal(t, source)
}

func TestARestoreTakesNoRawRowsForAConvertedDeleteFromAFormerTarget(t *testing.T) {
	r := newRuinAt(t, level.Five)
	r.save(t, firstHour)
	backup := r.backUp(t)
	r.eraseFromAFormerTarget(t)
	r.drop(t, "spare")
	r.Upgrade()
	r.checkpoint(t)
	h := r.restore(t, from(backup))
	h.shows(t, firstHour.Min, firstHour.Max)
	if d := h.report.Deletes[0]; d.Stands || d.NotApplied == "" {
		t.Errorf("it reports %+v", d)
	}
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
	r := newRuinAt(t, level.Six)
	raw := r.save(t, firstHour)
	r.rollUp(t, "hours", firstHour)
	withRows := r.backUp(t)
	r.expire(t, raw)
	r.erase(t, "hours", firstHour)
	r.erase(t, "hours", model.Span{Min: hour, Max: 2*hour - 1})
	r.checkpoint(t)
	if deletes := r.restore(t, from(withRows)).report.Deletes; !deletes[0].Redacted || deletes[1].Redacted {
		t.Errorf("it reports %+v", deletes)
	}
}

// goBackAndDrop repeats a delete from a rollup on a backup that lacks the rollup, and then drops a table.
func goBackAndDrop(t *testing.T, at level.Level, dropped string) (ruin, copies.Source) {
	r := newRuinAt(t, at)
	raw := r.save(t, firstHour)
	backup, source := r.backUp(t), r.sourceOf("wind")
	r.rollUp(t, "hours", firstHour)
	r.expire(t, raw)
	r.erase(t, "hours", firstHour)
	r.checkpoint(t)
	h := r.restoreInPlace(t, from(backup))
	h.drop(t, dropped)
	h.Upgrade()
	return h, source
}

func TestACopyRepeatsADeleteThatStoodUntilADrop(t *testing.T) {
	for _, at := range []level.Level{level.Six, level.Newest} {
		for _, dropped := range []string{"hours", "wind"} {
			r, source := goBackAndDrop(t, at, dropped)
			if got := must(source.LaterDeletes(r.State.View())); len(got) != 1 || got[0].Span != firstHour {
				t.Errorf("after a drop of %s at level %d it repeats %v", dropped, at, got)
			}
		}
	}
}

func TestACopyAsksAboutAConvertedDeleteThatStoodUntilADrop(t *testing.T) {
	r := newRuinAt(t, level.Five)
	r.save(t, firstHour)
	source := r.sourceOf("wind")
	r.State.BeginEpoch(state.Epoch{Number: 2, Position: model.Position{Index: 1000, Term: r.Term}, Began: r.Now}, nil)
	order := &logpb.Order{Table: "hours", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: r.ID().Bytes(), MaxTime: firstHour.Max}}}
	r.State.Repeat(func() { r.State.Stand(order, time.Hour, []string{"wind"}) })
	r.State.ExtendFork(1000)
	r.Pass(time.Second)
	r.drop(t, "hours")
	r.Upgrade()
	r.expectRefusal(t, source)
}
