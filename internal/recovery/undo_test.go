package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// undo ends the cluster, and runs the next up to a checkpoint without the delete of an index.
func (r ruin) undo(t *testing.T, from *state.State, index uint64) ruin {
	r.checkpoint(t)
	undoing := must(recovery.Survey(t.Context(), r.store, from, recovery.Watch{}))
	check(t, undoing.Undo(index))
	check(t, undoing.Apply(t.Context(), 0))
	r.State, r.Term, r.Now = r.restored(t), undoing.Start.Term+1, time.Now().Add(time.Second)
	r.Pass(time.Second)
	r.checkpoint(t)
	return r
}

// purge takes a file out of the catalog for the delete of an index.
func (r ruin) purge(t *testing.T, index uint64, file model.File) {
	r.run(t, &logpb.Job{Kind: jobs.Delete, Table: file.Table, Cause: index},
		&logpb.JobResult{Dropped: []*logpb.JobResult_Input{jobs.InputOf(file)}, Passes: []*logpb.JobResult_Pass{{Delete: index}}})
}

func TestAnUndoOutlastsARestoreOfABackupFromAfterTheDelete(t *testing.T) {
	for _, rowInFirstBackup := range []bool{false, true} {
		for _, finished := range []bool{false, true} {
			r := newRuin(t)
			before := r.backUp(t)
			file := r.save(t, model.Span{Min: 1, Max: 2})
			if rowInFirstBackup {
				before = r.backUp(t)
			}
			r.erase(t, "wind", model.Span{Min: 2, Max: 2})
			index := r.erase(t, "wind", firstHour)
			if finished {
				r.purge(t, index, file)
			}
			after := r.backUp(t)

			h := r.undo(t, before, index).restore(t, after)
			h.checkpoint(t)
			h = h.restore(t, nil) // which knows of the undo only from the last report
			if taken := h.takeBack(t); !slices.Equal(h.shown(), []int64{1}) || len(taken.Left) > 0 {
				t.Errorf("in the first backup: %v; finished: %v; the table shows %v after %+v", rowInFirstBackup, finished, h.shown(), taken)
			}
		}
	}
}

func TestAnUndoOutlastsARestoreOfABackupThatHasRepeatedTheDelete(t *testing.T) {
	r := newRuin(t)
	r.save(t, model.Span{Min: 1, Max: 1})
	before, again := r.backUp(t), r.backUp(t)
	index := r.erase(t, "wind", firstHour)
	r.checkpoint(t)
	h := r.restore(t, before)
	after := h.backUp(t)
	h = h.undo(t, again, index).restore(t, after)
	if h.takeBack(t); !slices.Equal(h.shown(), []int64{1}) {
		t.Errorf("the table shows %v", h.shown())
	}
}

func TestAnUndoOfADeleteFromARollupOutlastsALaterBackup(t *testing.T) {
	r := newRuin(t)
	r.outlive(t)
	before := r.backUp(t)
	index := r.erase(t, "hours", firstHour)
	after := r.backUp(t)
	r.undo(t, before, index).restore(t, after).tookBack(t, "hours")
}

func TestAnUndoKeepsNoOtherSeriesOfARollupFromBeingTakenBack(t *testing.T) {
	second := model.Span{Min: hour, Max: 2*hour - 1}
	r := newRuin(t)
	r.save(t, second)
	restored := r.rollUp(t, "hours", second)
	before := r.backUp(t)
	r.outlive(t)
	rows := &logpb.RowDelete{Id: r.ID().Bytes(), MaxTime: second.Max, Tags: []*logpb.RowDelete_Tag{{Name: "turbine", Value: "oops"}}}
	index := r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Delete{Delete: rows}})
	h := r.undo(t, before, index).restore(t, nil)
	if taken := h.takeBack(t); h.counted("hours") != 1 || len(taken.Left) != 1 || h.isWhole(firstHour) {
		t.Errorf("got %+v, and the hour is counted %d times", taken, h.counted("hours"))
	}
	for file := range h.State.View().Files(model.Selection{Table: "hours", Span: second}) {
		if file.Key != restored.Key || len(file.PendingDeletes) > 0 {
			t.Errorf("the restored window, which has the series, has given way: %+v", file)
		}
	}
}

// undoneDrop restores a backup from before an hour of which only the rollup was left, and undoes the drop of that.
func undoneDrop(t *testing.T) *host {
	r := newRuin(t)
	r.setRollup(t, "hours")
	before := r.backUp(t)
	sums := r.outlive(t)
	r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Rollup}})
	index := r.order(t, &logpb.Order{Table: "hours", Action: &logpb.Order_Drop{Drop: r.ID().Bytes()}})
	r.purge(t, index, sums)
	return r.undo(t, before, index).restore(t, nil)
}

func TestAWindowThatAnUndoCannotBringBackIsNamed(t *testing.T) {
	h := undoneDrop(t)
	if taken := h.takeBack(t); h.counted("hours") == 0 && (len(taken.Left) != 1 || h.untaken(t) != 1) {
		t.Errorf("got %+v, and %d objects stand in the way of the sweep", taken, h.untaken(t))
	}
}

func TestAnUndoOutlastsARestoreThatNoWriterRan(t *testing.T) {
	r := newRuin(t)
	backups := []*state.State{r.backUp(t), r.backUp(t), r.backUp(t)}
	file := r.save(t, model.Span{Min: 1, Max: 1})
	index := r.erase(t, "wind", firstHour)
	r.purge(t, index, file)
	r.checkpoint(t)
	undoing := must(recovery.Survey(t.Context(), r.store, backups[0], recovery.Watch{}))
	check(t, undoing.Undo(index))
	check(t, undoing.Apply(t.Context(), 0))
	if caveats := must(recovery.Survey(t.Context(), r.store, nil, recovery.Watch{})).Caveats; len(caveats) != 1 {
		t.Errorf("a restore of the checkpoint, which has obeyed the delete, says %q", caveats)
	}
	check(t, must(recovery.Survey(t.Context(), r.store, backups[1], recovery.Watch{})).Apply(t.Context(), 0))
	h := r.restore(t, backups[2])
	if h.takeBack(t); !slices.Equal(h.shown(), []int64{1}) {
		t.Errorf("the table shows %v", h.shown())
	}
}

func TestAnUndoBringsBackTheRowsOfReleasedObjects(t *testing.T) {
	for _, c := range []struct{ purged, tookBack, between bool }{{}, {tookBack: true}, {purged: true, tookBack: true}, {tookBack: true, between: true}} {
		r := newRuin(t)
		backups := []*state.State{r.backUp(t), r.backUp(t), r.backUp(t)}
		file := r.save(t, model.Span{Min: 1, Max: 2})
		r.erase(t, "wind", model.Span{Min: 2, Max: 2})
		index := r.erase(t, "wind", firstHour)
		if c.purged {
			r.purge(t, index, file)
		}
		r.checkpoint(t)
		h := r.restore(t, backups[0])
		if c.tookBack {
			h.takeBack(t)
		}
		if h.order(t, &logpb.Order{Action: &logpb.Order_HoldSweep{}}); c.between {
			h.checkpoint(t)
			h = h.restore(t, backups[1])
		}
		h = corrected{ruin: h.ruin, backup: backups[2]}.restoreUndoing(t, index)
		var want []int64 // An operator who takes nothing back has given the rows up.
		if c.tookBack {
			want = []int64{1}
		}
		if taken := h.takeBack(t); !slices.Equal(h.shown(), want) {
			t.Errorf("with %+v the table shows %v after %+v", c, h.shown(), taken)
		}
	}
}
