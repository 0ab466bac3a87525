// Package catalog holds the live files, in about 50 bytes each, and finds them by table, shard and
// time. It does no I/O, and leaves it to its caller to decide whether a change is allowed.
package catalog

import (
	"errors"

	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/model"
)

// Catalog is a set of files with one writer.
type Catalog struct {
	files *packed.Map
	// paged is set while the files are a base with layers of edits. Then files is the newest layer, and only Apply may change it.
	paged   *paging
	hidden  Mark
	edits   Edits
	scratch packed.Record
}

// New returns the catalog whose files are in a map: an empty one, or one loaded from Records.
func New(files *packed.Map) *Catalog { return &Catalog{files: files} }

// Begin starts on the log entry with the given index.
func (c *Catalog) Begin(index uint64) {
	c.files.Stamp = index
	c.edits = c.edits[:0]
}

// Edits returns what has changed since Begin. The next Begin overwrites it.
func (c *Catalog) Edits() Edits { return c.edits }

// Swap removes the files that Lookup finds for those in remove. It adds files that are valid and
// not live, at the index given to Begin.
func (c *Catalog) Swap(add, remove []model.File) {
	c.mustBeWhole()
	for i := range remove {
		f := &remove[i]
		c.scratch.Key = appendKey(c.scratch.Key[:0], f.Table, f.ID, f.Span)
		if record, ok := c.files.Delete(c.scratch.Key); ok {
			c.edits = c.edits.with(removed, record)
		}
	}
	for i := range add {
		encode(&c.scratch, &add[i], c.files.Stamp)
		if c.hidden != 0 { // A hidden record may have the key.
			c.withdraw(c.scratch.Key)
		}
		c.files.Insert(c.scratch)
		c.edits = c.edits.with(added, c.scratch)
	}
}

// Revise stores a new AsOf and Cleaned for a file that Lookup has returned.
func (c *Catalog) Revise(f model.File) {
	c.mustBeWhole()
	encode(&c.scratch, &f, f.Index)
	c.replace(c.scratch)
}

// replace and withdraw make edits of which no watch is told.
func (c *Catalog) replace(record packed.Record) {
	c.withdraw(record.Key)
	c.files.Insert(record)
	c.edits = c.edits.with(revised, record)
}

func (c *Catalog) withdraw(key []byte) {
	if record, ok := c.files.Delete(key); ok {
		c.edits = c.edits.with(superseded, record)
	}
}

// ErrDiverged says that edits were not made to a catalog like this one.
var ErrDiverged = errors.New("the edits do not fit the catalog")

// Apply repeats what another replica's Edits returned for the entry given to Begin. After an error the catalog must be dropped.
func (c *Catalog) Apply(edits Edits) error {
	if !edits.wellFormed() {
		return ErrDiverged
	}
	for kind, record := range edits.all {
		if c.paged != nil {
			c.paged.count(record, inserts(kind))
			if kind != added { // No id is added twice, so the layer has nothing of a new file.
				c.files.Delete(record.Key)
			}
			c.files.Insert(layered(record, inserts(kind)))
		} else if _, live := c.files.Delete(record.Key); live == inserts(kind) {
			return ErrDiverged
		} else if inserts(kind) {
			c.files.Insert(record)
		}
	}
	c.edits = append(c.edits, edits...)
	return nil
}

// Lookup is View.Lookup, and faster for files that are named in the order of a listing.
func (c *Catalog) Lookup(table string, id model.ID, span model.Span) (model.File, bool) {
	c.mustBeWhole()
	c.scratch.Key = appendKey(c.scratch.Key[:0], table, id, span)
	if record, ok := c.files.Get(c.scratch.Key); ok {
		return fileOf(record, table, span, c.hidden)
	}
	return model.File{}, false
}

// mustBeWhole stops a rule that is run on a paged catalog, where it would come to a wrong result.
func (c *Catalog) mustBeWhole() {
	if c.paged != nil {
		panic(errPaged)
	}
}

// Current returns a view that is valid until the next change.
func (c *Catalog) Current() View { return c.viewOf(c.files.View) }

// Freeze returns a view that never changes, in constant time.
func (c *Catalog) Freeze() View { return c.viewOf(c.files.Freeze()) }
