package executor

import (
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// distinctProof shows, with no sort, that some files hold no point twice: the times of each series only rise, and no
// row has two values of a field. It may fail for files that hold each point once, but never holds for others. Two series
// that share a hash can only make it fail.
type distinctProof struct {
	failed bool
	// latest holds the last time of each series by its hash, for up to mostSeries.
	latest     map[uint64]int64
	mostSeries int
	// apart is set if the files share no stripe, so that only the series of the current file need be kept.
	apart bool
	file  int
}

// newDistinctProof trusts the files' stripes, which the caller must check against their rows.
func newDistinctProof(files []model.File, memory int) *distinctProof {
	const entryBytes = 48 // in a map that is growing
	p := &distinctProof{latest: map[uint64]int64{}, mostSeries: memory / entryBytes, apart: true}
	for i := range files {
		p.apart = p.apart && !slices.ContainsFunc(files[:i], func(f model.File) bool { return f.Striping.Overlaps(files[i].Striping) })
	}
	return p
}

// add takes the files' row groups in order, each with the means to hash a row's series.
func (p *distinctProof) add(g *reading.Group, seriesOf func(*points.Vectors, uint32) uint64) {
	raw := map[string][]*points.Column{}
	for i := range g.Columns {
		if c := &g.Columns[i]; !c.Kind.Summarises() { // Nothing overwrites a summary.
			raw[c.Field] = append(raw[c.Field], c)
		}
	}
	if len(raw) == 0 {
		return
	}
	for _, columns := range raw {
		p.failed = p.failed || len(columns) > 1 && shareARow(columns, len(g.Times))
	}
	if p.apart && g.File != p.file {
		clear(p.latest)
		p.file = g.File
	}
	for i := 0; i < len(g.Runs) && !p.failed; i++ {
		run := g.Runs[i]
		series := seriesOf(&g.Vectors, run.From)
		latest, seen := p.latest[series]
		p.failed = seen && g.Times[run.From] <= latest || len(p.latest) > p.mostSeries
		p.latest[series] = g.Times[run.To-1]
	}
}

func shareARow(columns []*points.Column, rows int) bool {
	taken := make([]bool, rows)
	for _, c := range columns {
		for cell := range c.Bits {
			if taken[c.Row(cell)] {
				return true
			}
			taken[c.Row(cell)] = true
		}
	}
	return false
}
