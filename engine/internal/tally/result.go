package tally

import (
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// Result is the rows of a rollup in one partition, timed at the start of their windows. It is valid until
// its tally changes, and safe for concurrent use.
type Result struct {
	// Stripes has one stripe, or all if the tally is not striped.
	Stripes StripeSet
	// Slots holds those that have a summary, in order. Each is a row.
	Slots []uint32
	Cells uint64
	// Schema has the columns that they need.
	Schema parquetfile.Schema

	number uint32
	names  *slotNames
	sums   *Sums
}

// Results returns the means to get what the kept partitions of a rollup come to in some stripes.
// They may run side by side. A
// partition gives the very same Result for as long as its sums do not change.
func (t *Tally) Results(stripes StripeSet) (results []func() *Result) {
	for p := range t.partitions() {
		if p.stripes&stripes == 0 {
			continue
		}
		results = append(results, func() *Result {
			if p.result == nil {
				p.result = p.newResult(t.tags, t.namesOf(p))
				p.result.Stripes &= StripesOf(t.Striping, t.Striping.Tag)
			}
			return p.result.Within(t.Striping.Tag, stripes)
		})
	}
	return results
}

// Within returns the rows in some stripes of a tag. Its Cells are an estimate.
func (r *Result) Within(tag string, stripes StripeSet) *Result {
	if r.Stripes&^stripes == 0 {
		return r
	}
	some := *r
	some.Stripes, some.Slots = r.Stripes&stripes, slices.DeleteFunc(slices.Clone(r.Slots), func(slot uint32) bool {
		return StripeSet(r.StripeOf(slot, tag))&stripes == 0
	})
	some.Cells = r.Cells * uint64(len(some.Slots)) / uint64(max(len(r.Slots), 1))
	return &some
}

// Holds reports whether a result is still that of its partition.
func (t *Tally) Holds(r *Result) bool {
	p := t.parts[r.number%uint32(len(t.parts))].Load()
	return p != nil && p.result == r
}

func (p *partition) newResult(tags parquetfile.Schema, names *slotNames) *Result {
	sums := p.totals.(*Sums)
	r := &Result{Stripes: p.stripes, Schema: maps.Clone(tags), number: p.number, names: names, sums: sums}
	used, cells := make([]slotSet, 1+names.length/pageSlots), new(pageCells)
	for name, field := range sums.fields {
		var kinds [points.Kinds]slotSet
		for number := range field.running.all() {
			sums.cells(field, number, cells)
			field.spellDetails(number, cells)
			field.detailCells(number, cells)
			for kind, slots := range &cells.slots {
				kinds[kind] |= slots
				used[number] |= slots
				r.Cells += uint64(slots.len())
			}
		}
		for kind, slots := range kinds {
			if slots != 0 && !r.Schema.TooWide() {
				r.Schema.AddField(name, points.Kind(kind))
			}
		}
	}
	r.Slots = make([]uint32, 0, p.index.len())
	for number, slots := range used {
		for ; slots != 0; slots &= slots - 1 {
			r.Slots = append(r.Slots, uint32(number*pageSlots+slots.first()))
		}
	}
	return r
}

// StripeOf returns a slot's, by a tag.
func (r *Result) StripeOf(slot uint32, tag string) model.Stripes {
	return model.StripeOf(r.names.tag(slot, tag))
}

// Rows is some of a result's slots, in order.
type Rows struct {
	Of    *Result
	Slots []uint32
}
