package maintenance

import (
	"context"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/maintenance/plan"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// prepareRewrites copies each of a job's files without the rows that anything hides in the view, so one
// copy serves all of the file's pending deletes. A file that fails holds up none of the others.
func (w *worker) prepareRewrites(ctx context.Context, view *state.View, record *logpb.Job, job *plan.Job) effects {
	copies := make([]*made, len(job.Rewrite))
	failure := machine.Each(w.Runtime, job.Rewrite, func(i int, planned model.File) error {
		file, live := view.Catalog().Lookup(planned.Table, planned.ID, planned.Span)
		if !live {
			return nil
		}
		view.Jobs().Table(file.Table).Annotate(&file)
		task := model.RewriteTask{Inputs: []model.File{file}, Budget: model.Budget{Memory: plan.MemoryFor(file.Bytes)}}
		outputs, _, err := w.rewrite(ctx, call{record, executeLimit, file.Shard, record.Outputs[i : i+1]}, task)
		if err == nil {
			copies[i] = &outputs
		}
		return err
	})
	e := effects{result: &logpb.JobResult{ReadIndex: view.Position().Index, Dropped: inputsOf(job.Drop)}, failure: failure}
	for i, outputs := range copies {
		if outputs != nil {
			e.result.Rewritten = append(e.result.Rewritten, jobs.InputOf(job.Rewrite[i]))
			e.add(*outputs)
		}
	}
	switch {
	case failure == nil:
		e.result.Foreign = job.Foreign
	case len(e.result.Dropped)+len(e.result.Rewritten) == 0:
		e.result = nil
	}
	return e
}
