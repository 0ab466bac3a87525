package tally

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/model"
)

// Indexes lets the folds and jobs of one chain of rollups share the index of each stripe. A table's series hardly change from
// window to window, and numbering them takes several times as long as summing them.
//
// An index holds no sums, so sharing one cannot change a result. It is safe for concurrent use.
type Indexes struct {
	mu sync.Mutex
	// leases has those that hold an index or once did, oldest first.
	leases []*Lease
}

// NewIndexes returns an empty set.
func NewIndexes() *Indexes { return new(Indexes) }

// Lease is one tally's use of the shared indexes. It must be closed.
type Lease struct {
	of          *Indexes
	table, into string
	tag         string

	// The lock of the Indexes guards the rest.
	claims [model.StripeCount]*claim
	closed bool
}

// claim is a partition's hold on an index.
type claim struct {
	index *index
	// used counts the slots that the partition has seen, if the index may be shared.
	used atomic.Int64
	// prepaid is the part of the index's memory that is charged to an older claim.
	prepaid atomic.Int64
}

// Lease returns one for a tally of the task.
func (x *Indexes) Lease(task model.RollupTask) *Lease {
	return &Lease{of: x, table: task.Table, into: task.Into, tag: task.StripeTag}
}

// StripeBy changes the tag of a lease that has taken no index yet.
func (l *Lease) StripeBy(tag string) {
	l.of.mu.Lock()
	defer l.of.mu.Unlock()
	l.tag = tag
}

func (l *Lease) sameChain(o *Lease) bool {
	return l.tag == o.tag && (l.table == o.table || l.table == o.into || l.into == o.table)
}

// take prefers the newest lease's index. An index never forgets a series, so one that is more than half unused is passed
// over, and ends with the tallies that have it. A nil lease shares none.
func (l *Lease) take(stripe uint32) *claim {
	taken := &claim{index: new(index)}
	if l == nil {
		return taken
	}
	l.of.mu.Lock()
	defer l.of.mu.Unlock()
	if l.releaseLocked(stripe); l.closed {
		return taken
	}
	for _, other := range slices.Backward(l.of.leases) {
		if c := other.claims[stripe]; c != nil && l.sameChain(other) && 2*c.used.Load() >= int64(c.index.len()) {
			taken.index = c.index
			taken.prepaid.Store(c.index.bytes.Load())
			break
		}
	}
	if l.claims[stripe] = taken; !slices.Contains(l.of.leases, l) {
		l.of.leases = append(l.of.leases, l)
	}
	return taken
}

func (l *Lease) release(stripe uint32) {
	l.of.mu.Lock()
	defer l.of.mu.Unlock()
	l.releaseLocked(stripe)
}

// releaseLocked charges all of the index to the oldest claim that is left.
func (l *Lease) releaseLocked(stripe uint32) {
	released := l.claims[stripe]
	if l.claims[stripe] = nil; released == nil {
		return
	}
	for _, other := range l.of.leases {
		if c := other.claims[stripe]; c != nil && c.index == released.index {
			c.prepaid.Store(0)
			return
		}
	}
}

// Close may run beside any use of the lease's tally, which goes on with indexes of its own.
func (l *Lease) Close() {
	l.of.mu.Lock()
	defer l.of.mu.Unlock()
	for stripe := range uint32(model.StripeCount) {
		l.releaseLocked(stripe)
	}
	l.closed, l.of.leases = true, slices.DeleteFunc(l.of.leases, func(other *Lease) bool { return other == l })
}
