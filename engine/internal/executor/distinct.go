package executor

import (
	"math/bits"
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
	// slots is a hash table with linear probing, within so much memory. Its keys are random already, and Go's map
	// would take most of the time of a comparison of many short series.
	slots        []seriesSlot
	used, memory int
	// apart is set if the files share no stripe, so that only the series of the current file need be kept.
	apart bool
	file  int
}

// seriesSlot holds the last time of a series. Its key is zero if it is empty.
type seriesSlot struct {
	key    uint64
	latest int64
}

// newDistinctProof trusts the files' stripes, which the caller must check against their rows.
func newDistinctProof(files []model.File, memory int) *distinctProof {
	p := &distinctProof{memory: memory, apart: true}
	for i := range files {
		p.apart = p.apart && !slices.ContainsFunc(files[:i], func(f model.File) bool { return f.Striping.Overlaps(files[i].Striping) })
	}
	return p
}

// add takes the files' row groups in order, each with the hashes of its rows' series.
func (p *distinctProof) add(g *reading.Group, series []uint64) {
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
		clear(p.slots)
		p.file, p.used = g.File, 0
	}
	if p.failed = p.failed || !p.makeRoom(len(g.Runs)); p.failed {
		return
	}
	for _, run := range g.Runs {
		key := series[run.From]%prime + 1
		slot := p.find(key)
		if slot.key == 0 {
			p.used++
		} else if g.Times[run.From] <= slot.latest {
			p.failed = true
		}
		*slot = seriesSlot{key, g.Times[run.To-1]}
	}
}

// find returns the key's slot, or the empty one that it would take.
func (p *distinctProof) find(key uint64) *seriesSlot {
	for i := key; ; i++ {
		if slot := &p.slots[i&uint64(len(p.slots)-1)]; slot.key == key || slot.key == 0 {
			return slot
		}
	}
}

// makeRoom keeps the table under three quarters full with so many more series, unless it lacks the memory.
func (p *distinctProof) makeRoom(more int) bool {
	const slotBytes = 16
	old, size := p.slots, 1<<bits.Len(uint(p.used+more)*4/3)
	if size <= len(old) {
		return true
	}
	if slotBytes*(size+len(old)) > p.memory {
		return false
	}
	p.slots = make([]seriesSlot, size)
	for _, slot := range old {
		if slot.key != 0 {
			*p.find(slot.key) = slot
		}
	}
	return true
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
