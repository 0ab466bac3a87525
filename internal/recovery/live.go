package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/oklog/ulid/v2"

	"github.com/tidewell-grid/keelson/internal/cluster/archiving"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// stepPatience is how long a step is repeated while the cluster cannot take it, with stepPause between the attempts.
	stepPatience = 30 * time.Second
	stepPause    = 100 * time.Millisecond
	// maxDrains bounds how often one undo holds back the clients of its tables.
	maxDrains = 10
)

// Writer is the node on which an undo runs.
type Writer interface {
	// Current returns a view that has every change which was saved before the call.
	Current(context.Context) (*state.View, error)
	Propose(ctx context.Context, command []byte) (model.Position, error)
	AwaitArchived(ctx context.Context, index uint64) error
	// Applied returns the entries after one index and through another, or none if the log no longer holds them all.
	Applied(after, through uint64) []state.Entry
}

// Undo takes orders back on a running cluster. It makes the same redo as a restore, and brings the result in through the log.
type Undo struct {
	Runtime machine.Runtime
	Store   bucket.Store
	Writer  Writer
	// Memory is charged for the redo, unless it is nil.
	Memory model.Memory
	// CheckOriginal, unless it is nil, returns an error for an adopted file that must not return.
	CheckOriginal func(context.Context, model.File) error
	// ID is the same on each attempt, By names the caller, and Indexes are those of the orders.
	ID      model.ID
	By      string
	Indexes []uint64
}

// Rehearse returns what Run would do now, and changes nothing.
func (u Undo) Rehearse(ctx context.Context) (*logpb.Undone, error) {
	view, err := u.current(ctx)
	if err != nil {
		return nil, err
	}
	undone, err := u.rehearse(ctx, view)
	if err != nil && u.earnsExtension(view, err) {
		return nil, model.Refuse(model.ReasonOf(err), "%v\n%s", err, extensionNotice)
	}
	return undone, err
}

// rehearse fails only with a refusal.
func (u Undo) rehearse(ctx context.Context, view *state.View) (undone *logpb.Undone, err error) {
	if err := checkUndoable(view, u.Indexes); err != nil {
		return nil, err
	}
	if err := u.checkArchive(ctx); err != nil {
		return nil, err
	}
	release, err := u.reserve(ctx, view)
	if err != nil {
		return nil, err
	}
	defer release()
	err = u.whileBucketLists(ctx, func(ctx context.Context) error {
		redo, err := u.redo(ctx, view)
		if err == nil {
			undone, err = redo.compare(view, view.Position().Index).account(ctx, u)
		}
		return unchanged(err)
	})
	return undone, err
}

// Run returns the order that records the undo, once that is archived. After a refusal this attempt has changed nothing.
func (u Undo) Run(ctx context.Context) (*logpb.Order, error) {
	for {
		view, err := u.current(ctx)
		if err != nil {
			return nil, unchanged(err)
		}
		order := recordOf(view, u.ID)
		if order == nil {
			order, err = u.attempt(ctx, view)
		}
		switch {
		case err == nil:
			return order, inDoubt(u.outwaitArchive(ctx, order.Index))
		case model.ReasonOf(err) != model.Fenced:
			return nil, u.extendDeadline(ctx, view, err)
		}
	}
}

var (
	errBusy   = model.Refuse(model.Fenced, "another undo is under way")
	errOutrun = model.Refuse(model.Precondition, "the undo cannot catch up with the writes to its tables, since a node lags; mend that, or stop those writes for a moment, and run it again")
)

// attempt is refused as Fenced if it should be made again.
func (u Undo) attempt(ctx context.Context, view *state.View) (*logpb.Order, error) {
	if err := checkUndoable(view, u.Indexes); err != nil {
		return nil, err
	}
	held, err := u.begin(ctx, view)
	if err != nil {
		return nil, unchanged(err)
	}
	stop := held.keepRenewing(ctx, held.prolong)
	order, err := held.carryOut(ctx, view)
	stop()
	if err != nil {
		held.giveUp(ctx, err)
	}
	return order, err
}

// carryOut outwaits an outage of the bucket, since no other writer could do better. If only this writer cannot use the
// bucket, it is refused as Unreachable, which sends the caller to another.
func (l *lease) carryOut(ctx context.Context, view *state.View) (order *logpb.Order, err error) {
	release, err := l.reserve(ctx, view) // Under the lease, neither a wait nor a refusal uses up the grace.
	if err != nil {
		return nil, err
	}
	defer release()
	err = l.checkArchive(ctx)
	if err == nil {
		err = l.whileBucketAnswers(ctx, func(ctx context.Context) (err error) {
			order, err = l.switchOver(ctx)
			return err
		})
	}
	if model.ReasonOf(err) == model.Unreachable && (errors.Is(err, errArchiveBehind) || errors.Is(l.checkArchive(ctx), errArchiveBehind)) {
		return nil, model.Refuse(model.Fenced, "%v", errArchiveBehind)
	}
	return order, err
}

