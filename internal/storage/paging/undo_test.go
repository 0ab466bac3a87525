package paging

import (
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// A writer of the last release makes the undo.
func TestATableThatWasHiddenInTheCheckpointIsListedOnceAnUndoShowsIt(t *testing.T) {
	t.Parallel()
	r, names := newRig(t, 5000, tiny), []string{"alarms"}
	files := []model.File{r.log.File("alarms", "0", model.Span{Min: 1, Max: 2})}
	r.log.Commit(files, nil)
	before := r.log.State.View()
	mistake := r.log.Commit(nil, files).Index
	step := func(step *logpb.UndoStep) {
		step.Undo = mistake + 1
		must(0, r.log.Apply(must(state.EncodeJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Undo{Undo: step}}))).Err())
	}
	staged := catalog.EncodeDifferences(slices.Collect(r.log.State.View().Catalog().DifferencesTo(before.Catalog(), "alarms")))
	step(&logpb.UndoStep{Step: &logpb.UndoStep_Begin{Begin: true}})
	step(&logpb.UndoStep{Step: &logpb.UndoStep_Freeze_{Freeze: &logpb.UndoStep_Freeze{Tables: names}}})
	step(&logpb.UndoStep{Step: &logpb.UndoStep_Stage_{Stage: &logpb.UndoStep_Stage{Files: staged}}})
	r.checkpoint()
	r.moveOn()
	to := &logpb.UndoStep_Switch{First: mistake}
	to.Through, to.Order = r.log.State.Position().Index, &logpb.Order{Action: &logpb.Order_Undo{Undo: &logpb.Undone{}}}
	step(&logpb.UndoStep{Step: &logpb.UndoStep_Switch_{Switch: to}})
	if !slices.Contains(must(r.Tables(t.Context(), r.Replica.View())), "alarms") {
		t.Error("the reader does not list the table")
	}
}
