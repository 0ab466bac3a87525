package parquetfile

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// doubles compresses a page of up to pageRows doubles into Snappy's format. The library's encoder looks
// for a match at every byte, which was the largest cost of a merge. Readings repeat whole, or in the low
// bytes that hold their decimals, so looking once for each finds as much in a third of the time.
type doubles struct {
	// Each table holds where a value was last seen: by all of its bytes, by its low five, and by its low four.
	whole, five, four [1 << tableBits]uint16
}

const tableBits = 12

func slotOf(key uint64) uint64 { return key * 0x9E3779B97F4A7C15 >> (64 - tableBits) }

func wordAt(data []byte, at int) uint64 { return binary.LittleEndian.Uint64(data[at:]) }

// compress overwrites out.
func (d *doubles) compress(out, data []byte) []byte {
	*d = doubles{}
	out = binary.AppendUvarint(slices.Grow(out[:0], len(data)+len(data)/8+32), uint64(len(data)))
	done := 0
	for at := 8; at < len(data); {
		word := wordAt(data, at)
		whole, five := &d.whole[slotOf(word)], &d.five[slotOf(word<<24)]
		from, near := int(*whole), int(*five)
		if *whole, *five = uint16(at), uint16(at); wordAt(data, from) != word {
			from = near
		}
		differing := wordAt(data, from) ^ word
		if uint32(differing) != 0 {
			four := &d.four[slotOf(word<<32)]
			from, *four = int(*four), uint16(at)
			if differing = wordAt(data, from) ^ word; uint32(differing) != 0 {
				at += 8
				continue
			}
		}
		start, end, offset := at, at+bits.TrailingZeros64(differing)/8, at-from
		for differing == 0 && end < len(data) {
			differing = wordAt(data, end-offset) ^ wordAt(data, end)
			end += bits.TrailingZeros64(differing) / 8
		}
		if from > 0 {
			start = max(done, at-bits.LeadingZeros64(wordAt(data, from-8)^wordAt(data, at-8))/8)
		}
		if literal, length := start-done, end-start; uint(literal-1) < 8 && length < 12 { // the usual case, without a call
			n := len(out)
			room := out[n : n+12]
			room[0] = byte(literal-1) << 2
			binary.LittleEndian.PutUint64(room[1:], wordAt(data, done))
			tag, width := offset<<8|(length-1)<<2|2, 3
			if offset < 2048 {
				tag, width = offset&0xff<<8|offset>>8<<5|(length-4)<<2|1, 2
			}
			room[literal+1], room[literal+2], room[literal+3] = byte(tag), byte(tag>>8), byte(tag>>16)
			out = out[:n+1+literal+width]
		} else {
			out = appendCopy(appendLiteral(out, data[done:start]), offset, length)
		}
		done, at = end, (end+7)&^7
	}
	return appendLiteral(out, data[done:])
}

func appendLiteral(out, literal []byte) []byte {
	switch n := len(literal) - 1; {
	case n < 0:
	case n < 60:
		out = append(out, byte(n)<<2)
	default:
		out = append(out, 61<<2, byte(n), byte(n>>8))
	}
	return append(out, literal...)
}

func appendCopy(out []byte, offset, length int) []byte {
	for ; length > 0; length -= 64 {
		if length >= 4 && length < 12 && offset < 2048 {
			return append(out, byte(offset>>8<<5|(length-4)<<2|1), byte(offset))
		}
		out = append(out, byte(min(length, 64)-1)<<2|2, byte(offset), byte(offset>>8))
	}
	return out
}
