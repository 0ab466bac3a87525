package parquetfile

import (
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/parquet-go/parquet-go"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// DecodeRows gives the vectors the group's times, versions and tags, and no cells.
func (g *Group) DecodeRows(vectors *points.Vectors) error {
	vectors.Reset()
	return g.decode(vectors, false)
}

// DecodeCells adds the columns that have a cell.
func (g *Group) DecodeCells(vectors *points.Vectors) error {
	err := g.decode(vectors, true)
	kept := 0
	for i := range vectors.Columns {
		if len(vectors.Columns[i].Bits) > 0 { // A swap, so that no two share their memory.
			vectors.Columns[kept], vectors.Columns[i] = vectors.Columns[i], vectors.Columns[kept]
			kept++
		}
	}
	vectors.Columns = vectors.Columns[:kept]
	return err
}

func (g *Group) decode(vectors *points.Vectors, cells bool) (err error) {
	defer recoverDamage(&err)
	for i, position := range g.wanted {
		if c := g.file.columns[position]; c.holdsCells() == cells {
			if err := g.eachPage(g.chunks[position], g.extents[i], g.into(vectors, c)); err != nil {
				return fmt.Errorf("column %q: %w", c.Name, err)
			}
		}
	}
	return nil
}

// pageSink takes a page, which is valid until it returns. It panics on damage.
type pageSink func(firstRow uint32, page parquet.Page)

func (g *Group) eachPage(c chunk, data extent, take pageSink) error {
	pages := c.PagesFrom(data)
	defer pages.Close()
	row := 0
	for row < g.rows {
		page, err := pages.ReadPage()
		if err != nil {
			return err
		}
		take(uint32(row), page)
		row += int(page.NumValues())
		parquet.Release(page)
	}
	if row != g.rows {
		return errors.New("the file is damaged: the pages have too many rows")
	}
	return nil
}

func (g *Group) into(vectors *points.Vectors, c column) pageSink {
	switch c.Role {
	case timeRole:
		return func(_ uint32, page parquet.Page) {
			vectors.Times = append(vectors.Times, cast[int64](numbersOf(page))...)
		}
	case versionRole:
		return func(_ uint32, page parquet.Page) { vectors.Versions = append(vectors.Versions, numbersOf(page)...) }
	case tagRole:
		return intoTag(vectors.AddTag(c.Name))
	case seriesRole:
		tag := vectors.AddTag("")
		return func(_ uint32, page parquet.Page) {
			for _, series := range appendTexts(nil, page) {
				tag.Add(series)
			}
		}
	case cellsRole:
		u := unpacker{vectors, g.only, map[string]int{}}
		return func(firstRow uint32, page parquet.Page) {
			values := page.Data()
			data, offsets := values.ByteArray()
			for i := range uint32(page.NumValues()) {
				u.unpack(firstRow+i, data[offsets[i]:offsets[i+1]:offsets[i+1]])
			}
		}
	}
	return intoColumn(vectors.AddColumn(c.Name, c.kind()), g.only.NoTexts)
}

// intoTag puts the empty value after the dictionary's, so that the pages' indexes stay as they are.
func intoTag(tag *points.Tag) pageSink {
	return func(firstRow uint32, page parquet.Page) {
		if firstRow == 0 {
			if dictionary := page.Dictionary(); dictionary != nil {
				tag.Values = appendTexts(tag.Values, dictionary.Page())
			}
			tag.Values = append(tag.Values, "")
		}
		var indexes []int32
		if present := presentIn(page); present > 0 {
			values := page.Data()
			if indexes = values.Int32()[:present]; uint32(slices.Max(cast[uint32](indexes))) >= uint32(len(tag.Values)-1) {
				panic("a tag's value is not in its dictionary")
			}
		}
		if page.NumNulls() == 0 {
			tag.Of = append(tag.Of, indexes...)
			return
		}
		for _, level := range page.DefinitionLevels()[:page.NumValues()] {
			if level == 0 {
				tag.Of = append(tag.Of, int32(len(tag.Values)-1))
			} else {
				tag.Of, indexes = append(tag.Of, indexes[0]), indexes[1:]
			}
		}
	}
}

func intoColumn(c *points.Column, noTexts bool) pageSink {
	return func(firstRow uint32, page parquet.Page) {
		before, present := len(c.Bits), presentIn(page)
		switch values := page.Data(); {
		case present == 0:
		case c.Kind == points.Text:
			if c.Bits = append(c.Bits, make([]uint64, present)...); !noTexts {
				c.Texts = appendTexts(c.Texts, page)
			}
		case c.Kind == points.Boolean:
			for i, bits := 0, values.Boolean(); i < present; i++ {
				c.Bits = append(c.Bits, uint64(bits[i/8]>>(i%8)&1))
			}
		default:
			c.Bits = append(c.Bits, numbersOf(page)...)
		}
		if len(c.Bits) == int(firstRow)+int(page.NumValues()) {
			return // Every row so far has a cell.
		}
		for row := len(c.Rows); row < before; row++ {
			c.Rows = append(c.Rows, uint32(row))
		}
		for i, level := range page.DefinitionLevels()[:page.NumValues()] {
			if level != 0 {
				c.Rows = append(c.Rows, firstRow+uint32(i))
			}
		}
		if len(c.Rows) != len(c.Bits) {
			panic("a page's values and nulls do not add up")
		}
	}
}

func presentIn(page parquet.Page) int { return int(page.NumValues() - page.NumNulls()) }

// numbersOf returns the bits of a page's values, which are of eight bytes.
func numbersOf(page parquet.Page) []uint64 {
	values := page.Data()
	data, _ := values.Data()
	return cast[uint64](data)[:presentIn(page)]
}

// appendTexts makes one copy, which all of the page's texts share.
func appendTexts(texts []string, page parquet.Page) []string {
	values := page.Data()
	data, offsets := values.ByteArray()
	all := string(data)
	for i := range presentIn(page) {
		texts = append(texts, all[offsets[i]:offsets[i+1]])
	}
	return texts
}

// cast views numbers as others. Like the library, it takes the machine to be little-endian.
func cast[To, From byte | int32 | uint32 | int64 | uint64](s []From) []To {
	size := len(s) * int(unsafe.Sizeof(From(0)))
	return unsafe.Slice((*To)(unsafe.Pointer(unsafe.SliceData(s))), size/int(unsafe.Sizeof(To(0))))
}
