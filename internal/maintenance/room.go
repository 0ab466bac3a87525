package maintenance

import (
	"context"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/maintenance/plan"
	"github.com/tidewell-grid/keelson/model"
)

// pool is the memory that each kind of job may plan for: all of the rollups' part but what their jobs read ahead.
func (d *Deps) pool() plan.Pool {
	return plan.Pool(d.Resources.Memory(model.RollupMemory).Size() * 2 / 3)
}

// foldMemory is what a fold may take until it is given its share, and what its job may take for the stripes that it lacks.
func (d *Deps) foldMemory() int64 { return d.Resources.Memory(model.FoldMemory).Size() / 4 }

const (
	// Small merges mostly wait for the bucket, so mergesPerCore run at once.
	mergesPerCore = 8
	// Inputs of mergeBytesPerCore keep a core busy, and take about mergeExpansion times their size in memory.
	mergeBytesPerCore = 128 << 20
	mergeExpansion    = 8
)

// mergeRoom keeps a compactor from claiming more than it can work on. A claim that waited for memory or a core
// would use up its lease, hold up deletes, and keep its files from the other compactors.
type mergeRoom struct {
	resources     model.Resources
	ended         machine.Signal
	merges, bytes atomic.Int64
}

// await returns once another merge may be claimed. It has one caller at a time.
func (r *mergeRoom) await(ctx context.Context) error {
	for r.full() {
		if err := r.ended.Wait(ctx); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (r *mergeRoom) full() bool {
	cores := int64(r.resources.Cores(model.RewriteWork).Size())
	bytes := min(r.resources.Memory(model.RewriteMemory).Size()/mergeExpansion, (cores+1)*mergeBytesPerCore)
	return r.merges.Load() >= cores*mergesPerCore || r.bytes.Load() > bytes
}

// enter counts a merge until it leaves.
func (r *mergeRoom) enter(inputs []model.File) (leave func()) {
	var bytes int64
	for i := range inputs {
		bytes += int64(inputs[i].Bytes)
	}
	r.merges.Add(1)
	r.bytes.Add(bytes)
	return func() {
		r.merges.Add(-1)
		r.bytes.Add(-bytes)
		r.ended.Raise()
	}
}
