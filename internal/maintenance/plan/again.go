package plan

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Again returns a job for the work of a rollup or a delete that has failed, for a trial. It returns nil
// if the work needs no executor, and an error if this one cannot read its files.
func Again(view *state.View, failed *logpb.Job, executor model.Streamer) (*Job, error) {
	job := &Job{Record: proto.CloneOf(failed)}
	if failed.Kind == jobs.Rollup {
		job.setBudget(view.Jobs().Table(failed.Table).Rollup.GetInto(), jobMemory, maxOutputs)
		return job, nil
	}
	d := DeleteOf(view, failed)
	if d == nil {
		return nil, nil
	}
	// A pass goes in this order and lands what it can, so the first files are those that it has failed at.
	var unreadable error
	for file := range view.Files(model.Selection{Table: failed.Table, Shard: d.Record.Shard, Span: d.Span}) {
		switch {
		case !d.Touches(&file) || d.Covers(&file):
		case !executor.Owns(file):
			unreadable = fmt.Errorf("this node cannot read file %s", file.Key)
		case !job.hasRoomFor(file):
			return job, nil
		default:
			job.addRewrite(file)
		}
	}
	if len(job.Rewrite) == 0 {
		return nil, unreadable
	}
	return job, nil
}
