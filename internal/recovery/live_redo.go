package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/model"
)

// liveRedo is a redo that follows a running cluster.
type liveRedo struct {
	redone
	request Undo
	history *history
	// since is when the first command was given that the redo leaves out.
	since int64
	// tables are those that come out differently.
	tables []string
}

// redo makes the history without the orders, up to a view.
func (u Undo) redo(ctx context.Context, view *state.View) (_ *liveRedo, err error) {
	r := &liveRedo{request: u, history: newHistory(Config{Runtime: u.Runtime, Store: markOutages(u.Store)}, traces{cluster: view.Roster().Cluster, epoch: view.Roster().Epoch})}
	if err := r.awaitArchive(ctx, view); err != nil {
		return nil, err
	}
	r.redone, err = r.history.redo(ctx, view.Position().Index, u.Indexes, view)
	switch _, broken := errors.AsType[*BrokenError](err); {
	case errors.Is(err, errTooOld) && u.hasCheckpoint(ctx, view, r.route.first):
		return nil, model.Refuse(model.Unreachable, "the checkpoints from before that order were damaged when they were read, so run the undo again; if they stay so, %s", useBackup)
	case errors.Is(err, errTooOld), errors.Is(err, archive.ErrTrimmed):
		return nil, model.Refuse(model.Precondition, "it is too late to undo that, since the bucket no longer has the log from before it; %s", useBackup)
	case broken, errors.Is(err, errNotRedoable):
		return nil, model.Refuse(model.Precondition, "%v; %s", err, useBackup)
	case err != nil:
		return nil, err
	case slices.ContainsFunc(r.route.restores, func(report *Report) bool { return !report.Lossless }): // The order is one that it repeated.
		return nil, errForked
	}
	for order := range view.Jobs().Orders() {
		if order.Index >= r.route.first {
			r.since = order.At
		}
	}
	r.tables = r.Tables()
	return r, r.check()
}

// hasCheckpoint reports whether an order is within its grace, and the bucket lists a checkpoint from before it.
func (u Undo) hasCheckpoint(ctx context.Context, view *state.View, order uint64) bool {
	if oldest := view.OldestUndoable(); oldest == 0 || order < oldest {
		return false
	}
	index, err := checkpoint.OldestIndex(ctx, u.Store, view.Roster().Epoch)
	return err == nil && index < order
}

// awaitArchive lets the history read up to a view.
func (r *liveRedo) awaitArchive(ctx context.Context, view *state.View) error {
	h, index := r.history, view.Position().Index
	if err := r.request.persist(ctx, func() error { return r.request.Writer.AwaitArchived(ctx, index) }); err != nil {
		return err
	}
	end, err := h.found.chain(h.Config, h.found.epoch).Reaching(ctx, index)
	if end != nil {
		h.ends[h.found.epoch] = end.Cursor
	}
	return err
}

// catchUp redoes all that has been saved, and returns the cluster's view at the same index. Clients may be waiting,
// so it goes to the bucket only for entries that the writer no longer holds.
func (r *liveRedo) catchUp(ctx context.Context) (*state.View, error) {
	view, err := r.request.current(ctx)
	if err != nil {
		return nil, err
	}
	from, to := r.state.Position(), view.Position().Index
	if held, err := archive.Compose(view, archive.Cursor{Last: from}, nil, r.request.Writer.Applied(from.Index, to)); err == nil {
		for e := range entriesOf(held) {
			r.Apply(e.Logged)
		}
	}
	if r.state.Position().Index < to {
		if err = r.awaitArchive(ctx, view); err == nil {
			err = r.history.redoStretch(ctx, r.redone, to)
		}
	}
	return view, cmp.Or(err, r.check())
}

// check refuses to go on if a later command depends on the orders. A commit that they refused is only named.
func (r *liveRedo) check() error {
	for _, index := range r.request.Indexes {
		if !state.IsUndoable(r.UndoneOrder(index)) {
			return errNoOrder(index)
		}
	}
	if !slices.Equal(r.tables, r.Tables()) {
		return model.Refuse(model.Fenced, "a new rollup has joined another table to those of the undo")
	}
	err := r.Err()
	refused, ok := errors.AsType[*state.ConflictError](err)
	if !ok {
		return err
	}
	refused.Conflicts = slices.DeleteFunc(refused.Conflicts, func(c state.Conflict) bool { return c.Overtaken })
	if len(refused.Conflicts) == 0 {
		return nil
	}
	all := slices.Clone(r.request.Indexes)
	for _, conflict := range refused.Conflicts {
		if all = append(all, conflict.Index); !state.IsUndoable(conflict.Order) {
			return refuseDependent("%v\nTo give those up too, stop the writers and name each index to `keelson restore --undo`. Otherwise %s", refused, useBackup)
		}
	}
	return refuseDependent("%v\nTo take those back too, run `keelson undo %s`", refused, strings.Trim(fmt.Sprint(all), "[]"))
}

// dependenceError refuses an undo for the later commands that depend on its orders.
type dependenceError struct{ error }

func (e dependenceError) Unwrap() error { return e.error }

func refuseDependent(format string, args ...any) error {
	return dependenceError{model.Refuse(model.Precondition, format, args...)}
}

// describe fills in what the redo has left out so far.
func (r *liveRedo) describe(undone *logpb.Undone) {
	undone.Id, undone.Indexes, undone.Since = r.request.ID.Bytes(), r.request.Indexes, r.since
	undone.LeftOut, undone.Overtaken = slices.Clone(r.Undone()), r.Overtaken()
	for _, write := range undone.Overtaken {
		if !slices.Contains(undone.LeftOut, write.Index) {
			undone.LeftOut = append(undone.LeftOut, write.Index)
		}
	}
}

// switchTo returns the step that moves the cluster to the history as far as it has been made.
func (r *liveRedo) switchTo(order *logpb.Order) *logpb.UndoStep_Switch {
	r.describe(order.GetUndo())
	to := r.state.View().Jobs().SwitchTo(r.tables, r.route.first)
	to.Through, to.Order = r.state.Position().Index, order
	return to
}
