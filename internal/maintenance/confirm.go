package maintenance

import (
	"context"
	"errors"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// Unconfirmed returns the files that a compactor's command would put in the place of its inputs. A writer
// must confirm them before the command enters the log.
func (w *Runner) Unconfirmed(command []byte) (files []model.File) {
	var cmd logpb.Command
	if proto.Unmarshal(command, &cmd) != nil || len(cmd.Id) == len(model.ID{}) && w.deps.Replica.View().Answered(model.ID(cmd.Id)) {
		return nil // A retry gets its first answer, although its outputs may have been merged away since.
	}
	for _, output := range cmd.GetJobs().GetEnd().GetResult().GetOutputs() {
		id, _ := model.KeyID(output.Key) // The log refuses a key that has none.
		files = append(files, model.File{ID: id, Key: output.Key, Shard: output.Shard, Span: jobs.SpanOf(output), Rows: output.Rows, Bytes: output.Bytes, Meta: output.Meta})
	}
	return files
}

// Confirm returns a refusal unless the bucket holds what the files say, as far as this node can tell without
// reading their rows.
func (w *Runner) Confirm(ctx context.Context, files []model.File) error {
	if len(files) > model.StripeCount {
		return model.Refuse(model.Invalid, "a merge has at most %d outputs", model.StripeCount)
	}
	d := w.deps
	ctx, cancel := d.Runtime.WithTimeout(ctx, maxPatience)
	defer cancel()
	err := machine.Each(d.Runtime, files, func(_ int, file model.File) error {
		err := CheckSize(ctx, d.Bucket, file)
		if confirmer, ok := guard.As[model.Confirmer](d.Executor); ok && err == nil {
			err = confirmer.Confirm(ctx, d.Objects, file)
		}
		return err
	})
	if err != nil {
		return model.Refuse(model.Precondition, "%s cannot confirm what the merge wrote: %v", d.Node, err)
	}
	return nil
}

// CheckSize reads across the place where a file's object should end. A file that states no size need only exist.
func CheckSize(ctx context.Context, objects model.Objects, file model.File) error {
	last := min(max(file.Bytes, 1)-1, math.MaxInt64-2)
	end, err := objects.GetRange(ctx, file.Key, int64(last), 2)
	switch {
	case err != nil && !errors.Is(err, bucket.ErrRange):
		return err
	case file.Bytes > 0 && len(end) != 1:
		return model.Refuse(model.Precondition, "the object at %q does not have the %d bytes that file %s states", file.Key, file.Bytes, file.ID)
	}
	return nil
}
