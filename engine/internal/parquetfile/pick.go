package parquetfile

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// picking is the state of a group of which only some series are read.
type picking struct {
	sought Sought
	// from is nil until the directory has been made. runs are then those of it to read.
	from *directory
	runs []uint32
}

// MayHold reports whether a group may have a sought series, as far as its directory has been made.
func (r *Reader) MayHold(group int, sought Sought) bool {
	d := r.groups[group].keptDirectory()
	return d == nil || d.mayHave(sought)
}

// PickedRows returns how many rows a read of the sought series decodes, of all those for which that is known.
func (r *Reader) PickedRows(tags map[string][]string, sought Sought) (picked, known int) {
	for number, g := range r.groups {
		switch d := g.keptDirectory(); {
		case d != nil:
			picked += d.countRows(d.runsOf(sought))
		case !r.MayCarry(number, tags):
		case g.directory == nil:
			picked += g.rows
		default:
			continue
		}
		known += g.rows
	}
	return picked, known
}

// HasDirectory reports whether MayHold knows a group's series, and so tells more than its bounds do.
func (r *Reader) HasDirectory(group int) bool { return r.groups[group].keptDirectory() != nil }

func (g *rowGroup) keptDirectory() *directory {
	if g.directory == nil {
		return nil
	}
	return g.directory.Load()
}

// Pick has the group decode just the rows that may be of the sought series, numbered from zero. It must come before any
// other use. It does nothing without a shelf, and for a file that is adopted or packed or has gigabytes of strings.
func (g *Group) Pick(sought Sought) {
	if len(sought) == 0 || !g.hasDirectory() || g.needsPieces() {
		return
	}
	g.picking = &picking{sought: sought}
	if d := g.keptDirectory(); d != nil {
		g.picking.from, g.picking.runs = d, d.runsOf(sought)
		g.wanted = slices.DeleteFunc(g.wanted, func(position int) bool { return g.file.columns[position].Role == tagRole })
	}
}

// hasDirectory reports whether it has one, or may get one.
func (g *Group) hasDirectory() bool { return g.file.shelf != nil && g.directory != nil }

// Picked reports whether the rows to be picked are known, so that decoding the group costs about as much as they do.
func (g *Group) Picked() bool { return g.picking != nil && g.picking.from != nil }

// KeepDirectory readies a fetched group for reads of a few series. It uses the vectors.
func (g *Group) KeepDirectory(v *points.Vectors) (err error) {
	if g.hasDirectory() && g.keptDirectory() == nil {
		_, err = g.decodeDirectory(v)
	}
	return err
}

// mostEagerBytes bounds what MakeDirectory decodes of one group, since nothing is reserved for that.
const mostEagerBytes = 1 << 20

// LacksDirectory reports whether MakeDirectory would make one, with no request and little memory. The tags of a rollup come
// with its footer, so its directories can tell which row groups are worth a request.
func (r *Reader) LacksDirectory(number int) bool {
	if r.shelf == nil || r.groups[number].directory == nil || r.groups[number].keptDirectory() != nil {
		return false
	}
	g := r.Group(number, Projection{NoCells: true, NoVersions: true})
	return g.Missing() == 0 && g.DecodedBytes() <= mostEagerBytes
}

// MakeDirectory is for a group that LacksDirectory.
func (r *Reader) MakeDirectory(ctx context.Context, number int) error {
	g, v := r.Group(number, Projection{NoCells: true, NoVersions: true}), scratchVectors.Get().(*points.Vectors)
	defer scratchVectors.Put(v)
	if err := g.Fetch(ctx); err != nil {
		return err
	}
	return g.KeepDirectory(v)
}

// decodeDirectory uses the vectors, and leaves them empty.
func (g *Group) decodeDirectory(v *points.Vectors) (*directory, error) {
	v.Reset()
	defer v.Reset()
	v.Changes = v.Changes.Reset(g.rows)
	if err := g.decode(v, func(c column) bool { return c.Role == tagRole }); err != nil {
		return nil, err
	}
	d := directoryOf(v, g.rows)
	if g.file.shelf.GrowFooter(d.size()) {
		g.directory.Store(d)
	}
	return d, nil
}

