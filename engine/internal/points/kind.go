package points

import "slices"

// Kind says how to read a cell. A field may hold several kinds, since no schema is shared between
// writers. The numbers are stored in files.
type Kind uint8

// The kinds of line protocol, then the parts of a Summary.
const (
	Float Kind = iota + 1
	Integer
	Unsigned
	Boolean
	Text
	Count
	Sum
	Min
	Max
	// A summary from below level 3 lacks the rest. A bound that no double holds takes the place of Min or Max.
	TextCount
	IntegerCount
	SumRest
	MinInteger
	MinUnsigned
	MaxInteger
	MaxUnsigned
	// From level 5 a summary has its first and last point, unless that is a Text. Each is an offset in nanoseconds from the start
	// of the window, and a value. The values follow their offset in the order of the kinds of line protocol.
	FirstOffset
	FirstFloat
	FirstInteger
	FirstUnsigned
	FirstBoolean
	LastOffset
	LastFloat
	LastInteger
	LastUnsigned
	LastBoolean
	// From level 7 a summary with numbers has the Squares of their Scatter. Unlike the parts above, these do not add up by themselves.
	Squares
	// The details that a rollup's policy asks for have bytes in place of a number. Package detail spells them.
	Area
	States
	Sketch

	// Kinds is above every kind.
	Kinds
)

// Summarises reports whether the kind stands for other points. Such cells add up, never replace.
func (k Kind) Summarises() bool { return k >= Count }

// IsDetail reports whether the kind is one that a rollup keeps only on request.
func (k Kind) IsDetail() bool { return Area <= k && k <= Sketch }

// HasText reports whether a cell of the kind has a text in place of a number.
func (k Kind) HasText() bool { return k == Text || k.IsDetail() }

// IsFirst reports whether the kind is a part of a summary's first point.
func (k Kind) IsFirst() bool { return FirstOffset <= k && k <= FirstBoolean }

// IsLast reports whether the kind is a part of a summary's last point.
func (k Kind) IsLast() bool { return LastOffset <= k && k <= LastBoolean }

// Value returns the kind of the point whose value a part of a first or last point holds. It is zero for an offset.
func (k Kind) Value() Kind { return (k - FirstOffset) % (LastOffset - FirstOffset) }

// Storing returns the kind in which a value is stored beside this offset, or zero if it cannot be.
func (k Kind) Storing(value Kind) Kind {
	if value < Float || value > Boolean {
		return 0
	}
	return k + value
}

// Ends returns the kinds that the first and last point of a summary of this one may be stored as.
func (k Kind) Ends() []Kind {
	switch {
	case k.IsFirst() || k.IsLast():
		return []Kind{k}
	case k < Text:
		return []Kind{FirstOffset, FirstOffset.Storing(k), LastOffset, LastOffset.Storing(k)}
	}
	return nil
}

// Parts returns the kinds that a summary of this one may be stored as, apart from its Ends, its Squares and its details.
func (k Kind) Parts() []Kind {
	parts := []Kind{Count, Sum, Min, Max}
	switch {
	case k >= FirstOffset:
		return nil
	case k == Float || slices.Contains(parts, k):
		return append(parts, SumRest)
	case k == Text || k == TextCount:
		return []Kind{Count, TextCount}
	}
	return append(parts, IntegerCount, SumRest, MinInteger, MinUnsigned, MaxInteger, MaxUnsigned)
}
