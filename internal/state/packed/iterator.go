package packed

import "bytes"

// Range picks the records whose key is at least From and below To. The zero value picks all.
type Range struct {
	From []byte
	To   []byte // nil for no end
	// Since lets a walk skip the records whose Map.Stamp was lower. It may still return some.
	Since uint64
}

func (r Range) holds(key []byte) bool {
	return (r.From == nil || bytes.Compare(key, r.From) >= 0) && !r.endsBy(key)
}

func (r Range) endsBy(key []byte) bool { return r.To != nil && bytes.Compare(key, r.To) >= 0 }

// Iterator walks a view in key order. The map must not change meanwhile, unless the view is frozen.
type Iterator struct {
	// Record is the current record. Its Key is overwritten by Next.
	Record Record

	within Range
	path   path
	run    *run
	slots  []uint16
	next   int
}

// Iterate returns an iterator that stands before the first record of a range.
func (v View) Iterate(within Range) *Iterator {
	it := &Iterator{within: within}
	if v.root != nil {
		it.enter(it.path.descend(v.root, within.From))
	}
	return it
}

func (it *Iterator) enter(r *run) {
	it.run, it.slots, it.next = r, it.slots[:0], 0
	if r.stamp >= it.within.Since {
		it.slots = r.sorted(it.slots, it.within)
	}
}

// Next moves to the next record, and reports whether there is one.
func (it *Iterator) Next() bool {
	for it.next == len(it.slots) {
		if low, ok := it.path.nextLow(); !ok || it.within.endsBy(low) {
			return false
		}
		it.enter(it.path.advance())
	}
	it.Record = it.run.read(int(it.slots[it.next]), it.Record.Key)
	it.next++
	return true
}
