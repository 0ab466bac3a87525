package maintenance

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

var errNoExecutor = errors.New("this node can read no file")

// prepareAgain computes what a job that has failed would do to the bucket now. It only reads, and
// needs no more than the job's record, so any writer can call it.
func (w *worker) prepareAgain(ctx context.Context, view *state.View, job *logpb.Job) effects {
	switch job.Kind {
	case jobs.Rollup:
		if w.Executor == nil {
			return effects{failure: errNoExecutor}
		}
		job = proto.CloneOf(job)
		job.Outputs = nil
		w.reserve(job, view.Jobs().Table(job.Table).Rollup.GetInto(), model.RollupShard)
		return w.prepareRollup(ctx, view, job)
	case jobs.Delete:
		return w.prepareFirstRewrites(ctx, view, job)
	case jobs.Collection:
		for oldest := range view.Jobs().Tombstones() {
			return effects{deletes: []string{oldest.Key}}
		}
	case jobs.Sweep:
		return (&sweeper{worker: w}).prepare(ctx, view, job)
	case jobs.Checkpoint:
		_, _, err := (&checkpointer{worker: w}).findBase(ctx, view)
		return effects{failure: err, uploads: emptyObjects(job)}
	default:
	}
	return effects{}
}

// prepareFirstRewrites rewrites the first files that a delete still touches. A pass goes in the same
// order and lands what it can, so those are the ones that it has failed at.
func (w *worker) prepareFirstRewrites(ctx context.Context, view *state.View, job *logpb.Job) effects {
	d := findDelete(view, job)
	if d == nil {
		return effects{}
	}
	var files []model.File
	var unreadable error
	for file := range view.Files(model.Selection{Table: job.Table, Shard: d.Record.Shard, Span: d.Span}) {
		switch {
		case !d.Touches(&file) || d.Covers(&file):
		case w.owns(file):
			files = append(files, file)
		default:
			unreadable = fmt.Errorf("%s cannot read file %s", w.Node, file.Key)
		}
		if len(files) == maxRewrites {
			break
		}
	}
	if len(files) == 0 {
		return effects{failure: unreadable}
	}
	e := effects{uploads: make([]object, len(files))}
	e.failure = machine.Each(w.Runtime, files, func(i int, file model.File) error {
		output, err := w.rewrite(ctx, job, executeLimit, file)
		e.uploads[i] = object{w.Executor.Key(file.Table, file.Shard, w.newID()), output.Body}
		return err
	})
	return e
}