func (l *lease) switchOver(ctx context.Context) (*logpb.Order, error) {
	redo, order, err := l.prepare(ctx)
	for drains := 0; err == nil && drains < maxDrains; drains++ {
		var deadline time.Time
		if deadline, err = l.drain(ctx, redo); err != nil {
			break
		}
		for more := true; more; more = l.Runtime.Now().Before(deadline) {
			if _, err := redo.catchUp(ctx); err != nil {
				return nil, unchanged(err)
			}
			index, err := l.step(ctx, &logpb.UndoStep{Step: &logpb.UndoStep_Switch_{Switch: redo.switchTo(order)}})
			if model.ReasonOf(err) != model.Conflict {
				order.Index = index
				return order, err
			}
		}
		err = l.Runtime.Sleep(ctx, tables.UndoDrain) // The clients that were held back have their turn.
	}
	return nil, unchanged(cmp.Or(err, errOutrun))
}

// prepare redoes the log, freezes the tables that come out differently, and stages their files.
func (l *lease) prepare(ctx context.Context) (*liveRedo, *logpb.Order, error) {
	view, err := l.openView(ctx)
	if err != nil {
		return nil, nil, err
	}
	redo, err := l.redo(ctx, view) // It first waits until the hold is archived.
	if err != nil {
		return nil, nil, err
	}
	frozen, err := l.step(ctx, &logpb.UndoStep{Step: &logpb.UndoStep_Freeze_{Freeze: &logpb.UndoStep_Freeze{Tables: redo.tables}}})
	if model.ReasonOf(err) == model.Invalid && !l.isStillOpen(ctx) {
		return nil, nil, errBusy
	} else if err != nil {
		return nil, nil, err
	}
	l.won = true
	view, err = redo.catchUp(ctx)
	if err != nil {
		return nil, nil, err
	}
	files := redo.compare(view, frozen)
	undone, err := files.account(ctx, l.Undo)
	if err != nil {
		return nil, nil, err
	}
	for stage := range files.stages() {
		if _, err := l.step(ctx, &logpb.UndoStep{Step: &logpb.UndoStep_Stage_{Stage: stage}}); err != nil {
			return nil, nil, err
		}
	}
	return redo, &logpb.Order{By: l.By, Table: redo.UndoneOrder(l.Indexes[0]).Table, Action: &logpb.Order_Undo{Undo: undone}}, nil
}

// drain has the nodes hold back changes once the redo is nearly current, and returns until when they do.
func (l *lease) drain(ctx context.Context, redo *liveRedo) (time.Time, error) {
	for last := time.Duration(math.MaxInt64); ; {
		began := l.Runtime.Now()
		if _, err := redo.catchUp(ctx); err != nil {
			return began, err
		}
		took := l.Runtime.Now().Sub(began)
		if took < stepPause || took >= last {
			break
		}
		last = took
	}
	_, err := l.step(ctx, &logpb.UndoStep{Step: &logpb.UndoStep_Drain{Drain: true}})
	return l.Runtime.Now().Add(tables.UndoDrain), err
}

// propose saves a step once, through any change of leader.
func (u Undo) propose(ctx context.Context, step *logpb.UndoStep) (uint64, error) {
	view, err := u.current(ctx)
	if err != nil {
		return 0, unchanged(err)
	}
	id := ulid.MustNew(ulid.Timestamp(view.Clock().Present()), u.Runtime)
	command, err := state.EncodeJobs(id, &logpb.JobsCommand{Change: &logpb.JobsCommand_Undo{Undo: step}})
	if err != nil {
		return 0, err
	}
	var at model.Position
	err = u.persist(ctx, func() (err error) {
		if at, err = u.Writer.Propose(ctx, command); errors.Is(err, model.ErrOutcomeExpired) { // The history of orders tells whether it has switched.
			return model.Refuse(model.Fenced, "the undo has stood still for too long")
		}
		return err
	})
	return at.Index, err
}

func (u Undo) current(ctx context.Context) (view *state.View, err error) {
	err = u.persist(ctx, func() (err error) {
		view, err = u.Writer.Current(ctx)
		return err
	})
	return view, err
}

// persist repeats a call until it has the cluster's answer. Only such an answer is a refusal.
func (u Undo) persist(ctx context.Context, call func() error) error {
	for began := u.Runtime.Now(); ; {
		err := call()
		if err == nil || !slices.Contains([]model.Reason{"", model.NoMajority, model.Overloaded, model.Unreachable, model.Stale}, model.ReasonOf(err)) {
			return err
		}
		if u.Runtime.Now().Sub(began) > stepPatience || u.Runtime.Sleep(ctx, stepPause) != nil {
			return inDoubt(err)
		}
	}
}

// inDoubt keeps an error from reading as a refusal.
func inDoubt(err error) error {
	if model.ReasonOf(err) == "" {
		return err
	}
	return errors.New(err.Error())
}

// unchanged makes a refusal of an error from before the switch.
func unchanged(err error) error {
	switch _, outage := errors.AsType[outageError](err); {
	case err == nil || model.ReasonOf(err) != "":
		return err
	case errors.Is(err, archiving.ErrNotArchived):
		return errArchiveBehind
	case outage:
		return refuseForOutage(err)
	}
	return &model.Refusal{Reason: model.Unreachable, Message: fmt.Sprint("the undo could not be made: ", err)}
}
