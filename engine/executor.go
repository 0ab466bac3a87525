package engine

import (
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/model"
)

var _ interface {
	model.Streamer
	model.Folder
	model.Inspector
	model.Matcher
	model.Describer
} = (*executor)(nil)

// executor does the engine's part of maintenance.
type executor struct {
	catalog catalog
	// cores are for rewrites, and summing for rollups.
	cores, summing cores
	rewrite        scanMemory
}

func newExecutor(c catalog) *executor {
	return &executor{c, quarterOfCores(), halfOfCores(), rewriteMemory}
}

func (*executor) Owns(file model.File) bool { return owns(file) }

func (*executor) Abilities() model.Abilities { return model.Abilities{KeepsTags: true, Stripes: true} }

func (e *executor) Key(table, _ string, id model.ID) string { return objectKey(e.catalog, table, id) }

func (e *executor) Pick(now time.Time, candidates []model.File) []model.File {
	if len(candidates) == 0 {
		return nil
	}
	return pickMerge(now, e.catalog.Policy(candidates[0].Table).Cutoff, candidates)
}

// fit packs a file that is too wide, once every node can read that. Until then its job fails and stays due.
func (e *executor) fit(schema parquetfile.Schema, rows, cells uint64) parquetfile.Schema {
	if e.catalog.Level() < packedLevel {
		return schema
	}
	return schema.Fit(rows, cells)
}
