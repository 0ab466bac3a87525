package packed

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"iter"

	"github.com/cespare/xxhash/v2"
)

// Digest names a part by its content: the first half of its SHA-256.
type Digest [16]byte

// DigestOf returns the digest of data.
func DigestOf(data []byte) Digest {
	sum := sha256.Sum256(data)
	return Digest(sum[:])
}

// Part is an immutable piece of a stored map.
type Part struct {
	Digest Digest
	Data   []byte
}

// Stored is the stored form of a run. Edits has no data if the block is as it was packed.
type Stored struct{ Block, Edits Part }

// Parts yields the runs of a frozen view, in order. Blocks are not copied, and each is digested
// only once in its life.
func (v View) Parts() iter.Seq[Stored] {
	return func(yield func(Stored) bool) {
		if v.root == nil {
			return
		}
		var p path
		for r := p.descend(v.root, nil); r != nil; r = p.advance() {
			if !yield(r.stored()) {
				return
			}
		}
	}
}

// stored writes the edits as the dead slots, in a field without trailing zeros, then the tail.
func (r *run) stored() Stored {
	b := r.block
	b.digestOnce.Do(func() { b.digest = DigestOf(b.data) })
	stored := Stored{Block: Part{b.digest, b.data}}
	if r.count != b.records || len(r.marks) > 0 {
		dead, _ := binary.Append(nil, order, r.dead[:]) // cannot fail for a slice of integers
		edits := append(appendField(nil, bytes.TrimRight(dead, "\x00")), r.tail...)
		stored.Edits = Part{DigestOf(edits), edits}
	}
	return stored
}

// ErrMalformed reports parts that no map could have stored.
var ErrMalformed = errors.New("malformed part")

// Run is a run that has been checked, and awaits Assemble.
type Run struct {
	run       *run
	low, high []byte // its least and greatest keys, dead or alive
}

// Load checks a stored run, except for its digests. It keeps the block's data. Calls may be
// concurrent.
func Load(stored Stored) (Run, error) {
	if !blockIsSound(stored.Block.Data) {
		return Run{}, ErrMalformed
	}
	r := &run{block: openBlock(stored.Block.Data)}
	r.block.digestOnce.Do(func() { r.block.digest = stored.Block.Digest })
	loaded := Run{r, r.block.low, r.read(r.block.records-1, nil).Key}
	if len(stored.Edits.Data) > 0 && !loaded.replay(stored.Edits.Data) {
		return Run{}, ErrMalformed
	}
	if r.tally = r.recount(); r.count == 0 {
		return Run{}, ErrMalformed
	}
	return loaded, nil
}

func blockIsSound(data []byte) bool {
	if len(data) < blockHeader {
		return false
	}
	b := block{data: data, records: int(order.Uint16(data)), labels: int(order.Uint16(data[2:]))}
	items := b.records + b.labels
	previous := blockHeader + 4*(items+1)
	if b.records == 0 || b.records > maxBlockRecords || len(data) < previous {
		return false
	}
	for i := range items + 1 {
		offset := b.offset(i)
		if offset < previous || offset > len(data) {
			return false
		}
		previous = offset
	}
	var last []byte
	for slot := range b.records {
		item := b.item(slot)
		if len(item) < 2 || int(order.Uint16(item)) >= b.labels {
			return false
		}
		suffix, _, ok := checkedField(item[2:])
		if !ok || slot > 0 && bytes.Compare(last, suffix) >= 0 {
			return false
		}
		last = suffix
	}
	return true
}

// replay restores the edits, and reports whether they are sound.
func (l *Run) replay(edits []byte) bool {
	r := l.run
	dead, tail, ok := checkedField(edits)
	if !ok || len(dead) > 8*len(r.dead) || len(tail) >= maxTailBytes {
		return false
	}
	for i, bits := range dead {
		r.dead[i/8] |= uint64(bits) << (i % 8 * 8)
	}
	r.marks, r.tail = []uint32{}, make([]byte, 0, len(tail))
	for len(tail) > 0 {
		var fields [3][]byte
		for i := range fields {
			if fields[i], tail, ok = checkedField(tail); !ok {
				return false
			}
		}
		key := fields[0]
		keyHash := xxhash.Sum64(key)
		if _, twice := r.find(key, keyHash); twice && !r.dead.has(r.slots()) || len(r.marks) == maxTailRecords-1 {
			return false
		}
		r.append(Record{key, fields[1], fields[2]}, keyHash)
		if bytes.Compare(key, l.low) < 0 {
			l.low = key
		} else if bytes.Compare(key, l.high) > 0 {
			l.high = key
		}
	}
	for slot := r.slots(); slot < 8*len(dead); slot++ {
		if r.dead.has(slot) {
			return false
		}
	}
	return true
}

// checkedField is cutField for data that may be malformed.
func checkedField(data []byte) (field, rest []byte, ok bool) {
	length, width := binary.Uvarint(data)
	if width <= 0 || length > uint64(len(data)-width) {
		return nil, nil, false
	}
	return data[width:][:length], data[width:][length:], true
}

// Assemble builds a map from runs in the order in which Parts gave them. Each run can be used once.
// Stamps are not stored: every record gets the given one.
func Assemble(loaded []Run, stamp uint64) (*Map, error) {
	m := &Map{Stamp: stamp}
	runs := make([]*run, len(loaded))
	for i, l := range loaded {
		if i > 0 && (bytes.Compare(loaded[i-1].high, l.low) >= 0 || !bytes.Equal(l.low, l.run.block.low)) {
			return nil, ErrMalformed
		}
		runs[i], l.run.stamp = l.run, stamp
		m.add(l.run.tally)
	}
	m.root = rootOf(m.epoch, group(m.epoch, nil, runs))
	return m, nil
}
