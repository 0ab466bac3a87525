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

// Striping picks the series whose value of Tag falls into one of Stripes. It names its tag, so it
// stays true when the table is given another. The zero value picks every series.
type Striping struct {
	Tag     string
	Stripes Stripes
}

// All reports whether it picks every series.
func (s Striping) All() bool { return s.Tag == "" || s.Stripes.All() }

// Holds reports whether it picks a series. The function returns the value of one of its tags.
func (s Striping) Holds(tag func(key string) string) bool {
	return s.All() || s.Stripes.Overlaps(StripeOf(tag(s.Tag)))
}

// Admits reports whether it may pick a series that carries all of the tags.
func (s Striping) Admits(tags map[string]string) bool {
	if s.All() {
		return true
	}
	value, named := tags[s.Tag]
	return !named || s.Stripes.Overlaps(StripeOf(value))
}

// Overlaps reports whether a series may be in both.
func (s Striping) Overlaps(o Striping) bool {
	return s.Tag != o.Tag || s.All() || s.Stripes.Overlaps(o.Stripes)
}

// Covers reports whether every series of o is certainly in s.
func (s Striping) Covers(o Striping) bool {
	return s.All() || s.Tag == o.Tag && s.Stripes.Covers(o.Stripes)
}

// Union returns a striping that covers both.
func (s Striping) Union(o Striping) Striping {
	if both := (Striping{s.Tag, Stripes(s.Stripes.Bits() | o.Stripes.Bits())}); s.Tag == o.Tag && !both.All() {
		return both
	}
	return Striping{}
}

// Without returns a striping that covers the series of s which are not in o, unless there are none.
func (s Striping) Without(o Striping) (rest Striping, some bool) {
	switch {
	case o.Covers(s):
		return Striping{}, false
	case s.All():
		return Striping{o.Tag, ^o.Stripes}, true
	case s.Tag == o.Tag:
		s.Stripes &^= o.Stripes
	}
	return s, true
}
