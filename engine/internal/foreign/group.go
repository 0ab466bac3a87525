package foreign

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// groupBytes bounds what a Group decodes to. Other programs write row groups of gigabytes.
var groupBytes int64 = 128 << 20

const (
	// cellBytes is what a value takes once it is decoded, besides its text.
	cellBytes = 12
	// A row takes sortedRowBytes more as it is put in order, and a string stringBytes besides its text.
	sortedRowBytes, stringBytes = 32, 32
	// spelledBytes is the text of a field that is stored as a time or a UUID.
	spelledBytes = 40
)

// Group is a stored row group, or some neighbouring rows of one that is large.
type Group struct {
	Rows int
	// Span holds the times of its rows. If Bounded is not set the footer does not state it, and it is the whole file's.
	Span    model.Span
	Bounded bool
	// Chunks has one for each of the file's Columns.
	Chunks []Chunk

	stored parquet.RowGroup
	first  int64
	trust  *trust
	// partBytes, if set, takes the place of groupBytes.
	partBytes int64
}

// Chunk is a column of a Group. That of a folder's tag has no bytes.
type Chunk struct {
	// Start and End are offsets in the object. In a very large row group, rest more bytes follow, which are fetched in pieces as they are read.
	Start, End  int64
	rest, piece int64
	// Unpacked and Values are estimates: its size once it is not compressed, with what decoding adds beyond cellBytes, and the rows in which it is not null.
	Unpacked int64
	Values   int
	// Least and Most bound a tag's values, unless they are empty. Those of a stored tag count only if BoundsHold.
	Least, Most string
}

// Source returns what holds a chunk's bytes, at the offsets that they have in the object.
type Source func(Chunk) (io.ReaderAt, error)

// Divide makes the Groups anew, each of up to about so many bytes. It must come before any other use of the file.
func (f *File) Divide(partBytes int64) error {
	var rows int64
	f.Groups = nil
	for i, stored := range f.footer.RowGroups() {
		if rows += stored.NumRows(); stored.NumRows() == 0 {
			continue
		}
		g, err := f.groupOf(stored, &f.footer.Metadata().RowGroups[i], f.span)
		if err != nil {
			return err
		}
		g.partBytes = min(partBytes, groupBytes)
		f.Groups = append(f.Groups, g.divided()...)
	}
	if rows != f.footer.NumRows() {
		return errors.New("the file is damaged: its row groups do not add up")
	}
	return nil
}

func (f *File) groupOf(stored parquet.RowGroup, described *format.RowGroup, whole model.Span) (g Group, err error) {
	const mostRows = 1 << 30
	if stored.NumRows() < 0 || stored.NumRows() > mostRows {
		return g, fmt.Errorf("a row group has %d rows, and the limit is %d", stored.NumRows(), mostRows)
	}
	g = Group{Rows: int(stored.NumRows()), Span: whole, Chunks: make([]Chunk, len(f.Columns)), stored: stored}
	for i := range f.Columns {
		c := &f.Columns[i]
		if c.leaf < 0 {
			g.Chunks[i] = Chunk{Values: g.Rows, Least: c.folder, Most: c.folder}
			continue
		}
		g.Chunks[i], err = f.chunkOf(&described.Columns[c.leaf], g.Rows)
		if err == nil && f.mayHaveWideDeltas(&described.Columns[c.leaf], g.chunk(c)) {
			err = errWideDeltas
		}
		if err != nil {
			return g, fmt.Errorf("column %q: %w", c.Name, err)
		}
		g.Chunks[i].Unpacked += g.addedBytes(c) * int64(g.Chunks[i].Values)
		if _, isString := annotationOf(g.chunk(c).Type()).(*format.StringType); isString && c.Kind == 0 {
			if least, most, ok := g.chunk(c).Bounds(); ok {
				g.Chunks[i].Least, g.Chunks[i].Most = string(least.ByteArray()), string(most.ByteArray())
			}
		}
	}
	return g, g.bound(&f.Columns[0])
}

// addedBytes returns what a column's values each take in memory that the footer does not show.
func (g *Group) addedBytes(c *Column) int64 {
	switch {
	case c.place == 0:
		return sortedRowBytes
	case c.Kind != points.Text:
		return 0
	case g.chunk(c).Type().Kind() == parquet.ByteArray:
		return stringBytes
	}
	return stringBytes + spelledBytes
}

