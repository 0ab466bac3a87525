package fence

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
)

// peek is a read of the head that began during an election, so that the winner need not start with one. It is
// checked like any other read. If the head has changed since, its ETag loses the swap.
type peek struct {
	began time.Time
	// done is raised once the rest is set. Only one term waits for it, once.
	done machine.Signal
	head layout.Head
	etag string
	err  error
}

// Peeks holds a node's latest peek, until a Gate takes it. The zero value is ready for use.
type Peeks struct{ latest atomic.Pointer[peek] }

// Read reads the head for a term that this node may be about to lead.
func (ps *Peeks) Read(ctx context.Context, runtime machine.Runtime, store transfer.Store) {
	ctx, cancel := runtime.WithTimeout(ctx, minPatience)
	defer cancel()
	p := &peek{began: runtime.Now(), done: runtime.NewSignal()}
	defer p.done.Raise()
	ps.latest.Store(p)
	p.head, p.etag, p.err = layout.ReadHead(ctx, store.As(transfer.Control))
}

// DropOld must be called when this node wins a term. It reports whether a long election has left the peek out of
// date. A new one can then go beside the term's first commit.
func (ps *Peeks) DropOld(now time.Time) bool {
	p := ps.latest.Load()
	return p != nil && now.Sub(p.began) > minPatience && ps.latest.CompareAndSwap(p, nil)
}

// result finds nothing in a peek that is nil, or has failed.
func (p *peek) result(ctx context.Context) (head layout.Head, etag string, found bool) {
	if p == nil || p.done.Wait(ctx) != nil || p.err != nil {
		return layout.Head{}, "", false
	}
	return p.head, p.etag, true
}
