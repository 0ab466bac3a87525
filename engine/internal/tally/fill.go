package tally

import (
	"math"
	"math/bits"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/detail"
	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// slotSet has a bit for each slot of a page.
type slotSet uint32

const wholePage slotSet = math.MaxUint32

func (s slotSet) len() int { return bits.OnesCount32(uint32(s)) }

// with has no branch.
func (s slotSet) with(slot int, present bool) slotSet {
	var bit slotSet
	if present {
		bit = 1
	}
	return s | bit<<(slot%pageSlots)
}

func (s slotSet) first() int { return bits.TrailingZeros32(uint32(s)) }

// pageCells is the summaries of a page as columns: for each kind, the slots that have such a cell, and those cells.
type pageCells struct {
	slots [points.Kinds]slotSet
	bits  [points.Kinds][pageSlots]uint64
	// details has the texts of those kinds.
	details [len(detail.Kinds)]*detailPage
}

// cell returns zero for one that is absent.
func (c *pageCells) cell(kind points.Kind, slot int) uint64 {
	if c.slots[kind]>>slot&1 == 0 {
		return 0
	}
	return c.bits[kind][slot]
}

func (c *pageCells) set(kind points.Kind, slot int, bits uint64) {
	c.slots[kind] |= 1 << slot
	c.bits[kind][slot] = bits
}

// Fill gives the vectors the rows.
func Fill(v *points.Vectors, all []Rows) {
	v.Reset()
	addTags(v, all)
	f := filler{Vectors: v}
	positions := map[string]*[points.Kinds]int{}
	for _, rows := range all {
		offset := len(v.Times)
		if f.expected = 0; rows.Of.Cells >= uint64(len(rows.Of.Slots)*len(rows.Of.sums.fields)) { // Its columns are dense.
			f.expected = len(rows.Slots)
		}
		v.Times = slices.Grow(v.Times, len(rows.Slots))
		for _, slot := range rows.Slots {
			v.Times = append(v.Times, rows.Of.names.start(slot))
		}
		for name, field := range rows.Of.sums.fields {
			if positions[name] == nil {
				positions[name] = new([points.Kinds]int)
			}
			f.field, f.positions = name, positions[name]
			f.addField(rows, field, offset)
		}
	}
	for i := range v.Columns {
		if c := &v.Columns[i]; len(c.Bits) < len(v.Times) {
			listRows(c)
		}
	}
}

// addTags gives the vectors the tags of the rows. They are spelled out only if some have no column.
func addTags(v *points.Vectors, all []Rows) {
	var names []string
	spelled := false
	for _, rows := range all {
		spelled = spelled || rows.Of.names.rest != nil
		for i := range rows.Of.names.tags {
			names = append(names, rows.Of.names.tags[i].name)
		}
	}
	slices.Sort(names)
	if names = slices.Compact(names); spelled || len(names) > mostColumns {
		addSeries(v.AddTag(""), all)
		return
	}
	for _, name := range names {
		tag := v.AddTag(name)
		if addValues(tag, all); len(tag.Values) == 1 { // An index that is shared has the tags of other windows too.
			v.Tags = v.Tags[:len(v.Tags)-1]
		}
	}
}

func addSeries(tag *points.Tag, all []Rows) {
	var series []byte
	for _, rows := range all {
		for _, slot := range rows.Slots {
			series = rows.Of.names.appendSeries(series[:0], slot)
			tag.Add(string(series))
		}
	}
}

// addValues gives a tag the empty value, and once each that a row has.
func addValues(tag *points.Tag, all []Rows) {
	tag.Values = append(tag.Values, "")
	known := map[string]int32{} // Only the dictionaries of different partitions can repeat a value.
	for _, rows := range all {
		tags, before := rows.Of.names.tags, len(tag.Of)
		tag.Of = points.Resize(tag.Of, before+len(rows.Slots))
		position := slices.IndexFunc(tags, func(c column) bool { return c.name == tag.Name })
		if position < 0 {
			clear(tag.Of[before:])
			continue
		}
		c, of := &tags[position], tag.Of[before:]
		entries := make([]int32, len(c.extents))
		for row, slot := range rows.Slots {
			number := c.of[slot]
			if entries[number] == 0 && number != 0 {
				value := c.value(number)
				if entries[number] = known[value]; entries[number] == 0 {
					entries[number], tag.Values = int32(len(tag.Values)), append(tag.Values, value)
				}
				if len(all) > 1 {
					known[value] = entries[number]
				}
			}
			of[row] = entries[number]
		}
	}
}

// filler adds the pages of a field to its columns.
type filler struct {
	*points.Vectors
	field string
	// positions has that of each of the field's columns, plus one. A new one gets room for the expected cells.
	positions *[points.Kinds]int
	expected  int
	cells     pageCells
}

// addField adds the cells of the slots as consecutive rows.
func (f *filler) addField(rows Rows, field *fieldSums, firstRow int) {
	for from, to := 0, 0; from < len(rows.Slots); from = to {
		number, wanted := rows.Slots[from]/pageSlots, slotSet(0)
		for ; to < len(rows.Slots) && rows.Slots[to]/pageSlots == number; to++ {
			wanted |= 1 << (rows.Slots[to] % pageSlots)
		}
		if field.running.peek(number) != nil {
			rows.Of.sums.cells(field, number, &f.cells)
			f.addPage(wanted, firstRow+from)
		}
	}
}

// addPage adds some slots of the page whose cells it has.
func (f *filler) addPage(wanted slotSet, firstRow int) {
	for kind, present := range &f.cells.slots {
		if present &= wanted; present == 0 {
			continue
		}
		c := f.column(points.Kind(kind))
		for left := present; c.Kind.IsDetail() && left != 0; left &= left - 1 {
			c.Texts = append(c.Texts, f.cells.details[c.Kind-points.Area][left.first()].cell)
		}
		if present == wholePage && len(c.Bits) == firstRow {
			c.Bits = append(c.Bits, f.cells.bits[kind][:]...)
			continue
		}
		for ; present != 0; present &= present - 1 {
			if row := firstRow + (wanted & (1<<present.first() - 1)).len(); row > len(c.Bits) {
				listRows(c)
				c.Rows = append(c.Rows, uint32(row))
			}
			c.Bits = append(c.Bits, f.cells.bits[kind][present.first()])
		}
	}
}

func (f *filler) column(kind points.Kind) *points.Column {
	if f.positions[kind] == 0 {
		c := f.AddColumn(f.field, kind)
		c.Bits, f.positions[kind] = slices.Grow(c.Bits, f.expected), len(f.Columns)
	}
	return &f.Columns[f.positions[kind]-1]
}

// listRows is for a column that is to skip a row. Until then it need not list any.
func listRows(c *points.Column) {
	for row := len(c.Rows); row < len(c.Bits); row++ {
		c.Rows = append(c.Rows, uint32(row))
	}
}
