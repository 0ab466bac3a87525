package parquetfile

import (
	"cmp"
	"context"
	"slices"
)

// Missing returns about how many bytes Fetch will ask for. With none, it does not wait.
func (g *Group) Missing() (bytes int64) {
	if g.adopted != nil {
		return g.file.object.missing(g.adoptedRanges())
	}
	g.findStrips()
	for _, r := range g.others {
		bytes += r.end - r.start
	}
	return bytes + g.missingOfWanted()
}

func (g *Group) missingOfWanted() (bytes int64) {
	for i, position := range g.wanted {
		if r := g.chunks[position].bytes; r.start < g.file.object.tail.offset && !g.hasStrip(i) {
			bytes += max(r.end-r.start, 1)
		}
	}
	return bytes
}

// findStrips takes from the shelf what that has of the wanted columns, once.
func (g *Group) findStrips() {
	if g.file.shelf == nil || g.strips != nil {
		return
	}
	g.strips = make([]*Strip, len(g.wanted))
	for i, position := range g.wanted {
		g.strips[i] = g.file.shelf.Strip(g.chunks[position].bytes.start)
	}
	if g.picking != nil && !g.file.byField && g.fetches.Load() == 1 && g.missingOfWanted() > 0 && g.file.shelf.IsRoomy() {
		g.others = g.otherFields()
	}
}

// otherFields returns the chunks that the same read of any other field would have to fetch, if those are small in all.
// Rules ask for one field after another, so at its second request a group is taken whole.
func (g *Group) otherFields() (chunks []byteRange) {
	anyField, bytes := g.only, int64(0)
	anyField.Fields = nil
	for position, c := range g.file.columns {
		r := g.chunks[position].bytes
		if !anyField.wants(c) || g.only.wants(c) || r.start == r.end || r.start >= g.file.object.tail.offset || g.file.shelf.Strip(r.start) != nil {
			continue
		}
		if chunks, bytes = append(chunks, r), bytes+r.end-r.start; bytes > TailBytes {
			return nil
		}
	}
	return chunks
}

func (g *Group) hasStrip(wanted int) bool { return g.strips != nil && g.strips[wanted] != nil }

// Fetch gets the bytes that are neither on the shelf, nor came with the footer.
func (g *Group) Fetch(ctx context.Context) (err error) {
	if g.adopted != nil {
		g.adopted.source, err = g.file.object.sourceWith(ctx, g.adoptedRanges())
		return err
	}
	return FetchTogether(ctx, []*Group{g})
}

// FetchTogether is Fetch for some groups of one file, whose neighbouring chunks share a request.
func FetchTogether(ctx context.Context, groups []*Group) error {
	if groups[0].adopted != nil { // It is never laid out by field, and so comes alone.
		return groups[0].Fetch(ctx)
	}
	var ranges []byteRange
	for _, g := range groups {
		if g.findStrips(); g.picking != nil && g.missingOfWanted() > 0 {
			g.fetches.Add(1)
		}
		ranges = append(ranges, g.others...)
		for i, position := range g.wanted {
			if !g.hasStrip(i) {
				ranges = append(ranges, g.chunks[position].bytes)
			}
		}
	}
	slices.SortFunc(ranges, compareRanges)
	fetched, err := groups[0].file.object.getAll(ctx, ranges)
	for i := 0; i < len(groups) && err == nil; i++ {
		err = groups[i].take(func(chunk byteRange) extent {
			at, _ := slices.BinarySearchFunc(ranges, chunk, compareRanges)
			return fetched[at]
		})
	}
	return err
}

func compareRanges(a, b byteRange) int {
	return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.end, b.end))
}

// take asks for the extent of each wanted column that has no strip.
func (g *Group) take(extentOf func(byteRange) extent) (err error) {
	defer recoverDamage(&err)
	for _, chunk := range g.others {
		g.file.shelf.Keep(g.file.stripOf(chunk, extentOf(chunk)))
	}
	g.extents = make([]extent, len(g.wanted))
	for i, position := range g.wanted {
		if !g.hasStrip(i) {
			g.extents[i] = extentOf(g.chunks[position].bytes)
		}
		if !g.hasStrip(i) && g.shelves(position) {
			g.strips[i] = g.file.stripOf(g.chunks[position].bytes, g.extents[i])
			g.file.shelf.Keep(g.strips[i])
		}
		if g.hasStrip(i) {
			g.extents[i] = g.strips[i].extent
		}
	}
	return nil
}

// shelves reports whether a column's chunk is worth a strip. One that came with the footer is only if pages are picked from it.
func (g *Group) shelves(position int) bool {
	if g.chunks[position].bytes.start < g.file.object.tail.offset {
		return g.file.shelf != nil
	}
	return g.picking != nil && g.file.columns[position].Role != tagRole
}
