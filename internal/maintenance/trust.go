package maintenance

import (
	"context"
	"errors"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// A merge's inputs are deleted on the strength of its outputs. So one that no writer can check lands only where an
// administrator trusts the compactors. It is refused at its claim, before any work is spent on it, and at its landing.

// sampledClaim bounds the search of a claim for a file that the writer can read. Past it, the landing decides.
const sampledClaim = 10_000

var errForeign = errors.New("its executor can read none of the merge's inputs, and the table does not trust its compactors")

// checkClaim refuses a claim that holds only files which this node cannot read. It passes nil.
func (w *Runner) checkClaim(view *state.View, claim *logpb.Job) error {
	if claim == nil || view.Jobs().Table(claim.Table).TrustsCompactors {
		return nil
	}
	sampled := 0
	for file := range view.ForPlanning().Files(model.Selection{Table: claim.Table, Shard: &claim.Shard, Span: spans.Of(claim)}) {
		if sampled++; w.deps.owns(file) || sampled > sampledClaim {
			return nil
		}
	}
	if sampled == 0 {
		return nil
	}
	return model.Refuse(model.Unreachable, "%s could not check a merge of table %q: %v", w.deps.Node, claim.Table, errForeign)
}

// NoteUnchecked is for a command that no writer has confirmed. If that is for want of an executor, it has every
// node's status say why the table is not merged. After a failure, the compactor's next claim brings it here again.
func (w *Runner) NoteUnchecked(ctx context.Context, log Log, command []byte) {
	_, work := workOf(command)
	view := w.deps.Replica.View()
	if view == nil {
		return
	}
	claim := work.GetClaim()
	if end := work.GetEnd(); end != nil {
		claim = view.Jobs().Job(end.Id)
	}
	if w.checkClaim(view, claim) == nil || !view.Jobs().WouldNameUnmerged(claim.Table) {
		return
	}
	note := &logpb.JobsCommand{Change: &logpb.JobsCommand_Note_{Note: &logpb.JobsCommand_Note{Unchecked: claim.Table}}}
	writer := w.comparisons.worker
	writer.log, writer.resent = log, true
	_, _ = writer.commit(ctx, note)
}
