package bucket

import (
	"context"
	"slices"
	"sync"
)

// copies is the requests of one read that are under way, the oldest first.
type copies struct {
	mu       sync.Mutex
	underWay []*request
}

// request holds a slot, which it can lose to a copy.
type request struct {
	cancel, release func()
}

type copiesKey struct{}

// WithCopies returns a context whose reads are all copies of one, for machine.Hedge. One may end another with machine.ErrReplaced.
func WithCopies(ctx context.Context) context.Context {
	return context.WithValue(ctx, copiesKey{}, new(copies))
}

func copiesOf(ctx context.Context) *copies {
	if c, ok := ctx.Value(copiesKey{}).(*copies); ok {
		return c
	}
	return new(copies)
}

// join gives a request a spare slot, or else that of the latest copy, which it cancels. It reports false if none is under way.
// A copy must never wait: lost requests collect until they hold every slot, and only copies end them.
func (c *copies) join(r *request, spare slots) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.underWay) == 0 {
		return false
	}
	select {
	case spare <- struct{}{}:
		r.release, c.underWay = func() { <-spare }, append(c.underWay, r)
	default:
		latest := &c.underWay[len(c.underWay)-1]
		(*latest).cancel()
		r.release, *latest = (*latest).release, r
	}
	return true
}

// add takes a request that has a slot.
func (c *copies) add(r *request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.underWay = append(c.underWay, r)
}

// end frees a request's slot, unless a copy has taken it.
func (c *copies) end(r *request) (replaced bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.Index(c.underWay, r)
	if i < 0 {
		return true
	}
	c.underWay = slices.Delete(c.underWay, i, i+1)
	r.release()
	return false
}
