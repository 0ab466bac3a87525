package tally

import (
	"cmp"
	"slices"
	"sort"
	"unsafe"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// cell is one that is compared with other copies of its point.
type cell struct {
	time int64
	bits uint64
	// rank is its version in a repair. In a doubt it counts copies. Of a Count or a detail it is a position among the asides that go with the cells.
	// Of a summary's first or last value it is the offset.
	rank uint64
	// slot is numbered from the base of its partition.
	slot uint32
	kind points.Kind
}

// aside is what a cell of a summary has besides its bits.
type aside struct {
	scatter points.Scatter
	detail  string
}

// hasAside is for the cells of a tally.
func (c *Config) hasAside(kind points.Kind) bool {
	return kind == points.Count && c.Squares || kind.IsDetail()
}

const cellBytes = int64(unsafe.Sizeof(cell{}))

func byPoint(a, b cell) int {
	if a.slot != b.slot {
		return cmp.Compare(a.slot, b.slot)
	}
	return cmp.Compare(a.time, b.time)
}

// distinct sorts cells, and leaves one for each point. Each further copy is merged into that one.
func distinct(cells []cell, merge func(into *cell, other cell)) []cell {
	slices.SortFunc(cells, byPoint)
	kept := cells[:0]
	for _, c := range cells {
		if last := len(kept) - 1; last >= 0 && byPoint(kept[last], c) == 0 {
			merge(&kept[last], c)
		} else {
			kept = append(kept, c)
		}
	}
	return kept
}

// total adds cells of a field, which are sorted, to the totals of the kept stripes.
func (t *Tally) total(field string, cells []cell, asides []aside) error {
	for len(cells) > 0 {
		number := t.numberOf(cells[0].slot)
		end := sort.Search(len(cells), func(i int) bool { return t.numberOf(cells[i].slot) > number })
		if p := t.parts[number].Load(); p != nil {
			if err := t.totalIn(p, field, cells[:end], asides); err != nil {
				return err
			}
		}
		cells = cells[end:]
	}
	return nil
}

func (t *Tally) totalIn(p *partition, field string, cells []cell, asides []aside) error {
	var byKind [points.Kinds]Cells
	for _, c := range cells {
		k := &byKind[c.kind]
		if slot := c.slot - p.base(); len(k.blocks) == 0 || k.blocks[len(k.blocks)-1].slot != slot {
			k.blocks = append(k.blocks, block{slot: slot, count: 1, from: uint32(len(k.Bits))})
		}
		k.Times, k.Bits = append(k.Times, c.time), append(k.Bits, c.bits)
		k.blocks[len(k.blocks)-1].each++
		if c.kind.IsDetail() {
			k.details = append(k.details, asides[c.rank].detail)
		} else if t.hasAside(c.kind) {
			k.scatters = append(k.scatters, asides[c.rank].scatter)
		}
		if offsetOf(c.kind) != 0 {
			k.offsets = append(k.offsets, c.rank)
		}
	}
	for kind := range byKind {
		if k := &byKind[kind]; len(k.Bits) > 0 {
			k.Field, k.Kind, k.spellings = field, points.Kind(kind), &t.spellings
			if _, err := p.add(k); err != nil {
				return err
			}
		}
	}
	return nil
}
