package recovery_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/recovery"
	"github.com/tidewell-grid/keelson/model"
)

// corrected has a backup of a rolled-up hour, and a later correction.
type corrected struct {
	ruin
	backup         *state.State
	raw, sums, fix model.File
}

// newCorrected lets the grace pass since the backup, or not.
func newCorrected(t *testing.T, lapses bool) corrected {
	c := corrected{ruin: newRuin(t)}
	c.raw = c.save(t, firstHour)
	c.sums = c.rollUp(t, "hours", firstHour)
	c.backup = c.backUp(t)
	if lapses {
		tick := state.Tick{Wall: c.Now, Vouched: c.Now, Settings: roster.Settings{Grace: time.Second}}
		(&statetest.Log{State: c.backup, Term: c.Term}).Apply(tick.Encode(c.State.Level()))
		c.Pass(0)
	}
	c.fix = c.save(t, model.Span{Min: 1, Max: 1})
	return c
}

// expire takes the raw rows and the rollup's, once that has counted the correction.
func (c corrected) expire(t *testing.T) {
	sums := c.land(t, "hours", firstHour)
	c.ruin.expire(t, c.raw)
	c.ruin.expire(t, sums)
	check(t, c.store.Delete(t.Context(), []string{c.fix.Key, sums.Key}))
	c.checkpoint(t)
}

func TestRowsThatReturnWithoutTheirCorrectionAreNamedAndNotWhole(t *testing.T) {
	c := newCorrected(t, true)
	again := c.backUp(t)
	c.expire(t)
	h := c.restore(t, c.backup)
	h.takeBack(t)
	if len(h.report.Lapsed) != 2 || h.isWhole(firstHour) {
		t.Errorf("it names %v, and the hour is whole: %v", h.report.Lapsed, h.isWhole(firstHour))
	}
	h.checkpoint(t)
	if h = h.restore(t, again); len(h.report.Lapsed) != 2 {
		t.Errorf("the next restore names %v", h.report.Lapsed)
	}
}

func TestANewRollupOfRowsThatHadExpiredIsNotWhole(t *testing.T) {
	c := newCorrected(t, true)
	c.land(t, "hours", firstHour)
	c.ruin.expire(t, c.raw)
	c.checkpoint(t)
	h := c.restore(t, c.backup)
	h.order(t, &logpb.Order{Action: &logpb.Order_TookBack{TookBack: true}})
	h.rollUp(t, "new", firstHour)
	if until, _ := h.State.View().Jobs().WholeUntil("new", firstHour, h.Log.Now.UnixNano()); until > firstHour.Max {
		t.Error("it is whole")
	}
}

func TestAnUndoIsInDoubtOnlyOnceTheGraceHasPassed(t *testing.T) {
	for _, lapses := range []bool{false, true} {
		c := newCorrected(t, lapses)
		index := c.erase(t, "wind", firstHour)
		if c.purge(t, index, c.fix); lapses {
			check(t, c.store.Delete(t.Context(), []string{c.fix.Key}))
		}
		c.checkpoint(t)
		check(t, c.store.Delete(t.Context(), []string{c.newer.Key}))
		restore := must(recovery.Survey(t.Context(), c.store, c.backup, recovery.Watch{}))
		check(t, restore.Undo(index))
		check(t, restore.Apply(t.Context(), 0))
		c.State, c.Term, c.Now = c.restored(t), restore.Start.Term+1, time.Now().Add(time.Second)
		c.Pass(0)
		h := &host{ruin: c.ruin}
		if h.takeBack(t); !lapses {
			h.land(t, "hours", firstHour)
		}
		if (len(restore.Lapsed) > 0) != lapses || h.isWhole(firstHour) == lapses {
			t.Errorf("with the grace passed (%v) it names %v, and the hour is whole: %v", lapses, restore.Lapsed, h.isWhole(firstHour))
		}
	}
}

func TestRowsThatExpireAgainAreNotNamed(t *testing.T) {
	c := newCorrected(t, true)
	(ruin{Log: &statetest.Log{State: c.backup, Term: c.Term}}).retain(t, "wind", hour)
	c.land(t, "hours", firstHour)
	c.ruin.expire(t, c.raw)
	c.checkpoint(t)
	if h := c.restore(t, c.backup); len(h.report.Lapsed) > 0 {
		t.Errorf("it names %v", h.report.Lapsed)
	}
}
