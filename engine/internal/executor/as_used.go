package executor

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// firstSums is what a rollup that takes memory as it uses it has for its sums from the start.
const firstSums = 2 * growthStep

// asUsed adds to the reservation of a rollup that has had no memory set aside.
type asUsed struct {
	// taken is what all such rollups have added. They stop at most, which leaves room for live windows.
	taken *atomic.Int64
	most  int64
	// paid is the size that the sums may reach with what is held.
	paid atomic.Int64

	mu    sync.Mutex
	held  model.Reservation
	added int64
}

// reserveAsUsed waits only for the memory of the first reads. Of the bytes that the reader would read ahead, it leaves it those
// that are to be had.
func (e *Executor) reserveAsUsed(ctx context.Context, table string, reader *reading.Reader, ahead int64) (*asUsed, error) {
	memory := e.resources.Memory(model.RollupMemory)
	held, err := memory.Reserve(ctx, table, firstSums+min(leastAhead, ahead))
	if err != nil {
		return nil, err
	}
	u := &asUsed{taken: &e.takenAsUsed, most: memory.Size() / 3, held: held}
	u.paid.Store(firstSums)
	reader.Ahead = leastAhead + u.readAhead(ahead-leastAhead)
	return u, nil
}

// readAhead returns how many of the wanted bytes it has taken. Sums cannot do without theirs, so all reading ahead
// stays within half of the memory, and each rollup leaves half of that to the next.
func (u *asUsed) readAhead(wanted int64) int64 {
	bytes := min(wanted, (u.most/2-u.taken.Load())/2)
	if bytes <= 0 || !u.take(bytes) {
		return 0
	}
	return bytes
}

// affords is the tally.Config's.
func (u *asUsed) affords(size int64) bool {
	lacking := size - u.paid.Load()
	if lacking <= 0 {
		return true
	}
	more := max(lacking, growthStep)
	if !u.take(more) {
		return false
	}
	u.paid.Add(more)
	return true
}

func (u *asUsed) take(bytes int64) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.taken.Add(bytes) > u.most || !u.held.Grow(bytes) {
		u.taken.Add(-bytes)
		return false
	}
	u.added += bytes
	return true
}

// end follows the rollup's last use of its memory.
func (u *asUsed) end() {
	u.taken.Add(-u.added)
	u.held.Release()
}
