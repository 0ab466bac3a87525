package tally

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/engine/internal/detail"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// slotDetail is one kind of detail of a slot. Its cell is as of the last Result, when the slot had the count.
type slotDetail struct {
	record  *detail.Record
	cell    string
	count   uint64
	changed bool
}

type detailPage [pageSlots]slotDetail

var noDetails detailPage

// addDetails takes the points of a field that the policy names, and the details of any summaries.
func (s *Sums) addDetails(f *fieldSums, c *Cells) {
	kinds := f.asked
	switch {
	case c.Kind.IsDetail():
		kinds = []points.Kind{c.Kind}
	case c.Kind.Summarises():
		return
	}
	for _, kind := range kinds {
		for p := range c.Pieces() {
			d := &f.details[kind-points.Area].page(p.Slot/pageSlots, &noDetails)[p.Slot%pageSlots]
			before := d.record.Bytes()
			if d.record == nil {
				d.record = detail.NewRecord(kind)
			}
			c.AddTo(d.record, p)
			d.changed, s.bytes = true, s.bytes+int64(d.record.Bytes()-before)
		}
	}
}

// AddTo gives a record a piece of points, or of details of its own kind.
func (c *Cells) AddTo(record *detail.Record, p Piece) {
	if !c.Kind.IsDetail() {
		record.AddPoints(c.Kind, c.Times[p.From:p.To], c.Bits[p.From:p.To], c.spellings.of)
		return
	}
	for i := p.From; i < p.To; i++ {
		record.AddCell(c.details[i], model.Span{Min: c.Times[i], Max: c.Times[i]})
	}
}

func (s *Sums) forgetDetails(f *fieldSums, slots []uint32) {
	for i := range f.details {
		f.details[i].reset(slots, func(page *detailPage, place uint32) {
			s.bytes -= int64(page[place].record.Bytes())
			page[place] = slotDetail{}
		})
	}
}

// spellDetails brings the cells of a page's details up to date, given its other cells. Those may have changed by themselves.
func (f *fieldSums) spellDetails(number uint32, c *pageCells) {
	for i := range f.details {
		page := f.details[i].peek(number)
		for place := 0; page != nil && place < pageSlots; place++ {
			if d, count := &page[place], c.cell(points.Count, place); d.changed || d.count != count {
				d.cell, d.count, d.changed = d.record.Cell(count, c.cell(points.TextCount, place)), count, false
			}
		}
	}
}

func (f *fieldSums) detailCells(number uint32, c *pageCells) {
	for i, kind := range detail.Kinds {
		c.details[i], c.slots[kind] = f.details[i].peek(number), 0
		for place := 0; c.details[i] != nil && place < pageSlots; place++ {
			c.slots[kind] = c.slots[kind].with(place, c.details[i][place].cell != "")
		}
	}
}

// spellings numbers the strings of the fields whose states are wanted, so that their cells are compared and held like numbers.
type spellings struct {
	mu      sync.RWMutex
	numbers map[string]uint64
	texts   []string
	bytes   atomic.Int64
}

func (s *spellings) of(number uint64) string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.texts[number]
}

func (s *spellings) number(text string) uint64 {
	const entryBytes = 64
	s.mu.Lock()
	defer s.mu.Unlock()
	number, known := s.numbers[text]
	if !known {
		number, text = uint64(len(s.texts)), strings.Clone(text)
		s.numbers[text], s.texts = number, append(s.texts, text)
		s.bytes.Add(int64(entryBytes + len(text)))
	}
	return number
}

// numberTexts puts those numbers in place of the bits of a column's strings, within the pieces of its cells.
func (g *group) numberTexts(c *Cells, texts []string) {
	if !slices.Contains(g.tally.TextsOf, c.Field) {
		return
	}
	c.spellings = &g.tally.spellings
	last, number, known := "", uint64(0), false
	for p := range c.Pieces() {
		for i := p.From; i < p.To; i++ {
			if !known || texts[i] != last {
				last, number, known = texts[i], c.spellings.number(texts[i]), true
			}
			c.Bits[i] = number
		}
	}
}
