package model

import (
	"hash/crc32"
	"math"
)

// StripeCount is the number of stripes over which a table's series are spread, by the value of one tag.
const StripeCount = 64

// Stripes is a set of stripes, with a bit for each. Zero means all of them, so a file, a delete or a
// task that says nothing of stripes covers every series.
type Stripes uint64

// StripeOf returns the stripe of the series whose stripe tag has the value, which is "" if they lack
// the tag. Stored files depend on this function, so it can never change.
func StripeOf(value string) Stripes {
	const golden = 0x9E3779B97F4A7C15 // spreads values that differ only in a few digits
	return 1 << (uint64(crc32.ChecksumIEEE([]byte(value))) * golden >> 58)
}

// Bits returns the set with every stripe spelled out, for arithmetic.
func (s Stripes) Bits() uint64 {
	if s == 0 {
		return math.MaxUint64
	}
	return uint64(s)
}

// All reports whether the set holds every stripe.
func (s Stripes) All() bool { return s.Bits() == math.MaxUint64 }

// Overlaps reports whether the two sets share a stripe.
func (s Stripes) Overlaps(o Stripes) bool { return s.Bits()&o.Bits() != 0 }

// Covers reports whether s holds all of o.
func (s Stripes) Covers(o Stripes) bool { return o.Bits()&^s.Bits() == 0 }
