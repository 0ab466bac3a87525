package tally

import (
	"iter"
	"unsafe"
)

const (
	pageSlots = 32
	bookPages = 64
)

// pages holds something for the slots of one field. Its memory follows the slots that have the field:
// otherwise one line of 1,000 fresh fields would cost that much for every series of the table.
type pages[P any] struct {
	books map[uint32]*[bookPages]*P
	// open is the book of that number, unless it is nil.
	open   *[bookPages]*P
	number uint32
	bytes  *int64
}

// byField holds the pages of each field. The zero value is empty.
type byField[P any] struct {
	fields map[string]*pages[P]
	bytes  int64
}

func (b *byField[P]) field(name string) *pages[P] {
	const fieldBytes = 384
	p := b.fields[name]
	if p == nil {
		if b.fields == nil {
			b.fields = map[string]*pages[P]{}
		}
		p = &pages[P]{books: map[uint32]*[bookPages]*P{}, bytes: &b.bytes}
		b.fields[name] = p
		b.bytes += fieldBytes
	}
	return p
}

// page returns the one of a number. A new one starts as a copy of blank.
func (p *pages[P]) page(number uint32, blank *P) *P {
	if p.open == nil || p.number != number/bookPages {
		if p.number, p.open = number/bookPages, p.books[number/bookPages]; p.open == nil {
			p.open = new([bookPages]*P)
			p.books[p.number] = p.open
			*p.bytes += int64(unsafe.Sizeof(*p.open))
		}
	}
	page := &p.open[number%bookPages]
	if *page == nil {
		*page = new(*blank)
		*p.bytes += int64(unsafe.Sizeof(*blank))
	}
	return *page
}

// peek returns nil if there is no such page. It changes nothing.
func (p *pages[P]) peek(number uint32) *P {
	if book := p.books[number/bookPages]; book != nil {
		return book[number%bookPages]
	}
	return nil
}

// all yields each page with its number, in any order.
func (p *pages[P]) all() iter.Seq2[uint32, *P] {
	return func(yield func(uint32, *P) bool) {
		for number, book := range p.books {
			for i, page := range book {
				if page != nil && !yield(number*bookPages+uint32(i), page) {
					return
				}
			}
		}
	}
}

func filled[T any](element T) (page [pageSlots]T) {
	for i := range page {
		page[i] = element
	}
	return page
}
