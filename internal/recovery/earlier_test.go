package recovery_test

import (
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// beforeMistake leaves only the rollup of an hour that a backup lacks, and perhaps a checkpoint of that.
func beforeMistake(t *testing.T, checkpointed bool) (r ruin, backup *state.State, sums model.File) {
	r = newRuin(t)
	r.setRollup(t, "hours")
	backup, sums = r.backUp(t), r.outlive(t)
	if checkpointed {
		r.checkpoint(t)
	}
	return r, backup, sums
}

// undoing ends the cluster, and starts the next without the delete of an index.
func (r ruin) undoing(t *testing.T, from *state.State, index uint64) *host {
	check(t, r.store.Delete(t.Context(), []string{r.newer.Key}))
	return &host{ruin: r.undo(t, from, index)}
}

func (r ruin) reopenFirstHour(t *testing.T) {
	r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Retention}})
	(&host{ruin: r}).reopen(t)
}

// mistakes each take the sums of the first hour, and restore a backup.
var mistakes = map[string]func(t *testing.T, r ruin, backup *state.State, sums model.File) *host{
	"a drop": func(t *testing.T, r ruin, backup *state.State, sums model.File) *host {
		r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Rollup}})
		index := r.order(t, &logpb.Order{Table: "hours", Action: &logpb.Order_Drop{Drop: r.ID().Bytes()}})
		r.purge(t, index, sums)
		return r.undoing(t, backup, index)
	},
	"a delete": func(t *testing.T, r ruin, backup *state.State, sums model.File) *host {
		index := r.erase(t, "wind", firstHour)
		r.purge(t, index, sums)
		return r.undoing(t, backup, index)
	},
	"a retention": func(t *testing.T, r ruin, backup *state.State, sums model.File) *host {
		r.expire(t, sums)
		r.checkpoint(t)
		return r.restore(t, backup)
	},
	"a reopen": func(t *testing.T, r ruin, backup *state.State, _ model.File) *host {
		r.reopenFirstHour(t)
		r.remakeEmpty(t)
		r.checkpoint(t)
		return r.restore(t, backup)
	},
}

// remakeEmpty lands the first hour with no row.
func (r ruin) remakeEmpty(t *testing.T) {
	work := r.State.View().Jobs()
	rollup := work.Table("hours").Rollup
	r.run(t, work.NewRollupJob(rollup, firstHour, model.Striping{}), &logpb.JobResult{InputIndex: rollup.InputIndex(firstHour)})
}

func TestARestoreBringsBackAWindowThatAMistakeTook(t *testing.T) {
	for name, mistake := range mistakes {
		t.Run(name, func(t *testing.T) {
			for _, again := range []bool{false, true} {
				r, backup, sums := beforeMistake(t, true)
				h := mistake(t, r, backup, sums)
				if again {
					h.checkpoint(t)
					h = h.restore(t, nil)
				}
				if h.tookBack(t, "hours"); h.untaken(t) > 0 {
					t.Error("an object stands in the way of the sweep")
				}
			}
		})
	}
}

func TestAWindowThatAMistakeTookReturnsThoughItsCheckpointStillHadTheRawRows(t *testing.T) {
	r := newRuin(t)
	r.setRollup(t, "hours")
	backup, raw := r.backUp(t), r.save(t, firstHour)
	sums := r.land(t, "hours", firstHour)
	r.checkpoint(t)
	r.expire(t, raw)
	check(t, r.store.Delete(t.Context(), []string{raw.Key}))
	mistakes["a retention"](t, r, backup, sums).tookBack(t, "hours")
}

func TestAWindowThatAMistakeTookIsNamedIfNoCheckpointHasIt(t *testing.T) {
	for name, mistake := range mistakes {
		r, backup, sums := beforeMistake(t, false)
		h := mistake(t, r, backup, sums)
		if taken := h.takeBack(t); h.counted("hours") == 0 && (len(taken.Left) != 1 || h.untaken(t) != 1) {
			t.Errorf("%s: got %+v, and %d objects stand in the way of the sweep", name, taken, h.untaken(t))
		}
	}
}

func TestAnUndoBringsBackTheSeriesThatTheLatestWindowLacks(t *testing.T) {
	r, backup, _ := beforeMistake(t, true)
	rows := &logpb.RowDelete{Id: r.ID().Bytes(), MaxTime: firstHour.Max, Tags: []*logpb.RowDelete_Tag{{Name: "turbine", Value: "oops"}}}
	h := r.undoing(t, backup, r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Delete{Delete: rows}}))
	h.rewritten = func(file model.File) {
		if len(file.PendingDeletes) > 0 {
			t.Errorf("the copy lacks %+v", file.PendingDeletes)
		}
	}
	h.tookBack(t, "hours")
}

