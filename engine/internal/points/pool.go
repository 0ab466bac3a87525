package points

import (
	"math/bits"
	"sync"
)

// slicePool recycles the slices of frames, which would otherwise be most of a writer's garbage.
// It keeps them by size, so that a small field never holds on to a large slice.
type slicePool[T any] [bits.UintSize]sync.Pool

var (
	cellSlices slicePool[Cell]
	rowSlices  slicePool[Row]
)

// append doubles a full slice, and recycles the old one.
func (p *slicePool[T]) append(s []T, element T) []T {
	if len(s) == cap(s) {
		class := bits.Len(uint(cap(s)))
		larger, ok := p[class].Get().(*[]T)
		if !ok {
			larger = new(make([]T, 0, 1<<class))
		}
		*larger = append((*larger)[:0], s...)
		p.put(s)
		s = *larger
	}
	return append(s, element)
}

// put takes a slice that append made, and that nothing else refers to.
func (p *slicePool[T]) put(s []T) {
	if cap(s) > 0 {
		p[bits.Len(uint(cap(s)))-1].Put(new(s))
	}
}
