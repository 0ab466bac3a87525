package parquetfile

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/parquet-go/parquet-go"

	"github.com/tidewell-grid/keelson/model"
)

// Reader reads a file, fetching only the columns and row groups that are asked for.
type Reader struct {
	object  object
	table   string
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
	bytes byteRange
}

// Open reads the footer of an object of the given size.
func Open(ctx context.Context, fetch Fetch, size int64) (_ *Reader, err error) {
	r := new(Reader)
	if r.object, err = openObject(ctx, fetch, size); err != nil {
		return nil, err
	}
	defer recoverDamage(&err)
	file, err := parquet.OpenFile(&r.object.tail, size,
		parquet.SkipMagicBytes(true), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return nil, err
	}
	l, err := layoutOf(file)
	if err != nil {
		return nil, err
	}
	r.table, r.columns = l.Table, l.Columns
	if r.groups, err = groupsOf(file); err != nil {
		return nil, err
	}
	switch {
	case r.object.seal.length > 0:
	case l.Sealed:
		return nil, errors.New("the file is damaged: its seal is gone")
	default:
		if _, err := r.object.from(ctx, file.Metadata().RowGroups[0].Columns[0].ColumnIndexOffset); err != nil {
			return nil, err
		}
		if err := r.crossCheck(file); err != nil {
			return nil, fmt.Errorf("the file is damaged: %w", err)
		}
	}
	return r, nil
}

func layoutOf(file *parquet.File) (l layout, err error) {
	footer, _ := file.Lookup(footerKey)
	if err := json.Unmarshal([]byte(footer), &l); err != nil {
		return l, fmt.Errorf("reading the footer's %q key: %w", footerKey, err)
	}
	if l.Version < plainVersion || l.Version > exactVersion {
		return l, fmt.Errorf("the format version is %d, and this build reads only %d to %d", l.Version, plainVersion, exactVersion)
	}
	if len(l.Columns) != len(file.Root().Columns()) || len(l.Columns) == 0 || l.Columns[0].Role != timeRole ||
		slices.ContainsFunc(l.Columns, func(c column) bool { return !c.known() }) {
		return l, fmt.Errorf("the footer's %q key does not match the schema", footerKey)
	}
	return l, nil
}

func groupsOf(file *parquet.File) (groups []rowGroup, err error) {
	for i, group := range file.RowGroups() {
		g := rowGroup{rows: int(group.NumRows())}
		for j, c := range group.ColumnChunks() {
			meta := &file.Metadata().RowGroups[i].Columns[j].MetaData
			offset := meta.DataPageOffset
			if meta.DictionaryPageOffset != 0 {
				offset = meta.DictionaryPageOffset
			}
			g.chunks = append(g.chunks, chunk{c.(*parquet.FileColumnChunk), byteRange{offset, offset + meta.TotalCompressedSize}})
		}
		first, last, ok := g.chunks[0].Bounds()
		if !ok {
			return nil, errors.New("a row group has no bounds on its time")
		}
		g.span = model.Span{Min: first.Int64(), Max: last.Int64()}
		groups = append(groups, g)
	}
	return groups, nil
}

// Spans returns the span of each row group.
func (r *Reader) Spans() []model.Span {
	spans := make([]model.Span, len(r.groups))
	for i, group := range r.groups {
		spans[i] = group.span
	}
	return spans
}

// Rows returns the number of rows that are stored.
func (r *Reader) Rows() (rows uint64) {
	for _, group := range r.groups {
		rows += uint64(group.rows)
	}
	return rows
}

// Slots returns rows times columns, which the file's cells cannot exceed unless it is packed.
func (r *Reader) Slots() uint64 { return r.Rows() * uint64(len(r.columns)) }

// Table returns the table that the file was written for, or nothing if it does not say.
func (r *Reader) Table() string { return r.table }

// MaySummarise reports whether the file is a rollup's, or is packed and so does not say.
func (r *Reader) MaySummarise() bool {
	return slices.ContainsFunc(r.columns, func(c column) bool { return c == cellsColumn || c.kind().Summarises() })
}

// Has reports whether the file has a column for a tag, and one for a field, of that name.
func (r *Reader) Has(name string) (tag, field bool) {
	for _, c := range r.columns {
		if c.Name == name {
			tag, field = tag || c.Role == tagRole, field || c.kind() != 0
		}
	}
	return tag, field
}

// MayCarry reports whether a row of a group may have all of the tags.
func (r *Reader) MayCarry(group int, tags map[string]string) bool {
	if r.object.seal.length == 0 { // Nothing vouches for the bounds.
		return true
	}
	for i, c := range r.columns {
		if value := tags[c.Name]; c.Role == tagRole && value != "" {
			if least, most, ok := r.groups[group].chunks[i].Bounds(); ok && (value < string(least.ByteArray()) || value > string(most.ByteArray())) {
				return false
			}
		}
	}
	return true
}

// recoverDamage keeps damage to a file that has no seal from ending the process.
func recoverDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the file is damaged: %v", cause)
	}
}
