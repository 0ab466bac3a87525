package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// committedLate restores the checkpoint that came between a file's upload and its commit.
func committedLate(t *testing.T, slow bool, meanwhile func(ruin)) *host {
	r := newRuin(t)
	r.setRollup(t, "hours")
	file := r.upload(t, "wind", model.Span{Min: 1, Max: 2})
	r.Pass(2 * time.Second)
	meanwhile(r)
	r.checkpoint(t)
	r.Commit([]model.File{file}, nil)
	h := r.restore(t, nil)
	h.slow = slow
	return h
}

func waiting(r ruin) { r.Pass(2 * time.Minute) }

func erasing(t *testing.T) func(ruin) {
	return func(r ruin) { r.erase(t, "wind", model.Span{Min: 1, Max: 1}) }
}

func TestAFileThatMayHaveBeenCommittedLateStandsInTheWayOfTheSweep(t *testing.T) {
	for name, meanwhile := range map[string]func(ruin){"two minutes": waiting, "a delete": erasing(t)} {
		for _, slow := range []bool{true, false} {
			h := committedLate(t, slow, meanwhile)
			if h.untaken(t) != 1 || h.isWhole(firstHour) {
				t.Errorf("after %s, nothing waits for take-back", name)
			}
			taken := h.takeBack(t)
			if len(h.shown()) > 0 {
				h.land(t, "hours", firstHour)
			}
			if (taken.Untaken == 1) != slow || h.untaken(t) != taken.Untaken || h.isWhole(firstHour) == slow || slices.Contains(h.shown(), 1) {
				t.Errorf("after %s (slow: %v) got %+v; the table shows %v; whole: %v", name, slow, taken, h.shown(), h.isWhole(firstHour))
			}
		}
	}
}

func TestAnUploadThatCannotHaveBeenCommittedLateStandsInNoWay(t *testing.T) {
	h := committedLate(t, true, func(r ruin) {
		for key := range r.uploaded {
			must(r.store.Create(t.Context(), key+model.RefusedSuffix, nil))
		}
		waiting(r)
	})
	if taken := h.takeBack(t); taken.Untaken+h.untaken(t) > 0 {
		t.Errorf("with a mark, got %+v", taken)
	}
	h = committedLate(t, true, func(ruin) {})
	h.erase(t, "wind", firstHour)
	if taken := h.takeBack(t); taken.Untaken+h.untaken(t) > 0 {
		t.Errorf("with a delete after the restore, got %+v", taken)
	}
}
