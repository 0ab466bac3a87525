package parquetfile

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tidewell-grid/keelson/model"
)

// HasChecksums reports whether checksums cover all of the file.
func (r *Reader) HasChecksums() bool { return r.object.checksums.length > 0 }

// crossCheck stands in for a checksum table in the files of the first two releases. They say twice whatever
// a reader relies on, so one flipped bit makes the two copies disagree.
func (r *Reader) crossCheck(ctx context.Context, size int64) error {
	file, err := parquet.OpenFile(&r.object.tail, size, parquet.SkipMagicBytes(true), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return err
	}
	if _, err := r.object.from(ctx, file.Metadata().RowGroups[0].Columns[0].ColumnIndexOffset); err != nil {
		return err
	}
	if err := r.compareCopies(file); err != nil {
		return fmt.Errorf("the file is damaged: %w", err)
	}
	return nil
}

// compareCopies needs the page index to be in the tail.
func (r *Reader) compareCopies(file *parquet.File) error {
	for i, name := range parquetNames(r.columns) {
		if got, want := file.Schema().Fields()[i], r.columns[i].node(); got.Name() != name || got.Optional() != want.Optional() ||
			got.Repeated() || got.Type().Kind() != want.Type().Kind() {
			return fmt.Errorf("its column %q is not as the footer's %q key says", got.Name(), footerKey)
		}
	}
	if r.Rows() != uint64(file.NumRows()) || r.Rows() == 0 {
		return errors.New("its row groups do not add up")
	}
	next := int64(len(magic))
	for i, group := range r.groups {
		chunks := file.Metadata().RowGroups[i].Columns
		if span, err := spanOfPages(file.RowGroups()[i].ColumnChunks()[0]); err != nil || span != group.span {
			return fmt.Errorf("row group %d has two spans", i)
		}
		for j, c := range group.chunks {
			if meta := &chunks[j].MetaData; c.bytes.start != next || meta.NumValues != int64(group.rows) || meta.Codec != format.Snappy {
				return fmt.Errorf("column %q of row group %d is misdescribed", r.columns[j].Name, i)
			}
			next = c.bytes.end
		}
	}
	if next > file.Size() {
		return errors.New("its data runs past its end")
	}
	return nil
}

func spanOfPages(times parquet.ColumnChunk) (model.Span, error) {
	span := model.Span{Min: math.MaxInt64, Max: math.MinInt64}
	index, err := times.ColumnIndex()
	if err != nil {
		return span, err
	}
	for page := range index.NumPages() {
		span = model.Span{Min: min(span.Min, index.MinValue(page).Int64()), Max: max(span.Max, index.MaxValue(page).Int64())}
	}
	return span, nil
}
