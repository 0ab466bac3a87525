package txn

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// The log takes a commit only within its lease, and a lease begins only while every client of the change is
	// there. Each is twice as long as the last, and none outlasts the Timeout.
	firstLease = 2 * time.Second
	// lateCommit is when a commit that should have been answered is looked into.
	lateCommit = 300 * time.Millisecond
)

// errUnwanted says that one of some writes has been abandoned or left out, or has waited too long.
var errUnwanted = errors.New("a write is no longer to be saved")

var errRemoves = model.Refuse(model.Invalid, "a write may only add files: remove them with Node.Commit")

// CommitAll saves writes of one node, in one change if it can, and returns once each has its outcome for [Write.Wait].
// A write that fails by itself costs the others only time. If a client leaves just after the writes have taken their place, it
// builds again without that one. One that leaves later is saved with the rest, unless all have left.
// If the writes are refused as Invalid or for a Precondition, or build panics, it halves them until those at
// fault stand alone. So build may be called concurrently, for different writes.
func CommitAll(writes []*Write, build Build) {
	if len(writes) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	b := batch{writes[0].log, guarded(build)}
	var members []member
	var parts sync.WaitGroup
	defer parts.Wait()
	for i, w := range writes {
		if m := (member{Write: w, position: i}); w.part == nil {
			members = append(members, m)
		} else {
			parts.Go(func() { b.saveAt(ctx, w.part, []member{m}) })
		}
	}
	if len(members) > 0 {
		b.save(ctx, members)
	}
}

// guarded turns a panic into an error, since a Build runs on goroutines where its caller cannot recover.
func guarded(build Build) Build {
	return func(ctx context.Context, draft Draft) (change model.Change, err error) {
		err = guard.CallOf("nothing was written: the write's Build", func() (err error) {
			change, err = build(ctx, draft)
			return err
		})
		return change, err
	}
}

// batch is one call of CommitAll.
type batch struct {
	log   Log
	build Build
}

// member is a write with its position in a batch.
type member struct {
	*Write
	position int
	// settled is set once its client has been seen well after the write took its present place. It is nil before that place.
	settled *atomic.Bool
}

func (b batch) save(ctx context.Context, members []member) {
	at, err := reserve(ctx, b.log)
	if err != nil {
		b.conclude(ctx, members, err)
		return
	}
	var others sync.WaitGroup
	defer others.Wait()
	members, left := recheck(ctx, dropUnplaced(members, b.log.Now()))
	if len(left) > 0 {
		others.Go(func() { b.save(ctx, left) })
	}
	b.saveAt(ctx, at, members)
}

// saveAt saves writes whose clients have been seen since they took a place.
func (b batch) saveAt(ctx context.Context, at *place, members []member) {
	var others sync.WaitGroup
	defer others.Wait()
	defer settle(b.log, members).Stop()
	var err error
	for again := true; again; again = errors.Is(err, errUnwanted) {
		if members = dropUnwanted(members, b.log.Now()); len(members) == 0 {
			return
		}
		err = b.saveTogether(ctx, at, members)
		if leftOut, some := errors.AsType[LeftOut](err); some && len(leftOut) > 0 {
			var apart []member
			if members, apart = leaveOut(members, leftOut); len(apart) > 0 {
				others.Go(func() { b.save(ctx, apart) })
			}
			err = errUnwanted
		}
	}
	b.conclude(ctx, members, err)
}

// conclude gives writes their outcome, unless they may fare better apart.
func (b batch) conclude(ctx context.Context, members []member, err error) {
	if len(members) > 1 && mayPassApart(err) {
		var others sync.WaitGroup
		defer others.Wait()
		others.Go(func() { b.save(ctx, members[:len(members)/2]) })
		b.save(ctx, members[len(members)/2:])
		return
	}
	for _, m := range members {
		m.outcome <- err
	}
}

// mayPassApart reports whether only some of the writes that failed together may be at fault.
func mayPassApart(err error) bool {
	reason := model.ReasonOf(err)
	return reason == model.Invalid || reason == model.Precondition || errors.Is(err, ErrNotTogether) || errors.Is(err, guard.ErrPanicked)
}

