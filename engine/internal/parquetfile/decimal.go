package parquetfile

import (
	"errors"
	"math"
)

// maxDigits keeps a scaled value well under 2^53. So a double holds it exactly, and dividing it by a power of ten
// rounds once, just as parsing its digits did.
const maxDigits = 15

// Digits bounds the decimal digits of some doubles, before and after the point. The zero value is for none.
type Digits struct {
	Whole int `json:"whole"`
	Scale int `json:"scale"`
}

// Exact reports whether decimals of these digits give every one of the doubles back, bit for bit.
func (d Digits) Exact() bool {
	return d.Whole >= 0 && d.Scale >= 0 && d.Scale <= maxDigits-d.Whole
}

// Union returns the digits of the doubles of both.
func (d Digits) Union(other Digits) Digits {
	return Digits{max(d.Whole, other.Whole), max(d.Scale, other.Scale)}
}

// With widens the digits to those of more doubles. A NaN, an infinity or a negative zero leaves them not Exact.
func (d Digits) With(doubles []uint64) Digits {
	for len(doubles) > 0 && d.Exact() {
		s := d.scaler()
		for ; len(doubles) > 0; doubles = doubles[1:] {
			if _, exact := s.scale(doubles[0]); exact {
				continue
			}
			if math.Abs(math.Float64frombits(doubles[0])) >= math.Pow10(d.Whole) {
				d.Whole++
			} else {
				d.Scale++
			}
			break
		}
	}
	return d
}

// scaler converts between doubles and counts of the last decimal place, whose magnitudes are under the limit.
type scaler struct{ factor, limit float64 }

func (d Digits) scaler() scaler { return scaler{math.Pow10(d.Scale), math.Pow10(d.Whole + d.Scale)} }

func (s scaler) scale(double uint64) (scaled int64, exact bool) {
	rounded := math.RoundToEven(math.Float64frombits(double) * s.factor)
	return int64(rounded), math.Abs(rounded) < s.limit && math.Float64bits(float64(int64(rounded))/s.factor) == double
}

// appendScaled tries each value's way back, so no mistake about the digits can change one.
func (s scaler) appendScaled(all []int64, doubles []uint64) ([]int64, error) {
	for _, double := range doubles {
		scaled, exact := s.scale(double)
		if !exact {
			return all, errors.New("a value does not fit its decimal column")
		}
		all = append(all, scaled)
	}
	return all, nil
}

// restore turns scaled values into doubles in place. It panics on one with more digits than its footer states,
// since the next merge goes by those.
func (s scaler) restore(values []uint64) {
	for i, value := range values {
		scaled := float64(int64(value))
		check(math.Abs(scaled) < s.limit, "a decimal has more digits than its column")
		values[i] = math.Float64bits(scaled / s.factor)
	}
}

// Decimals returns the digits of each field whose floats the file stores as decimals, and whether it stores any as doubles.
func (r *Reader) Decimals() (digits map[string]Digits, doubles bool) {
	digits = map[string]Digits{}
	for _, group := range r.groups {
		for i, c := range group.chunks {
			if c.decimal != nil {
				digits[r.columns[i].Name] = *c.decimal
			} else if r.columns[i].Role == floatRole {
				doubles = true
			}
		}
	}
	return digits, doubles
}
