package points

import "math"

// Summary aggregates points. A Boolean is 0 or 1, and a Text is only counted. Min and Max are
// zero if no point was a number.
type Summary struct {
	Count          uint64
	Sum, Min, Max  float64
	hasMin, hasMax bool
}

// Add takes in a point, or a part of another summary.
func (s *Summary) Add(cell Cell) {
	number := math.Float64frombits(cell.Bits)
	switch cell.Kind {
	case Integer:
		number = float64(int64(cell.Bits))
		fallthrough
	case Float:
		s.addNumber(number)
	case Unsigned, Boolean:
		s.addNumber(float64(cell.Bits))
	case Text:
		s.Count++
	case Count:
		s.Count += cell.Bits
	case Sum:
		s.Sum += number
	case Min:
		s.addMin(number)
	case Max:
		s.addMax(number)
	}
}

func (s *Summary) addNumber(number float64) {
	s.Count++
	s.Sum += number
	s.addMin(number)
	s.addMax(number)
}

func (s *Summary) addMin(number float64) {
	if !s.hasMin || number < s.Min {
		s.Min, s.hasMin = number, true
	}
}

func (s *Summary) addMax(number float64) {
	if !s.hasMax || number > s.Max {
		s.Max, s.hasMax = number, true
	}
}

// store appends the cells from which Add rebuilds the summary.
func (s *Summary) store(field *Field, row uint32) {
	if s.Count > 0 {
		field.Add(row, Count, s.Count)
	}
	if s.hasMin {
		field.Add(row, Sum, math.Float64bits(s.Sum))
		field.Add(row, Min, math.Float64bits(s.Min))
		field.Add(row, Max, math.Float64bits(s.Max))
	}
}
