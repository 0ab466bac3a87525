package catalog

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"strings"

	"github.com/oklog/ulid/v2"

	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/model"
)

// A file is one packed record:
//
//	key    table, 0, class, minTime, id
//	label  the object's key, with marks in the place of the id and the shard; a mark and the stripe tag
//	value  uvarint duration, rows, bytes, index, and flags with the length of shard; uvarint mark; varint AsOf - index;
//	       uvarint Cleaned; 8 bytes of stripes; shard; meta
//
// The mark, AsOf, Cleaned and the stripes are there only if flagged, which no record is below level 3.
// Neighbours share most of the key and usually the whole label, which leaves about 50 bytes.
// Names hold no control characters, so the separator and the marks are unambiguous.
const (
	idMark    = 0
	shardMark = 1
	tagMark   = 2

	// The flags lie above the longest shard.
	hasAsOf    = model.MaxShardBytes + 1
	hasStripes = hasAsOf << 1
	hasMark    = hasStripes << 1
	hasCleaned = hasMark << 1

	// placeBytes is the length of minTime and id, which order a listing.
	placeBytes = 8 + len(model.ID{})
	// classes keep files of very different durations apart. See classOf.
	classes = 16
)

// classOf returns the class of a span. Class 0 lasts up to 0.5 ms, and each next 8 times as long.
// A listing must look back by the longest span that it may meet. With one order for all, a single
// file that covers a year would make every listing read a year.
func classOf(span model.Span) int {
	return max(0, bits.Len64(duration(span))-17) / 3
}

// longest returns the greatest duration in a class.
func longest(class int) uint64 { return math.MaxUint64 >> (3 * (classes - 1 - class)) }

func duration(span model.Span) uint64 { return uint64(span.Max) - uint64(span.Min) }

// ordinal maps times to unsigned numbers in the same order, and instant maps them back.
func ordinal(t int64) uint64 { return uint64(t) ^ 1<<63 }
func instant(n uint64) int64 { return int64(n ^ 1<<63) }

func appendClass(dst []byte, table string, class int) []byte {
	return append(append(dst, table...), 0, byte(class))
}

func appendPlace(dst []byte, minTime int64, id model.ID) []byte {
	return append(binary.BigEndian.AppendUint64(dst, ordinal(minTime)), id[:]...)
}

func appendKey(dst []byte, table string, id model.ID, span model.Span) []byte {
	return appendPlace(appendClass(dst, table, classOf(span)), span.Min, id)
}

// encode writes a valid file into the buffers of r.
func encode(r *packed.Record, f *model.File, index uint64) {
	r.Key = appendKey(r.Key[:0], f.Table, f.ID, f.Span)

	name := strings.LastIndexByte(f.Key, '/') + 1
	r.Label = r.Label[:0]
	if before, after, ok := cutShard(f.Key[:name], f.Shard); ok {
		r.Label = append(append(append(r.Label, before...), shardMark), after...)
	} else {
		r.Label = append(r.Label, f.Key[:name]...)
	}
	r.Label = append(append(r.Label, idMark), f.Key[name+ulid.EncodedSize:]...)

	flags := uint64(len(f.Shard))
	if f.AsOf != 0 && f.AsOf != index {
		flags |= hasAsOf
	}
	if f.Cleaned != 0 {
		flags |= hasCleaned
	}
	if !f.Striping.All() {
		flags |= hasStripes
	}
	r.Value = r.Value[:0]
	for _, n := range [...]uint64{duration(f.Span), f.Rows, f.Bytes, index, flags} {
		r.Value = binary.AppendUvarint(r.Value, n)
	}
	if flags&hasAsOf != 0 {
		r.Value = binary.AppendVarint(r.Value, int64(f.AsOf-index))
	}
	if flags&hasCleaned != 0 {
		r.Value = binary.AppendUvarint(r.Value, f.Cleaned)
	}
	if flags&hasStripes != 0 {
		r.Label = append(append(r.Label, tagMark), f.Striping.Tag...)
		r.Value = binary.LittleEndian.AppendUint64(r.Value, uint64(f.Striping.Stripes))
	}
	r.Value = append(append(r.Value, f.Shard...), f.Meta...)
}

// cutShard splits a directory around the last segment that ends with the shard.
func cutShard(directory, shard string) (before, after string, ok bool) {
	for end := len(directory) - 1; end > 0 && shard != ""; end = strings.LastIndexByte(directory[:end], '/') {
		if before, ok := strings.CutSuffix(directory[:end], shard); ok {
			return before, directory[end:], true
		}
	}
	return "", "", false
}

