package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

// corrected has a backup of a rolled-up hour, and a later correction.
type corrected struct {
	ruin
	backup         *state.State
	raw, sums, fix model.File
}

// newCorrected lets the grace pass since the backup, or not.
func newCorrected(t *testing.T, lapses bool) corrected { return correct(t, newRuin(t), lapses) }

func correct(t *testing.T, r ruin, lapses bool) corrected {
	c := corrected{ruin: r}
	c.raw = c.save(t, firstHour)
	c.sums = c.rollUp(t, "hours", firstHour)
	c.backup = c.backUp(t)
	if lapses {
		tick := state.Tick{Wall: c.Now, Vouched: c.Now, Settings: roster.Settings{Grace: time.Second}}
		(&statetest.Log{State: c.backup, Term: c.Term}).Apply(statetest.EncodeTick(c.State.Level(), tick))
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

func (c corrected) restoreUndoing(t *testing.T, index uint64) *host {
	c.checkpoint(t)
	check(t, c.store.Delete(t.Context(), []string{c.newer.Key}))
	restore := must(recovery.Survey(t.Context(), c.store, c.backup, recovery.Watch{}))
	check(t, restore.Undo(index))
	check(t, restore.Apply(t.Context(), 0))
	c.State, c.Term, c.Now = c.restored(t), restore.Start.Term+1, time.Now().Add(time.Second)
	c.Pass(0)
	return &host{ruin: c.ruin, report: restore.Report}
}

// names reports whether the restore has named some rows of a table.
func (h *host) names(table string, span model.Span) bool {
	return slices.ContainsFunc(h.report.Lapsed, func(r recovery.Range) bool {
		return r.Table == table && span.Overlaps(model.Span{Min: r.From.UnixNano(), Max: r.To.UnixNano()})
	})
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
		h := c.restoreUndoing(t, index)
		if h.takeBack(t); !lapses {
			h.land(t, "hours", firstHour)
		}
		if (len(h.report.Lapsed) > 0) != lapses || h.isWhole(firstHour) == lapses {
			t.Errorf("with the grace passed (%v) it names %v, and the hour is whole: %v", lapses, h.report.Lapsed, h.isWhole(firstHour))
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

func TestAReopenHidesNoExpiry(t *testing.T) {
	c := newCorrected(t, true)
	sums := c.land(t, "hours", firstHour)
	c.ruin.expire(t, c.raw)
	c.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Retention}})
	c.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Reopen{Reopen: &logpb.Span{MaxTime: firstHour.Max}}})
	check(t, c.store.Delete(t.Context(), []string{c.fix.Key, sums.Key}))
	c.checkpoint(t)
	h := c.restore(t, c.backup)
	if h.takeBack(t); !h.names("wind", firstHour) || !h.names("hours", firstHour) || h.isWhole(firstHour) {
		t.Errorf("it names %v, and the hour is whole: %v", h.report.Lapsed, h.isWhole(firstHour))
	}
}

func TestABackfillUnderAnEarlierExpiryIsNamed(t *testing.T) {
	r := newRuin(t)
	r.expire(t, r.save(t, firstHour))
	r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Retention}})
	c := correct(t, r, true)
	c.land(t, "hours", firstHour)
	c.ruin.expire(t, c.raw)
	c.checkpoint(t)
	if h := c.restore(t, c.backup); !h.names("wind", firstHour) {
		t.Errorf("it names %v", h.report.Lapsed)
	}
}

func TestAnUndoneDropHidesNoExpiry(t *testing.T) {
	for _, table := range []string{"wind", "hours"} {
		c := newCorrected(t, true)
		c.expire(t)
		c.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Rollup}})
		c.Pass(time.Until(c.Now).Abs() + time.Minute) // The drop is within the grace.
		h := c.restoreUndoing(t, c.order(t, &logpb.Order{Table: table, Action: &logpb.Order_Drop{Drop: c.ID().Bytes()}}))
		if h.takeBack(t); !h.names(table, firstHour) || h.isWhole(firstHour) {
			t.Errorf("of %s it names %v, and the hour is whole: %v", table, h.report.Lapsed, h.isWhole(firstHour))
		}
	}
}

func TestAnUndoneDeleteOfRowsThatAreDatedAheadIsNamed(t *testing.T) {
	r, tomorrow := newRuin(t), time.Now().Add(24*time.Hour).UnixNano()
	ahead := model.Span{Min: tomorrow, Max: tomorrow}
	r.save(t, ahead)
	c := correct(t, r, true)
	h := c.restoreUndoing(t, c.erase(t, "wind", model.Span{Min: tomorrow, Max: 2 * tomorrow}))
	if !h.names("wind", ahead) || h.names("wind", model.Span{Min: tomorrow + hour, Max: 2 * tomorrow}) {
		t.Errorf("it names %v", h.report.Lapsed)
	}
}

