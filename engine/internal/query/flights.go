package query

import (
	"context"
	"sync"
)

// flights lets one query at a time compute the slice of a key, so that the viewers of one panel share its first read.
// They share it through the cache alone, so a query that fails or is cancelled passes nothing on.
type flights struct {
	// ends holds, by key, a channel that is closed when the computation ends.
	ends sync.Map
}

// join waits for the computation of a key that is under way, or else begins one. It never waits twice, since a result may be
// too large to cache. The caller looks in the cache, computes the slice if it must, and then calls end.
func (f *flights) join(ctx context.Context, key string) (end func(), err error) {
	mine := make(chan struct{})
	other, underWay := f.ends.LoadOrStore(key, mine)
	if !underWay {
		return func() {
			f.ends.Delete(key)
			close(mine)
		}, nil
	}
	select {
	case <-other.(chan struct{}):
		return func() {}, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
