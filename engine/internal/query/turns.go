package query

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// readsPerQuery is about how many requests a query of many files needs under way to run at full speed.
const readsPerQuery = 256

// turns admits the queries that are too large for the cache, in order, for as long as the node has connections for
// them. One that its client gives up keeps nothing. If any number shared the connections, each could so run out of
// time, again and again.
type turns struct {
	reads *semaphore.Weighted
	most  int
}

func newTurns(connections int) turns {
	return turns{semaphore.NewWeighted(int64(connections)), min(connections, readsPerQuery)}
}

// take waits for the turn of a query of so many files.
func (t turns) take(ctx context.Context, files int) (release func(), err error) {
	reads := int64(min(files, t.most))
	if t.reads.Acquire(ctx, reads) != nil {
		return nil, context.Cause(ctx)
	}
	return func() { t.reads.Release(reads) }, nil
}
