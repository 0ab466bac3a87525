package points

import "math"

// Scatter is how far some numbers lie from their mean. Its zero value has none.
//
// It never squares a value, only a distance from a mean, and that mean comes from a sum with twice the digits of a double.
// So readings of 10^15 that differ by one lose nothing, and the order in which parts are merged changes only the rounding.
type Scatter struct {
	Count, Sum, SumRest float64
	// Squares is the sum of the squared distances from the mean.
	Squares float64
}

// Merge takes in other numbers, by the method of Chan, Golub and LeVeque.
func (s *Scatter) Merge(other Scatter) {
	if s.Count == 0 {
		*s = other
		return
	}
	s.Squares += other.Squares + s.SquaresBetween(other)
	s.Count += other.Count
	s.Sum, s.SumRest = AddSums(s.Sum, s.SumRest, other.Sum, other.SumRest)
}

// SquaresBetween returns what the distance between two means adds to the Squares of all their numbers.
// Its conversions forbid fused products, since a merge and its check must come to the same bits on any processor.
func (s Scatter) SquaresBetween(other Scatter) float64 {
	near := float64(other.Count * s.Sum)
	lost := math.FMA(other.Count, s.Sum, -near)
	apart := math.FMA(s.Count, other.Sum, -near) - lost + (float64(s.Count*other.SumRest) - float64(other.Count*s.SumRest))
	return float64(apart * (apart / max(s.Count*other.Count*(s.Count+other.Count), 1)))
}

// SquaresGained is SquaresBetween for one number, and so many others with a sum.
func SquaresGained(count uint32, sum, rest, number float64) float64 {
	apart, pairs := math.FMA(float64(count), number, -sum)-rest, max(int64(count)*int64(count+1), 1)
	return apart * (apart / float64(pairs))
}

// ScatterOfFloats is given some Floats, with their sum as AddFloats returns it.
func ScatterOfFloats(cells []uint64, sum, rest float64) Scatter {
	count := float64(len(cells))
	share, first := 1/count, math.Float64frombits(cells[0])
	mean, squares := first+(math.FMA(-count, first, sum)+rest)*share, 0.0 // Equal numbers thus have no scatter at all.
	for _, bits := range cells {
		away := math.Float64frombits(bits) - mean
		squares += away * away
	}
	offset := math.FMA(-count, mean, sum) + rest // The mean was rounded.
	return Scatter{count, sum, rest, max(squares-offset*offset*share, 0)}
}

// AddAll takes in cells of one kind, if they are numbers. A Boolean is 0 or 1.
func (s *Scatter) AddAll(kind Kind, cells []uint64) {
	switch {
	case kind == Float && len(cells) > 1:
		sum, rest, _, _ := AddFloats(cells, 0, 0)
		s.Merge(ScatterOfFloats(cells, sum, rest))
	case kind < Text:
		for _, bits := range cells {
			s.add(kind, bits)
		}
	}
}

func (s *Scatter) add(kind Kind, bits uint64) {
	near, rest := math.Float64frombits(bits), int16(0)
	if kind != Float {
		near, rest = nearest(bits, kind == Integer)
	}
	s.Merge(Scatter{Count: 1, Sum: near, SumRest: float64(rest)})
}

// Covers reports whether it has all numbers of a summary. It does not if one of the windows that were summed has no Squares.
func (s Scatter) Covers(summary *Summary) bool {
	return s.Count == float64(summary.Count-summary.Strings())
}

// Deviation returns the standard deviation of a sample. That of one number is not a number.
func (s Scatter) Deviation() float64 { return math.Sqrt(s.Squares / (s.Count - 1)) }

// Scatter returns that of the summary's numbers, given their Squares.
func (s *Summary) Scatter(squares float64) Scatter {
	if s.huge != (hugeSum{}) {
		squares = math.NaN()
	}
	return Scatter{float64(s.Count - s.Texts), s.Sum, s.sumRest, squares}
}

// AppendScatters appends the Scatter of each window that has a cell in one of a field's columns. If a window
// with numbers has no Squares, those are not a number.
func AppendScatters(all []Scatter, windows *Column, field []*Column) []Scatter {
	var beside [Squares + 1]columnCursor
	for _, c := range field {
		if c.Kind <= Squares {
			beside[c.Kind].Column = c
		}
	}
	for cell := range windows.Bits {
		row, unknown := windows.Row(cell), uint64(0)
		numbers := beside[Count].at(row, 0) - beside[TextCount].at(row, 0)
		if numbers > 0 {
			unknown = math.Float64bits(math.NaN())
		}
		sum, rest, squares := beside[Sum].at(row, 0), beside[SumRest].at(row, 0), beside[Squares].at(row, unknown)
		all = append(all, Scatter{float64(int64(numbers)), math.Float64frombits(sum), math.Float64frombits(rest), math.Float64frombits(squares)})
	}
	return all
}

// columnCursor is asked for rows in rising order. Its column may be nil.
type columnCursor struct {
	*Column
	cell int
}

func (c *columnCursor) at(row uint32, otherwise uint64) uint64 {
	if c.Column == nil {
		return otherwise
	}
	if len(c.Rows) == 0 {
		return c.Bits[row]
	}
	for ; c.cell < len(c.Rows) && c.Rows[c.cell] <= row; c.cell++ {
		if c.Rows[c.cell] == row {
			return c.Bits[c.cell]
		}
	}
	return otherwise
}
