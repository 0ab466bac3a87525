package tables

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/model"
)

// Mixed names, in order, the targets that hold raw rows and the raw tables that hold a rollup's. Only the
// rules below level 3 allowed that. A delete by shard cures it.
func (v *View) Mixed() []string { return v.mixed }

// IsMixed reports whether Mixed names a table.
func (v *View) IsMixed(table string) bool {
	_, found := slices.BinarySearch(v.mixed, table)
	return found
}

// mixes reports whether a table holds the kind of rows that it should not. It may read all of its files.
func (v *View) mixes(table string, files jobs.Lister) bool {
	if v.Table(table).Rollup == nil {
		return holdsRollups(files, table)
	}
	return holdsRaw(files, table)
}

func holdsRaw(files jobs.Lister, table string) bool {
	for file := range files.Files(model.Selection{Table: table, Span: model.AllTime()}) {
		if file.Shard != model.RollupShard {
			return true
		}
	}
	return false
}

func holdsRollups(files jobs.Lister, table string) bool {
	for range files.Files(model.Selection{Table: table, Shard: new(model.RollupShard), Span: model.AllTime()}) {
		return true
	}
	return false
}

// unmix forgets a table that is no longer mixed.
func (s *State) unmix(table string, env jobs.Env) {
	if s.IsMixed(table) && !s.mixes(table, env.Catalog) {
		s.mixed = cow.Without(s.mixed, func(name string) bool { return name == table })
	}
}
