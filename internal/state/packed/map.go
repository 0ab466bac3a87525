// Package packed is a sorted map of bytes, built to hold tens of millions of small records.
//
// Records live in flat, immutable blocks that hold no pointers, so the garbage collector never
// scans them and a snapshot stores them as they are. A shallow copy-on-write tree orders the
// blocks. No operation rewrites more than one block, and none grows a table.
//
// The layout depends only on the sequence of operations, and snapshots preserve it. Replicas
// therefore hold identical blocks, and one can reuse the parts that another has stored.
package packed

import (
	"iter"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// Record is an entry of a map. The slices of a record that was read must not be modified.
type Record struct {
	Key []byte
	// Label is a part of the value that neighbours tend to share. A block stores each label once.
	Label []byte
	Value []byte
}

// Hash is the record's share of a map's hash, which is the sum over its records.
func (r Record) Hash() uint64 { return r.hash(xxhash.Sum64(r.Key)) }

// hash mixes the three fields, given the hash of the key.
func (r Record) hash(keyHash uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	h := bits.RotateLeft64(keyHash*odd, 31) ^ xxhash.Sum64(r.Label)
	return (bits.RotateLeft64(h*odd, 31) ^ xxhash.Sum64(r.Value)) * odd
}

// View reads a map. One that came from Freeze never changes and is safe for concurrent use.
// The zero value is empty.
type View struct {
	root *node
	tally
}

// tally sums a set of records, in a way that does not depend on their order.
type tally struct {
	count int
	sum   uint64
}

func (t *tally) add(o tally)      { t.count += o.count; t.sum += o.sum }
func (t *tally) subtract(o tally) { t.count -= o.count; t.sum -= o.sum }

// Len returns the number of records.
func (v View) Len() int { return v.count }

// Bytes returns those of the blocks and their tails. It visits every run.
func (v View) Bytes() (total int64) {
	if v.root != nil {
		var p path
		for r := p.descend(v.root, nil); r != nil; r = p.advance() {
			total += int64(len(r.block.data) + len(r.tail))
		}
	}
	return total
}

// Hash depends on the records alone, not on their history or layout.
func (v View) Hash() uint64 { return v.sum }

// Get returns the record with the key.
func (v View) Get(key []byte) (Record, bool) {
	if v.root == nil {
		return Record{}, false
	}
	r := v.root.runFor(key)
	if slot, ok := r.find(key, xxhash.Sum64(key)); ok {
		return r.recordAt(slot, key), true
	}
	return Record{}, false
}

// Records yields the records of a range in order. Each Key is valid only until the next is yielded.
func (v View) Records(within Range) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for it := v.Iterate(within); it.Next(); {
			if !yield(it.Record) {
				return
			}
		}
	}
}

// FirstKey returns the least key that is not below from. It costs far less than an iterator.
func (v View) FirstKey(from []byte) ([]byte, bool) {
	if v.root == nil {
		return nil, false
	}
	var p path
	for r := p.descend(v.root, from); r != nil; r = p.advance() {
		if key, ok := r.firstKey(from); ok {
			return key, true
		}
	}
	return nil, false
}

// Before returns the last record whose key is below limit.
func (v View) Before(limit []byte) (Record, bool) {
	if v.root == nil {
		return Record{}, false
	}
	return v.root.before(limit)
}

// Map is a map with one writer. The zero value is empty. It must not be copied once written to.
type Map struct {
	View
	// Stamp is the writer's mark for the records that it inserts from now on. See Range.Since.
	Stamp uint64
	// epoch marks the nodes and runs that no frozen view shares, which may change in place.
	epoch   uint64
	fingers fingers
}

// Freeze returns the present contents, in constant time.
func (m *Map) Freeze() View {
	m.epoch++
	return m.View
}

// Put copies the record into the map, replacing any with the same key.
func (m *Map) Put(record Record) {
	m.Delete(record.Key)
	m.Insert(record)
}

// Insert is a faster Put for a key that is known to be absent.
func (m *Map) Insert(record Record) {
	keyHash := xxhash.Sum64(record.Key)
	hash := record.hash(keyHash)
	m.add(tally{1, hash})
	if m.root == nil {
		m.root = newNode(m.epoch, nil, []*run{{epoch: m.epoch, stamp: m.Stamp, block: blockOf(record), tally: m.tally}})
		return
	}
	var p path
	r := m.own(record.Key, &p)
	r.append(record, keyHash)
	r.stamp = max(r.stamp, m.Stamp)
	r.add(tally{1, hash})
	if r.tailIsFull(hash) {
		m.replace(&p, r.repack())
	}
}

// Get is View.Get, and faster if the key follows one that was recently found.
func (m *Map) Get(key []byte) (Record, bool) {
	if r, slot, ok := m.locate(key); ok {
		return r.recordAt(slot, key), true
	}
	return Record{}, false
}

// Delete removes the record with the key and returns it, if there was one.
func (m *Map) Delete(key []byte) (Record, bool) {
	r, slot, ok := m.locate(key)
	if !ok {
		return Record{}, false
	}
	if r.epoch != m.epoch {
		r = m.own(key, new(path))
	}
	record := r.recordAt(slot, key)
	gone := tally{1, record.hash(xxhash.Sum64(key))}
	m.subtract(gone)
	r.subtract(gone)
	r.dead.set(slot)
	if r.isSparse(gone.sum) {
		var p path
		m.own(key, &p)
		m.replace(&p, r.repack())
	}
	return record, true
}

// Trim removes the records whose key is below limit, a block at a time. It stops early, with the
// smallest keys removed, after maxBlocks.
func (m *Map) Trim(limit []byte, maxBlocks int) {
	for ; m.root != nil && maxBlocks > 0; maxBlocks-- {
		var p path
		first := m.own(nil, &p)
		if next, ok := p.nextLow(); !ok || string(next) > string(limit) {
			// Deleting changes the run that the iterator reads, so it reads a frozen view.
			for record := range m.Freeze().Records(Range{To: limit}) {
				m.Delete(record.Key)
			}
			return
		}
		m.subtract(first.tally)
		m.replace(&p, nil)
	}
}
