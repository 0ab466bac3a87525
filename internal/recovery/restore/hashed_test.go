package restore_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

func TestARestoreRepeatsADeleteWhoseTagsHaveBeenHashed(t *testing.T) {
	for _, valuesAreLost := range []bool{false, true} {
		r := newRuin(t)
		file := r.upload(t, "wind", firstHour)
		file.Striping = model.Striping{Tag: "person", Stripes: model.StripeOf("anna")}
		r.Commit([]model.File{file}, nil)
		r.checkpoint(t)
		backup := r.backUp(t)
		rows := &logpb.RowDelete{Id: r.ID().Bytes(), MaxTime: firstHour.Max, Tags: []*logpb.RowDelete_Tag{{Name: "person", Value: "anna"}}}
		index := r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Delete{Delete: rows}})
		file = slices.Collect(r.State.View().Files(model.Selection{Table: "wind", Span: firstHour}))[0]
		r.run(t, &logpb.Job{Kind: jobs.Delete, Table: "wind", MaxTime: firstHour.Max, Cause: index},
			&logpb.JobResult{Unchanged: []*logpb.JobResult_Input{jobs.InputOf(file)}, Passes: []*logpb.JobResult_Pass{{Delete: index}}})
		r.archive(t)
		r.command(t, &logpb.JobsCommand{Change: &logpb.JobsCommand_HashTags_{HashTags: &logpb.JobsCommand_HashTags{Key: "key", Indexes: []uint64{index}}}})
		for _, part := range r.State.View().Jobs().Parts() {
			if bytes.Contains(part.Data, []byte("anna")) {
				t.Error("the state still has the name")
			}
		}
		if r.checkpoint(t); valuesAreLost {
			r.lose(t, r.chain().Key(1), r.chain().Key(2))
		}

		r = r.restore(t, from(backup))
		if hashed := r.report.Deletes[0].TagKey != ""; hashed != valuesAreLost {
			t.Errorf("the restore repeats %+v", r.report.Deletes)
		}
		file = slices.Collect(r.State.View().Files(model.Selection{Table: "wind", Span: firstHour}))[0]
		for person, isHidden := range map[string]bool{"anna": true, "bo": false} {
			if file.Hides(0, func(string) string { return person }) != isHidden {
				t.Errorf("the rows of %s are hidden by %+v", person, file.PendingDeletes)
			}
		}
	}
}
