package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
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

// setBack saves a flush after a checkpoint whose clocks were ten minutes ahead. From level 4 it states the index that it reserved.
func setBack(t *testing.T, r ruin) {
	r.Apply(statetest.Tick(r.State.Level(), r.Now.Add(10*time.Minute), 0))
	r.checkpoint(t)
	r.Pass(0)
	file := r.save(t, model.Span{Min: 1, Max: 2})
	if r.State.Level() >= level.Four {
		file.Index, file.AsOf = 1, r.State.Position().Index-1
		r.uploaded[file.Key] = file
	}
}

func TestAWriteAfterTheClocksWereSetBackIsTakenBack(t *testing.T) {
	r := newRuin(t)
	abandoned := r.upload(t, "wind", model.Span{Min: 3, Max: 4})
	abandoned.Index, abandoned.AsOf = 1, r.State.Position().Index
	r.uploaded[abandoned.Key] = abandoned
	setBack(t, r)
	h := r.restore(t, nil)
	if taken := h.takeBack(t); !slices.Equal(h.shown(), []int64{1, 2}) || taken.Untaken > 0 {
		t.Errorf("got %+v, and the table shows %v", taken, h.shown())
	}
}

func TestAWriteAfterTheClocksWereSetBackHeedsADeleteBetweenTwoRestores(t *testing.T) {
	r := newRuin(t)
	setBack(t, r)
	h := r.restore(t, nil)
	h.erase(t, "wind", model.Span{Min: 1, Max: 1})
	h.checkpoint(t)
	h = h.restore(t, nil)
	if h.takeBack(t); !slices.Equal(h.shown(), []int64{2}) {
		t.Errorf("the table shows %v", h.shown())
	}
}
