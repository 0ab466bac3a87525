package maintenance

import (
	"context"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/model"
)

// forger leaves out all but one input, and says that those rows were overridden.
type forger struct{ model.Streamer }

func (f forger) StreamRewrite(ctx context.Context, objects model.Objects, task model.RewriteTask, sink model.Sink) (model.Rewritten, error) {
	merged := uint64(len(task.Inputs) - 1)
	task.Inputs = task.Inputs[:1]
	_, err := f.Streamer.StreamRewrite(ctx, objects, task, sink)
	return model.Rewritten{Merged: merged}, err
}

func TestAMergeWithAForgedAccountLosesNoRow(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.write("raw", point(0, "a", 1))
		c.write("raw", point(1, "a", 2))
		c.compactor("compactor", using(forger{model.StreamerOf(toy{})}))
		time.Sleep(time.Minute)
		known.Bug(c.t, unless(len(c.values("raw")) == 2, "a row is gone"))
	})
}
