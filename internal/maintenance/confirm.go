package maintenance

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// Unconfirmed reports whether a writer must confirm a compactor's command before it enters the log: one that would
// replace files, or a claim whose merge this writer could not check. A retry gets its first answer, although its
// outputs may have been merged away since.
func (w *Runner) Unconfirmed(command []byte) bool {
	id, work := workOf(command)
	view := w.deps.Replica.View()
	if view == nil {
		return true // Confirm refuses it.
	}
	if len(id) == len(model.ID{}) && view.Answered(model.ID(id)) {
		return false
	}
	return work.GetEnd().GetResult() != nil || w.checkClaim(view, work.GetClaim()) != nil
}

// workOf returns nothing for a command that is not maintenance's.
func workOf(command []byte) (id []byte, work *logpb.JobsCommand) {
	var cmd logpb.Command
	if proto.Unmarshal(command, &cmd) != nil {
		return nil, nil
	}
	return cmd.Id, cmd.GetJobs()
}

// Confirm returns a refusal unless the outputs of a compactor's landing are in the bucket, and hold what its
// inputs do. If it could not read the bucket, or does not know the format of a claim or a landing, the reason is
// model.Unreachable, and another node may do better. If its executor cannot tell, it makes the merge itself,
// through the log, and the reason is model.Conflict.
func (w *Runner) Confirm(ctx context.Context, log Log, command []byte) error {
	if w.deps.Replica.View() == nil {
		return model.Refuse(model.Unreachable, "%s has yet to receive the cluster's state", w.deps.Node)
	}
	_, work := workOf(command)
	end := work.GetEnd()
	if end.GetResult() == nil {
		return w.checkClaim(w.deps.Replica.View(), work.GetClaim())
	}
	var unread atomic.Bool
	err := w.confirm(ctx, end, &unread)
	if err == nil || !w.Unconfirmed(command) {
		return nil
	}
	m, void := mergeOf(w.deps.Replica.View(), end)
	if void != nil { // Its files may have been deleted under the reads.
		return void
	}
	if errors.Is(err, errUnchecked) && len(m.inputs) > 0 {
		_ = w.comparisons.remake(ctx, log, m) // A failure is recorded under its own claim, or else the compactor tries again.
		return model.Refuse(model.Conflict, "%s has taken the merge over: %v", w.deps.Node, err)
	}
	reason := model.Precondition
	if unread.Load() || errors.Is(err, errForeign) {
		reason = model.Unreachable
	}
	return model.Refuse(reason, "%s cannot confirm what the merge wrote: %v", w.deps.Node, err)
}

func (w *Runner) confirm(ctx context.Context, end *logpb.JobEnd, unread *atomic.Bool) error {
	d := w.deps
	ctx, stop := d.whileOpen(ctx, end.Id, func(context.Context, *state.View, *logpb.Job) {})
	defer stop()
	quick, cancel := d.Runtime.WithTimeout(ctx, maxPatience)
	defer cancel()
	// A delete that is saved before the index that the merge states does not reach its outputs, so all those must be known.
	if err := d.Replica.WaitApplied(quick, end.Result.ReadIndex); err != nil {
		return err
	}
	m, err := mergeOf(d.Replica.View(), end)
	if err != nil {
		return err
	}
	// The inputs decide, since the outputs' meta is the compactor's word.
	foreign := !slices.ContainsFunc(m.inputs, d.owns)
	if foreign && len(m.inputs) > 0 && !d.Replica.View().Jobs().Table(m.claim.Table).TrustsCompactors {
		return errForeign
	}
	err = machine.Each(d.Runtime, m.outputs, func(_ int, file model.File) error {
		if err := checkSize(quick, noting{d.Bucket, unread}, file); err != nil || foreign && !d.owns(file) {
			return err
		}
		if confirmer, ok := guard.As[model.Confirmer](d.Executor); ok {
			return confirmer.Confirm(quick, noting{d.Bucket.Objects(), unread}, file)
		}
		return checkDescription(quick, d.Executor, noting{d.Bucket.Objects(), unread}, file)
	})
	if err != nil || foreign {
		return err
	}
	if w.comparisons.hasPassed(end) {
		return nil
	}
	if err = w.comparisons.compare(ctx, m, unread); err == nil {
		w.comparisons.notePassed(end)
	}
	return err
}

// merge is a landing's files, each with what hides its rows once the landing is applied.
type merge struct {
	claim           *logpb.Job
	inputs, outputs []model.File
}

// mergeOf returns a refusal if the view has no such claim or inputs. They cannot be left to the log, which may have them by then.
func mergeOf(view *state.View, end *logpb.JobEnd) (m merge, err error) {
	read := end.Result.ReadIndex
	switch m.claim = view.Jobs().Job(end.Id); {
	case m.claim == nil:
		return m, model.Refuse(model.Fenced, "the job is not open")
	case len(end.Result.Outputs) > model.StripeCount:
		return m, model.Refuse(model.Invalid, "a merge has at most %d outputs", model.StripeCount)
	}
	if m.inputs, err = tables.Replaced(view.Catalog(), m.claim, end.Result); err != nil {
		return m, err
	}
	// A delete that was not yet final is left out on both sides: it may be over before the landing, and then hides no forged row.
	// An expiry does not say when it began, so it counts on both.
	table := view.Jobs().Table(m.claim.Table)
	var lists model.DeleteLists
	for i := range m.inputs {
		table.AnnotateApplied(&m.inputs[i], read)
		lists.Share(&m.inputs[i])
	}
	for _, output := range end.Result.Outputs {
		file := jobs.OutputFile(m.claim.Table, output)
		file.AsOf = read
		table.AnnotateFinal(&file)
		file.PendingDeletes = nil
		m.outputs = append(m.outputs, file)
	}
	return m, nil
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
