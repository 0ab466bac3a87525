package parquetfile

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/parquet-go/parquet-go/format"
)

// A row group of a dense file needs nothing of its file but the columns and their scales. So one that a merge would make
// again just as it is can be copied, and its bytes then show that it is right.

// ErrNoCopy says that a file's row groups have to be decoded to get into another.
var ErrNoCopy = errors.New("its row groups cannot be copied")

// takes reports whether the row groups of a file with another layout read the same under this one.
func (l *layout) takes(other *layout, columns []column) bool {
	if !l.Dense || l.Quick || !other.Dense || other.Quick || !l.Checksummed || !other.Checksummed || !slices.Equal(columns, other.Columns) {
		return false
	}
	for _, c := range columns {
		own, given := l.storageOf(c).decimal, other.storageOf(c).decimal
		if (own == nil) != (given == nil) || own != nil && (own.Scale != given.Scale || own.Whole < given.Whole) {
			return false
		}
	}
	return slices.ContainsFunc(columns, func(c column) bool { return c.Role == versionRole })
}

func (r *Reader) layout() (*layout, error) {
	if r.foreign != nil {
		return nil, ErrNoCopy
	}
	l, _, err := parseFooter(r.object.tail.data)
	return &l, err
}

// Source is a file of which a writer can append some row groups as they are.
type Source struct {
	file   *Reader
	groups []format.RowGroup
	// hasNanoseconds is set if each has a chunk of nanosecondsColumn.
	hasNanoseconds bool
}

// SourceFor returns ErrNoCopy unless the writer can take some row groups. No read has needed all that the footer says of
// them, so that may be unsound.
func (r *Reader) SourceFor(w *Writer, numbers []int) (*Source, error) {
	l, err := r.layout()
	if err != nil {
		return nil, err
	}
	saysNanoseconds := l.unread > 0 || l.Microseconds
	if !w.layout.takes(l, w.columns) || saysNanoseconds != (w.nanoseconds != nil) {
		return nil, ErrNoCopy
	}
	tail := r.object.tail.data
	footer, _, err := new(format.FooterDecoder).Decode(tail[int64(len(tail))-footerLength(tail) : len(tail)-trailerBytes])
	if err != nil || len(footer.RowGroups) != len(r.groups) {
		return nil, ErrNoCopy
	}
	for _, number := range numbers {
		// An earlier release made larger ones than the least of writers can read.
		if !r.holdsChunks(&footer.RowGroups[number]) || r.Group(number, Projection{}).DecodedBytes() > 2*groupDecodedBytes {
			return nil, ErrNoCopy
		}
	}
	return &Source{r, footer.RowGroups, l.unread > 0}, nil
}

// Read fetches some of the row groups that SourceFor was asked about.
func (s *Source) Read(ctx context.Context, numbers []int) ([]Encoded, error) {
	var ranges []byteRange
	for _, number := range numbers {
		for _, chunk := range s.groups[number].Columns {
			ranges = append(ranges, rangeOf(&chunk.MetaData))
		}
	}
	chunks, err := s.file.chunksAt(ctx, ranges)
	if err != nil {
		return nil, err
	}
	copies := make([]Encoded, len(numbers))
	for i, number := range numbers {
		group := Encoded{meta: s.groups[number], span: s.file.groups[number].span, hasNanoseconds: s.hasNanoseconds}
		group.meta.Columns = slices.Clone(group.meta.Columns)
		for leaf := range group.meta.Columns {
			move(group.meta.Columns[leaf:leaf+1], int64(len(group.data))-ranges[0].start)
			group.data, chunks, ranges = append(group.data, chunks[0]...), chunks[1:], ranges[1:]
		}
		copies[i] = group
	}
	return copies, nil
}

// holdsChunks reports whether a row group's chunks lie within the file's data, and can be moved.
func (r *Reader) holdsChunks(meta *format.RowGroup) bool {
	var total int64
	for i := range meta.Columns {
		chunk := &meta.Columns[i].MetaData
		at, hasDictionary := rangeOf(chunk), slices.Contains(chunk.Encoding, format.RLEDictionary)
		if at.start <= 0 || at.end < at.start || at.end > r.object.checksums.length || hasDictionary != (chunk.DictionaryPageOffset != 0) {
			return false
		}
		total += at.end - at.start
	}
	return total <= r.object.checksums.length
}

func rangeOf(chunk *format.ColumnMetaData) byteRange {
	start := chunk.DataPageOffset
	if chunk.DictionaryPageOffset != 0 {
		start = chunk.DictionaryPageOffset
	}
	return byteRange{start, start + chunk.TotalCompressedSize}
}

func (r *Reader) chunksAt(ctx context.Context, ranges []byteRange) (chunks [][]byte, err error) {
	extents, err := r.object.getAll(ctx, ranges)
	if err != nil {
		return nil, err
	}
	defer recoverDamage(&err)
	for i, at := range ranges {
		chunks = append(chunks, slices.Clip(extents[i].data)[at.start-extents[i].offset:at.end-extents[i].offset])
	}
	return chunks, nil
}

// HasCopies reports whether some of its row groups read just as those of another file do, one for one. It trusts only the other.
func (r *Reader) HasCopies(ctx context.Context, numbers []int, of *Reader, originals []int) (bool, error) {
	own, ownErr := r.layout()
	given, givenErr := of.layout()
	if ownErr != nil || givenErr != nil || !own.takes(given, own.Columns) {
		return false, nil
	}
	var ownRanges, givenRanges []byteRange
	for i, number := range numbers {
		a, b := &r.groups[number], &of.groups[originals[i]]
		if a.span != b.span || a.rows != b.rows || !slices.EqualFunc(a.chunks, b.chunks, describedAlike) {
			return false, nil
		}
		for c := range a.chunks {
			if at := a.chunks[c].bytes; at.start <= 0 || at.end < at.start || at.end > r.object.checksums.length {
				return false, nil
			}
			ownRanges, givenRanges = append(ownRanges, a.chunks[c].bytes), append(givenRanges, b.chunks[c].bytes)
		}
	}
	ownChunks, err := r.chunksAt(ctx, ownRanges)
	if err != nil {
		return false, err
	}
	givenChunks, err := of.chunksAt(ctx, givenRanges)
	return err == nil && slices.EqualFunc(ownChunks, givenChunks, bytes.Equal), err
}

// describedAlike compares all that a footer says of two chunks, but where they are and what their layout says.
func describedAlike(a, b chunk) bool {
	a.bytes, b.bytes = byteRange{0, a.bytes.end - a.bytes.start}, byteRange{0, b.bytes.end - b.bytes.start}
	a.storage, b.storage = storage{}, storage{}
	return a == b
}
