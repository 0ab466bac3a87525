package adoption

import (
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

func (r *rig) maintain(command *logpb.JobsCommand) uint64 {
	r.t.Helper()
	r.log.AsProposed(command.GetOrder())
	data, _ := state.EncodeJobs(model.ID{}, command)
	at, err := r.apply(data)
	if err != nil {
		r.t.Error(err)
	}
	return at.Index
}

// A writer of the last release makes the undo.
func TestARunThatAnUndoOvertakesAddsNothingTwice(t *testing.T) {
	r := newRig(t, 1)
	r.expect(false, 1, 0)
	before, file := r.view(), r.files()[0]
	drop := r.maintain(&logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: &logpb.Order{Table: "t", Action: &logpb.Order_Drop{Drop: r.log.ID().Bytes()}}}})
	job := &logpb.Job{Id: r.log.ID().Bytes(), Kind: jobs.Delete, Table: "t", Cause: drop}
	result := &logpb.JobResult{Dropped: []*logpb.JobResult_Input{jobs.InputOf(file)}, Passes: []*logpb.JobResult_Pass{{Delete: drop}}}
	result.ReadIndex = r.maintain(&logpb.JobsCommand{Change: &logpb.JobsCommand_Intent{Intent: &logpb.Intent{Term: r.log.Term, Jobs: []*logpb.Job{job}}}})
	r.maintain(&logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Id: job.Id, Result: result}}})

	r.beforeCommit = func() {
		began := r.view().Position().Index + 1
		files := catalog.EncodeDifferences(slices.Collect(r.view().Catalog().DifferencesTo(before.Catalog(), "t")))
		to := &logpb.UndoStep_Switch{First: drop}
		to.Through, to.Order = began+1, &logpb.Order{Action: &logpb.Order_Undo{Undo: &logpb.Undone{}}}
		for _, step := range []*logpb.UndoStep{
			{Step: &logpb.UndoStep_Begin{Begin: true}},
			{Step: &logpb.UndoStep_Freeze_{Freeze: &logpb.UndoStep_Freeze{Tables: []string{"t"}}}},
			{Step: &logpb.UndoStep_Stage_{Stage: &logpb.UndoStep_Stage{Files: files}}},
			{Step: &logpb.UndoStep_Switch_{Switch: to}},
		} {
			step.Undo = began
			r.maintain(&logpb.JobsCommand{Change: &logpb.JobsCommand_Undo{Undo: step}})
		}
	}
	if r.expect(false, 0, 1); len(r.files()) != 1 || r.beforeCommit != nil {
		t.Errorf("the table has the files %v", r.files())
	}
}
