package transfer

import (
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// kinds counts the kinds of request, each of which takes a time of its own.
const kinds = bucket.List + 1

func kindOf(op bucket.Op) bucket.Op {
	if op == bucket.Swap {
		return bucket.Create
	}
	return op
}

// gauge follows how long one kind of request takes, beyond the time for its bytes.
type gauge struct {
	// lasting is usual without the answers that were slower than the one before them, which took last.
	usual, lasting machine.Usual
	last           atomic.Int64
	// expired is the limit that the last call ran into, or zero.
	expired atomic.Int64
}

func (g *gauge) answered(took time.Duration) {
	g.usual.Observe(took)
	g.lasting.Observe(min(took, time.Duration(g.last.Swap(int64(took)))))
	g.expired.Store(0)
}

// controlLimit returns when a call of Control is given up. The limit grows each time that it is met, or a store that is
// slower than it would never be heard.
func (g *gauge) controlLimit(op bucket.Op) time.Duration {
	least, most := timers.SilentBucket, timers.SlowestBucket
	if op == bucket.List {
		least, most = timers.SlowestBucket, timers.SlowestListing
	}
	return min(max(least, 4*g.usual.Time(), 2*time.Duration(g.expired.Load())), most)
}

// earlyCopy returns when a request is slower than most, or zero if an ordinary copy would come about as soon. A store that
// always takes the same time gets no such copy, and one that is nearby gets none for its jitter.
func (g *gauge) earlyCopy() time.Duration {
	const least = 20 * time.Millisecond
	usual := g.lasting.Time()
	if usual == 0 || usual >= timers.Hedge {
		return 0
	}
	return max(least, usual+usual/8)
}
