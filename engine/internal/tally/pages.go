package tally

import (
	"iter"
	"unsafe"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

const (
	pageSlots = 32
	bookPages = 64
	// fieldBytes is what a field takes before it has a page.
	fieldBytes = 288
)

// pages holds something for the slots of one field. Its memory follows the slots that have the field:
// otherwise one line of 1,000 fresh fields would cost that much for every series of the table.
type pages[P any] struct {
	books []*[bookPages]*P
	bytes *int64
}

// page returns the one of a number. A new one starts as a copy of blank.
func (p *pages[P]) page(number uint32, blank *P) *P {
	if page := p.peek(number); page != nil {
		return page
	}
	return p.add(number, blank)
}

func (p *pages[P]) add(number uint32, blank *P) *P {
	if more := int(number/bookPages) + 1 - len(p.books); more > 0 {
		p.books = points.Resize(p.books, len(p.books)+more)
		*p.bytes += int64(8 * more)
	}
	book := &p.books[number/bookPages]
	if *book == nil {
		*book = new([bookPages]*P)
		*p.bytes += int64(unsafe.Sizeof(**book))
	}
	page := new(*blank)
	(*book)[number%bookPages] = page
	*p.bytes += int64(unsafe.Sizeof(*page))
	return page
}

// peek returns nil if there is no such page. It changes nothing.
func (p *pages[P]) peek(number uint32) *P {
	if i := int(number / bookPages); i < len(p.books) && p.books[i] != nil {
		return p.books[i][number%bookPages]
	}
	return nil
}

// all yields each page with its number, in order.
func (p *pages[P]) all() iter.Seq2[uint32, *P] {
	return func(yield func(uint32, *P) bool) {
		for number, book := range p.books {
			for i := 0; book != nil && i < bookPages; i++ {
				if book[i] != nil && !yield(uint32(number*bookPages+i), book[i]) {
					return
				}
			}
		}
	}
}

// reset shows each of the slots, which are in order, that has a page, with its place in that.
func (p *pages[P]) reset(slots []uint32, reset func(page *P, place uint32)) {
	for _, slot := range slots {
		if int(slot/pageSlots/bookPages) >= len(p.books) {
			return
		}
		if page := p.peek(slot / pageSlots); page != nil {
			reset(page, slot%pageSlots)
		}
	}
}

func filled[T any](element T) (page [pageSlots]T) {
	for i := range page {
		page[i] = element
	}
	return page
}
