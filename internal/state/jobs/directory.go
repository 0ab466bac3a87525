package jobs

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidwall/btree"
)

// pageTables is the number of tables in one page of a directory.
const pageTables = 16

// directory finds the tables of a view. Most changes replace a table and few add one, so the names
// lead to fixed slots, and replacing a table copies one page and not a path through a tree.
type directory struct {
	slots *btree.Map[string, int]
	pages []*page
}

type page struct {
	generation uint64
	tables     [pageTables]*Table
}

// Table never returns nil.
func (d *directory) Table(name string) *Table {
	if slot, found := d.slots.Get(name); found {
		return d.at(slot)
	}
	return blank
}

// Tables yields, by name, the tables that have or had a policy, or have a pending delete.
func (d *directory) Tables() iter.Seq[*Table] {
	return func(yield func(*Table) bool) {
		d.slots.Scan(func(_ string, slot int) bool { return yield(d.at(slot)) })
	}
}

// TableCount counts what Tables yields.
func (d *directory) TableCount() int { return d.slots.Len() }

func (d *directory) at(slot int) *Table { return d.pages[slot/pageTables].tables[slot%pageTables] }

// editor changes a directory without disturbing the views of it.
type editor struct {
	byName map[string]*Table
	free   []int
	// generation marks the tables and pages that no view shares, which may be changed in place.
	generation  uint64
	sharedPages bool
}

// Table never returns nil.
func (s *State) Table(name string) *Table { return cmp.Or(s.byName[name], blank) }

// edit returns a table that may be changed, and creates it if need be.
func (s *State) edit(name string) *Table {
	t := s.Table(name)
	switch {
	case t == blank:
		t = newTable(name)
		t.slot = s.slots.Len()
		if n := len(s.free); n > 0 {
			t.slot, s.free = s.free[n-1], s.free[:n-1]
		}
		s.slots = s.slots.Copy()
		s.slots.Set(name, t.slot)
	case t.generation == s.generation:
		return t
	default:
		t = new(*t)
		t.dirty.shared, t.expired.shared, t.frozen.shared = true, true, true
	}
	t.generation = s.generation
	s.byName[t.Name] = t
	s.editPage(t.slot / pageTables).tables[t.slot%pageTables] = t
	return t
}

func (s *State) editPage(i int) *page {
	if s.sharedPages {
		s.pages, s.sharedPages = slices.Clone(s.pages), false
	}
	switch {
	case i == len(s.pages):
		s.pages = append(s.pages, &page{generation: s.generation})
	case s.pages[i].generation != s.generation:
		s.pages[i] = &page{s.generation, s.pages[i].tables}
	}
	return s.pages[i]
}

func (s *State) forget(t *Table) {
	s.slots = s.slots.Copy()
	s.slots.Delete(t.Name)
	delete(s.byName, t.Name)
	s.free = append(s.free, t.slot)
}
