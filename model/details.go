package model

import "slices"

// Details names the fields of which a rollup keeps more than it does of every field. The rollups above it keep the same.
type Details struct {
	// Integral keeps the area under the straight lines between a field's points.
	Integral []string
	// States keeps the time for which a field had each of its values.
	States []string
	// Percentiles keeps a sketch of a field's values.
	Percentiles []string
}

// Equal reports whether both have the same names, in the same order.
func (d Details) Equal(other Details) bool {
	return slices.Equal(d.Integral, other.Integral) && slices.Equal(d.States, other.States) && slices.Equal(d.Percentiles, other.Percentiles)
}