func (f *File) chunkOf(described *format.ColumnChunk, rows int) (Chunk, error) {
	const mostUnpacked = 1 << 40
	meta := &described.MetaData
	c := Chunk{Start: cmp.Or(meta.DictionaryPageOffset, meta.DataPageOffset), Unpacked: meta.TotalUncompressedSize}
	c.End, c.Values = c.Start+meta.TotalCompressedSize, rows-int(min(max(meta.Statistics.NullCount, 0), int64(rows)))
	switch {
	case described.FilePath != "":
		return c, errors.New("its values are in another file")
	case meta.Codec == format.LZO || meta.Codec < 0 || meta.Codec > format.Lz4Raw:
		return c, fmt.Errorf("it is compressed with %s, which cannot be read", meta.Codec)
	case c.Start <= 0 || c.End <= c.Start || c.End > f.footer.Size() || meta.NumValues != int64(rows) || c.Unpacked < 0 || c.Unpacked > mostUnpacked:
		return c, errors.New("the file is damaged: its footer misdescribes the column")
	}
	return c, nil
}

var errWideDeltas = errors.New("DuckDB may have stored its large 32-bit integers in a way that Parquet does not allow: write it as BIGINT, or without PARQUET_VERSION v2")

// mayHaveWideDeltas guards against DuckDB, which takes the differences of 32-bit integers in 64 bits. The library decodes
// those that need a 33rd to wrong values, with no error.
func (f *File) mayHaveWideDeltas(described *format.ColumnChunk, stored *parquet.FileColumnChunk) bool {
	if meta := &described.MetaData; meta.Type != format.Int32 || !slices.Contains(meta.Encoding, format.DeltaBinaryPacked) || !strings.HasPrefix(f.footer.Metadata().CreatedBy, "DuckDB") {
		return false
	}
	least, most, bounded := stored.Bounds()
	if !bounded {
		return stored.NullCount() < stored.NumValues()
	}
	if integers, sized := annotationOf(stored.Type()).(*format.IntType); sized && !integers.IsSigned {
		return most.Uint32() > math.MaxInt32
	}
	return int64(most.Int32())-int64(least.Int32()) > math.MaxInt32
}

func (g *Group) chunk(c *Column) *parquet.FileColumnChunk {
	return g.stored.ColumnChunks()[c.leaf].(*parquet.FileColumnChunk)
}

var errNoTime = errors.New("it has a row with no time")

// bound takes the span from the footer. Writers have disagreed on the order of INT96 and of decimals in bytes, so their
// bounds are never used.
func (g *Group) bound(times *Column) error {
	least, most, stated := g.chunk(times).Bounds()
	if g.Chunks[0].Values < g.Rows {
		return errNoTime
	}
	if g.Bounded = stated && (least.Kind() == parquet.Int32 || least.Kind() == parquet.Int64); !g.Bounded {
		return nil
	}
	var ends [2]int64
	for i, bound := range [...]parquet.Value{least, most} {
		stored := value{number: bound.Uint64()}
		if bound.Kind() == parquet.Int32 {
			stored.number = uint64(bound.Int32())
		}
		var valid bool
		if ends[i], valid = times.meaning.instant(stored).nanoseconds(); !valid {
			return errOutOfRange(times.meaning.instant(stored))
		}
	}
	if g.Span = (model.Span{Min: ends[0], Max: ends[1]}); g.Span.Min > g.Span.Max {
		return errors.New("the file is damaged: a row group ends before it begins")
	}
	return nil
}

// divided cuts a stored row group into equal ones that are small enough.
func (g *Group) divided() (groups []Group) {
	var bytes int64
	for _, c := range g.Chunks {
		bytes += max(c.Unpacked, cellBytes*int64(g.Rows))
	}
	partBytes := cmp.Or(g.partBytes, groupBytes)
	g.limitFetch(partBytes)
	count := min(bytes/partBytes+1, int64(g.Rows))
	for i := range g.Chunks {
		c := &g.Chunks[i]
		c.Unpacked, c.Values = c.Unpacked/count, (c.Values+int(count)-1)/int(count)
	}
	for i := range count {
		part := *g
		part.trust = new(trust)
		part.first = int64(g.Rows) * i / count
		part.Rows = int(int64(g.Rows)*(i+1)/count - part.first)
		groups = append(groups, part)
	}
	return groups
}

// Times reads those of a group's rows, as they are stored. It needs the first of the group's Chunks.
func (f *File) Times(source Source, group int) ([]int64, error) {
	g := &f.Groups[group]
	var times vector[int64]
	var invalid error
	instantOf := f.Columns[0].meaning.instant
	err := times.read(source, g, &f.Columns[0], func(v value) int64 {
		at, valid := instantOf(v).nanoseconds()
		switch {
		case valid && g.Span.Holds(at) || invalid != nil:
		case valid:
			invalid = fmt.Errorf("it has the time %s, outside the bounds that its footer states: write it again with a newer program, or with no statistics", points.FormatTime(at))
		default:
			invalid = errOutOfRange(instantOf(v))
		}
		return at
	})
	if err = cmp.Or(err, invalid); err == nil && slices.Contains(times.present, false) {
		return nil, errNoTime
	}
	return times.values, err
}
