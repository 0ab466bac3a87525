package recovery_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/storage/recovery"
	"github.com/tidewell-grid/keelson/model"
)

func wrongIf(shows bool, what string) error {
	if shows {
		return errors.New(what)
	}
	return nil
}

func TestBelowLevel4AWriteJustAfterTheLastDeleteIsTakenBack(t *testing.T) {
	r := newRuinAt(t, level.Three)
	backup := r.backUp(t)
	r.leaveReceipt(t, r.erase(t, "wind", firstHour))
	r.save(t, firstHour)
	h := r.restore(t, backup)
	h.takeBack(t)
	known.Bug(t, wrongIf(len(h.shown()) == 0, "the delete has taken the later write"))
}

// Below level 4 the log cannot refuse a copy that a delete has overtaken: see journal/bug-take-back-races-a-delete.md.
func TestBelowLevel4ADeleteThatRacesTakeBackOutlivesItsNode(t *testing.T) {
	r := newRuinAt(t, level.Three)
	backup := r.backUp(t)
	r.upload(t, "wind", model.Span{Min: 1, Max: 2})
	h := r.restore(t, backup)
	h.beforeCommit = func() {
		h.erase(t, "wind", model.Span{Min: 1, Max: 1})
		h.unreadable = errors.New("the node has died")
	}
	if _, err := recovery.TakeBack(t.Context(), h, h.store, 0, false); err == nil || !strings.Contains(err.Error(), "repeat the latest deletes") {
		t.Fatalf("got %v", err)
	}
	h.unreadable = nil
	h.takeBack(t)
	known.Bug(t, wrongIf(slices.Contains(h.shown(), 1), "the deleted row is back"))
}

// See journal/bug-restore-revives-a-rollups-deleted-rows.md.
func TestARepeatedDeleteSparesAnotherRollupBeforeTakeBack(t *testing.T) {
	h := deletedBeside(t)
	if until, _ := h.State.View().Jobs().WholeUntil("beside", firstHour, h.Log.Now.UnixNano()); until > firstHour.Max {
		t.Error("the other rollup is called whole")
	}
	_, made := h.State.View().Catalog().Extent("beside")
	known.Bug(t, wrongIf(!made && len(h.shown()) == 0, "the other rollup has no rows left to be made from"))
}

// See journal/no-fix.md.
func TestAnUndoBringsBackAWindowThatNoCheckpointHas(t *testing.T) {
	h := undoneDrop(t)
	h.takeBack(t)
	known.Bug(t, wrongIf(h.counted("hours") == 0, "the only record of the hour is left"))
}
