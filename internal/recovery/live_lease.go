package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// begin takes the lease, or shares one under which no table is frozen yet. So an attempt that is stuck in its redo holds up
// no other: the first to freeze its tables goes on, and the others begin again.
func (u Undo) begin(ctx context.Context, view *state.View) (*lease, error) {
	switch pending := view.Jobs().Undo(); {
	case isOpen(view):
		held := &lease{Undo: u, index: pending.Index, borrowed: true}
		return held, held.prolong(ctx) // It may be about to run out.
	case view.Jobs().PreparesUndo():
		return nil, cmp.Or(u.Runtime.Sleep(ctx, stepPause), errBusy)
	case pending != nil:
		return nil, cmp.Or(u.tidy(ctx, pending), errBusy)
	}
	index, err := u.propose(ctx, &logpb.UndoStep{Step: &logpb.UndoStep_Begin{Begin: true}})
	if model.ReasonOf(err) == model.Conflict {
		return nil, errBusy
	}
	return &lease{Undo: u, index: index}, err
}

// isOpen reports whether an undo has begun, and has yet to freeze its tables.
func isOpen(view *state.View) bool {
	return view.Jobs().PreparesUndo() && view.Jobs().Undo().Frozen == 0
}

// tidy helps an earlier undo to its end. It pauses if that has gained nothing, as when no more objects can be buried.
func (u Undo) tidy(ctx context.Context, before *logpb.PendingUndo) error {
	if _, err := u.propose(ctx, &logpb.UndoStep{Step: &logpb.UndoStep_Tidy{Tidy: true}}); err != nil {
		return err
	}
	view, err := u.current(ctx)
	if err != nil || !proto.Equal(view.Jobs().Undo(), before) {
		return err
	}
	return u.Runtime.Sleep(ctx, time.Second)
}

// lease is an undo that has begun, and so holds all deletion.
type lease struct {
	Undo
	index uint64
	// borrowed is set if another attempt began it, and won once this one has frozen its tables.
	borrowed, won bool
}

func (l *lease) step(ctx context.Context, step *logpb.UndoStep) (uint64, error) {
	step.Undo = l.index
	return l.propose(ctx, step)
}

func (l *lease) prolong(ctx context.Context) error {
	_, err := l.step(ctx, &logpb.UndoStep{})
	return err
}

// keepRenewing ignores failures. If the lease has ended, the next step finds that out.
func (u Undo) keepRenewing(ctx context.Context, renew func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	renewing := u.Runtime.NewGroup()
	renewing.Go(func() {
		for u.Runtime.Sleep(ctx, tables.UndoLease/5) == nil {
			_ = renew(ctx)
		}
	})
	return func() {
		cancel()
		renewing.Wait()
	}
}

// StopGrace keeps a lease open beside a dry run that the undo itself is to follow. The lease is then left to run out, since
// an attempt may be sharing it.
func (u Undo) StopGrace(ctx context.Context) (release func()) {
	_ = u.keepOpen(ctx) // The dry run meets the same fault, and reports it.
	return u.keepRenewing(ctx, u.keepOpen)
}

// keepOpen takes or prolongs a lease. It leaves alone one under which tables are frozen, which must end if its attempt dies.
func (u Undo) keepOpen(ctx context.Context) error {
	view, err := u.Writer.Current(ctx)
	switch {
	case err != nil:
		return err
	case checkUndoable(view, u.Indexes) != nil, view.Jobs().Undo() != nil && !isOpen(view):
		return nil
	}
	_, err = u.begin(ctx, view)
	return err
}

// giveUp ends the lease after a failure, unless it is another attempt's, or the next attempt can use it.
func (l *lease) giveUp(ctx context.Context, failure error) {
	ctx, cancel := l.Runtime.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	reason := model.ReasonOf(failure)
	final := reason != model.Fenced && reason != model.Unreachable && reason != model.Overloaded
	if !l.won && (l.borrowed || !final || !l.isStillOpen(ctx)) {
		return
	}
	_, _ = l.step(ctx, &logpb.UndoStep{Step: &logpb.UndoStep_GiveUp{GiveUp: true}}) // Otherwise the lease runs out.
}

// extendDeadline gives the operator time to mend the cause of a failure. It passes over a caller who has left,
// since that is how an undo is called off. It returns the failure, with word of what is now kept.
func (u Undo) extendDeadline(ctx context.Context, view *state.View, failure error) error {
	if !u.earnsExtension(view, failure) || ctx.Err() != nil {
		return failure
	}
	ctx, cancel := u.Runtime.WithTimeout(context.WithoutCancel(ctx), tables.UndoLease)
	defer cancel()
	_, _ = u.propose(ctx, &logpb.UndoStep{Step: &logpb.UndoStep_Extend_{Extend: &logpb.UndoStep_Extend{Orders: u.Indexes}}}) // With no majority, no grace runs.
	view, err := u.current(ctx)
	if err != nil {
		return failure
	}
	switch notice := u.describeExtension(ctx, view); {
	case notice == "":
		return failure
	case model.ReasonOf(failure) == "":
		return fmt.Errorf("%w\n%s", failure, notice)
	default:
		return model.Refuse(model.ReasonOf(failure), "%v\n%s", failure, notice)
	}
}

const unarchivedExtension = "The day that this failure adds is not yet in the archive, so a restore may forget it: run the undo again"

// describeExtension promises a day only once the archive has it, since a restore knows nothing else.
func (u Undo) describeExtension(ctx context.Context, view *state.View) string {
	notice := view.DescribeExtension(slices.Max(u.Indexes))
	if notice == "" {
		return ""
	}
	if err := u.persist(ctx, func() error { return u.Writer.AwaitArchived(ctx, view.Position().Index) }); err != nil {
		return unarchivedExtension
	}
	return notice
}

// earnsExtension reports whether an undo that began at a view has failed for a fault, and not for the orders that it names.
func (u Undo) earnsExtension(view *state.View, failure error) bool {
	_, dependent := errors.AsType[dependenceError](failure)
	if dependent || model.ReasonOf(failure) == model.NotFound || checkUndoable(view, u.Indexes) != nil {
		return false
	}
	oldest := view.OldestUndoable()
	return oldest != 0 && oldest <= slices.Max(u.Indexes)
}

const extensionNotice = "A real attempt that fails like this gives you another day, and a dry run does not"

// CallsForAttempt reports whether a dry run was refused for a fault that the undo itself would outwait, or gain time by.
func CallsForAttempt(refusal *model.Refusal) bool {
	return IsOutage(refusal) || refusal != nil && strings.Contains(refusal.Message, extensionNotice)
}

func (l *lease) isStillOpen(ctx context.Context) bool {
	_, err := l.openView(ctx)
	return err == nil
}

// openView returns the current view, or errBusy if the lease has ended or another attempt has won it.
func (l *lease) openView(ctx context.Context) (*state.View, error) {
	view, err := l.current(ctx)
	if err == nil && (!isOpen(view) || view.Jobs().Undo().Index != l.index) {
		return nil, errBusy
	}
	return view, err
}
