package tables

import (
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Table is what maintenance knows about one table. One that a View returns never changes.
type Table struct {
	Name string
	// Retention is nil unless it is set.
	Retention *logpb.Policy
	// Rollup fills this table, and Grain is its window. A table without one holds raw rows.
	Rollup *Tier
	Grain  time.Duration
	// Targets names, in order, the tables that this one is rolled up into. Some may be cleared.
	Targets []string
	// StripeTag is the tag by which compaction should spread the series over files.
	StripeTag string
	// Origin names where the table's points come from, so that those of another are not mixed in.
	Origin string
	// Schema is nil until a change has named the columns of a raw table.
	Schema *model.Schema
	// passedOver is set if the table began under a pattern that could not give it its policies. See PassedOver.
	passedOver bool
	// hadRows keeps a pattern from taking the table for new once it has been emptied. Only a drop ends that.
	hadRows bool
	// formerRoot names the raw table of the cleared rollup that tidy has forgotten, until this one is used again.
	formerRoot string
	// TrustsCompactors lets a merge land that no writer can check.
	TrustsCompactors bool
	// ForeignSince is the index at which the ingest right began the table with a file that the writers cannot read, or zero.
	// announced holds the changes that are about to do so.
	ForeignSince uint64
	announced    []model.ID
	// Switched is the index at which rows last came back into view, as by an undo. What was learnt of its files before is void.
	Switched uint64
	hiding
	// gone holds the times at which a raw table has lost rows, other than by a delete. If dropped is set it has lost
	// none since its drop, and they matter only to the rollups that have outlived that.
	gone    spans.Timeline
	dropped bool
	// unchecked and untouched are a raw table's, after a restore. See takeback.go.
	unchecked, untouched spans.Timeline
	// awaitsTakeBack is set while take-back may have more rows for the table.
	awaitsTakeBack bool
	reserved       []reservation
	progress       progress
	// rewroteOriginals and removals are for adoptions. See removals.go.
	rewroteOriginals bool
	removals         []*logpb.Stretch
	// oldCopy is set, from level 6, while it has files of a rollup that an earlier release copied. See old_copies.go.
	oldCopy bool
	// textsUnknown holds its windows that may have counted strings as zeros. See old_doubts.go.
	textsUnknown spans.Timeline
	// vouchable is a raw table's, as in Vouchable.
	vouchable spans.Timeline

	// guards is as in obstacles.go, and veiled and released as in veil.go.
	guards   []uint64
	veiled   spans.Timeline
	released int64
}

// blank stands for every table that maintenance knows nothing about.
var blank = &Table{}

// Table never returns nil.
func (v *View) Table(name string) *Table { return v.tables.Get(name, blank) }

// Tables yields the tables that maintenance knows of, in no useful order.
func (v *View) Tables() iter.Seq[*Table] { return v.tables.All() }

// SortedTables is Tables by name.
func (v *View) SortedTables() []*Table { return v.tables.Sorted() }

// TableCount counts what Tables yields.
func (v *View) TableCount() int { return v.tables.Len() }

// Changed yields the names of the known tables whose record or files differ from those of an earlier
// view, or all of them if that is nil. It takes time in proportion to what it yields.
func (v *View) Changed(since *View) iter.Seq[string] {
	if since == nil {
		since = &View{}
	}
	return v.tables.Changed(&since.tables)
}

// edit returns a table that may be changed, and creates it if need be.
func (s *State) edit(name string) *Table {
	if s.Table(name) == blank {
		name = strings.Clone(name) // it may be a slice of a large command
	}
	return s.tables.Edit(name, blank, func(t *Table) *Table {
		if t = new(*t); t.Name == "" {
			t.Name = name
		}
		share(&t.expired, &t.gone, &t.unchecked, &t.untouched, &t.textsUnknown, &t.vouchable, &t.veiled)
		t.reserved = slices.Clone(t.reserved)
		for i := range t.reserved {
			t.reserved[i].windows.Share()
		}
		if t.Rollup != nil {
			r := new(*t.Rollup)
			r.windows.Share()
			t.Rollup = r
		}
		return t
	})
}

func share(timelines ...*spans.Timeline) {
	for _, t := range timelines {
		t.Share()
	}
}

// touch makes Changed yield a table whose files have changed.
func (s *State) touch(name string) {
	if s.Table(name) != blank {
		s.edit(name)
	}
}

// tidy forgets what no longer bears on any row: a cleared rollup that has none, and then a table about
// which there is nothing to remember.
func (s *State) tidy(name string, env jobs.Env) {
	s.unmix(name, env)
	s.forgetOldCopy(name, env.Catalog)
	t := s.Table(name)
	if t == blank || len(t.Targets)+len(t.guards) > 0 || t.Rollup != nil && (!t.Rollup.Cleared || s.awaitsWindows(t) || s.keepsOut(t.Rollup, env.Catalog)) {
		return
	}
	unused := t.Retention == nil && len(t.Deletes) == 0 && t.StripeTag == "" && t.Origin == "" && !t.TrustsCompactors &&
		t.ForeignSince == 0 && len(t.announced) == 0 && t.unchecked.Len() == 0 && t.gone.Len() == 0 && len(t.reserved) == 0 && len(t.removals) == 0 && !t.oldCopy
	if t.Rollup == nil && !unused {
		return
	}
	if (t.Rollup != nil || t.expired.Len() > 0 || t.Schema != nil || t.Switched != 0 || t.rewroteOriginals || t.passedOver || t.textsUnknown.Len() > 0) && hasFiles(env.Catalog, name, model.AllTime()) {
		return
	}
	s.noteFormerRoot(t, env.Catalog)
	if s.unlink(name, env); !unused {
		return
	}
	s.setSchema(name, nil)
	if t = s.Table(name); t.hadRows || t.formerRoot != "" {
		*s.edit(name) = Table{Name: t.Name, hadRows: t.hadRows, formerRoot: t.formerRoot}
	} else {
		s.tables.Delete(name)
	}
}
