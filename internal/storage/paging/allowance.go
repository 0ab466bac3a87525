package paging

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// depositBytes covers the least that a read mostly fetches: a few pages of the index, and two runs of each class.
	depositBytes = 256 << 10
	// The first read in line looks for room so often. The budget's own waits are not those of a machine.Runtime.
	depositPoll = 2 * time.Millisecond
	// fetchedCopies of a part are held: in the reply that brings it, and by itself.
	fetchedCopies = 2
)

var errBehindOthers = errors.New("the memory for fetches is taken by earlier reads that still wait for it")

// line orders the attempts that wait for memory to fetch from one place: the bucket, or one writer.
//
// One attempt may always fetch, even if there is no room. So an attempt waits only for those that ask the same place,
// and never for one that hangs elsewhere, or for a listing that is using what it has fetched. That may be its own.
type line struct {
	first    machine.Semaphore
	fetching atomic.Int64
}

// allowance is the memory for what one attempt at a step of a read fetches. An attempt waits only for the least
// that it needs, and fetches more if there is room.
type allowance struct {
	line *line
	// fetching is set while it counts in its line.
	fetching bool
	held     budget.Reservation
	// unspent is what is left of the deposit.
	unspent int64
}

func (p *Pager) newAllowance(in *line) *allowance {
	return &allowance{line: in, held: budget.Reservation{Part: p.Budget.Part(budget.Blocks)}}
}

// deposit waits until an attempt has so many bytes to spend. It holds nothing meanwhile, or attempts would wait for each other.
func (p *Pager) deposit(ctx context.Context, a *allowance, bytes int64) error {
	a.release()
	if a.line.first.Acquire(ctx) != nil {
		return errBehindOthers
	}
	defer a.line.first.Release()
	for !a.credit(bytes) {
		if p.Runtime.Sleep(ctx, depositPoll) != nil {
			return errBehindOthers
		}
	}
	return nil
}

func (a *allowance) credit(bytes int64) bool {
	if a.line.fetching.Load() == 0 {
		a.held.Force(bytes)
	} else if !a.held.Grow(bytes) {
		return false
	}
	a.line.fetching.Add(1)
	a.fetching, a.unspent = true, bytes
	return true
}

// spend reports whether the attempt may fetch so many more bytes. It always leaves most of the part to others.
func (a *allowance) spend(bytes int64) bool {
	bytes *= fetchedCopies
	if bytes > a.held.Part.Limit()/4 || !a.held.Grow(max(bytes-a.unspent, 0)) {
		return false
	}
	a.unspent = max(a.unspent-bytes, 0)
	return true
}

func (a *allowance) leaveLine() {
	if a.fetching {
		a.line.fetching.Add(-1)
	}
	a.fetching = false
}

func (a *allowance) release() {
	a.held.Release()
	a.leaveLine()
}

// fetched is the memory of a step's attempts that have succeeded. It is safe for concurrent use, since one
// that has lost may outlive its step.
type fetched struct {
	mu    sync.Mutex
	kept  []*allowance
	ended bool
}

func (f *fetched) keep(a *allowance) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ended {
		a.release()
		return
	}
	a.leaveLine()
	f.kept = append(f.kept, a)
}

func (f *fetched) release() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, a := range f.kept {
		a.release()
	}
	f.ended = true
}

// within returns a request for only as many files as the step may fetch, if each is of the largest size.
func (r Request) within(a *allowance) Request {
	for r.Files > filesPerRun && !a.spend(min(int64(r.Files)*model.MaxMetaBytes, MaxReplyBytes)) {
		r.Files /= 2
	}
	return r
}
