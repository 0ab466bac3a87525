package parquetfile

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// maxBoundBytes is the longest value of a tag that the footer gives as a bound.
const maxBoundBytes = 128

// Encoded is a row group that is not yet in its file.
type Encoded struct {
	data []byte
	// meta has offsets into data.
	meta format.RowGroup
	span model.Span
	// hasNanoseconds is set if it has a chunk of nanosecondsColumn.
	hasNanoseconds bool
}

// Len returns its size in bytes.
func (e Encoded) Len() int { return len(e.data) }

// Encode makes a row group. It may run beside any other use of the writer. No point may be in the
// file twice, and the rows of a series should be together and in order of time.
func (w *Writer) Encode(vectors *points.Vectors) (Encoded, error) {
	if len(vectors.Times) == 0 {
		return Encoded{}, nil
	}
	e := newEncoder(len(vectors.Times), w.pageRows(), w.compress)
	defer e.release()
	group := Encoded{span: model.Span{Min: slices.Min(vectors.Times), Max: slices.Max(vectors.Times)}}
	var tags map[string]func() *points.Tag
	var fields map[column]*points.Column
	if !w.packed() {
		tags, fields = vectors.SplitTags(), fieldsOf(vectors)
	}
	e.chunks = make([]format.ColumnChunk, 0, len(w.layout.Columns))
	for i, c := range w.columns {
		s := w.layout.storageOf(c)
		if s.decimal != nil {
			e.fractions(&w.elements[i], s, fields[c])
			delete(fields, c)
			continue
		}
		e.begin(s, &w.elements[i])
		switch c.Role {
		case timeRole:
			e.words(vectors.Times)
			e.bound(cast[byte]([]int64{group.span.Min}), cast[byte]([]int64{group.span.Max}))
		case versionRole:
			e.words(cast[int64](vectors.Versions))
		case seriesRole:
			e.texts(nil, spelledSeries(vectors))
		case cellsRole:
			e.texts(nil, packCells(vectors))
		case tagRole:
			e.tag(tags[c.Name])
			delete(tags, c.Name)
		default:
			e.field(fields[c])
			delete(fields, c)
		}
	}
	group.hasNanoseconds = w.nanoseconds != nil && slices.ContainsFunc(vectors.Times, hasNanoseconds)
	if group.hasNanoseconds {
		w.encodeNanoseconds(e, vectors.Times)
	}
	group.meta.Columns = e.chunks
	for i := range e.chunks {
		group.meta.TotalByteSize += e.chunks[i].MetaData.TotalUncompressedSize
	}
	if len(tags)+len(fields) > 0 {
		return Encoded{}, errors.New("a row group has a column that its file lacks")
	}
	group.data, group.meta.NumRows, group.meta.TotalCompressedSize = e.result(), int64(e.rows), int64(len(e.out))
	return group, e.err
}

func fieldsOf(vectors *points.Vectors) map[column]*points.Column {
	fields := map[column]*points.Column{}
	for i := range vectors.Columns {
		c := &vectors.Columns[i]
		fields[column{c.Field, fieldRoles[c.Kind].name}] = c
	}
	return fields
}

func spelledSeries(vectors *points.Vectors) []string {
	series := make([]string, len(vectors.Times))
	for row := range series {
		series[row] = string(vectors.AppendSeries(nil, uint32(row)))
	}
	return series
}

func (e *encoder) deltas(rows []uint32, numbers []int64) {
	e.pages(format.DeltaBinaryPacked, rows, len(numbers), func(into []byte, from, to int) ([]byte, error) {
		return e.appendDeltas(into, numbers[from:to])
	})
}

func (e *encoder) appendDeltas(into []byte, numbers []int64) ([]byte, error) {
	if e.zstandard() {
		return appendByteDeltas(into, numbers), nil
	}
	return parquet.DeltaBinaryPacked.EncodeInt64(into, numbers)
}

// words writes the times or the versions.
func (e *encoder) words(numbers []int64) {
	if !e.dense || !e.repeats(numbers) {
		e.deltas(nil, numbers)
	}
}

func (e *encoder) texts(rows []uint32, texts []string) {
	e.pages(format.Plain, rows, len(texts), func(into []byte, from, to int) ([]byte, error) {
		return appendPlain(into, texts[from:to]), nil
	})
}

