package parquetfile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/parquet-go/parquet-go"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// Filter picks the points to decode.
type Filter struct {
	// Field is empty to pick every field.
	Field string
	// NoCells fetches no field, for a caller that only looks at the rows in Keep.
	NoCells bool
	// Version is given to rows that do not store their own.
	Version uint64
	Keep    func(points.Row) bool
}

func (f Filter) wants(c column) bool {
	return !c.holdsCells() || !f.NoCells && (c == cellsColumn || f.Field == "" || c.Name == f.Field)
}

// Decoder holds the memory that decoding reuses. The zero value is ready.
type Decoder struct {
	values [256]parquet.Value
	rows   []points.Row
	tags   []tagColumn
	// places gives, for each row of the group, its number in the frame, or dropped.
	places []uint32
}

const dropped = math.MaxUint32

// tagColumn holds a tag's value for each row, end to end.
type tagColumn struct {
	name, text []byte
	bounds     [][2]int
}

// Decode appends the chosen points of a row group to the frame. After an error the frame is useless.
func (d *Decoder) Decode(ctx context.Context, r *Reader, group int, filter Filter, frame *points.Frame) (err error) {
	if err := ctx.Err(); err != nil {
		return err
	}
	wanted := filter.wants
	if !filter.NoCells && !slices.ContainsFunc(r.columns, func(c column) bool { return c.holdsCells() && wanted(c) }) {
		return nil
	}
	g := r.groups[group]
	extents, err := r.fetchChunks(ctx, g, wanted)
	if err != nil {
		return err
	}
	defer recoverDamage(&err)
	d.rows, d.tags = resize(d.rows, g.rows), d.tags[:0]
	for i := range d.rows {
		d.rows[i] = points.Row{Version: filter.Version}
	}
	for i, c := range r.columns {
		if !c.holdsCells() {
			if err := d.read(g.chunks[i], extents[i], d.intoRows(c)); err != nil {
				return fmt.Errorf("column %q: %w", c.Name, err)
			}
		}
	}
	d.placeRows(filter.Keep, frame)
	for i, c := range r.columns {
		if c.holdsCells() && wanted(c) {
			if err := d.read(g.chunks[i], extents[i], d.intoCells(c, filter.Field, frame)); err != nil {
				return fmt.Errorf("column %q: %w", c.Name, err)
			}
		}
	}
	return nil
}

// sink takes the values of consecutive rows, which are valid until it returns.
type sink func(firstRow int, values []parquet.Value)

func (d *Decoder) read(c chunk, data extent, take sink) error {
	pages := c.PagesFrom(data)
	defer pages.Close()
	for row := 0; row < len(d.rows); {
		page, err := pages.ReadPage()
		if err != nil {
			return err
		}
		for values := page.Values(); err == nil; {
			var n int
			n, err = values.ReadValues(d.values[:])
			take(row, d.values[:n])
			row += n
		}
		parquet.Release(page)
		if !errors.Is(err, io.EOF) {
			return err
		}
	}
	return nil
}

func (d *Decoder) intoRows(c column) sink {
	if c.Role == tagRole {
		return d.intoTag(c.Name)
	}
	return func(firstRow int, values []parquet.Value) {
		for i, value := range values {
			switch row := &d.rows[firstRow+i]; c.Role {
			case timeRole:
				row.Time = value.Int64()
			case seriesRole:
				row.Series = points.Series(value.ByteArray())
			default:
				row.Version = value.Uint64()
			}
		}
	}
}

func (d *Decoder) intoTag(name string) sink {
	d.tags = resize(d.tags, len(d.tags)+1)
	tag := &d.tags[len(d.tags)-1]
	*tag = tagColumn{append(tag.name[:0], name...), tag.text[:0], tag.bounds[:0]}
	start := 0
	return func(_ int, values []parquet.Value) {
		for _, value := range values {
			if text := value.ByteArray(); !bytes.Equal(text, tag.text[start:]) {
				start, tag.text = len(tag.text), append(tag.text, text...)
			}
			tag.bounds = append(tag.bounds, [2]int{start, len(tag.text)})
		}
	}
}

// placeRows gives each row its series, and adds those that are kept to the frame.
func (d *Decoder) placeRows(keep func(points.Row) bool, frame *points.Frame) {
	d.places = resize(d.places, len(d.rows))
	var key []byte
	var series points.Series
	for i, row := range d.rows {
		if i == 0 || slices.ContainsFunc(d.tags, func(t tagColumn) bool { return t.bounds[i] != t.bounds[i-1] }) {
			key = key[:0]
			for _, tag := range d.tags {
				if bounds := tag.bounds[i]; bounds[0] < bounds[1] {
					key = points.AppendTag(key, tag.name, tag.text[bounds[0]:bounds[1]])
				}
			}
			series = points.Series(key)
		}
		if len(d.tags) > 0 {
			row.Series = series
		}
		d.places[i] = dropped
		if keep(row) {
			d.places[i] = frame.AddRow(row)
		}
	}
}

func (d *Decoder) intoCells(c column, only string, frame *points.Frame) sink {
	if c != cellsColumn {
		return d.intoField(frame.Field(c.Name), c.kind())
	}
	return func(firstRow int, values []parquet.Value) {
		for i, row := range d.places[firstRow:][:len(values)] {
			if row != dropped {
				unpackCells(values[i].ByteArray(), only, frame, row)
			}
		}
	}
}

func (d *Decoder) intoField(field *points.Field, kind points.Kind) sink {
	return func(firstRow int, values []parquet.Value) {
		for i, row := range d.places[firstRow:][:len(values)] {
			switch value := &values[i]; {
			case row == dropped || value.IsNull():
			case kind == points.Text:
				field.AddText(row, string(value.ByteArray()))
			default:
				field.Add(row, kind, value.Uint64()) // the bits of any kind of number
			}
		}
	}
}

// resize sets a slice's length, and keeps what its memory held.
func resize[T any](s []T, length int) []T {
	return slices.Grow(s[:cap(s)], max(0, length-cap(s)))[:length]
}
