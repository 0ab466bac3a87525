package parquetfile

import (
	"fmt"
	"slices"
	"unsafe"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// DecodeRows gives the vectors the group's times, versions, tags and changes, and no cells.
func (g *Group) DecodeRows(vectors *points.Vectors) error {
	if vectors.Reset(); g.adopted != nil {
		return g.adopted.Rows(g.adopted.source, vectors)
	}
	if g.picking != nil {
		return g.pickRows(vectors)
	}
	vectors.Changes = vectors.Changes.Reset(g.rows)
	return g.decode(vectors, func(c column) bool { return !c.holdsCells() })
}

// DecodeCells adds the columns that have a cell.
func (g *Group) DecodeCells(vectors *points.Vectors) error {
	if g.adopted != nil {
		return g.adopted.Cells(g.adopted.source, vectors, g.wanted, !g.only.NoTexts || len(g.only.TextsOf) > 0)
	}
	decode := g.decode
	if g.picking != nil {
		decode = g.pick
	}
	err := decode(vectors, column.holdsCells)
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

// decode adds all rows of some of the wanted columns.
func (g *Group) decode(vectors *points.Vectors, takes func(column) bool) error {
	p := pages.Get().(*page)
	defer pages.Put(p)
	var sparse *sparseTags
	if takes(column{Role: tagRole}) && g.hasSparseTags() {
		sparse = new(sparseTags)
	}
	for i, position := range g.wanted {
		c := g.file.columns[position]
		if !takes(c) {
			continue
		}
		var take pageSink
		if sparse != nil && c.Role == tagRole {
			take = sparse.into(c.Name)
		} else {
			take = g.into(vectors, c)
		}
		if err := g.decodeChunk(p, position, g.extents[i], take); err != nil {
			return fmt.Errorf("column %q: %w", c.Name, err)
		}
	}
	if sparse != nil {
		sparse.finish(vectors, g.rows)
	}
	return nil
}

// pageSink panics on damage.
type pageSink func(firstRow int, p *page)

func (g *Group) decodeChunk(p *page, position int, fetched extent, take pageSink) (err error) {
	defer recoverDamage(&err)
	c, bytes := g.file.columns[position], g.chunks[position].bytes
	p.rest = slices.Clip(fetched.data)[bytes.start-fetched.offset : bytes.end-fetched.offset]
	p.optional, p.checksummed = c.optional(), g.file.object.checksums.length > 0
	p.storage = g.chunks[position].storage
	for row := 0; row < g.rows; row += p.rows {
		p.next()
		check(row+p.rows <= g.rows && (p.rows > 0 || row == 0 && !c.holdsCells() && c.Role != seriesRole), "the pages do not match their row group")
		take(row, p)
	}
	p.rest, p.stored = nil, nil
	return nil
}

func (g *Group) into(v *points.Vectors, c column) pageSink {
	switch c.Role {
	case timeRole:
		return intoWords(&v.Times)
	case versionRole:
		return intoWords(&v.Versions)
	case tagRole:
		return intoTag(v.AddTag(c.Name), v.Changes)
	case seriesRole:
		tag := v.AddTag("")
		return func(firstRow int, p *page) {
			for _, series := range p.appendTexts(nil) {
				tag.Add(series)
			}
			markChanges(v.Changes, firstRow, -1, tag.Of[firstRow:])
		}
	case cellsRole:
		u := unpacker{v, g.only, map[string]int{}}
		if g.piece.To > 0 {
			return textsOfPiece(g.piece, func(row uint32, cells []byte) { u.unpack(row, slices.Clip(cells)) })
		}
		return func(firstRow int, p *page) {
			for i, cells := range p.appendTexts(nil) {
				u.unpack(uint32(firstRow+i), slices.Clip([]byte(cells)))
			}
		}
	}
	column := v.AddColumn(c.Name, c.kind())
	if g.piece.To > 0 && c.holdsTexts() {
		return textsOfPiece(g.piece, func(row uint32, text []byte) { column.AddText(row, string(text)) })
	}
	return g.intoColumn(column)
}

// intoTag puts the empty value after the dictionary's, so that the pages' indexes stay as they are.
func intoTag(tag *points.Tag, changes points.Bitmap) pageSink {
	return func(firstRow int, p *page) {
		if p.rows == 0 {
			tag.Values = p.appendTexts(tag.Values)
			return
		}
		if firstRow == 0 {
			tag.Values = append(tag.Values, "")
		}
		tag.Of = points.Resize(tag.Of, firstRow+p.rows)
		of, absent := tag.Of[firstRow:], int32(len(tag.Values)-1)
		if p.present == p.rows {
			p.readIndexes(of, int(absent), changes, firstRow)
			return
		}
		if p.present > 0 {
			p.readIndexes(of[:p.present], int(absent), points.Bitmap(nil).Reset(p.present), 0)
		}
		for row, next := p.rows-1, p.present-1; row >= 0; row-- { // spread out in place
			if p.levels[row] == 0 {
				of[row] = absent
			} else {
				of[row], next = of[next], next-1
			}
		}
		markChanges(changes, firstRow, -1, of)
	}
}

func (g *Group) intoColumn(c *points.Column) pageSink {
	return func(firstRow int, p *page) {
		before := len(c.Bits)
		switch {
		case p.present == 0:
		case c.Kind.HasText():
			if c.Bits = append(c.Bits, make([]uint64, p.present)...); g.only.spells(c.Field, c.Kind) {
				c.Texts = p.appendTexts(c.Texts)
			}
		case g.Wanted != nil && g.picking == nil && !g.Wanted(points.Run{From: uint32(firstRow), To: uint32(firstRow + p.rows)}):
			c.Bits = append(c.Bits, make([]uint64, p.present)...)
		case p.differences(c.Kind):
			if c.Bits = cast[uint64](p.appendDeltas(cast[int64](c.Bits))); p.decimal != nil {
				p.decimal.scaler().restore(c.Bits[before:])
			}
		case c.Kind == points.Boolean:
			c.Bits = p.appendBooleans(c.Bits)
		default:
			c.Bits = p.appendNumbers(c.Bits)
		}
		if len(c.Bits) == firstRow+p.rows {
			return // Every row so far has a cell.
		}
		for row := len(c.Rows); row < before; row++ {
			c.Rows = append(c.Rows, uint32(row))
		}
		for i := 0; len(c.Rows) < len(c.Bits); i++ {
			if p.levels[i] != 0 {
				c.Rows = append(c.Rows, uint32(firstRow+i))
			}
		}
	}
}

// cast views numbers as others. Like the library, it takes the machine to be little-endian.
func cast[To, From byte | int32 | uint32 | int64 | uint64](s []From) []To {
	from, to := int(unsafe.Sizeof(From(0))), int(unsafe.Sizeof(To(0)))
	return unsafe.Slice((*To)(unsafe.Pointer(unsafe.SliceData(s))), cap(s)*from/to)[:len(s)*from/to]
}
