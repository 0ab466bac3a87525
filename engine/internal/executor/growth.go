package executor

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// foldGrowth is by how much sums in memory are mostly larger than the files that they come from.
	foldGrowth = 16
	// growthStep is the least that is asked of the budget at a time.
	growthStep = 256 << 10
)

// growth pays for what a fold's sums gain within one call. Between calls they count as a cache, by their size. Every fold
// may be offered the same free memory as its limit, so only this keeps those that fill at once within it.
type growth struct {
	rollups model.Memory
	// paid is the size that the sums may reach with what is held.
	paid atomic.Int64

	mu sync.Mutex
	// spare is of the folds' own part. Once that is full the rollups' part lends, until less urgent folds have given way.
	spare, lent model.Reservation
	admitted    bool
}

func newGrowth(resources model.Resources) *growth {
	rollups := resources.Memory(model.RollupMemory)
	return &growth{rollups: rollups, spare: resources.Memory(model.FoldMemory).Empty(), lent: rollups.Empty()}
}

// admit waits for the memory to read files of so many bytes, so far ahead, and for what their sums are likely to take. Folds
// thus take turns, and do not each get too little. Only the first read of a call waits.
func (g *growth) admit(ctx context.Context, bytes, ahead int64) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.admitted || bytes == 0 {
		return nil
	}
	g.paid.Add(-g.lent.Bytes())
	g.lent.Release()
	wanted := foldGrowth * bytes
	if size := g.paid.Load(); size > 0 { // Sums grow with their series, and these have met most of theirs.
		wanted = min(wanted, min(bytes, ahead)+size/2)
	}
	held, err := g.rollups.Reserve(ctx, "", min(wanted, g.rollups.Size()/3))
	if err != nil {
		return err
	}
	g.lent, g.admitted = held, true
	g.paid.Add(max(held.Bytes()-min(bytes, ahead), 0))
	return nil
}

// affords is the tally.Config's.
func (g *growth) affords(size int64) bool {
	if size <= g.paid.Load() {
		return true
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	more := max(size-g.paid.Load(), growthStep)
	if g.spare.Grow(more) || g.lent.Grow(more) {
		g.paid.Add(more)
	}
	return size <= g.paid.Load()
}

// settle gives back all that is held, since sums of a size are counted as a cache.
func (g *growth) settle(size int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.spare.Release()
	g.lent.Release()
	g.admitted = false
	g.paid.Store(size)
}
