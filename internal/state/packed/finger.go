package packed

import (
	"bytes"

	"github.com/cespare/xxhash/v2"
)

// fingers are the places of the latest records found, newest first. They spare the search for keys
// that come in order, or as a merge of a few such stretches, as the files of a listing do. Whatever
// takes a run out of the tree must clear them.
type fingers [4]finger

type finger struct {
	run  *run
	slot int
}

// locate returns the place of the live record with the key.
func (m *Map) locate(key []byte) (r *run, slot int, ok bool) {
	for i := range m.fingers {
		if f := &m.fingers[i]; f.run != nil && f.run.holdsAt(f.slot+1, key) {
			f.slot++
			return f.run, f.slot, true
		}
	}
	if m.root == nil {
		return nil, 0, false
	}
	r = m.root.runFor(key)
	if slot, ok = r.find(key, xxhash.Sum64(key)); ok && slot < r.block.records {
		copy(m.fingers[1:], m.fingers[:])
		m.fingers[0] = finger{r, slot}
	}
	return r, slot, ok
}

// holdsAt reports whether a slot of the block has the live record with the key.
func (r *run) holdsAt(slot int, key []byte) bool {
	suffix, ok := bytes.CutPrefix(key, r.block.prefix)
	return ok && slot < r.block.records && !r.dead.has(slot) && bytes.Equal(r.block.suffix(slot), suffix)
}