func appendPlain(data []byte, texts []string) []byte {
	length := len(data)
	for _, text := range texts {
		length += 4 + len(text)
	}
	if length > cap(data) { // To grow by steps would leave four times as much garbage.
		data = append(make([]byte, 0, max(length, cap(data)*5/4)), data...)
	}
	for _, text := range texts {
		data = append(binary.LittleEndian.AppendUint32(data, uint32(len(text))), text...)
	}
	return data
}

func (e *encoder) field(c *points.Column) {
	switch {
	case c == nil:
		e.texts(nil, nil)
	case c.Kind.HasText():
		e.texts(c.Rows, c.Texts)
	case e.differences(c.Kind):
		e.deltas(c.Rows, cast[int64](c.Bits))
	case c.Kind == points.Boolean:
		e.pages(format.Plain, c.Rows, len(c.Bits), func(into []byte, from, to int) ([]byte, error) {
			into = append(into, make([]byte, (to-from+7)/8)...)
			for i, bit := range c.Bits[from:to] {
				into[i/8] |= byte(bit&1) << (i % 8)
			}
			return into, nil
		})
	default:
		e.pages(format.Plain, c.Rows, len(c.Bits), func(into []byte, from, to int) ([]byte, error) {
			return append(into, cast[byte](c.Bits[from:to])...), nil
		})
	}
}

// tag writes only the values that a row has, so that none outlives its erasure in a dictionary.
func (e *encoder) tag(split func() *points.Tag) {
	if split == nil {
		e.texts(nil, nil)
		return
	}
	tag := split()
	e.indexes = points.Resize(e.indexes, len(tag.Of))
	dictionary, absent := renumber(e.indexes, tag)
	rows, indexes := e.tagRows[:0], e.indexes
	if absent {
		indexes = indexes[:0]
		for row, index := range e.indexes {
			if index >= 0 {
				rows, indexes = append(rows, uint32(row)), append(indexes, index)
			}
		}
	}
	if e.tagRows = rows; len(dictionary) == 0 {
		e.texts(nil, nil)
		return
	}
	e.dictionary(len(dictionary), appendPlain(e.values[:0], dictionary))
	e.pages(format.RLEDictionary, rows, len(indexes), func(into []byte, from, to int) ([]byte, error) {
		return encodeIndexes(into, indexes[from:to], len(dictionary))
	})
	if least, most := slices.Min(dictionary), slices.Max(dictionary); max(len(least), len(most)) <= maxBoundBytes {
		e.bound([]byte(least), []byte(most))
	}
}

// encodeIndexes writes nothing but runs if they are long enough to be smaller so, and far quicker to read.
// The library finds only those that begin on a multiple of eight.
func encodeIndexes(into []byte, indexes []int32, size int) ([]byte, error) {
	const leastMeanRun = 4
	width := indexWidth(size)
	into = append(into, byte(width))
	for from, to, runs := 0, 0, 1; from < len(indexes); from, runs = to, runs+1 {
		if runs*leastMeanRun > len(indexes) {
			return parquet.RLEDictionary.EncodeInt32(into[:0], indexes)
		}
		to += runLength(indexes[from:])
		into = appendRun(into, to-from, indexes[from], width)
	}
	return into, nil
}

// runLength returns how many of the indexes, from the first on, are equal.
func runLength(indexes []int32) int {
	rest, first := indexes, indexes[0]
	for len(rest) >= 4 && (rest[0]^first)|(rest[1]^first)|(rest[2]^first)|(rest[3]^first) == 0 {
		rest = rest[4:]
	}
	for len(rest) > 0 && rest[0] == first {
		rest = rest[1:]
	}
	return len(indexes) - len(rest)
}

// renumber gives each row a position among the values that are in use, or -1 if it lacks the tag.
func renumber(indexes []int32, tag *points.Tag) (dictionary []string, absent bool) {
	const unseen = -2
	numbers := slices.Repeat([]int32{unseen}, len(tag.Values))
	for of := tag.Of; ; {
		row := points.Translate(indexes, of, numbers, unseen)
		if of, indexes = of[row:], indexes[row:]; len(of) == 0 {
			return dictionary, absent
		}
		if value := tag.Values[of[0]]; value == "" {
			numbers[of[0]], absent = -1, true
		} else {
			numbers[of[0]], dictionary = int32(len(dictionary)), append(dictionary, value)
		}
	}
}
