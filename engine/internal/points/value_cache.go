package points

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
	"unicode/utf8"
)

const (
	// Values shorter than exactKeyBytes share no key.
	exactKeyBytes = 8
	// A cache has from firstSlots to mostSlots, and at most one in slotsPerValue is filled.
	firstSlots, mostSlots = 128, 32 << 10
	slotsPerValue         = 8
)

// slotFactor is random, so that no sender can choose values that all want one slot.
var slotFactor = rand.Uint64() | 1

// valueCache finds a tag's value in its dictionary by a key that the search for the value's end has already made.
// It holds only plain values, so one that is found needs no other test.
type valueCache struct {
	slots []valueSlot
	held  int
	// values is the dictionary, as far as the slots name it.
	values []string
}

// valueSlot is empty if its number is zero.
type valueSlot struct {
	key    uint64
	number int32
}

func newValueCache() valueCache { return valueCache{slots: make([]valueSlot, firstSlots)} }

// keyOf takes the text before the first comma or space, or none if that is too long or too near the end.
func keyOf(text []byte) (length int, key uint64) {
	for ; length+8 <= len(text) && length < templateLineBytes; length += 8 {
		word := binary.LittleEndian.Uint64(text[length:])
		if rest := valueBytes(word); rest < 8 {
			return length + rest, key>>8 ^ lastKey(word, rest, min(length+rest, exactKeyBytes))
		}
		key = bits.RotateLeft64((key^word)*slotFactor, 29)
	}
	return 0, 0
}

// valueBytes returns how many bytes of a word come before any comma or space.
func valueBytes(word uint64) int {
	commas, spaces := word^','*ones, word^' '*ones
	return bits.TrailingZeros64(((commas-ones)&^commas|(spaces-ones)&^spaces)&(0x80*ones)) >> 3
}

// lastKey keeps so many bytes of a value's last word, under its length.
func lastKey(word uint64, bytes, length int) uint64 {
	return word&(1<<(8*bytes&63)-1) | uint64(length)<<56
}

// isPlainValue reports whether a tag's value is sound, and means just what it spells.
func isPlainValue(value []byte) bool {
	return len(value) > 0 && utf8.Valid(value) &&
		!slices.ContainsFunc(value, func(c byte) bool { return c < utf8.RuneSelf && nameAlphabet.class[c] != plain })
}

// find returns the key's slot, or the empty one that it would take.
func (c *valueCache) find(key uint64) *valueSlot {
	high, low := bits.Mul64(key, slotFactor)
	for i := high ^ low>>32; ; i++ {
		if slot := &c.slots[i&uint64(len(c.slots)-1)]; slot.key == key || slot.number == 0 {
			return slot
		}
	}
}

// confirm returns the number if it is that of the value, or else zero.
func (c *valueCache) confirm(number int32, value []byte) int32 {
	if number != 0 && c.values[number] != string(value) {
		return 0
	}
	return number
}

// add does nothing once the cache is full.
func (c *valueCache) add(key uint64, number int32, values []string) {
	if c.held*slotsPerValue == mostSlots {
		return
	}
	if old := c.slots; c.held*slotsPerValue == len(old) {
		c.slots = make([]valueSlot, 4*len(old))
		for _, slot := range old {
			if slot.number != 0 {
				*c.find(slot.key) = slot
			}
		}
	}
	*c.find(key), c.held, c.values = valueSlot{key, number}, c.held+1, values
}
