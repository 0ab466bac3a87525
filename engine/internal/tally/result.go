package tally

import (
	"maps"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// Result is the rows of a rollup, timed at the start of their windows. It is valid until its tally
// or its sums change, and safe for concurrent use.
type Result struct {
	// Slots holds those that have a summary, in order. Each is a row.
	Slots []uint32
	Cells uint64
	// Schema has the columns that they need.
	Schema parquetfile.Schema

	tally *Tally
	sums  *Sums
}

// Result returns what the sums come to.
func (t *Tally) Result(sums *Sums) *Result {
	r := &Result{Schema: maps.Clone(t.tags), tally: t, sums: sums}
	used := make([]bool, t.Slots())
	for name, field := range sums.fields {
		var kinds [points.Kinds]bool
		for number, page := range field.all() {
			for i := range uint32(pageSlots) {
				page.parts(i, func(kind points.Kind, _ uint64) {
					kinds[kind], used[number*pageSlots+i] = true, true
					r.Cells++
				})
			}
		}
		for kind, needed := range kinds {
			if needed && !r.Schema.TooWide() {
				r.Schema.AddField(name, points.Kind(kind))
			}
		}
	}
	r.Slots = make([]uint32, 0, len(used))
	for slot := range used {
		if used[slot] {
			r.Slots = append(r.Slots, uint32(slot))
		}
	}
	return r
}

// Series returns a slot's.
func (r *Result) Series(slot uint32) points.Series {
	series, _ := r.tally.index.at(slot)
	return series
}

// Window returns the start of a slot's.
func (r *Result) Window(slot uint32) int64 {
	_, start := r.tally.index.at(slot)
	return start
}

// Fill gives the vectors the rows of some of the slots, which are in order.
func (r *Result) Fill(v *points.Vectors, slots []uint32) {
	v.Reset()
	for _, slot := range slots {
		v.AddRow(r.tally.index.at(slot))
	}
	for name, field := range r.sums.fields {
		var columns [points.Kinds]int // by kind: its position plus one
		eachPage(field, slots, func(page *sumPage, first, end int) {
			for row := first; row < end; row++ {
				page.parts(slots[row]%pageSlots, func(kind points.Kind, bits uint64) {
					if columns[kind] == 0 {
						v.AddColumn(name, kind)
						columns[kind] = len(v.Columns)
					}
					v.Columns[columns[kind]-1].Add(uint32(row), bits)
				})
			}
		})
	}
}
