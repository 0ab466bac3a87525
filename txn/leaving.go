package txn

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"
)

// settleTime is how long a hang-up from before a write's place may take to be seen. One that is seen later came after the
// place, so the write undoes nothing, and need not cost the others of its change a second upload. Under
// overload that upload would make the next client leave, and none would be saved.
const settleTime = time.Second

// settle notes, after settleTime, which writes are still wanted.
func settle(log Log, members []member) *time.Timer {
	for i := range members {
		members[i].settled = new(atomic.Bool)
	}
	members = slices.Clone(members)
	return time.AfterFunc(settleTime, func() {
		for _, m := range members {
			m.settled.Store(m.unwanted(log.Now()) == nil)
		}
	})
}

// objection returns why a write may not be in its change, given whether any client still waits for that.
func (m member) objection(now time.Time, awaited bool) error {
	err := m.unwanted(now)
	if errors.Is(err, ErrAbandoned) && awaited && m.settled.Load() {
		return m.tooLate(now)
	}
	return err
}

func isAwaited(members []member) bool {
	return slices.ContainsFunc(members, func(m member) bool { return m.client.Context.Err() == nil })
}

func anyUnwanted(members []member, now time.Time) bool {
	awaited := isAwaited(members)
	return slices.ContainsFunc(members, func(m member) bool { return m.objection(now, awaited) != nil })
}

func dropUnwanted(members []member, now time.Time) (wanted []member) {
	awaited := isAwaited(members)
	for _, m := range members {
		if err := m.objection(now, awaited); err != nil {
			m.outcome <- err
		} else {
			wanted = append(wanted, m)
		}
	}
	return wanted
}

// whileAwaited ends a context once every client has left, so that their uploads make way for others.
func whileAwaited(ctx context.Context, members []member) (_ context.Context, stop func()) {
	ctx, end := context.WithCancelCause(ctx)
	var left atomic.Int64
	var watches []func() bool
	for _, m := range members {
		watches = append(watches, context.AfterFunc(m.client.Context, func() {
			if left.Add(1) == int64(len(members)) {
				end(ErrAbandoned)
			}
		}))
	}
	return ctx, func() {
		for _, unwatch := range watches {
			unwatch()
		}
		end(nil)
	}
}
