// Package executor does the engine's part of maintenance: rollups, rewrites, merges and the checks of files.
package executor

import (
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
	"github.com/tidewell-grid/keelson/model"
)

var _ interface {
	model.Streamer
	model.Folder
	model.Adder
	model.Merger
	model.ObjectDescriber
	model.Comparer
	model.Matcher
	model.Counter
} = (*Executor)(nil)

// scanAheadBytes is how far a count or a match reads ahead.
const scanAheadBytes = 32 << 20

// Executor does the engine's part of maintenance.
type Executor struct {
	catalog   host.Catalog
	resources model.Resources
	indexes   *tally.Indexes
	// pileBytes is the most that a rewrite decodes before it writes, unless its task says.
	pileBytes int64
	// stripedBytes is the size from which sums are kept by stripe.
	stripedBytes int64
	// partBytes is reading.Reader.PartBytes. It never changes, since sums remember by number the groups that they have counted.
	partBytes int64
	// takenAsUsed is shared by every asUsed.
	takenAsUsed atomic.Int64
}

// New returns an executor for the tables of a catalog.
func New(c host.Catalog) *Executor {
	const partsAtOnce, leastPartBytes = 3, 8 << 20
	partBytes := max(c.Resources().Memory(model.RowGroupMemory).Size()/partsAtOnce, leastPartBytes)
	return &Executor{catalog: c, resources: c.Resources(), indexes: tally.NewIndexes(), pileBytes: mostPileBytes, stripedBytes: stripedBytes, partBytes: partBytes}
}

func (e *Executor) summingReader(objects model.Objects, ahead int64) reading.Reader {
	reader := reading.NewReader(e.resources, model.RollupWork, objects, ahead)
	reader.PartBytes = e.partBytes
	return reader
}

// Owns implements model.Executor.
func (*Executor) Owns(file model.File) bool { return host.Owns(file) }

// Abilities implements model.Streamer. The files are private since only a writer makes one, from points that it
// has parsed, and no reading of a stranger's Parquet is both cheap and sure.
func (*Executor) Abilities() model.Abilities {
	return model.Abilities{KeepsTags: true, Stripes: true, Carries: true, Grows: true, Private: true, Shares: true}
}

// Key implements model.Executor.
func (e *Executor) Key(table, _ string, id model.ID) string {
	return host.ObjectKey(e.catalog, table, id)
}

// Pick implements model.Executor, for which a merge has one output and stays within its hour.
func (e *Executor) Pick(now time.Time, candidates []model.File) []model.File {
	return e.pick(picker{Offer: model.Offer{Now: now, Files: candidates}, plain: true}).Inputs
}

// PickMerge implements model.Merger.
func (e *Executor) PickMerge(offer model.Offer) model.Merge {
	return e.pick(picker{Offer: offer, byField: e.laysOutByField()})
}

func (e *Executor) pick(p picker) model.Merge {
	if len(p.Files) == 0 {
		return model.Merge{}
	}
	p.cutoff = e.catalog.Policy(p.Files[0].Table).Cutoff
	p.mostBytes = uint64(e.resources.Memory(model.RewriteMemory).Size() / (2 * storedCopies))
	return p.pick()
}
