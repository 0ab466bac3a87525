package parquetfile

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// tailBytes are fetched on opening. They hold the footer, and the whole of a small file.
	tailBytes       = 512 << 10
	parallelFetches = 8
)

// Fetch reads a range of an object.
type Fetch func(ctx context.Context, offset, length int64) ([]byte, error)

// Reader reads a file, fetching only the columns and row groups that are asked for.
type Reader struct {
	fetch   Fetch
	tail    extent
	columns []column
	groups  []rowGroup
}

type rowGroup struct {
	span   model.Span
	rows   int
	chunks []chunk // by column
}

type chunk struct {
	*parquet.FileColumnChunk
	offset, length int64
}

// extent is a fetched range of the object, addressed by the object's own offsets.
type extent struct {
	offset int64
	data   []byte
}

func (e extent) ReadAt(p []byte, offset int64) (int, error) {
	return bytes.NewReader(e.data).ReadAt(p, offset-e.offset)
}

// readerAt serves the library while it reads the footer, which may be longer than the tail.
type readerAt func(offset, length int64) (extent, error)

func (read readerAt) ReadAt(p []byte, offset int64) (int, error) {
	e, err := read(offset, int64(len(p)))
	if err != nil {
		return 0, err
	}
	return e.ReadAt(p, offset)
}

// Open reads the footer of an object of the given size.
func Open(ctx context.Context, fetch Fetch, size int64) (_ *Reader, err error) {
	r := &Reader{fetch: fetch, tail: extent{offset: size}}
	if r.tail, err = r.extent(ctx, max(0, size-tailBytes), min(size, tailBytes)); err != nil {
		return nil, err
	}
	source := readerAt(func(offset, length int64) (extent, error) { return r.extent(ctx, offset, length) })
	defer recoverDamage(&err)
	file, err := parquet.OpenFile(source, size,
		parquet.SkipMagicBytes(true), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return nil, err
	}
	if r.columns, err = columnsOf(file); err != nil {
		return nil, err
	}
	for i, group := range file.RowGroups() {
		g := rowGroup{rows: int(group.NumRows())}
		for j, c := range group.ColumnChunks() {
			meta := &file.Metadata().RowGroups[i].Columns[j].MetaData
			offset := meta.DataPageOffset
			if meta.DictionaryPageOffset != 0 {
				offset = meta.DictionaryPageOffset
			}
			g.chunks = append(g.chunks, chunk{c.(*parquet.FileColumnChunk), offset, meta.TotalCompressedSize})
		}
		first, last, ok := g.chunks[0].Bounds()
		if !ok {
			return nil, errors.New("a row group has no bounds on its time")
		}
		g.span = model.Span{Min: first.Int64(), Max: last.Int64()}
		r.groups = append(r.groups, g)
	}
	return r, nil
}

func columnsOf(file *parquet.File) ([]column, error) {
	footer, _ := file.Lookup(footerKey)
	var l layout
	if err := json.Unmarshal([]byte(footer), &l); err != nil {
		return nil, fmt.Errorf("reading the footer's %q key: %w", footerKey, err)
	}
	if l.Version != FormatVersion && l.Version != packedVersion {
		return nil, fmt.Errorf("the format version is %d, and this build reads only %d and %d", l.Version, FormatVersion, packedVersion)
	}
	if len(l.Columns) != len(file.Root().Columns()) || len(l.Columns) == 0 || l.Columns[0].Role != timeRole {
		return nil, fmt.Errorf("the footer's %q key does not match the schema", footerKey)
	}
	return l.Columns, nil
}

// Spans returns the span of each row group.
func (r *Reader) Spans() []model.Span {
	spans := make([]model.Span, len(r.groups))
	for i, group := range r.groups {
		spans[i] = group.span
	}
	return spans
}

func (r *Reader) extent(ctx context.Context, offset, length int64) (extent, error) {
	if offset >= r.tail.offset {
		return r.tail, nil
	}
	data, err := r.fetch(ctx, offset, length)
	if err == nil && int64(len(data)) != length {
		err = io.ErrUnexpectedEOF
	}
	return extent{offset, data}, err
}

// fetchChunks returns, by column, the bytes of the wanted columns of a row group.
func (r *Reader) fetchChunks(ctx context.Context, group rowGroup, wanted func(column) bool) ([]extent, error) {
	extents := make([]extent, len(r.columns))
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(parallelFetches)
	for i, c := range group.chunks {
		switch {
		case !wanted(r.columns[i]):
		case c.offset >= r.tail.offset:
			extents[i] = r.tail
		default:
			fetches.Go(func() (err error) {
				extents[i], err = r.extent(ctx, c.offset, c.length)
				return err
			})
		}
	}
	return extents, fetches.Wait()
}

// recoverDamage keeps a damaged footer, which has no checksum, from ending the process.
func recoverDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the file is damaged: %v", cause)
	}
}
