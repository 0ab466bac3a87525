package parquetfile

import "context"

// Missing returns about how many bytes Fetch will ask for. With none, it does not wait.
func (g *Group) Missing() (bytes int64) {
	if g.adopted != nil {
		return g.file.object.missing(g.adoptedRanges())
	}
	g.findStrips()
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
}

func (g *Group) hasStrip(wanted int) bool { return g.strips != nil && g.strips[wanted] != nil }

// Fetch gets the bytes that are neither on the shelf, nor came with the footer.
func (g *Group) Fetch(ctx context.Context) (err error) {
	if g.adopted != nil {
		g.adopted.source, err = g.file.object.sourceWith(ctx, g.adoptedRanges())
		return err
	}
	g.findStrips()
	var ranges []byteRange
	for i, position := range g.wanted {
		if !g.hasStrip(i) {
			ranges = append(ranges, g.chunks[position].bytes)
		}
	}
	fetched, err := g.file.object.getAll(ctx, ranges)
	if err != nil {
		return err
	}
	return g.take(fetched)
}

// take is given an extent for each wanted column that has no strip.
func (g *Group) take(fetched []extent) (err error) {
	defer recoverDamage(&err)
	g.extents = make([]extent, len(g.wanted))
	for i, position := range g.wanted {
		if !g.hasStrip(i) {
			g.extents[i], fetched = fetched[0], fetched[1:]
		}
		if !g.hasStrip(i) && g.shelves(position) {
			g.strips[i] = stripOf(g.chunks[position].bytes, g.extents[i])
			g.file.shelf.Keep(g.strips[i].offset, g.strips[i], int64(cap(g.strips[i].data)))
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
