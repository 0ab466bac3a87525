package archiving

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/archive/chain"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// ErrNotArchived is wrapped by the answer to a request that is saved, and has waited in vain for the archive.
var ErrNotArchived = errors.New("the bucket's archive does not have it yet, so a restore could undo it; repeat it with the same id")

// Tracker follows the end of the chain for one writer, and holds the answers that wait for it.
type Tracker struct {
	end chain.Cursor
	// awaited and changed are the last entries that are known to be of those urgencies.
	awaited, changed uint64
	// waiters are in the order of their deadlines.
	waiters []waiter

	// All that was applied at caughtUp is archived. It moves to marked once the chain has reached mark.
	caughtUp, marked time.Duration
	mark             uint64
}

type waiter struct {
	saved    model.Position
	deadline time.Duration
	done     func(model.Position, error)
}

// End returns the last segment that is known to be of this writer's history, as far as it had applied then.
func (t *Tracker) End() chain.Cursor { return t.end }

// Advance takes a segment that is in the bucket, and reports whether it is the new end. One that the log does not
// show to be its own is left for later.
func (t *Tracker) Advance(log chain.Log, to chain.Cursor) bool {
	if to.Number <= t.end.Number || !chain.Shares(log, to.Last) {
		return false
	}
	t.end = to
	t.release(log)
	return true
}

// Await calls done once a saved entry is archived, or with an error that leaves the outcome open.
func (t *Tracker) Await(now time.Duration, log chain.Log, saved model.Position, done func(model.Position, error)) {
	if t.end.Holds(log, saved) {
		done(saved, nil)
		return
	}
	t.Hurry(saved.Index)
	t.waiters = append(t.waiters, waiter{saved, now + timers.ArchiveAnswer, done})
}

// Hurry notes that somebody, here or on a peer, waits for an index.
func (t *Tracker) Hurry(index uint64) { t.awaited = max(t.awaited, index) }

// NoteChange notes that the entry at an index is a client's change.
func (t *Tracker) NoteChange(index uint64) { t.changed = index }

// Awaited returns the highest index for which somebody is known to wait, or zero.
func (t *Tracker) Awaited() uint64 {
	if t.awaited <= t.end.Last.Index {
		return 0
	}
	return t.awaited
}

// Urgency returns that of what the chain lacks. Until its end is known, nothing can be confirmed.
func (t *Tracker) Urgency() Urgency {
	switch {
	case t.Awaited() != 0 || t.end.Number == 0:
		return Awaited
	case t.changed > t.end.Last.Index:
		return Changed
	}
	return Idle
}

// Tick advances time. It answers those that the log has caught up with, and those that have waited too long.
func (t *Tracker) Tick(now time.Duration, log chain.Log) {
	t.release(log)
	for len(t.waiters) > 0 && t.waiters[0].deadline <= now {
		late := t.waiters[0]
		t.waiters[0], t.waiters = waiter{}, t.waiters[1:]
		late.done(model.Position{}, fmt.Errorf("it is saved at index %d, but %w", late.saved.Index, ErrNotArchived))
	}
	switch applied := log.Applied().Index; {
	case t.end.Last.Index >= applied:
		t.caughtUp, t.marked, t.mark = now, now, applied
	case t.end.Last.Index >= t.mark:
		t.caughtUp, t.marked, t.mark = t.marked, now, applied
	}
}

// Start notes that the archive is expected to have the log from now on.
func (t *Tracker) Start(now time.Duration) { t.caughtUp, t.marked = now, now }

// Lag returns an age such that every entry which was applied that long ago is archived.
func (t *Tracker) Lag(now time.Duration) time.Duration { return now - t.caughtUp }

func (t *Tracker) release(log chain.Log) {
	t.waiters = slices.DeleteFunc(t.waiters, func(w waiter) bool {
		held := t.end.Holds(log, w.saved)
		if held {
			w.done(w.saved, nil)
		}
		return held
	})
}