// pickedBytes is DecodedBytes once the rows to be picked are known.
func (g *Group) pickedBytes() float64 {
	const cellBytes = 12
	bytes := g.picking.from.countRows(g.picking.runs) * (cellBytes*len(g.wanted) + tagEntryBytes*len(g.picking.from.tags))
	return float64(bytes) + float64(g.storedTextBytes())
}

// pickRows is DecodeRows. It uses the vectors to make the directory, if nobody has.
func (g *Group) pickRows(v *points.Vectors) (err error) {
	if !g.Picked() {
		d := g.keptDirectory()
		if d == nil {
			if d, err = g.decodeDirectory(v); err != nil {
				return err
			}
		}
		g.picking.from, g.picking.runs = d, d.runsOf(g.picking.sought)
	}
	g.picking.from.giveTags(v, g.picking.runs)
	return g.pick(v, func(c column) bool { return c.Role == timeRole || c.Role == versionRole })
}

// pick adds the picked rows of some of the wanted columns.
func (g *Group) pick(v *points.Vectors, takes func(column) bool) error {
	for i, position := range g.wanted {
		c := g.file.columns[position]
		if len(g.picking.runs) == 0 || !takes(c) {
			continue
		}
		if err := g.pickColumn(v, position, g.strips[i]); err != nil {
			return fmt.Errorf("column %q: %w", c.Name, err)
		}
	}
	return nil
}

func (g *Group) pickColumn(v *points.Vectors, position int, s *Strip) (err error) {
	if err := g.findPages(s, position); err != nil {
		return err
	}
	defer recoverDamage(&err)
	add := g.pickerOf(v, g.file.columns[position])
	var held *stripPage
	var decoded *decodedPage
	at := uint32(0)
	for _, run := range g.picking.runs {
		rows := g.picking.from.rowsOf(run)
		pages := s.pagesOf(rows)
		for i := range pages {
			if held != &pages[i] {
				held, decoded = &pages[i], g.decodedPage(s, position, &pages[i])
			}
			part := points.Run{From: max(rows.From, held.rows.From) - held.rows.From, To: min(rows.To, held.rows.To) - held.rows.From}
			add(decoded, part, at)
			at += part.To - part.From
		}
	}
	return nil
}

// picker adds some rows of a page to a vector, in which the first of them is at a row.
type picker func(d *decodedPage, rows points.Run, at uint32)

func (*Group) pickerOf(v *points.Vectors, c column) picker {
	switch c.Role {
	case timeRole:
		return func(d *decodedPage, rows points.Run, _ uint32) {
			v.Times = cast[int64](d.appendNumbers(cast[uint64](v.Times), int(rows.From), int(rows.To)))
		}
	case versionRole:
		return func(d *decodedPage, rows points.Run, _ uint32) {
			v.Versions = d.appendNumbers(v.Versions, int(rows.From), int(rows.To))
		}
	}
	into := v.AddColumn(c.Name, c.kind())
	return func(d *decodedPage, rows points.Run, at uint32) { d.appendCells(into, rows, at) }
}

// appendCells is the picker of a field's column, whose Rows stay empty for as long as every row has a cell.
func (d *decodedPage) appendCells(into *points.Column, rows points.Run, at uint32) {
	from, to, before := d.cellAt(rows.From), d.cellAt(rows.To), len(into.Bits)
	into.Bits = d.appendNumbers(into.Bits, from, to)
	if len(d.Texts) > 0 {
		into.Texts = append(into.Texts, d.Texts[from:to]...)
	}
	if len(into.Bits) == int(at+rows.To-rows.From) {
		return
	}
	for row := len(into.Rows); row < before; row++ {
		into.Rows = append(into.Rows, uint32(row))
	}
	for cell := from; cell < to; cell++ {
		into.Rows = append(into.Rows, at+d.Row(cell)-rows.From)
	}
}
