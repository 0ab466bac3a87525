package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// maxPending bounds the confirmations that wait for their index. Dropping one only makes the
// staleness bound larger than it need be.
const maxPending = 64

// confirmation says that every change saved before asked is at or below index.
type confirmation struct {
	index uint64
	asked time.Time
}

// freshness turns confirmations into a bound on staleness.
type freshness struct {
	// bound is nil until a confirmation has been applied.
	bound   *bound
	pending []confirmation
}

// bound is what an applied confirmation vouches for. It is safe for concurrent use.
type bound struct {
	asOf time.Time
	// age is the greatest that asOf has been seen to have. It stands if the wall clock is then set back.
	age atomic.Int64
}

// add keeps the oldest confirmations, which a node that is behind will reach first, and the newest.
func (f *freshness) add(c confirmation) {
	f.pending = append(f.pending[:min(len(f.pending), maxPending-1)], c)
}

func (f *freshness) advance(applied uint64) {
	f.pending = slices.DeleteFunc(f.pending, func(c confirmation) bool {
		if c.index <= applied && !c.asked.IsZero() && (f.bound == nil || c.asked.After(f.bound.asOf)) {
			f.bound = &bound{asOf: c.asked}
		}
		return c.index <= applied
	})
}

func (b *bound) staleness(now time.Time) time.Duration {
	if b == nil {
		return model.UnknownStaleness
	}
	for age := int64(Elapsed(b.asOf, now)); ; {
		if seen := b.age.Load(); seen >= age || b.age.CompareAndSwap(seen, age) {
			return time.Duration(max(seen, age))
		}
	}
}

// Elapsed returns the time between two readings of time.Now, by whichever of its two clocks has moved
// further. The monotonic one stands still while the machine is suspended, and the wall clock may be
// set back. A wall clock that is set forward overstates the time, which is the safe side for a bound.
func Elapsed(from, to time.Time) time.Duration {
	return max(to.Sub(from), to.Round(0).Sub(from.Round(0)))
}

// Aged makes a label that was true at some time since readAt true now.
func Aged(read model.Read, readAt, now time.Time) model.Read {
	if read.Staleness != model.UnknownStaleness {
		read.Staleness += Elapsed(readAt, now)
	}
	return read
}
