package parquetfile

import (
	"context"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// Projection picks the cells to read. The zero value is all.
type Projection struct {
	// Fields is empty to pick every field.
	Fields []string
	// NoCells picks none, and NoTexts leaves out what the Texts say.
	NoCells, NoTexts bool
	// TextsOf holds the fields to which NoTexts does not apply. It never applies to details.
	TextsOf []string
	// OnlySeries is for a reader that lists the series which have a point. It picks cells only where a row may have none.
	OnlySeries bool
	// NoVersions is for a reader that compares no two copies of a point.
	NoVersions bool
	// NoSums, NoBounds, NoFirst and NoLast leave out the columns of those parts of summaries. Counts are always read.
	NoSums, NoBounds, NoFirst, NoLast bool
	// Without leaves out the columns of further parts. So does NoSums for all but first and last values.
	Without []points.Kind
}

func (p Projection) wants(c column) bool {
	switch c.Role {
	case timeRole, tagRole, seriesRole:
		return true
	case versionRole:
		return !p.NoVersions
	}
	return !p.NoCells && (c == cellsColumn || p.picks(c.Name) && !p.omits(c.kind()))
}

func (p Projection) omits(kind points.Kind) bool {
	switch {
	case kind.IsFirst():
		return p.NoFirst
	case kind.IsLast():
		return p.NoLast
	case slices.Contains(p.Without, kind):
		return true
	case isBound(kind):
		return p.NoSums || p.NoBounds
	}
	return p.NoSums && kind > points.Count && kind != points.TextCount && kind != points.IntegerCount
}

// spells reports whether it wants what the texts of a field's column say.
func (p Projection) spells(field string, kind points.Kind) bool {
	return !p.NoTexts || kind.IsDetail() || slices.Contains(p.TextsOf, field)
}

func isBound(kind points.Kind) bool {
	return kind == points.Min || kind == points.Max || points.MinInteger <= kind && kind <= points.MaxUnsigned
}

func (p Projection) picks(field string) bool {
	return len(p.Fields) == 0 || slices.Contains(p.Fields, field)
}

// MayHave reports whether the file may have something that the projection asks for.
func (r *Reader) MayHave(p Projection) bool {
	return p.NoCells || slices.ContainsFunc(r.columns, func(c column) bool { return p.wants(c) && c.holdsCells() })
}

// Group is a row group that is to be fetched, and then decoded.
type Group struct {
	file *Reader
	rowGroup
	only Projection
	// wanted holds positions among the file's columns, and extents the bytes of each.
	wanted  []int
	extents []extent
	// strips has one for each of those too, if the file has a shelf. They are nil until they are found there or fetched.
	strips []*Strip
	// others has the chunks of further fields that are fetched only for the shelf.
	others  []byteRange
	adopted *adoptedGroup
	// picking is set if only some of its series are read.
	picking *picking
	// piece, unless it is zero, has the rows whose texts are wanted.
	piece points.Run
	// Wanted, if set, says whether any of some rows will be used. Numbers in pages with none are left undecoded, as zeros.
	Wanted func(points.Run) bool
}

// Group does no I/O.
func (r *Reader) Group(number int, only Projection) *Group {
	if only.OnlySeries {
		only.NoCells, only.NoTexts = !r.mayHaveEmptyRows(number), true
	}
	g := &Group{file: r, rowGroup: r.groups[number], only: only}
	for i, c := range r.columns {
		if only.wants(c) && !r.lacks(number, i) {
			g.wanted = append(g.wanted, i)
		}
	}
	if r.foreign != nil {
		g.adopted = &adoptedGroup{Decoder: r.foreign.Decoder(number)}
	}
	return g
}

// lacks reports whether the checksum table vouches that a field's column has no cell in a group.
func (r *Reader) lacks(number, position int) bool {
	return r.groups[number].chunks[position].values == 0 && r.foreign == nil && r.object.checksums.length > 0 && r.shelf != nil && r.columns[position].kind() != 0
}

// mayHaveEmptyRows allows for an adopted file, whose rows all stay, and for the files that are made of one.
func (r *Reader) mayHaveEmptyRows(number int) bool {
	if r.foreign != nil {
		return r.foreign.MayHaveEmptyRows()
	}
	group := &r.groups[number]
	for i, c := range r.columns {
		if c.kind() == points.Count || c.kind() != 0 && group.chunks[i].values == group.rows {
			return false
		}
	}
	return true
}

// SeeksEmptyRows reports whether its cells are read only to tell which rows have none.
func (g *Group) SeeksEmptyRows() bool { return g.only.OnlySeries && !g.only.NoCells }

// DecodedBytes estimates the memory of what is wanted of it.
func (g *Group) DecodedBytes() (bytes float64) {
	const cellBytes, perPackedByte = 12, 16
	if g.Picked() {
		return g.pickedBytes()
	}
	sparse := g.adopted == nil && g.hasSparseTags()
	if sparse {
		bytes = g.sparseTagBytes()
	}
	for _, i := range g.wanted {
		unpacked := float64(max(g.chunks[i].unpacked, 0))
		switch column := g.file.columns[i]; {
		case column == cellsColumn && len(g.only.Fields) == 0:
			bytes += perPackedByte * unpacked
		case column.Role == tagRole && !sparse:
			bytes += unpacked + tagEntryBytes*float64(max(g.rows, 0))
		default:
			bytes += unpacked + cellBytes*float64(max(g.chunks[i].values, 0))
		}
	}
	return bytes
}

// Read fetches the group and decodes all of it.
func (g *Group) Read(ctx context.Context, vectors *points.Vectors) error {
	if err := g.Fetch(ctx); err != nil {
		return err
	}
	if err := g.DecodeRows(vectors); err != nil {
		return err
	}
	return g.DecodeCells(vectors)
}
