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
	// series is in order of first sight. A row group mostly repeats the order of the last, so next is the first guess.
	series []seenSeries
	next   int
	// slots is a hash table of positions in that, plus one, with linear probing. Its keys are random already, and Go's
	// map would take most of the time of a comparison of many short series. Both stay within so much memory.
	slots  []uint32
	memory int
	// apart is set if the files share no stripe, so that only the series of the current file need be kept.
	apart bool
	file  int
}

// seenSeries holds the last time of a series.
type seenSeries struct {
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

// add takes the files' row groups in order, each with the hashes of its runs' series.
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
		p.file, p.series = g.File, p.series[:0]
	}
	if p.failed = p.failed || !p.makeRoom(len(g.Runs)); p.failed {
		return
	}
	for i, run := range g.Runs {
		key := series[i] % prime
		if p.next >= len(p.series) || p.series[p.next].key != key {
			slot := p.find(key)
			if *slot == 0 {
				p.series = append(p.series, seenSeries{key, g.Times[run.To-1]})
				*slot = uint32(len(p.series))
				continue
			}
			p.next = int(*slot - 1)
		}
		seen := &p.series[p.next]
		p.failed = p.failed || g.Times[run.From] <= seen.latest
		seen.latest, p.next = g.Times[run.To-1], p.next+1
	}
}

// find returns the key's slot, or the empty one that it would take.
func (p *distinctProof) find(key uint64) *uint32 {
	for i := key; ; i++ {
		if slot := &p.slots[i&uint64(len(p.slots)-1)]; *slot == 0 || p.series[*slot-1].key == key {
			return slot
		}
	}
}

// makeRoom keeps the table at most half full with so many more series, unless it lacks the memory.
func (p *distinctProof) makeRoom(more int) bool {
	const slotsPerSeries, seriesBytes = 2, 16 + 2*4
	size := 1 << bits.Len(uint(len(p.series)+more))
	if size <= cap(p.series) {
		return true
	}
	if seriesBytes*(size+cap(p.series)) > p.memory {
		return false
	}
	p.series, p.slots = append(make([]seenSeries, 0, size), p.series...), make([]uint32, slotsPerSeries*size)
	for i, seen := range p.series {
		*p.find(seen.key) = uint32(i + 1)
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
