package points

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"strconv"
)

const (
	// ones repeats a byte through a word.
	ones = 0x0101010101010101
	// safeDigits cannot overflow a word.
	safeDigits = 19
)

// digits reads decimal digits onto the end of a number. More than 19 in all may overflow it.
func digits(text []byte, at int, number uint64) (end int, _ uint64) {
	for ; at < len(text) && text[at]-'0' <= 9; at++ {
		number = number*10 + uint64(text[at]-'0')
	}
	return at, number
}

// manyDigits is digits for a long number, which it reads eight digits at a time.
func manyDigits(text []byte, at int) (end int, number uint64) {
	for ; at+8 <= len(text); at += 8 {
		w := binary.LittleEndian.Uint64(text[at:]) ^ '0'*ones
		if nonDigits(w) != 0 {
			break
		}
		number = number*1e8 + eightDigits(w)
	}
	return digits(text, at, number)
}

// nonDigits sets the top bit of each byte that is over 9. It is exact up to the first that is not ASCII.
func nonDigits(w uint64) uint64 { return (w | (w + 0x76*ones)) & (0x80 * ones) }

// eightDigits returns the number that has a digit in each byte, and its first in the lowest.
func eightDigits(w uint64) uint64 {
	w = (w*10 + w>>8) & 0x00FF00FF00FF00FF
	w = (w*100 + w>>16) & 0x0000FFFF0000FFFF
	return uint64(uint32(w*10000 + w>>32))
}

// A double holds every number of up to exactDigits, and these powers. So their quotient is rounded once, and rightly.
const exactDigits = 15

var powersOfTen = [exactDigits + 1]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}

// tinyDecimal reads a float that fits a word together with the byte after it, or else returns no length. It has no
// loop, whose end the processor could not foresee.
func tinyDecimal(text []byte) (float uint64, length int) {
	if len(text) <= 8 {
		return 0, 0
	}
	sign := 0
	if text[0] == '-' {
		sign = 1
	}
	w := binary.LittleEndian.Uint64(text[sign:]) ^ '0'*ones
	others := nonDigits(w)
	whole := bits.TrailingZeros64(others) / 8
	end, count := whole, whole
	if byte(w>>(8*whole&63)) == '.'^'0' {
		before := uint64(1)<<(8*whole&63) - 1
		end = bits.TrailingZeros64(others&(others-1)) / 8
		w, count = w&before|w>>8&^before, end-1
	}
	if whole == 0 || end == 8 || !endsWord(text[sign+end]) {
		return 0, 0
	}
	number := eightDigits(w << (8 * (8 - count) & 63))
	return math.Float64bits(float64(int64(number))/powersOfTen[(count-whole)&7]) | uint64(sign)<<63, sign + end
}

// shortNumber reads a number of up to exactDigits that has no exponent, or else nothing.
func (s *scanner) shortNumber(v *value) bool {
	text, start := s.text, s.at
	negative := start < len(text) && text[start] == '-'
	if negative {
		start++
	}
	end, number := digits(text, start, 0)
	count, decimals := end-start, 0
	if count == 0 || end+1 >= len(text) {
		return false
	}
	if text[end] == 'i' {
		if v.kind, v.bits, end = Integer, number, end+1; negative {
			v.bits = -number
		}
	} else {
		if point := end + 1; text[end] == '.' {
			end, number = digits(text, point, number)
			decimals = end - point
		}
		if v.kind, v.bits = Float, math.Float64bits(float64(int64(number))/powersOfTen[decimals&exactDigits]); negative {
			v.bits |= 1 << 63
		}
	}
	if count+decimals > exactDigits || end == len(text) || !endsWord(text[end]) {
		return false
	}
	s.at = end
	return true
}

var errNotFinite = errors.New("it is not a finite number")

func parseNumber(word []byte, v *value) (err error) {
	switch stem := word[:len(word)-1]; word[len(stem)] {
	case 'i':
		var n int64
		n, err = strconv.ParseInt(string(stem), 10, 64)
		v.kind, v.bits = Integer, uint64(n)
	case 'u':
		v.kind = Unsigned
		v.bits, err = strconv.ParseUint(string(stem), 10, 64)
	default:
		if bytes.ContainsAny(word, "_xX") { // Go's own spellings would turn a garbled value into another number.
			return strconv.ErrSyntax
		}
		var f float64
		if f, err = strconv.ParseFloat(string(word), 64); err == nil && math.IsInf(f, 0) {
			return errNotFinite
		}
		v.kind, v.bits = Float, math.Float64bits(f)
	}
	return errors.Unwrap(err)
}

func parseBoolean(word []byte, v *value) error {
	switch v.kind = Boolean; string(word) {
	case "t", "T", "true", "True", "TRUE":
		v.bits = 1
	case "f", "F", "false", "False", "FALSE":
		v.bits = 0
	default:
		return fmt.Errorf("invalid bool value %q", word)
	}
	return nil
}

// timestamp reads the number, and the end of the line.
func (s *scanner) timestamp() (stamp int64, err error) {
	start := s.at
	end, number := manyDigits(s.text, start)
	if stamp, s.at = int64(number), end; end == start || end-start > safeDigits || stamp < 0 || !s.atEndOfWord() {
		s.at = start
		word := s.word()
		if stamp, err = strconv.ParseInt(string(word), 10, 64); err != nil || word[0] == '+' {
			s.at = start
			return 0, fmt.Errorf("invalid timestamp (%q): %w", s.restOfLine(), cmp.Or(errors.Unwrap(err), strconv.ErrSyntax))
		}
	}
	if s.spaces(); !s.endLine() {
		return 0, fmt.Errorf("unexpected text after timestamp (%q)", s.restOfLine())
	}
	return stamp, nil
}
