package parquetfile

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"sort"
	"sync/atomic"
	"unsafe"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// valueIndex says in which pages of a row group each value of a tag lies. The first read that asks for some values makes
// it, and it stays with the footer. It is sorted by the hashes of the values, and a collision only widens what is read.
type valueIndex []valuePages

// valuePages has the rows from the start of a value's first page to the end of its last.
type valuePages struct {
	hash uint32
	points.Run
}

var valueSeed = maphash.MakeSeed()

func hashOf(value string) uint32 { return uint32(maphash.String(valueSeed, value)) }

// rowsOf returns whole pages that hold all rows with one of some values. The run has no rows if there are none.
func (x valueIndex) rowsOf(values []string) points.Run {
	rows := points.Run{From: math.MaxUint32}
	for _, value := range values {
		hash := hashOf(value)
		for i := sort.Search(len(x), func(i int) bool { return x[i].hash >= hash }); i < len(x) && x[i].hash == hash; i++ {
			rows = points.Run{From: min(rows.From, x[i].From), To: max(rows.To, x[i].To)}
		}
	}
	return rows
}

// allowIndexes is for a file whose columns all begin their pages at the same rows.
func (r *Reader) allowIndexes() {
	if keys := slices.IndexFunc(r.columns, column.holdsCells); keys > 0 {
		for i := range r.groups {
			r.groups[i].indexes = make([]atomic.Pointer[valueIndex], keys)
		}
	}
}

// indexBytes bounds the memory of all indexes that the file may get.
func (r *Reader) indexBytes() (bytes int64) {
	const leastEntryBytes = 5
	for _, group := range r.groups {
		for _, c := range group.chunks[min(1, len(group.indexes)):len(group.indexes)] {
			bytes += min(int64(c.values), c.unpacked/leastEntryBytes) * int64(unsafe.Sizeof(valuePages{}))
		}
	}
	return bytes
}

// listedValues returns those of which a row must have one in a column, or nil if it need have none.
func (c column) listedValues(tags map[string][]string) []string {
	if c.Role != tagRole || slices.Contains(tags[c.Name], "") {
		return nil
	}
	return tags[c.Name]
}

// indexesAllow is MayCarry by the indexes that have been made.
func (r *Reader) indexesAllow(group *rowGroup, tags map[string][]string) bool {
	for i := range group.indexes {
		if index, values := group.indexes[i].Load(), r.columns[i].listedValues(tags); index != nil && values != nil && index.rowsOf(values).To == 0 {
			return false
		}
	}
	return true
}

// Narrow cuts a fetched group down to the pages in which each of the tags may have one of its values, and reports whether
// there are any. From then on, its rows are numbered from the first of those pages. It may be called once.
func (g *Group) Narrow(tags map[string][]string) (found bool, _ error) {
	from, to := 0, g.rows
	for i, position := range g.wanted {
		values := g.file.columns[position].listedValues(tags)
		if position >= len(g.indexes) || values == nil {
			continue
		}
		index := g.indexes[position].Load()
		if index == nil {
			index = new(valueIndex)
			p := pages.Get().(*page)
			if err := g.decodeChunk(p, position, g.extents[i], index.add); err != nil {
				return false, fmt.Errorf("column %q: %w", g.file.columns[position].Name, err)
			}
			pages.Put(p)
			slices.SortFunc(*index, func(a, b valuePages) int { return cmp.Compare(a.hash, b.hash) })
			g.indexes[position].Store(index)
		}
		rows := index.rowsOf(values)
		from, to = max(from, int(rows.From)), min(to, int(rows.To))
	}
	g.skipped, g.rows = from, to-from
	return from < to, nil
}

// add is the pageSink that makes an index.
func (x *valueIndex) add(firstRow int, p *page) {
	if p.rows == 0 {
		for _, value := range p.appendTexts(nil) {
			*x = append(*x, valuePages{hashOf(value), points.Run{From: math.MaxUint32}})
		}
	}
	if p.present == 0 {
		return
	}
	p.indexes, p.changes = points.Resize(p.indexes, p.present), p.changes.Reset(p.present)
	p.readIndexes(p.indexes, len(*x), p.changes, 0)
	for _, entry := range p.indexes {
		rows := &(*x)[entry]
		rows.From, rows.To = min(rows.From, uint32(firstRow)), uint32(firstRow+p.rows)
	}
}
