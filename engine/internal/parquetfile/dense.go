package parquetfile

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// A dense file is for raw points that stay. Its floats are decimals where that is exact, its decimals and integers
// are stored as differences, and its pages are compressed with Zstandard. A quick one, which a large flush makes, is
// read by every fold, a merge and its check, and is then gone. So it has Snappy, and its decimals are only packed.

// DenseLevel is the level from which every node reads dense files.
const DenseLevel = 5

// NewDenseWriter starts a dense file. The digits must cover every float of each field that they name.
func NewDenseWriter(table string, schema Schema, digits map[string]Digits) (*Writer, error) {
	return newDenseWriter(layout{Table: table}, schema, digits)
}

func newDenseWriter(l layout, schema Schema, digits map[string]Digits) (*Writer, error) {
	l.Version, l.Dense, l.Decimals = level5Version, true, map[string]*Digits{}
	for field, d := range digits {
		if d.Exact() && schema[column{field, floatRole}] {
			l.Decimals[field] = &d
		}
	}
	return newWriter(l, schema)
}

// Summarises reports whether the schema has a column of a rollup.
func (s Schema) Summarises() bool {
	for c := range s {
		if c.kind().Summarises() {
			return true
		}
	}
	return false
}

// Dense reports whether the file is a dense one.
func (r *Reader) Dense() bool { return len(r.groups) > 0 && r.groups[0].chunks[0].dense }

// Points returns how many values the columns of its fields have. A dense file's size says little of that.
func (r *Reader) Points() (count uint64) {
	for i, c := range r.columns {
		if !c.holdsCells() {
			continue
		}
		for _, group := range r.groups {
			count += uint64(group.chunks[i].values)
		}
	}
	return count
}

// storage is how a column's pages are to be read.
type storage struct {
	dense, quick bool
	// decimal is set if its floats are stored as decimals.
	decimal *Digits
}

func (l *layout) storageOf(c column) storage {
	if l.Dense && c.Role == floatRole {
		return storage{true, l.Quick, l.Decimals[c.Name]}
	}
	return storage{dense: l.Dense, quick: l.Quick}
}

func (s storage) zstandard() bool { return s.dense && !s.quick }

// differences reports whether cells of a kind are stored as those.
func (s storage) differences(kind points.Kind) bool {
	return s.decimal != nil || s.dense && (kind == points.Integer || kind == points.Unsigned)
}

// Each holds the tables for one page at a time. The checksum table makes a frame's checksum needless.
var (
	zstdEncoders = sync.Pool{New: func() any {
		return must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
			zstd.WithEncoderCRC(false), zstd.WithWindowSize(256<<10), zstd.WithEncoderConcurrency(1)))
	}}
	zstdDecoders = sync.Pool{New: func() any {
		return must(zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderConcurrency(1)))
	}}
)

func compressZstd(out, data []byte) []byte {
	e := zstdEncoders.Get().(*zstd.Encoder)
	defer zstdEncoders.Put(e)
	// To grow by blocks, a long page would leave five times its size as garbage.
	return e.EncodeAll(data, slices.Grow(out[:0], e.MaxEncodedSize(len(data))))
}

// decompressZstd panics unless the data fills the buffer exactly. It may write up to the buffer's capacity.
func decompressZstd(into, data []byte) {
	d := zstdDecoders.Get().(*zstd.Decoder)
	defer zstdDecoders.Put(d)
	decoded := must(d.DecodeAll(data, into[:0]))
	check(len(decoded) == len(into), "a page has the wrong size")
	copy(into, decoded) // which is mostly in place already
}

const deltaBlock, deltaMiniblock = 128, 32

// appendByteDeltas writes Parquet's DELTA_BINARY_PACKED, with widths of whole bytes and a fixed base for each width.
// The tightest packing, which the library makes, shifts equal differences into unequal bytes. These stay equal, so
// that Zstandard can give the common ones a short code.
func appendByteDeltas(into []byte, numbers []int64) []byte {
	for _, n := range [...]int{deltaBlock, deltaBlock / deltaMiniblock, len(numbers)} {
		into = binary.AppendUvarint(into, uint64(n))
	}
	if len(numbers) == 0 {
		return binary.AppendVarint(into, 0)
	}
	into = binary.AppendVarint(into, numbers[0])
	var block [deltaBlock]int64
	for len(numbers) > 1 {
		deltas := block[:min(deltaBlock, len(numbers)-1)]
		least, most := subtract(deltas, numbers)
		into, numbers = appendDeltaBlock(into, deltas, least, most), numbers[len(deltas):]
	}
	return into
}

// subtract fills deltas with the differences of the first numbers, and returns their bounds.
func subtract(deltas, numbers []int64) (least, most int64) {
	previous := numbers[0]
	least, most = math.MaxInt64, math.MinInt64
	for i, number := range numbers[1:][:len(deltas)] {
		delta := number - previous
		deltas[i], previous = delta, number
		least, most = min(least, delta), max(most, delta)
	}
	return least, most
}

func appendDeltaBlock(into []byte, deltas []int64, least, most int64) []byte {
	base, width := deltaBase(least, most)
	into = binary.AppendVarint(into, base)
	miniblocks := (len(deltas) + deltaMiniblock - 1) / deltaMiniblock
	var widths [deltaBlock / deltaMiniblock]byte
	for i := range miniblocks {
		widths[i] = byte(8 * width)
	}
	into = append(into, widths[:]...)
	// Each is stored as a whole word, of which the next overwrites the excess.
	const wordBytes = 8
	length := miniblocks * deltaMiniblock * width
	into = slices.Grow(into, length+wordBytes)
	packed := into[len(into):][:length+wordBytes]
	for i, delta := range deltas {
		binary.LittleEndian.PutUint64(packed[i*width:], uint64(delta-base))
	}
	clear(packed[len(deltas)*width:])
	return into[:len(into)+length]
}

// deltaBase returns a base under which a difference of zero is all bytes of 0x80, so that a small one changes only the
// lowest. The width is in bytes.
func deltaBase(least, most int64) (base int64, width int) {
	for width = 1; width < 8 && least != most; width++ {
		if base = base<<8 - 0x80; base <= least && most < base+1<<(8*width) {
			return base, width
		}
	}
	return least, (bits.Len64(uint64(most-least)) + 7) / 8
}
