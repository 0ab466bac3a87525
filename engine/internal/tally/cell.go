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
	// rank is its version in a repair. In a doubt it counts copies. Of a Count it is a position among the scatters that go with the cells.
	// Of a summary's first or last value it is the offset.
	rank uint64
	// slot is numbered from the base of its partition.
	slot uint32
	kind points.Kind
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
func (t *Tally) total(field string, cells []cell, scatters []points.Scatter) error {
	for len(cells) > 0 {
		number := t.numberOf(cells[0].slot)
		end := sort.Search(len(cells), func(i int) bool { return t.numberOf(cells[i].slot) > number })
		if p := t.parts[number].Load(); p != nil {
			if err := p.total(field, cells[:end], scatters); err != nil {
				return err
			}
		}
		cells = cells[end:]
	}
	return nil
}

func (p *partition) total(field string, cells []cell, scatters []points.Scatter) error {
	var byKind [points.Kinds]Cells
	for _, c := range cells {
		k := &byKind[c.kind]
		if slot := c.slot - p.base(); len(k.blocks) == 0 || k.blocks[len(k.blocks)-1].slot != slot {
			k.blocks = append(k.blocks, block{slot: slot, count: 1, from: uint32(len(k.Bits))})
		}
		k.Times, k.Bits = append(k.Times, c.time), append(k.Bits, c.bits)
		k.blocks[len(k.blocks)-1].each++
		if c.kind == points.Count && scatters != nil {
			k.scatters = append(k.scatters, scatters[c.rank])
		}
		if offsetOf(c.kind) != 0 {
			k.offsets = append(k.offsets, c.rank)
		}
	}
	for kind := range byKind {
		if k := &byKind[kind]; len(k.Bits) > 0 {
			k.Field, k.Kind = field, points.Kind(kind)
			if _, err := p.add(k); err != nil {
				return err
			}
		}
	}
	return nil
}
