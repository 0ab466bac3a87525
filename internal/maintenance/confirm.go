package maintenance

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// Merged is what a compactor says that it wrote.
type Merged struct {
	Outputs []model.File
	// Foreign is set if this node's executor owns none of the files that the outputs replace.
	Foreign bool
}

// Unconfirmed returns what a compactor's command would put in the place of its inputs. A writer
// must confirm that before the command enters the log.
func (w *Runner) Unconfirmed(command []byte) (m Merged) {
	var cmd logpb.Command
	view := w.deps.Replica.View()
	if proto.Unmarshal(command, &cmd) != nil || len(cmd.Id) == len(model.ID{}) && view.Answered(model.ID(cmd.Id)) {
		return m // A retry gets its first answer, although its outputs may have been merged away since.
	}
	end := cmd.GetJobs().GetEnd()
	for _, output := range end.GetResult().GetOutputs() {
		id, _ := model.KeyID(output.Key) // The log refuses a key that has none.
		m.Outputs = append(m.Outputs, model.File{ID: id, Key: output.Key, Shard: output.Shard, Span: jobs.SpanOf(output), Rows: output.Rows, Bytes: output.Bytes, Meta: output.Meta})
	}
	if job := view.Jobs().Job(end.GetId()); job != nil && len(m.Outputs) > 0 {
		// The inputs decide, since the outputs' meta is the compactor's word. One that this node lacks may be its own.
		inputs, err := jobs.Replaced(view.Catalog(), job, end.Result)
		m.Foreign = err == nil && !slices.ContainsFunc(inputs, w.deps.owns)
	}
	return m
}

// Confirm returns a refusal unless the bucket holds what the outputs say, as far as this node can tell without
// reading their rows. Of a format that it does not know, it can tell only the size. If it could not read the
// bucket the reason is model.Unreachable, and another node may do better.
func (w *Runner) Confirm(ctx context.Context, m Merged) error {
	files := m.Outputs
	if len(files) > model.StripeCount {
		return model.Refuse(model.Invalid, "a merge has at most %d outputs", model.StripeCount)
	}
	d := w.deps
	ctx, cancel := d.Runtime.WithTimeout(ctx, maxPatience)
	defer cancel()
	var unread atomic.Bool
	err := machine.Each(d.Runtime, files, func(_ int, file model.File) error {
		err := CheckSize(ctx, noting{d.Bucket, &unread}, file)
		if confirmer, ok := guard.As[model.Confirmer](d.Executor); ok && err == nil && (!m.Foreign || d.owns(file)) {
			err = confirmer.Confirm(ctx, noting{d.Objects, &unread}, file)
		}
		return err
	})
	if err == nil {
		return nil
	}
	reason := model.Precondition
	if unread.Load() {
		reason = model.Unreachable
	}
	return model.Refuse(reason, "%s cannot confirm what the merge wrote: %v", d.Node, err)
}

// noting notes a failure that says nothing of the object.
type noting struct {
	objects model.Objects
	unread  *atomic.Bool
}

func (n noting) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	data, err := n.objects.GetRange(ctx, key, offset, length)
	if err != nil && !errors.Is(err, bucket.ErrRange) && !errors.Is(err, model.ErrNoObject) {
		n.unread.Store(true)
	}
	return data, err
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
