package machine

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"
)

// ErrReplaced ends an attempt that has made room for another. That one's outcome counts in its place.
var ErrReplaced = errors.New("another attempt took its place")

// Hedging says when Hedge makes another attempt.
type Hedging struct {
	// Delay is how long the first attempt runs alone. It doubles each time that it has passed, up to MaxDelay.
	Delay, MaxDelay time.Duration
	// Until there have been so many Tries, one that fails is followed by the next at once.
	Tries int
	// Most, if set, bounds the attempts. It is no less than Tries.
	Most int
	// Settles, if set, tells the errors that are answers, and so end the call as a success does.
	Settles func(error) bool
	// Admit, if set, is asked before an attempt starts beside one that is under way. It returns when to ask
	// again, or else zero and what is to be told how that attempt ends, which may be nil.
	Admit func() (wait time.Duration, ended func(error))
}

func (h Hedging) admit(underWay int) (wait time.Duration, ended func(error)) {
	if h.Admit == nil || underWay == 0 {
		return 0, nil
	}
	return h.Admit()
}

// Hedge makes numbered attempts side by side, until one settles the call or all have failed. So a
// request that hangs costs one delay, and a peer that is merely slow is still reached. A timeout alone
// can give only one of the two.
//
// An attempt that fails never cancels one that is still under way. It may have failed because of that
// one, as a write does that a store will not let overlap, and then no attempt would ever land.
func Hedge[T any](ctx context.Context, runtime Runtime, h Hedging, attempt func(ctx context.Context, number int) (T, error)) (T, error) {
	type result struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, attempts := NewQueue[result](runtime, math.MaxInt), runtime.NewGroup()
	var failure error
	for started, failed, delay, next := 0, 0, h.Delay, runtime.Now(); ; {
		if now, number := runtime.Now(), started; !now.Before(next) && number != cmp.Or(h.Most, -1) {
			wait, ended := h.admit(started - failed)
			if next = now.Add(wait); wait == 0 {
				attempts.Go(func() {
					value, err := attempt(ctx, number)
					if ended != nil {
						ended(err)
					}
					results.Offer(result{value, err})
				})
				started, next, delay = started+1, now.Add(delay), min(2*delay, max(h.Delay, h.MaxDelay))
			}
		}
		if started == h.Most {
			next = runtime.Now().Add(time.Hour)
		}
		if err := results.WaitUntil(ctx, next); err != nil {
			return *new(T), errors.Join(err, failure)
		}
		for _, r := range results.Take() {
			if r.err == nil || h.Settles != nil && h.Settles(r.err) {
				return r.value, r.err
			}
			if !errors.Is(r.err, ErrReplaced) {
				failure = cmp.Or(failure, r.err)
			}
			if failed++; started < h.Tries {
				next, delay = runtime.Now(), max(h.Delay, delay/2)
			}
		}
		if failed == started && started >= h.Tries {
			return *new(T), cmp.Or(failure, ErrReplaced)
		}
	}
}

// Usual follows how long a kind of call takes, by the slower of its recent answers. Twice that is a
// Delay at which a peer that is slow for every call gets no second attempts.
type Usual struct{ took atomic.Int64 }

// Observe takes the time of an answer.
func (u *Usual) Observe(took time.Duration) { u.took.Store(max(int64(took), u.took.Load()*3/4)) }

// Time returns zero until there has been one.
func (u *Usual) Time() time.Duration { return time.Duration(u.took.Load()) }
