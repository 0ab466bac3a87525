package tally

import "unsafe"

const pageSlots = 32

// pages holds something for the slots of one field. Its memory follows the slots that have the field:
// otherwise one line of 1,000 fresh fields would cost that much for every series of the table.
type pages[P any] struct {
	all map[uint32]*P
	// last is the page of that number, unless it is nil.
	last   *P
	number uint32
}

// byField holds the pages of each field. The zero value is empty.
type byField[P any] struct {
	fields map[string]*pages[P]
	pages  int64
}

func (b *byField[P]) field(name string) *pages[P] {
	p := b.fields[name]
	if p == nil {
		if b.fields == nil {
			b.fields = map[string]*pages[P]{}
		}
		p = &pages[P]{all: map[uint32]*P{}}
		b.fields[name] = p
	}
	return p
}

// page returns the one that holds a slot. A new one starts as a copy of blank.
func (b *byField[P]) page(p *pages[P], slot uint32, blank *P) *P {
	if p.last == nil || p.number != slot/pageSlots {
		b.turn(p, slot/pageSlots, blank)
	}
	return p.last
}

func (b *byField[P]) turn(p *pages[P], number uint32, blank *P) {
	if p.number, p.last = number, p.all[number]; p.last == nil {
		p.last = new(*blank)
		p.all[number] = p.last
		b.pages++
	}
}

func (b *byField[P]) size() int64 {
	const entryBytes, fieldBytes = 32, 256
	var page *P
	return b.pages*(int64(unsafe.Sizeof(*page))+entryBytes) + int64(len(b.fields))*fieldBytes
}

func filled[T any](element T) (page [pageSlots]T) {
	for i := range page {
		page[i] = element
	}
	return page
}
