package query

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// readsPerQuery is about how many requests a query of many files needs under way to run at full speed.
const readsPerQuery = 256

// share hands out parts of an amount, in order. It lets through, by itself, what is larger than all of it.
type share struct {
	left *semaphore.Weighted
	size int64
}

func newShare(size int64) share { return share{semaphore.NewWeighted(size), size} }

func (s share) take(ctx context.Context, amount int64) (release func(), err error) {
	amount = min(amount, s.size)
	if s.left.Acquire(ctx, amount) != nil {
		return nil, context.Cause(ctx)
	}
	return func() { s.left.Release(amount) }, nil
}

// takeTurn admits the queries that have more to read than the cache holds, in order, for as long as the node has
// connections for them. If any number shared the connections, each could run out of time, again and again.
// A query keeps its turn until it ends.
func (s *Snapshot) takeTurn(ctx context.Context, stored int64) error {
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
