package packed

import (
	"bytes"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// The sizes of a run. A repack takes tens of microseconds, and happens once in about a hundred
// insertions.
const (
	maxBlockRecords = 512
	maxBlockBytes   = 64 << 10
	minTailRecords  = 64
	maxTailRecords  = 192
	maxTailBytes    = 32 << 10
)

// run is a block with the edits made since it was packed. Its records have slots: first those of
// the block, in key order, then those of the tail, in order of arrival.
type run struct {
	epoch uint64
	stamp uint64 // at least that of every record
	block *block
	// The tail only grows, so copies of a run share it and each reads up to its own length.
	// tail holds the key, label and value of each record as fields. marks holds, for each, its
	// offset above two bytes of its key's hash.
	tail  []byte
	marks []uint32
	dead  slotSet
	tally // of the live records
	// outline is set only once the run is frozen.
	outline atomic.Pointer[Outline]
}

type slotSet [(maxBlockRecords + maxTailRecords) / 64]uint64

func (s *slotSet) set(slot int)      { s[slot>>6] |= 1 << (slot & 63) }
func (s *slotSet) has(slot int) bool { return s[slot>>6]>>(slot&63)&1 != 0 }

func (r *run) slots() int { return r.block.records + len(r.marks) }

func (r *run) append(record Record, keyHash uint64) {
	if r.marks == nil {
		size := len(record.Key) + len(record.Label) + len(record.Value) + 3
		r.marks, r.tail = make([]uint32, 0, 16), make([]byte, 0, 16*size)
	}
	r.marks = append(r.marks, uint32(len(r.tail))<<16|uint32(uint16(keyHash)))
	r.tail = appendField(appendField(appendField(r.tail, record.Key), record.Label), record.Value)
}

// tailKey returns the key in a slot of the tail, and what follows it.
func (r *run) tailKey(slot int) (key, rest []byte) {
	return cutField(r.tail[r.marks[slot-r.block.records]>>16:])
}

func (r *run) content(slot int) (label, value []byte) {
	if slot < r.block.records {
		_, number, value := r.block.record(slot)
		return r.block.label(number), value
	}
	_, rest := r.tailKey(slot)
	label, rest = cutField(rest)
	value, _ = cutField(rest)
	return label, value
}

// recordAt returns the record in a slot, given its key.
func (r *run) recordAt(slot int, key []byte) Record {
	label, value := r.content(slot)
	return Record{key, label, value}
}

// find returns the slot of the live record with the key.
func (r *run) find(key []byte, keyHash uint64) (int, bool) {
	for i, mark := range r.marks {
		if uint16(mark) == uint16(keyHash) {
			slot := r.block.records + i
			if found, _ := r.tailKey(slot); !r.dead.has(slot) && bytes.Equal(found, key) {
				return slot, true
			}
		}
	}
	slot, ok := r.block.search(key)
	return slot, ok && !r.dead.has(slot)
}

// tailIsFull and isSparse say when to repack. They roll the hash of the latest record as a die:
// with fixed thresholds, a change that touches a thousand runs in step would repack them all.
func (r *run) tailIsFull(hash uint64) bool {
	return len(r.marks) >= minTailRecords && hash>>59 == 0 || len(r.marks) == maxTailRecords || len(r.tail) >= maxTailBytes
}

func (r *run) isSparse(hash uint64) bool {
	return r.count == 0 || r.count < r.slots()/2 && hash>>58 == 0
}

// repack returns the live records as runs with no edits.
func (r *run) repack() []*run {
	if r.count == 0 {
		return nil
	}
	slots := r.sorted(make([]uint16, 0, maxBlockRecords+maxTailRecords), Range{})
	size := (len(r.block.data) + len(r.tail)) * r.count / r.slots()
	runs := make([]*run, min(r.count, 1+max((r.count-1)/maxBlockRecords, size/maxBlockBytes)))
	rest := r.tally
	for i := range runs {
		piece := &run{epoch: r.epoch, stamp: r.stamp, block: r.pack(slots[i*r.count/len(runs) : (i+1)*r.count/len(runs)]), tally: rest}
		if i < len(runs)-1 {
			piece.tally = piece.recount()
			rest.subtract(piece.tally)
		}
		runs[i] = piece
	}
	return runs
}

// pack builds a block from slots in key order.
func (r *run) pack(slots []uint16) *block {
	b := builders.Get().(*builder)
	defer builders.Put(b)
	b.start(r.read(int(slots[0]), nil).Key, r.read(int(slots[len(slots)-1]), nil).Key, r.block.labels)
	for len(slots) > 0 {
		slot, count := int(slots[0]), 1
		if slot < r.block.records {
			for count < min(len(slots), r.block.records-slot) && int(slots[count]) == slot+count {
				count++
			}
			b.copy(r.block, slot, slot+count)
		} else {
			key, _ := r.tailKey(slot)
			label, value := r.content(slot)
			b.add(nil, key, b.number(label), value)
		}
		slots = slots[count:]
	}
	return b.finish()
}

// read returns the record in a slot, building its key in buffer.
func (r *run) read(slot int, buffer []byte) Record {
	if slot < r.block.records {
		suffix, label, value := r.block.record(slot)
		return Record{append(append(buffer[:0], r.block.prefix...), suffix...), r.block.label(label), value}
	}
	key, _ := r.tailKey(slot)
	label, value := r.content(slot)
	return Record{append(buffer[:0], key...), label, value}
}

func (r *run) recount() (total tally) {
	var record Record
	for slot := range r.slots() {
		if !r.dead.has(slot) {
			record = r.read(slot, record.Key)
			total.add(tally{1, record.hash(xxhash.Sum64(record.Key))})
		}
	}
	return total
}