func TestAnUndoNamesALostPointThatIsDatedAheadOfTheBackupsRows(t *testing.T) {
	tomorrow := time.Now().Add(24 * time.Hour).UnixNano()
	point, erased := model.Span{Min: tomorrow, Max: tomorrow}, model.Span{Min: tomorrow, Max: 2 * tomorrow}
	for name, lose := range map[string]func(*corrected) (ahead model.File, index uint64){
		"a delete": func(c *corrected) (model.File, uint64) { return c.save(t, point), c.erase(t, "wind", erased) },
		"a drop": func(c *corrected) (model.File, uint64) {
			c.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Rollup}})
			return c.save(t, point), c.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Drop{Drop: c.ID().Bytes()}})
		},
		"a delete that overtook its write": func(c *corrected) (model.File, uint64) {
			ahead, asOf := c.upload(t, "wind", point), c.State.Position().Index
			index := c.erase(t, "wind", erased)
			check(t, c.Apply(c.Encode(model.Change{Add: []model.File{ahead}, AsOf: asOf})).Err())
			return ahead, index
		},
	} {
		for _, repeated := range []bool{false, true} {
			c := newCorrected(t, true)
			ahead, index := lose(&c)
			c.purge(t, index, ahead)
			if check(t, c.store.Delete(t.Context(), []string{ahead.Key})); repeated {
				c.checkpoint(t)
				c.ruin = c.restore(t, (ruin{Log: &statetest.Log{State: c.backup}, store: c.store}).backUp(t)).ruin
			}
			h := c.restoreUndoing(t, index)
			if h.takeBack(t); !h.names("wind", point) || h.isWholeOnceDue(point) {
				t.Errorf("after %s (repeated: %v) it names %v; whole: %v", name, repeated, h.report.Lapsed, h.isWholeOnceDue(point))
			}
			if later := (model.Span{Min: tomorrow + hour, Max: tomorrow + hour}); h.names("wind", later) || !h.isWholeOnceDue(later) {
				t.Errorf("after %s (repeated: %v) it doubts later windows too: %v", name, repeated, h.report.Lapsed)
			}
		}
	}
}

func (h *host) isWholeOnceDue(span model.Span) bool {
	until, _ := h.State.View().Jobs().WholeUntil("hours", span, span.Max+hour)
	return until > span.Max
}

func TestAnUndoNamesAllOfADeleteThatDidNotKnowWhereItsRowsEnded(t *testing.T) {
	tomorrow := time.Now().Add(24 * time.Hour).UnixNano()
	point := model.Span{Min: tomorrow, Max: tomorrow}
	for _, at := range []level.Level{level.Three, level.Four} {
		c := correct(t, newRuinAt(t, at), true)
		c.State.AwaitCheck() // At level 4 the point is among those that are yet to be taken back.
		index := c.erase(t, "wind", model.Span{Min: tomorrow, Max: 2 * tomorrow})
		if h := c.restoreUndoing(t, index); !h.names("wind", point) {
			t.Errorf("at level %d it names %v", at, h.report.Lapsed)
		}
	}
}

func TestAnUndoNamesTheRowsThatWereLetGoWithinTheGrace(t *testing.T) {
	for _, deletes := range []string{"before the restore", "before take-back"} {
		for restores := range 2 {
			c, index := newCorrected(t, false), uint64(0)
			copyOfBackup := func() *state.State { return (ruin{Log: &statetest.Log{State: c.backup}, store: c.store}).backUp(t) }
			if deletes == "before the restore" {
				index = c.erase(t, "wind", firstHour)
			}
			c.checkpoint(t)
			h := c.restore(t, copyOfBackup())
			if index == 0 {
				index = h.erase(t, "wind", firstHour)
			}
			h.takeBack(t)
			if h.order(t, &logpb.Order{Action: &logpb.Order_HoldSweep{}}); restores > 0 {
				h.checkpoint(t)
				h = h.restore(t, copyOfBackup())
			}
			c.ruin = h.ruin
			h = c.restoreUndoing(t, index)
			if h.takeBack(t); !h.names("wind", c.fix.Span) || h.isWhole(firstHour) {
				t.Errorf("with a delete %s and %d restores between, it names %v; whole: %v", deletes, restores, h.report.Lapsed, h.isWhole(firstHour))
			}
		}
	}
}

// Level 3 forgets a table that has no file and no policy, and with it what has expired.
func TestAClearedRetentionHidesNoExpiryAtLevel3(t *testing.T) {
	for _, finished := range []bool{false, true} {
		for _, lapses := range []bool{false, true} {
			r := newRuinAt(t, level.Three)
			backup := r.backUp(t)
			if lapses {
				tick := state.Tick{Wall: r.Now, Vouched: r.Now, Settings: roster.Settings{Grace: time.Second}}
				(&statetest.Log{State: backup, Term: r.Term}).Apply(tick.Encode(level.Three))
				r.Pass(0)
			}
			r.expire(t, r.save(t, firstHour))
			if r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Retention}}); finished {
				check(t, r.Apply(state.EncodeRaise(level.Four)).Err())
			}
			r.checkpoint(t)
			h := r.restore(t, backup)
			if h.takeBack(t); len(h.shown()) != 2 || h.names("wind", firstHour) != lapses {
				t.Errorf("finished: %v; past the grace: %v; the table shows %v, and it names %v", finished, lapses, h.shown(), h.report.Lapsed)
			}
		}
	}
}