func TestAnUndoAtASecondRestoreBringsBackAWindow(t *testing.T) {
	for _, checkpointed := range []bool{true, false} {
		r := newRuin(t)
		r.setRollup(t, "hours")
		backup, again, sums := r.backUp(t), r.backUp(t), r.outlive(t)
		if checkpointed {
			r.checkpoint(t)
		}
		index := r.erase(t, "wind", firstHour)
		r.purge(t, index, sums)
		r.checkpoint(t)
		if h := r.restore(t, backup).undoing(t, again, index); checkpointed {
			h.tookBack(t, "hours")
		} else if taken := h.takeBack(t); len(taken.Left) != 1 || h.untaken(t) != 1 {
			t.Errorf("with no checkpoint, got %+v", taken)
		}
	}
}

func TestAnOrderThatIsRepeatedWasNoMistake(t *testing.T) {
	for name, repeat := range map[string]func(*host){
		"a retention": func(h *host) { h.retain(t, "hours", hour) },
		"a reopen":    func(h *host) { h.reopen(t) },
	} {
		r, backup, sums := beforeMistake(t, true)
		h := mistakes[name](t, r, backup, sums)
		if repeat(h); h.takeBack(t).Rows > 0 {
			t.Errorf("after %s the window is back", name)
		}
	}
}

func TestAnEarlierWindowTakesThePlaceOfNoLaterPoint(t *testing.T) {
	for _, counted := range []bool{false, true} {
		r, backup, sums := beforeMistake(t, true)
		r.reopenFirstHour(t)
		if r.remakeEmpty(t); counted {
			r.outlive(t)
		} else {
			r.save(t, firstHour)
		}
		r.checkpoint(t)
		h := r.restore(t, backup)
		h.rewritten = func(file model.File) {
			if file.Key == sums.Key {
				t.Errorf("with the new points counted (%v), the old sums are back", counted)
			}
		}
		if h.takeBack(t); counted != (h.counted("hours") == 1) {
			t.Errorf("with the new points counted (%v), the hour is counted %d times", counted, h.counted("hours"))
		}
	}
}

// notWhole restores a backup that may have a part of an hour, of which only a window is left that is not called whole.
func notWhole(t *testing.T, inPart bool, meanwhile func(ruin)) *host {
	r := newRuin(t)
	if r.setRollup(t, "hours"); inPart {
		r.save(t, firstHour)
	}
	backup := r.backUp(t)
	meanwhile(r)
	r.outlive(t)
	r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_LeftBehind{LeftBehind: &logpb.Span{MaxTime: firstHour.Max}}})
	r.checkpoint(t)
	return r.restore(t, backup)
}

// losing takes every raw file out of the catalog.
func losing(t *testing.T) func(ruin) {
	return func(r ruin) {
		for _, file := range slices.Collect(r.State.View().Files(model.Selection{Table: "wind", Span: firstHour})) {
			r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Lost{Lost: jobs.InputOf(file)}})
		}
	}
}

func clearing(t *testing.T) func(ruin) {
	return func(r ruin) { r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Rollup}}) }
}

func TestAWindowThatWasNotWholeIsTakenBackWhereNothingElseIs(t *testing.T) {
	h := notWhole(t, false, clearing(t))
	if h.tookBack(t, "hours"); h.isWhole(firstHour) {
		t.Error("the hour is whole")
	}
}

func TestAWindowThatWasNotWholeTakesThePlaceOnlyOfRowsThatItHasCounted(t *testing.T) {
	notWhole(t, true, func(ruin) {}).tookBack(t, "hours")
	for name, meanwhile := range map[string]func(ruin){"a loss": losing(t), "a clear": clearing(t)} {
		h := notWhole(t, true, meanwhile)
		if taken := h.takeBack(t); h.counted("hours") != 0 || len(taken.Left) != 1 {
			t.Errorf("after %s, got %+v", name, taken)
		}
	}
}

func TestAWindowIsTakenBackThoughNoCheckpointHasItsExpiry(t *testing.T) {
	r := newRuin(t)
	r.setRollup(t, "hours")
	backup := r.backUp(t)
	raw := r.save(t, firstHour)
	r.land(t, "hours", firstHour)
	r.checkpoint(t)
	check(t, r.store.Delete(t.Context(), []string{raw.Key}))
	r.restore(t, backup).tookBack(t, "hours")
}

func TestAWindowHeedsTheChoiceOfALostDeleteThatCutIt(t *testing.T) {
	for _, cut := range []logpb.RowDelete_Cut{logpb.RowDelete_CUT_KEEP, logpb.RowDelete_CUT_WIDEN} {
		r, backup, _ := beforeMistake(t, true)
		rows := &logpb.RowDelete{Id: r.ID().Bytes(), MinTime: 1, MaxTime: 1, Cut: cut, Tags: []*logpb.RowDelete_Tag{{Name: "turbine", Value: "erased"}}}
		r.leaveReceipt(t, r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Delete{Delete: rows}}))
		h := r.restore(t, backup)
		h.rewritten = func(file model.File) {
			if lacks := slices.ContainsFunc(file.PendingDeletes, func(d model.Delete) bool { return d.Span == firstHour }); lacks != (cut == logpb.RowDelete_CUT_WIDEN) {
				t.Errorf("with %v the copy lacks %+v", cut, file.PendingDeletes)
			}
		}
		h.tookBack(t, "hours")
	}
}
