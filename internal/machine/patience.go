package machine

import (
	"context"
	"sync/atomic"
	"time"
)

// Patience is a timeout that follows how long calls take. It starts short, so that one request that
// hangs costs little, and doubles with each call that outlasts it, so that a slow peer is still reached.
type Patience struct {
	Runtime  Runtime
	Min, Max time.Duration

	learned atomic.Int64
}

// Do makes one call under the timeout.
func (p *Patience) Do(ctx context.Context, call func(context.Context) error) error {
	timeout, began := max(p.Min, time.Duration(p.learned.Load())), p.Runtime.Now()
	ctx, cancel := p.Runtime.WithTimeout(ctx, timeout)
	defer cancel()
	err := call(ctx)
	p.learned.Store(int64(min(max(2*p.Runtime.Now().Sub(began), timeout*3/4), p.Max)))
	return err
}
