package catalog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/model"
)

// A paged catalog is a base, which need not be in memory, under layers that hold the latest edit of each key: a record,
// or a tombstone. So an edit reads nothing of the base. And since the latest edit wins, the catalog at any index
// that the layers span is as good a base as any other.

var errPaged = errors.New("catalog: the files of a paged catalog must be fetched before they are read")

// Base is a catalog that is stored elsewhere.
type Base interface{ Position() model.Position }

// paging is all of a paged catalog but its newest layer.
type paging struct {
	// base is nil if held is the base.
	base Base
	held packed.View
	// The layers have every edit behind the index since. The closed ones are in order from the newest.
	since  uint64
	closed []layer
	// files and hash are those of the whole catalog.
	files int
	hash  uint64
}

type layer struct {
	packed.View
	last uint64 // It has no edit behind this index.
}

func (p *paging) count(record packed.Record, inserted bool) {
	if inserted {
		p.files, p.hash = p.files+1, p.hash+record.Hash()
	} else {
		p.files, p.hash = p.files-1, p.hash-record.Hash()
	}
}

// layered returns what a layer holds for an edit. A tombstone has no value, and a file always has one.
func layered(record packed.Record, inserted bool) packed.Record {
	if inserted {
		return record
	}
	return packed.Record{Key: record.Key}
}

func isTombstone(record *packed.Record) bool { return len(record.Value) == 0 }

// NewPaged returns a catalog that holds none of the files of its base, which has the given length and hash.
func NewPaged(base Base, files int, hash uint64) *Catalog {
	index := base.Position().Index
	return &Catalog{files: &packed.Map{Stamp: index}, paged: &paging{base: base, since: index, files: files, hash: hash}}
}

func (c *Catalog) viewOf(files packed.View) View {
	if c.paged == nil {
		return View{files, nil, c.hidden}
	}
	return View{files, new(*c.paged), c.hidden}
}

// PageOut makes the files of a whole catalog its base. Rebase can then let go of them.
func (c *Catalog) PageOut() {
	if c.paged == nil {
		held, index := c.files.Freeze(), c.files.Stamp
		c.files, c.paged = &packed.Map{Stamp: index}, &paging{held: held, since: index, files: held.Len(), hash: held.Hash()}
	}
}

// Rebase moves a paged catalog to another base, and drops the layers which that has caught up with. It does nothing
// unless the layers span the base's index.
func (c *Catalog) Rebase(base Base) (moved bool) {
	p, index := c.paged, base.Position().Index
	if p == nil || index < p.since || index > c.files.Stamp {
		return false
	}
	c.BeginLayer()
	p.closed = slices.DeleteFunc(slices.Clone(p.closed), func(l layer) bool { return l.last <= index })
	p.base, p.held, p.since = base, packed.View{}, index
	return true
}

// unstored is a base that is stored nowhere.
type unstored uint64

func (index unstored) Position() model.Position { return model.Position{Index: uint64(index)} }

// Shed holds a paged catalog's layers to about so many bytes, and reports whether that has cost it its base. It drops
// only the oldest, so that a checkpoint which is under way can still become the next base.
func (c *Catalog) Shed(limit int64) (shed bool) {
	const layers = 4
	if c.files.Bytes() > limit/layers {
		c.BeginLayer()
	}
	p, total := c.paged, c.files.Bytes()
	for i, l := range p.closed {
		if total += l.Bytes(); total > limit {
			if _, already := p.base.(*unstored); !already {
				p.base, shed = new(unstored(l.last)), true
			}
			p.held, p.since, p.closed = packed.View{}, l.last, slices.Clone(p.closed[:i])
			break
		}
	}
	return shed
}

// BeginLayer begins a new layer of a paged catalog.
func (c *Catalog) BeginLayer() {
	if c.paged != nil && c.files.Len() > 0 {
		c.paged.closed = append([]layer{{c.files.Freeze(), c.files.Stamp}}, c.paged.closed...)
		c.files = &packed.Map{Stamp: c.files.Stamp}
	}
}

// Flatten is given all the files of a view's base, and edits them by the closed layers. That is the slow part of making
// a catalog whole. It returns the rest, which does nothing to a catalog that has since begun a layer or been rebased.
func (v View) Flatten(files *packed.Map) (finish func(*Catalog)) {
	for _, l := range slices.Backward(v.paged.closed) {
		l.applyTo(files)
	}
	return func(c *Catalog) {
		if c.paged != nil && c.paged.base == v.paged.base && slices.Equal(c.paged.closed, v.paged.closed) {
			layer{c.files.View, c.files.Stamp}.applyTo(files)
			c.files, c.paged = files, nil
		}
	}
}

