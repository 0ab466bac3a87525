package tally

import (
	"hash/maphash"
	"math"

	"github.com/tidewell-grid/keelson/model"
)

// maxSplits ends the halving of a share when single slots or fields are what fills the memory.
const maxSplits = 16

// Share is the fields whose hash, in the slots whose fingerprint, ends in certain bits. The zero value is all. What is
// too large for its memory is counted in halves, each of which reads the files again.
type Share struct {
	slots, fields suffix
	secret        secret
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

var fieldSeed = maphash.MakeSeed()

func (s Share) holdsField(name string) bool { return s.fields.matches(maphash.String(fieldSeed, name)) }

// TooLarge is the model.ErrTooLarge of a tally.
type TooLarge struct {
	error
	// Halves make up the tally's share.
	Halves [2]Share
}

func (e *TooLarge) Unwrap() error { return e.error }

// checkSize fails once the tally has outgrown its memory, if a smaller share would take less.
func (t *Tally) checkSize() error {
	if t.size() <= t.Memory {
		return nil
	}
	return t.halve()
}

// indexLimit is the size at which an index of several slots takes no more. It has one only while halve must fail.
func (t *Tally) indexLimit() int64 {
	if t.Share.slots.length < maxSplits {
		return t.Memory
	}
	return math.MaxInt64
}

// halve returns a *TooLarge, unless no smaller share would take less. It halves the fields when
// their number or their names are what fills the memory, which no share of the slots would help.
func (t *Tally) halve() error {
	// A field takes about fieldBytes in its first slot. Those under leastFieldBytes in all are never parted, so that a slot
	// stays one row in any file that other tools can read.
	const fieldBytes, leastFieldBytes = 3 << 10, 16 << 20
	first := Share{t.Share.slots, t.Share.fields, t.secret}
	second := first
	switch fields := int64(len(t.fields)); {
	case fields*fieldBytes+t.nameBytes > max(t.Memory/2, leastFieldBytes) && t.Share.fields.length < maxSplits:
		first.fields, second.fields = t.Share.fields.halves()
	case t.index.len() > 1 && t.Share.slots.length < maxSplits:
		first.slots, second.slots = t.Share.slots.halves()
	default:
		return nil
	}
	return &TooLarge{model.ErrTooLarge, [2]Share{first, second}}
}
