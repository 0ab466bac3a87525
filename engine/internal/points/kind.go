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

	// Kinds is above every kind.
	Kinds
)

// Summarises reports whether the kind stands for other points. Such cells add up, never replace.
func (k Kind) Summarises() bool { return k >= Count }

// Parts returns the kinds that a summary of this one may be stored as.
func (k Kind) Parts() []Kind {
	parts := []Kind{Count, Sum, Min, Max}
	switch {
	case k == Float || slices.Contains(parts, k):
		return append(parts, SumRest)
	case k == Text || k == TextCount:
		return []Kind{Count, TextCount}
	}
	return append(parts, IntegerCount, SumRest, MinInteger, MinUnsigned, MaxInteger, MaxUnsigned)
}