func (l layer) applyTo(files *packed.Map) {
	files.Stamp = l.last
	ApplyLayer(files, l.View)
}

// Layers returns those of a paged view from the oldest, and the files under them if it has no Base.
func (v View) Layers() (layers []packed.View, held packed.View) {
	layers = v.maps()
	slices.Reverse(layers)
	return layers[1:], layers[0]
}

// ApplyLayer edits the files of a base by a layer.
func ApplyLayer(files *packed.Map, layer packed.View) {
	for record := range layer.Records(packed.Range{}) {
		if isTombstone(&record) {
			files.Delete(record.Key)
		} else {
			files.Put(record)
		}
	}
}

// Paged reports whether the catalog is a base with layers.
func (v View) Paged() bool { return v.paged != nil }

// Base returns where the files are that the view lacks, or nil if it lacks none.
func (v View) Base() Base {
	if v.paged == nil {
		return nil
	}
	return v.paged.base
}

// Since returns the least index of a base to which a paged catalog can move.
func (v View) Since() uint64 { return v.paged.since }

// Held returns the number of records in memory.
func (v View) Held() (records int) {
	for _, m := range v.maps() {
		records += m.Len()
	}
	return records
}

// Bytes returns about what those records take. It costs a few milliseconds for ten million.
func (v View) Bytes() (total int64) {
	for _, m := range v.maps() {
		total += m.Bytes()
	}
	return total
}

// Over returns a paged view with some of the runs of its base. It answers only the queries whose Ranges lie in those.
func (v View) Over(runs packed.View) View {
	p := *v.paged
	p.base, p.held = nil, runs
	return View{v.files, &p, v.hidden}
}

// stack returns the maps that together hold every file. Each hides those behind it.
func (v View) stack() []packed.View {
	if v.Base() != nil {
		panic(errPaged)
	}
	return v.maps()
}

func (v View) maps() []packed.View {
	maps := []packed.View{v.files}
	if v.paged == nil {
		return maps
	}
	for _, l := range v.paged.closed {
		maps = append(maps, l.View)
	}
	return append(maps, v.paged.held)
}

// EditedTables returns the tables in which the layers have a file, and those in which they have only tombstones.
func (v View) EditedTables() (filled, thinned []string) {
	layers := v.Over(packed.View{})
	for _, table := range tablesIn(layers.stack()...) {
		if layers.lacks(table) {
			thinned = append(thinned, table)
		} else {
			filled = append(filled, table)
		}
	}
	return filled, thinned
}

// Before returns a whole view as it was before the edits of its latest entries, which are given in order. It hides no mark,
// and has no Len or Hash. Given a query, it undoes only the edits within that, and answers only that. It reports false
// if it would have to undo more than so many.
func (v View) Before(entries []Edits, q *Query, most int) (View, bool) {
	var ranges []packed.Range
	if q != nil {
		ranges = q.Ranges()
	}
	undone := packed.Map{Stamp: math.MaxUint64}
	for _, edits := range entries {
		for kind, record := range edits.all {
			if key := record.Key; q != nil && (string(tableOf(key)) != q.Table || !ranges[key[len(q.Table)+1]].Overlaps(key, key)) {
				continue
			}
			if most--; most < 0 {
				return View{}, false
			}
			if _, earlier := undone.Get(record.Key); !earlier {
				undone.Insert(layered(record, !inserts(kind)))
			}
		}
	}
	return View{files: undone.Freeze(), paged: &paging{held: v.Records()}}, true
}

// Extract returns the edits that add the first files of a query to an empty catalog, and reports whether it has more.
// It stops at so many files, or once it has so many bytes.
func (v View) Extract(q Query, files, size int) (edits Edits, more bool) {
	for s := range v.rows(q) {
		if files--; files < 0 || len(edits) >= size {
			return edits, true
		}
		edits = edits.with(added, *s.records.Record)
	}
	return edits, false
}

// Newest returns the latest time at which a file with a key from low to high may start.
func Newest(low, high []byte) int64 {
	class := len(high) - placeBytes
	if len(low) != len(high) || class < 0 || !bytes.Equal(low[:class], high[:class]) {
		return math.MaxInt64 // The keys include the end of a class.
	}
	return instant(binary.BigEndian.Uint64(high[class:]))
}
