package paging

import (
	"context"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// depositBytes covers the least that a read mostly fetches: a few pages of the index, and two runs of each class.
	depositBytes = 256 << 10
	// leastFetching may be held however small the part is. With less, one read that waits for the bucket holds up all others.
	leastFetching = 16 * depositBytes
	// The first read in line looks for room so often. The budget's own waits are not those of a machine.Runtime.
	depositPoll = 2 * time.Millisecond
	// fetchedCopies of a part are held: in the reply that brings it, and by itself.
	fetchedCopies = 2
)

// allowance is the memory for what one step of a read fetches. A step waits only for the least that it needs, and fetches
// more if there is room. It is safe for concurrent use, since an attempt that has lost may outlive its step.
type allowance struct {
	mu   sync.Mutex
	held budget.Reservation
	// unspent is what is left of the deposit.
	unspent int64
	ended   bool
}

func (p *Pager) newAllowance() *allowance {
	return &allowance{held: budget.Reservation{Part: p.Budget.Part(budget.Blocks)}}
}

// deposit waits until a step has so many bytes to spend. It holds nothing meanwhile, or steps would wait for each other.
func (p *Pager) deposit(ctx context.Context, a *allowance, bytes int64) error {
	a.empty()
	if err := p.line.Acquire(ctx); err != nil {
		return err
	}
	defer p.line.Release()
	for !a.credit(bytes) {
		if err := p.Runtime.Sleep(ctx, depositPoll); err != nil {
			return err
		}
	}
	return nil
}

func (a *allowance) empty() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.held.Release()
	a.unspent = 0
}

// credit needs room for no more than the part keeps to itself, so that other work cannot shut a large step out.
func (a *allowance) credit(bytes int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	needed := min(bytes, a.held.Part.Limit()/4)
	if a.held.Part.Held()+bytes <= leastFetching {
		needed = 0
	}
	if a.ended || !a.held.Grow(needed) {
		return false
	}
	a.held.Force(bytes - needed)
	a.unspent += bytes
	return true
}

// spend reports whether the step may fetch so many more bytes. It always leaves most of the part to others.
func (a *allowance) spend(bytes int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	bytes *= fetchedCopies
	if a.ended || bytes > a.held.Part.Limit()/4 || !a.held.Grow(max(bytes-a.unspent, 0)) {
		return false
	}
	a.unspent = max(a.unspent-bytes, 0)
	return true
}

func (a *allowance) release() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.held.Release()
	a.ended = true
}

// within returns a request for only as many files as the step may fetch, if each is of the largest size.
func (r Request) within(a *allowance) Request {
	for r.Files > filesPerRun && !a.spend(min(int64(r.Files)*model.MaxMetaBytes, MaxReplyBytes)) {
		r.Files /= 2
	}
	return r
}
