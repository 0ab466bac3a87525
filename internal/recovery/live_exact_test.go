package recovery_test

import (
	"fmt"
	"testing"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// adopt lists a kept original in wind.
func (r ruin) adopt(t *testing.T, etag string) (model.File, uint64) {
	alias := model.Alias{Object: "old/1.parquet", ID: r.ID(), ETag: etag}
	file := model.File{ID: alias.ID, Key: alias.Key(), Table: "wind", Span: at(1), Rows: 1, Bytes: 1}
	outcome := r.Apply(r.Encode(model.Change{AsOf: r.State.Position().Index, Add: []model.File{file}}))
	check(t, outcome.Err())
	return file, outcome.Index
}

func TestAnUndoOfADropNamesASecondAdoptionOfAnOriginalThatHadBeenRewritten(t *testing.T) {
	for _, second := range []string{"first", "new content"} {
		r := newRuin(t)
		file, _ := r.adopt(t, "first")
		r.Commit([]model.File{r.upload(t, "wind", at(2))}, []model.File{file})
		r.checkpoint(t)
		mistake := r.drop(t, "wind")
		_, again := r.adopt(t, second)
		if second == "first" {
			r.refusesUndo(t, fmt.Sprint("index ", again), mistake)
		} else {
			r.undo(t, mistake)
			r.shows(t, 1, 2)
		}
	}
}

func TestAnUndoNamesADeleteFromARollupWhoseRawRowsWouldReturn(t *testing.T) {
	r := newRuin(t)
	raw := r.save(t, firstHour)
	r.rollUp(t, "hours", firstHour)
	r.checkpoint(t)
	mistake := r.State.Position().Index + 1
	r.expire(t, raw)
	erasure := r.erase(t, "hours", firstHour)
	r.refusesUndo(t, fmt.Sprintf("`keelson undo %d %d`", mistake, erasure), mistake)
	r.undo(t, mistake, erasure)
	r.shows(t, firstHour.Min, firstHour.Max)
	if r.counted("hours") != 1 {
		t.Errorf("the rollup counts the hour %d times", r.counted("hours"))
	}
}

func TestTheCheckOfTheTablesFindsAListedFileWithATombstone(t *testing.T) {
	r := newRuin(t)
	file := r.save(t, at(1))
	check(t, r.State.View().CheckTables([]string{"wind"}))
	step := func(step *logpb.UndoStep) uint64 {
		return r.command(t, &logpb.JobsCommand{Change: &logpb.JobsCommand_Undo{Undo: step}})
	}
	undo := step(&logpb.UndoStep{Step: &logpb.UndoStep_Begin{Begin: true}})
	wrong := garbage.Tombstone{Key: file.Key, Burial: &logpb.Burial{Table: "wind"}}
	step(&logpb.UndoStep{Undo: undo, Step: &logpb.UndoStep_Stage_{Stage: &logpb.UndoStep_Stage{Tombstones: [][]byte{wrong.Record()}}}})
	if r.State.View().CheckTables([]string{"wind"}) == nil {
		t.Error("it finds nothing")
	}
}

func TestAnUndoOfADropNamesEachPartOfACopyIntoItsTable(t *testing.T) {
	r := newRuin(t)
	file := r.save(t, at(1))
	r.checkpoint(t)
	mistake := r.drop(t, "wind")
	r.purge(t, mistake, file)
	undone := []uint64{mistake}
	for _, part := range []state.CopyPart{state.FirstOfCopy, state.RestOfCopy} {
		index := r.Apply(must(state.EncodeCopy(model.Change{ID: r.ID(), Add: []model.File{r.upload(t, "wind", at(2))}}, part))).Index
		r.refusesUndo(t, fmt.Sprint("index ", index), mistake)
		undone = append(undone, index)
	}
	r.restore(t, undoing(undone...)).shows(t, 1)
}
