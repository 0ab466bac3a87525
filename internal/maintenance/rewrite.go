package maintenance

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/maintenance/plan"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// fileCopy is a file without its hidden rows.
type fileCopy struct {
	input   model.File
	outputs made
	account model.Rewritten
	// keepsRows is set if it has kept those of a delete that is not final.
	keepsRows bool
}

// prepareRewrites copies each of a job's files without the rows that anything hides in the view, so one
// copy serves all of the file's pending deletes. A file that fails holds up none of the others.
func (w *worker) prepareRewrites(ctx context.Context, view *state.View, record *logpb.Job, job *plan.Job) effects {
	copies, keys, rest := make([]*fileCopy, len(job.Rewrite)), make([][]string, len(job.Rewrite)), record.Outputs
	for i, count := range job.Parts {
		keys[i], rest = rest[:count], rest[count:]
	}
	failure := machine.Each(w.Runtime, job.Rewrite, func(i int, file model.File) (err error) {
		copies[i], err = w.copyFile(ctx, view, call{job: record, limit: executeLimit, shard: file.Shard, keys: keys[i]}, file)
		return err
	})
	copies = slices.DeleteFunc(copies, func(c *fileCopy) bool { return c == nil })
	dropped, undroppable := w.droppable(ctx, view, record, job.Drop)
	failure = cmp.Or(failure, undroppable)
	if failure != nil && len(dropped)+len(copies) == 0 {
		return effects{failure: failure}
	}
	e := effects{result: &logpb.JobResult{ReadIndex: view.Position().Index, Dropped: inputsOf(dropped)}, failure: failure}
	if failure == nil {
		reportPasses(e.result, view, job)
	}
	for _, c := range copies {
		e.uploads = append(e.uploads, c.outputs.uploads...)
	}
	// A compactor may replace one of the files meanwhile, and that must not void the copies of the others.
	e.conclude = func(latest *state.View) {
		named := slices.ContainsFunc(copies, func(c *fileCopy) bool { return c.keepsRows })
		for _, c := range copies {
			if _, live := latest.Catalog().Lookup(c.input.Table, c.input.ID, c.input.Span); live {
				c.report(e.result, named)
			}
		}
	}
	return e
}

// copyFile returns nil for a file that needs no copy any more.
func (w *worker) copyFile(ctx context.Context, view *state.View, c call, planned model.File) (*fileCopy, error) {
	file, live := view.Catalog().Lookup(planned.Table, planned.ID, planned.Span)
	table := view.Jobs().Table(planned.Table)
	if table.AnnotateFinal(&file); !live || len(file.PendingDeletes)+len(file.Expired) == 0 {
		return nil, nil
	}
	outputs, account, err := w.rewrite(ctx, c, model.RewriteTask{
		Inputs: []model.File{file}, OnlyIfHidden: true, Consecutive: true, Budget: model.Budget{Memory: w.pool().MemoryFor(file.Bytes), Files: len(c.keys)},
	})
	if err != nil {
		return nil, err
	}
	return &fileCopy{file, outputs, account, table.KeepsRowsIn(&file)}, nil
}

// report adds the copy to a result. If named is set, its outputs say which input they are of.
func (c *fileCopy) report(result *logpb.JobResult, named bool) {
	if c.account.Unchanged {
		result.Unchanged = append(result.Unchanged, jobs.InputOf(c.input))
		return
	}
	for _, record := range c.outputs.records { // The log would give each the stripes of all of the job's inputs.
		if record.Striping = spans.StripingProto(c.input.Striping); named {
			record.CopyOf = uint32(len(result.Rewritten) + 1)
		}
	}
	result.Rewritten, result.Outputs = append(result.Rewritten, jobs.InputOf(c.input)), append(result.Outputs, c.outputs.records...)
	if c.account.Uncounted && len(c.input.PendingDeletes) > 0 {
		// All that can be told is how many rows went. They are put down to the oldest delete.
		gone := c.input.Rows
		for _, output := range c.outputs.outputs {
			gone -= min(gone, output.Rows)
		}
		c.account.Deleted = map[uint64]uint64{c.input.PendingDeletes[0].Index: gone}
	}
	reportRemoved(result, c.account)
}

// reportRemoved adds the rows that a rewrite left out to the accounts of their deletes.
func reportRemoved(result *logpb.JobResult, account model.Rewritten) {
	for _, index := range slices.Sorted(maps.Keys(account.Deleted)) {
		i := slices.IndexFunc(result.Removed, func(r *logpb.JobResult_Removal) bool { return r.Delete == index })
		if i < 0 {
			i, result.Removed = len(result.Removed), append(result.Removed, &logpb.JobResult_Removal{Delete: index})
		}
		result.Removed[i].Rows += account.Deleted[index]
	}
}

// reportPasses says which deletes touch no other file in the view. The planner's walk may have taken many
// views, and missed a file that was added behind it by a job which had read before the delete, or by an undo.
func reportPasses(result *logpb.JobResult, view *state.View, job *plan.Job) {
	if len(job.Passes) == 0 || view.Jobs().Table(job.Record.Table).Switched > job.ListedAt {
		return
	}
	missed := map[uint64]bool{}
	for file := range view.ForPlanning().FilesAddedAfter(job.Record.Table, job.ListedAt) {
		if len(file.PendingDeletes) > 0 && !job.Has(file.ID) {
			for _, d := range file.PendingDeletes {
				missed[d.Index] = true
			}
		}
	}
	result.Passes = slices.DeleteFunc(slices.Clone(job.Passes), func(pass *logpb.JobResult_Pass) bool { return missed[pass.Delete] })
}
