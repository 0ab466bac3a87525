package tally

import (
	"hash/maphash"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// maxSplits ends the halving of a share when single slots or fields are what fills the memory.
	maxSplits = 16
	// A field takes about firstSlotBytes in its first slot, which is over thirty times what it takes in the next.
	firstSlotBytes = 3 << 10
	// Fields under leastFieldBytes in all are never parted, so that a slot stays one row in any file that other tools
	// can read. Those over mostFieldBytes always are. A large machine's memory is there for more series, and a few
	// megabytes of fresh fields would otherwise take gigabytes of it.
	leastFieldBytes, mostFieldBytes = 16 << 20, 512 << 20
)

// Share is the fields whose hash, in the slots whose hash, ends in certain bits. The zero value is all. What is
// too large for its memory is counted in halves, each of which reads the files again.
type Share struct {
	slots, fields suffix
}

// suffix is the last bits of a hash.
type suffix struct {
	length uint
	bits   uint64
}

func (s suffix) matches(hash uint64) bool { return hash&(1<<s.length-1) == s.bits }

func (s suffix) halves() (first, second suffix) {
	return suffix{s.length + 1, s.bits}, suffix{s.length + 1, s.bits | 1<<s.length}
}

// Splits returns how often the slots were halved, and the fields.
func (s Share) Splits() (slots, fields uint) { return s.slots.length, s.fields.length }

func (s Share) holdsField(name string) bool { return s.fields.matches(maphash.String(seed, name)) }

// TooLarge is the model.ErrTooLarge of a tally.
type TooLarge struct {
	error
	// Halves make up the tally's share.
	Halves [2]Share
}

func (e *TooLarge) Unwrap() error { return e.error }

// checkSize fails once the tally has outgrown its memory and can shed no stripe, if a smaller share would take less.
func (t *Tally) checkSize() error {
	for p := range t.partitions() {
		if t.Striped && p.index.len() > 1<<(stripeShift-1) { // The numbers of its slots would soon run into the next stripe's.
			return t.halve()
		}
	}
	if t.fieldBytes() > mostFieldBytes {
		return t.halve()
	}
	if t.fits() {
		return nil
	}
	t.shedding.Lock()
	defer t.shedding.Unlock()
	if t.Striped && t.Sheds {
		if t.shed(1); t.Kept().Len() > 1 || t.fits() {
			return nil
		}
	}
	return t.halve()
}

func (t *Tally) fits() bool { return t.size() <= t.Memory && t.affords(0) }

// affords reports whether there is memory for the tally as it is, and for so many cells beside it.
func (t *Tally) affords(cells int64) bool {
	return t.Affords == nil || t.Affords(t.size()+cells*cellBytes)
}

// halve returns a *TooLarge, unless no smaller share would take less. It halves the fields when
// their number or their names are what fills the memory, which no share of the slots would help.
func (t *Tally) halve() error {
	first := t.Share
	second, slots := first, uint64(0)
	for p := range t.partitions() {
		slots += uint64(p.index.len())
	}
	switch {
	case t.fieldBytes() > min(max(t.Memory/2, leastFieldBytes), mostFieldBytes) && t.Share.fields.length < maxSplits:
		first.fields, second.fields = t.Share.fields.halves()
	case slots > 1 && t.Share.slots.length < maxSplits:
		first.slots, second.slots = t.Share.slots.halves()
	default:
		return nil
	}
	return &TooLarge{model.ErrTooLarge, [2]Share{first, second}}
}

// fieldBytes estimates what the fields would take even if one slot had them all.
func (t *Tally) fieldBytes() int64 { return t.fieldCount.Load()*firstSlotBytes + t.nameBytes.Load() }
