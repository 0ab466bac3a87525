package engine

import (
	"errors"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

var _ interface {
	model.Streamer
	model.Folder
	model.Merger
	model.Inspector
	model.Comparer
	model.Matcher
	model.Counter
	model.Describer
	model.MergeDescriber
	CommitsPromptly() bool
} = (*executor)(nil)

// executor does the engine's part of maintenance.
type executor struct {
	catalog catalog
	// cores are for rewrites, and summing for rollups.
	cores, summing cores
	rewriteBytes   int64
	// comparing is the memory of all comparisons, and copying that of the row groups which rewrites hold.
	comparing, copying *sharedMemory
	// summed is that of the row groups on the summing cores.
	summed *reading.Allowance
}

func newExecutor(c catalog) *executor {
	return &executor{
		catalog: c, cores: quarterOfCores(), summing: halfOfCores(), rewriteBytes: rewriteBytes,
		comparing: newSharedMemory(allComparisonsBytes), copying: newSharedMemory(allGroupsBytes), summed: reading.NewAllowance(summedGroupsBytes),
	}
}

func (e *executor) summingReader(objects model.Objects, ahead int64) reading.Reader {
	return reading.Reader{Objects: objects, Cores: e.summing, Ahead: ahead, Decoded: e.summed}
}

func (*executor) Owns(file model.File) bool { return owns(file) }

func (*executor) Abilities() model.Abilities { return model.Abilities{KeepsTags: true, Stripes: true} }

func (e *executor) Key(table, _ string, id model.ID) string { return objectKey(e.catalog, table, id) }

// Pick serves a cluster below level 3, where a merge has one output and stays within its hour.
func (e *executor) Pick(now time.Time, candidates []model.File) []model.File {
	return e.pick(picker{Offer: model.Offer{Now: now, Files: candidates}, plain: true}).Inputs
}

func (e *executor) PickMerge(offer model.Offer) model.Merge { return e.pick(picker{Offer: offer}) }

func (e *executor) pick(p picker) model.Merge {
	if len(p.Files) == 0 {
		return model.Merge{}
	}
	p.cutoff = e.catalog.Policy(p.Files[0].Table).Cutoff
	return p.pick()
}

// fit packs a file that is too wide, once every node can read that. Until then its job fails and stays due.
func (e *executor) fit(schema parquetfile.Schema, rows, cells uint64) (parquetfile.Schema, error) {
	if e.catalog.Level() >= packedLevel {
		return schema.Fit(rows, cells), nil
	}
	if schema.Fit(0, 0).Packed() {
		return nil, errors.New("a file of so many or such long names must be packed, which needs `keelson upgrade finish`")
	}
	return schema, nil
}