func leaveOut(members []member, leftOut LeftOut) (rest, apart []member) {
	for _, m := range members {
		switch err := leftOut[m.Write]; {
		case err == nil:
			rest = append(rest, m)
		case errors.Is(err, ErrNotTogether) && m.part == nil:
			apart = append(apart, m)
		default:
			m.outcome <- err
		}
	}
	return rest, apart
}

func (b batch) saveTogether(ctx context.Context, at *place, members []member) error {
	whole, err := b.draw(ctx, *at, members)
	if err != nil || len(whole.Add) == 0 {
		return err
	}
	err = b.commit(ctx, &whole, members, at.took)
	if model.ReasonOf(err) == model.Conflict {
		return b.saveOvertaken(ctx, *at, whole, members)
	}
	return err
}

// draw builds the change that some writes make at a place.
func (b batch) draw(ctx context.Context, at place, members []member) (model.Change, error) {
	draft := Draft{Version: at.version, Deletes: at.deletes}
	for _, m := range members {
		draft.Writes = append(draft.Writes, m.position)
	}
	ctx, stop := whileAwaited(ctx, members)
	defer stop()
	change, err := b.build(withArrival(ctx, b.log, members), draft)
	if err != nil && errors.Is(context.Cause(ctx), ErrAbandoned) {
		err = ErrAbandoned
	}
	if err == nil && len(change.Remove) > 0 {
		err = fmt.Errorf("%w: %w", ErrRefused, errRemoves)
	}
	change.AsOf, change.Origins = at.asOf, originsOf(change)
	return change, err
}

// originsOf keeps those of the tables that the change adds to. A table that has lost all of its rows to a drop
// must be free for another origin.
func originsOf(change model.Change) map[string]string {
	if len(change.Origins) == 0 {
		return nil
	}
	added := map[string]bool{}
	for i := range change.Add {
		added[change.Add[i].Table] = true
	}
	origins := maps.Clone(change.Origins)
	maps.DeleteFunc(origins, func(table, _ string) bool { return !added[table] })
	return origins
}

// commit relies on the log to repeat a change, with its id, while the outcome is in doubt. It makes
// another only after a refusal, since one that is in doubt could overtake the next. It spends
// no attempt on a lease that is too short for what the log usually takes. The change keeps its last ID.
func (b batch) commit(ctx context.Context, change *model.Change, members []member, usual time.Duration) error {
	oldest := slices.MinFunc(members, func(a, b member) int { return a.client.Arrived.Compare(b.client.Arrived) })
	latest := oldest.client.Arrived.Add(Timeout)
	for lease := firstLease; ; lease *= 2 {
		if lease < usual {
			continue
		}
		now := b.log.Now()
		switch {
		case ctx.Err() != nil:
			return ErrTooLate
		case anyUnwanted(members, now):
			return errUnwanted
		}
		change.ID, change.NotAfter = model.NewIDAt(now), min(now.Add(lease).UnixNano(), latest.UnixNano())
		switch err := b.commitWhileSaving(ctx, *change, usual); {
		case err == nil:
			return nil
		case model.ReasonOf(err) == "":
			return fmt.Errorf("%w: %w", ErrInDoubt, err)
		case model.ReasonOf(err) != model.Precondition || change.NotAfter == latest.UnixNano():
			// This node may lag, and so cannot tell by its own copy of the clock whether the lease was the reason.
			return fmt.Errorf("%w: %w", ErrRefused, err)
		}
	}
}

// commitWhileSaving leaves a change in doubt as soon as the cluster is found to have no majority. That is safe
// since the change has its place, and so undoes nothing if it lands after all.
func (b batch) commitWhileSaving(ctx context.Context, change model.Change, usual time.Duration) error {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	defer time.AfterFunc(lateCommit+2*usual, func() {
		if _, err := b.log.Reserve(ctx); model.ReasonOf(err) == model.NoMajority {
			giveUp()
		}
	}).Stop()
	_, err := b.log.Commit(ctx, change)
	return err
}
