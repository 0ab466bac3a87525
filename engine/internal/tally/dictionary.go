package tally

import (
	"hash/maphash"
	"runtime"
	"slices"
	"unsafe"
)

var seed = maphash.MakeSeed()

// table finds numbers by a hash of what they stand for. It is open-addressed, and holds no pointers, which spares the collector.
// An entry is the upper half of the hash, and the number plus one.
type table []uint64

func (t table) at(position uint64) *uint64 { return &t[position&uint64(len(t)-1)] }

// find returns the number with the hash that is accepted.
func (t table) find(hash uint64, accept func(number uint32) bool) (number uint32, found bool) {
	for position := hash >> 32; len(t) > 0 && *t.at(position) != 0; position++ {
		if entry := *t.at(position); entry>>32 == hash>>32 && accept(uint32(entry)-1) {
			return uint32(entry) - 1, true
		}
	}
	return 0, false
}

// add takes the next number. They count from zero.
func (t *table) add(hash uint64, number uint32) {
	if 4*int(number) >= 3*len(*t) {
		grown := make(table, max(8, 2*len(*t)))
		for _, entry := range *t {
			if entry != 0 {
				grown.enter(entry)
			}
		}
		*t = grown
	}
	t.enter(hash>>32<<32 | uint64(number+1))
}

func (t table) enter(entry uint64) {
	position := entry >> 32
	for *t.at(position) != 0 {
		position++
	}
	*t.at(position) = entry
}

// Values are kept in chunks, which double from the first size to the last.
const firstChunkBytes, lastChunkBytes = 1 << 7, 1 << 17

// dictionary numbers the values of a tag. The empty one is zero. It is only appended to, so a copy can still tell its values.
type dictionary struct {
	numbers table
	extents []extent
	chunks  [][]byte
	// The chunks take chunkBytes, and the last is filled this far.
	chunkBytes, filled int
}

type extent struct{ chunk, offset, length uint32 }

// number adds the value if it is new.
func (d *dictionary) number(value string) uint32 {
	hash := maphash.String(seed, value)
	number, found := d.numbers.find(hash, func(number uint32) bool { return d.value(number) == value })
	if found {
		return number
	}
	last := len(d.chunks) - 1
	if last < 0 || d.filled+len(value) > len(d.chunks[last]) {
		size := max(len(value), min(firstChunkBytes<<min(len(d.chunks), 20), lastChunkBytes))
		d.chunks, d.chunkBytes, d.filled, last = append(d.chunks, make([]byte, size)), d.chunkBytes+size, 0, last+1
	}
	number = uint32(len(d.extents))
	d.extents = append(withRoom(d.extents), extent{uint32(last), uint32(d.filled), uint32(len(value))})
	d.filled += copy(d.chunks[last][d.filled:], value)
	d.numbers.add(hash, number)
	return number
}

// value shares the memory of a chunk, which never changes.
func (d *dictionary) value(number uint32) string {
	e := d.extents[number]
	return unsafe.String(unsafe.SliceData(d.chunks[e.chunk][e.offset:]), e.length)
}

func (d *dictionary) size() int {
	return d.chunkBytes + cap(d.extents)*int(unsafe.Sizeof(extent{})) + 8*len(d.numbers)
}

// withRoom grows a long slice that is full. It copies in steps, since the runtime cannot interrupt a copy, and a
// collection that waits for one has meanwhile stopped consensus.
func withRoom[T any](s []T) []T {
	const step = 1 << 16
	if len(s) < max(cap(s), step) {
		return s
	}
	grown := make([]T, 0, len(s)+len(s)/2)
	for some := range slices.Chunk(s, step) {
		grown = append(grown, some...)
		runtime.Gosched()
	}
	return grown
}
