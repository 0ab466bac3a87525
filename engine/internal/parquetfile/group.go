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
	// OnlySeries is for a reader that lists the series which have a point. It picks cells only where a row may have none.
	OnlySeries bool
	// NoVersions is for a reader that compares no two copies of a point.
	NoVersions bool
	// NoSums, NoBounds, NoFirst and NoLast leave out the columns of those parts of summaries. Counts are always read.
	NoSums, NoBounds, NoFirst, NoLast bool
}

func (p Projection) wants(c column) bool {
	if c.Role == versionRole {
		return !p.NoVersions
	}
	return !c.holdsCells() || !p.NoCells && (c == cellsColumn || p.picks(c.Name) && !p.omits(c.kind()))
}

func (p Projection) omits(kind points.Kind) bool {
	switch {
	case kind.IsFirst():
		return p.NoFirst
	case kind.IsLast():
		return p.NoLast
	case kind == points.Min || kind == points.Max || kind >= points.MinInteger:
		return p.NoSums || p.NoBounds
	}
	return p.NoSums && kind > points.Count && kind != points.TextCount && kind != points.IntegerCount
}

func (p Projection) picks(field string) bool {
	return len(p.Fields) == 0 || slices.Contains(p.Fields, field)
}

// MayHave reports whether the file may have something that the projection asks for.
func (r *Reader) MayHave(p Projection) bool {
	return p.NoCells || slices.ContainsFunc(r.columns, func(c column) bool { return c.holdsCells() && p.wants(c) })
}

// Group is a row group that is to be fetched, and then decoded.
type Group struct {
	file *Reader
	rowGroup
	only Projection
	// wanted holds positions among the file's columns, and extents the bytes of each.
	wanted  []int
	extents []extent
	adopted *adoptedGroup
	// skipped counts the stored rows before those that it was narrowed to.
	skipped int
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
		if only.wants(c) {
			g.wanted = append(g.wanted, i)
		}
	}
	if r.foreign != nil {
		g.adopted = &adoptedGroup{Decoder: r.foreign.Decoder(number)}
	}
	return g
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

// Missing returns about how many bytes Fetch will ask for. With none, it does not wait.
func (g *Group) Missing() (bytes int64) {
	if g.adopted != nil {
		return g.file.object.missing(g.adoptedRanges())
	}
	for _, i := range g.wanted {
		if r := g.chunks[i].bytes; r.start < g.file.object.tail.offset {
			bytes += max(r.end-r.start, 1)
		}
	}
	return bytes
}

// DecodedBytes estimates the memory of what is wanted of it.
func (g *Group) DecodedBytes() (bytes float64) {
	const cellBytes, perPackedByte = 12, 16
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

// Fetch gets the bytes that opening the file did not.
func (g *Group) Fetch(ctx context.Context) (err error) {
	if g.adopted != nil {
		g.adopted.source, err = g.file.object.sourceWith(ctx, g.adoptedRanges())
		return err
	}
	ranges := make([]byteRange, len(g.wanted))
	for i, column := range g.wanted {
		ranges[i] = g.chunks[column].bytes
	}
	g.extents, err = g.file.object.getAll(ctx, ranges)
	return err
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
