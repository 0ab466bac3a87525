package guard

import (
	"context"
	"errors"

	"github.com/tidewell-grid/keelson/model"
)

// errNoSpecs fails the work of a program that knows of none, as after it was rolled back. It would otherwise
// land rows of another meaning, or keep those that a delete has taken.
var errNoSpecs = errors.New("the work has a spec, and this node's executor is no model.SpecChecker")

func (e *executor) StreamRollup(ctx context.Context, objects model.Objects, task model.RollupTask, sink model.Sink) error {
	if !e.knowsSpecs() && (task.Spec != "" || haveSpecs(task.Inputs)) {
		return errNoSpecs
	}
	return e.Streamer.StreamRollup(ctx, objects, task, sink)
}

func (e *executor) StreamRewrite(ctx context.Context, objects model.Objects, task model.RewriteTask, sink model.Sink) (model.Rewritten, error) {
	if !e.knowsSpecs() && haveSpecs(task.Inputs) {
		return model.Rewritten{}, errNoSpecs
	}
	return e.Streamer.StreamRewrite(ctx, objects, task, sink)
}

func (e *executor) knowsSpecs() bool {
	_, knows := e.inner.(model.SpecChecker)
	return knows
}

// haveSpecs reads each list of deletes once, since thousands of files may share one.
func haveSpecs(files []model.File) bool {
	read := map[*model.Delete]int{}
	for i := range files {
		deletes := files[i].PendingDeletes
		if len(deletes) == 0 || read[&deletes[0]] >= len(deletes) {
			continue
		}
		read[&deletes[0]] = len(deletes)
		for j := range deletes {
			if _, has := deletes[j].Tags[model.SpecTag]; has {
				return true
			}
		}
	}
	return false
}
