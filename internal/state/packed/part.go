package packed

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"iter"
	"math"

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

// Outline describes a run of a frozen view. It is computed once for each version of a run, so
// storing a map reads only the runs that have changed.
type Outline struct {
	// Low and High are its least and greatest keys, dead or alive.
	Low, High    []byte
	Block, Edits Name
	run          *run
}

// Name identifies a part without holding it. An empty part has the zero name.
type Name struct {
	Digest Digest
	Length uint32
}

// Name returns the part's name.
func (p Part) Name() Name {
	if len(p.Data) == 0 {
		return Name{}
	}
	return Name{p.Digest, uint32(len(p.Data))}
}

// PartOf returns the part that holds data.
func PartOf(data []byte) Part { return Part{DigestOf(data), data} }

// Outlines yields the runs of a frozen view, in order.
func (v View) Outlines() iter.Seq[*Outline] {
	return func(yield func(*Outline) bool) {
		if v.root == nil {
			return
		}
		var p path
		for r := p.descend(v.root, nil); r != nil; r = p.advance() {
			if r.outline.Load() == nil {
				r.outline.Store(r.newOutline())
			}
			if !yield(r.outline.Load()) {
				return
			}
		}
	}
}

func (r *run) newOutline() *Outline {
	b := r.block
	b.digestOnce.Do(func() { b.digest = DigestOf(b.data) })
	low, high := r.bounds()
	return &Outline{low, high, Part{b.digest, b.data}.Name(), PartOf(r.edits()).Name(), r}
}

func (r *run) bounds() (low, high []byte) {
	low, high = r.block.low, r.read(r.block.records-1, nil).Key
	for slot := r.block.records; slot < r.slots(); slot++ {
		if key, _ := r.tailKey(slot); bytes.Compare(key, high) > 0 {
			high = key
		} else if bytes.Compare(key, low) < 0 {
			low = key
		}
	}
	return low, high
}

// edits returns the dead slots, in a field without trailing zeros, and then the tail.
func (r *run) edits() []byte {
	if r.count == r.block.records && len(r.marks) == 0 {
		return nil
	}
	dead, _ := binary.Append(nil, order, r.dead[:]) // cannot fail for a slice of integers
	return append(appendField(nil, bytes.TrimRight(dead, "\x00")), r.tail...)
}

// BlockData returns the stored form of the block, which is not copied.
func (o *Outline) BlockData() []byte { return o.run.block.data }

// Stored returns the run's stored form.
func (o *Outline) Stored() Stored {
	return Stored{Part{o.Block.Digest, o.run.block.data}, Part{o.Edits.Digest, o.run.edits()}}
}

// ErrMalformed reports parts that no map could have stored.
var ErrMalformed = errors.New("malformed part")

// Run is a run that has been checked, and awaits Assemble or ViewOf.
type Run struct {
	run       *run
	low, high []byte // its least and greatest keys, dead or alive
}

// Bounds returns its least and greatest keys, dead or alive.
func (r Run) Bounds() (low, high []byte) { return r.low, r.high }

// Load checks a stored run, except for its digests. It keeps the block's data. Calls may be
// concurrent.
func Load(stored Stored) (Run, error) {
	if !blockIsSound(stored.Block.Data) {
		return Run{}, ErrMalformed
	}
	r := &run{stamp: math.MaxUint64, block: openBlock(stored.Block.Data)}
	r.block.digestOnce.Do(func() { r.block.digest = stored.Block.Digest })
	if len(stored.Edits.Data) > 0 && !r.replay(stored.Edits.Data) {
		return Run{}, ErrMalformed
	}
	if r.tally = r.recount(); r.count == 0 {
		return Run{}, ErrMalformed
	}
	low, high := r.bounds()
	return Run{r, low, high}, nil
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
func (r *run) replay(edits []byte) bool {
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

// Assemble builds a map from runs in the order in which Outlines gave them. Each run can be used once.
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

// ViewOf returns a view of some of a map's runs, which are in order. It changes none, so they can be in many views at once.
func ViewOf(loaded ...Run) (v View) {
	runs := make([]*run, len(loaded))
	for i, l := range loaded {
		runs[i] = l.run
		v.add(l.run.tally)
	}
	v.root = rootOf(0, group(0, nil, runs))
	return v
}
