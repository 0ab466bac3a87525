// Package hedge is the bucket for requests on which something waits. A request that has no
// answer after twice the usual time is sent again beside the first, so a lost one costs little. A store
// that is slow for every request, or that turns them away, gets no more of them.
package hedge

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// Store hedges Get, List, Create and Swap of small objects. Of the copies of one write at most one lands, since all have
// the same condition. So a write may get bucket.ErrPrecondition from its own copy, and its caller must
// read the object to learn who won.
//
// It learns what is usual from its own calls, so keep one Store for requests of a like size.
type Store struct {
	bucket.Store
	runtime machine.Runtime
	tries   int
	steady  time.Duration
	// Each kind of call takes a time of its own.
	reads, writes, listings *gauge
}

// New returns a hedged way to the store.
func New(runtime machine.Runtime, store bucket.Store) Store {
	return Store{
		Store: store, runtime: runtime,
		reads:    &gauge{leastLimit: timers.SilentBucket, mostLimit: timers.SlowestBucket},
		writes:   &gauge{leastLimit: timers.SilentBucket, mostLimit: timers.SlowestBucket},
		listings: &gauge{leastLimit: timers.SlowestBucket, mostLimit: timers.SlowestListing},
	}
}

// Trying returns the same Store, but one that makes a call that fails so many times.
func (s Store) Trying(times int) Store {
	s.tries = times
	return s
}

// Steady returns the same Store, but one whose copies of a request come at least this often, unless the
// store is known to be slower or silent. One late answer does not show that.
func (s Store) Steady(interval time.Duration) Store {
	s.steady = interval
	return s
}

// gauge follows how long one kind of call takes.
type gauge struct {
	leastLimit, mostLimit time.Duration
	// lasting is usual without the answers that were slower than the one before them, which took last.
	usual, lasting machine.Usual
	last           atomic.Int64
	// expired is the limit that the last call ran into, or zero.
	expired atomic.Int64
}

func (g *gauge) answered(took time.Duration) {
	g.usual.Observe(took)
	g.lasting.Observe(min(took, time.Duration(g.last.Swap(int64(took)))))
	g.expired.Store(0)
}

// waits returns when a call is first made again, and when it is given up. The limit grows each time
// that it is met, or a store that is slower than it would never be heard.
func (g *gauge) waits() (delay, limit time.Duration) {
	usual := g.usual.Time()
	return max(timers.Hedge, 2*usual), min(max(g.leastLimit, 4*usual, 2*time.Duration(g.expired.Load())), g.mostLimit)
}

// settles is true of the errors that tell what the object is. The others, 409 and 429 among them, tell nothing.
func settles(err error) bool {
	return errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrPrecondition)
}

func call[T any](ctx context.Context, s Store, g *gauge, request func(context.Context) (T, error)) (T, error) {
	delay, limit := g.waits()
	limited, cancel := s.runtime.WithTimeout(ctx, limit)
	defer cancel()
	hedging := machine.Hedging{Delay: delay, MaxDelay: timers.MaxHedge, Tries: s.tries, Settles: settles}
	if s.steady > 0 && g.expired.Load() == 0 {
		hedging.MaxDelay = max(2*g.lasting.Time(), s.steady)
		hedging.Delay = min(delay, hedging.MaxDelay)
	}
	result, err := machine.Hedge(limited, s.runtime, hedging, func(ctx context.Context, _ int) (T, error) {
		began := s.runtime.Now()
		result, err := request(ctx)
		if err == nil || errors.Is(err, bucket.ErrNotFound) { // A failed condition is answered before the work.
			g.answered(s.runtime.Now().Sub(began))
		}
		return result, err
	})
	if limited.Err() != nil && ctx.Err() == nil {
		g.expired.Store(int64(limit))
	}
	return result, err
}

// object is the answer to a Get.
type object struct {
	body []byte
	etag string
}

func getFrom(store bucket.Store, key string) func(context.Context) (object, error) {
	return func(ctx context.Context) (o object, err error) {
		o.body, o.etag, err = store.Get(ctx, key)
		return o, err
	}
}

// Get implements bucket.Store.
func (s Store) Get(ctx context.Context, key string) ([]byte, string, error) {
	o, err := call(ctx, s, s.reads, getFrom(s.Store, key))
	return o.body, o.etag, err
}

// List implements bucket.Store. It goes on for as long as it passes empty pages, and so does a copy, from the last.
func (s Store) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	return bucket.ListPatiently(ctx, s.runtime, limitedListing(s), prefix, after, timers.SlowestListing, timers.SlowestListing, func() {})
}

// limitedListing is a Store whose List ends at the limit of its gauge.
type limitedListing Store

func (s limitedListing) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	type page struct {
		objects []bucket.Object
		more    bool
	}
	p, err := call(ctx, Store(s), s.listings, func(ctx context.Context) (p page, err error) {
		p.objects, p.more, err = s.Store.List(ctx, prefix, after)
		return p, err
	})
	return p.objects, p.more, err
}

// Create implements bucket.Store.
func (s Store) Create(ctx context.Context, key string, body []byte) (string, error) {
	return call(ctx, s, s.writes, func(ctx context.Context) (string, error) { return s.Store.Create(ctx, key, body) })
}

// Swap implements bucket.Store.
func (s Store) Swap(ctx context.Context, key string, body []byte, etag string) (string, error) {
	return call(ctx, s, s.writes, func(ctx context.Context) (string, error) { return s.Store.Swap(ctx, key, body, etag) })
}