// Row is a record whose numbers have been read. It allocates nothing, and one from a listing is valid until the next.
type Row struct {
	place              [placeBytes]byte
	span               model.Span
	rows, bytes, index uint64
	asOf, cleaned      uint64
	mark               Mark
	stripes            model.Stripes
	label, shard, meta []byte
}

// read parses a record. One that encode did not write gives nonsense, but never a panic.
func (r *Row) read(record *packed.Record) {
	copy(r.place[:], record.Key[max(0, len(record.Key)-placeBytes):])
	rest := record.Value
	next := func() uint64 {
		n, width := binary.Uvarint(rest)
		rest = rest[max(0, width):]
		return n
	}
	r.span.Min = instant(binary.BigEndian.Uint64(r.place[:]))
	r.span.Max = r.span.Min + int64(next())
	r.rows, r.bytes, r.index = next(), next(), next()
	flags := next()
	r.asOf, r.cleaned, r.stripes, r.mark = 0, 0, 0, 0
	if flags&hasMark != 0 {
		r.mark = Mark(next())
	}
	if flags&hasAsOf != 0 {
		offset, width := binary.Varint(rest)
		r.asOf, rest = r.index+uint64(offset), rest[max(0, width):]
	}
	if flags&hasCleaned != 0 {
		r.cleaned = next()
	}
	if flags&hasStripes != 0 && len(rest) >= 8 {
		r.stripes, rest = model.Stripes(binary.LittleEndian.Uint64(rest)), rest[8:]
	}
	length := min(flags%hasAsOf, uint64(len(rest)))
	r.label, r.shard, r.meta = record.Label, rest[:length], rest[length:]
}

// endOf returns the maxTime in a record, for far less than read takes.
func endOf(record *packed.Record) int64 {
	var start [8]byte
	copy(start[:], record.Key[max(0, len(record.Key)-placeBytes):])
	length, _ := binary.Uvarint(record.Value)
	return instant(binary.BigEndian.Uint64(start[:])) + int64(length)
}

// ID returns that of its file.
func (r *Row) ID() model.ID { return model.ID(r.place[8:]) }

// Striping returns that of its file. It allocates nothing if the tag is the likely one.
func (r *Row) Striping(likelyTag string) model.Striping {
	if r.stripes == 0 {
		return model.Striping{}
	}
	_, suffix, _ := bytes.Cut(r.label, []byte{idMark})
	if _, tag, _ := bytes.Cut(suffix, []byte{tagMark}); string(tag) != likelyTag {
		likelyTag = string(tag)
	}
	return model.Striping{Tag: likelyTag, Stripes: r.stripes}
}

// Cursor returns the row's place in a listing.
func (r *Row) Cursor() Cursor { return r.place }

// AppendLikeness appends what is equal for those rows of a table that differ only in what CopyTo sets.
func (r *Row) AppendLikeness(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(append(dst, byte(len(r.shard))), uint64(r.stripes))
	return append(append(dst, r.shard...), r.label...)
}

// CopyTo sets a file's id, span, numbers and meta. The meta is the catalog's own memory.
func (r *Row) CopyTo(f *model.File) {
	f.ID, f.Span, f.Rows, f.Bytes, f.Index, f.Meta = r.ID(), r.span, r.rows, r.bytes, r.index, r.meta
	f.AsOf, f.Cleaned = r.asOf, r.cleaned
}

// File returns a copy that shares no memory with the catalog.
func (r *Row) File(table string) model.File {
	f := model.File{ID: r.ID(), Table: table, Span: r.span, Rows: r.rows, Bytes: r.bytes, Index: r.index, AsOf: r.asOf, Cleaned: r.cleaned}
	var id [ulid.EncodedSize]byte
	_ = f.ID.MarshalTextTo(id[:]) // fails only for a buffer of another size

	directory, suffix, _ := bytes.Cut(r.label, []byte{idMark})
	if r.stripes != 0 {
		var tag []byte
		suffix, tag, _ = bytes.Cut(suffix, []byte{tagMark})
		f.Striping = model.Striping{Tag: string(tag), Stripes: r.stripes}
	}
	text := append(make([]byte, 0, 256), r.shard...)
	if before, after, ok := bytes.Cut(directory, []byte{shardMark}); ok {
		text, directory = append(append(text, before...), r.shard...), after
	}
	both := string(append(append(append(text, directory...), id[:]...), suffix...))
	f.Shard, f.Key = both[:len(r.shard)], both[len(r.shard):]
	if len(r.meta) > 0 {
		f.Meta = bytes.Clone(r.meta)
	}
	return f
}

// tableOf returns the table in a record's key.
func tableOf(key []byte) []byte {
	table, _, _ := bytes.Cut(key, []byte{0})
	return table
}
