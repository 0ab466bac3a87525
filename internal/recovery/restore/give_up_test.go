package restore_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
)

func refusedAsFinal(t *testing.T, r ruin, request restore.Request, indexes ...uint64) {
	t.Helper()
	_, err := r.plan(t, request)
	if final, _ := errors.AsType[*restore.FinalError](err); final == nil || !slices.Equal(slices.Concat(final.Windowless, final.Standing), indexes) {
		t.Fatalf("the restore is not refused for the orders at %v: %v", indexes, err)
	}
}

func TestARestoreToLevel6MakesNoHiddenOrderFinal(t *testing.T) {
	r := newRuinAt(t, level.Six)
	r.save(t, at(1))
	r.save(t, at(hour))
	r.checkpoint(t)
	request := from(r.backUp(t))
	r.Apply(state.EncodeRaise(level.Newest))
	r.Pass(0)
	first, second := r.byMistake().erase(t, "wind", firstHour), r.byMistake().erase(t, "wind", secondHour)
	r.checkpoint(t)
	refusedAsFinal(t, r, request, first, second)
	request.Undo = []uint64{first}
	refusedAsFinal(t, r, request, second)
	request.GiveUp = []uint64{first, second}
	if _, err := r.plan(t, request); err == nil {
		t.Error("an order is both undone and given up")
	}
	request.GiveUp = []uint64{second}
	r.restore(t, request).shows(t, 1)
}

func TestAnUndoOutlivesTheRestoreOfAStateThatRefusesIt(t *testing.T) {
	r, mistake, backup := undoneInAnotherHistory(t)
	refusedAsFinal(t, r, from(backup), mistake)
}
