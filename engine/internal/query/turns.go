package query

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// readsPerQuery is about how many requests a query of many files needs under way to run at full speed.
const readsPerQuery = 256

// share hands out parts of an amount, in order. It lets through, by itself, what is larger than all of it.
type share struct {
	left *semaphore.Weighted
	size int64
	// whole is the share that it is a part of, if any.
	whole *share
}

func newShare(size int64) share { return share{left: semaphore.NewWeighted(size), size: size} }

// part returns a share whose takers together hold, and wait for, no more than so much of this one.
func (s share) part(size int64) share { return share{semaphore.NewWeighted(size), size, &s} }

func (s share) take(ctx context.Context, amount int64) (release func(), err error) {
	amount = min(amount, s.size)
	if s.left.Acquire(ctx, amount) != nil {
		return nil, context.Cause(ctx)
	}
	if s.whole != nil && s.whole.left.Acquire(ctx, amount) != nil {
		s.left.Release(amount)
		return nil, context.Cause(ctx)
	}
	return func() { s.release(amount) }, nil
}

func (s share) tryTake(amount int64) bool {
	if !s.left.TryAcquire(amount) {
		return false
	}
	if s.whole != nil && !s.whole.tryTake(amount) {
		s.left.Release(amount)
		return false
	}
	return true
}

func (s share) release(amount int64) {
	if s.left.Release(amount); s.whole != nil {
		s.whole.release(amount)
	}
}

// widening is the memory that a read has taken, without waiting, in order to fetch further ahead.
type widening struct {
	mu    sync.Mutex
	reads share
	held  model.Reservation
	most  int64
}

func (w *widening) allow(bytes int64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.held.Bytes()+bytes > w.most || !w.reads.tryTake(bytes) {
		return false
	}
	grown := w.held.Grow(bytes)
	if !grown {
		w.reads.release(bytes)
	}
	return grown
}

func (w *widening) release() {
	w.reads.release(w.held.Bytes())
	w.held.Release()
}

// takeTurn admits the queries that have more to read than the cache holds, in order, for as long as the node has
// connections for them. If any number shared the connections, each could run out of time, again and again.
// A query keeps its turn until it ends.
func (s *Snapshot) takeTurn(ctx context.Context, stored int64, patience time.Duration) error {
	ctx, cancel := cores.Patience(ctx, patience)
	defer cancel()
	unlock, err := s.turn.take(ctx, 1)
	if err != nil {
		return err
	}
	defer unlock()
	if s.stored += stored; s.endTurn == nil && s.stored > s.service.cache.Size()/2 {
		s.endTurn, err = s.service.connections.take(ctx, readsPerQuery)
	}
	return err
}

var errNoTurn = errors.New("the query must wait for its turn")

// shared returns what is cached for a slice, or else reads that in the query's turn. Others wait for whoever has begun
// a slice, and they may hold all the turns. So a query that must wait for its turn first lets go of the slice.
func shared[T any](ctx context.Context, s *Snapshot, part slice, size func(T) int64, read func(context.Context) (T, error)) (T, error) {
	const moment = 10 * time.Millisecond
	l := listed{files: part.files}
	value, err := reading.Result(ctx, s.cache, part.key, size, func(ctx context.Context) (none T, _ error) {
		if s.takeTurn(ctx, l.stored(), moment) != nil {
			return none, errNoTurn
		}
		return read(ctx)
	})
	if !errors.Is(err, errNoTurn) {
		return value, err
	}
	if err := s.takeTurn(ctx, l.stored(), queryPatience); err != nil {
		return value, err
	}
	return reading.Result(ctx, s.cache, part.key, size, read)
}
