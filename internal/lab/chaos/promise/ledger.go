package promise

import (
	"cmp"
	"slices"
	"sort"

	"github.com/tidewell-grid/keelson/model"
)

// ledger is the catalog as the clients' changes made it: for each table that they changed, the
// applied changes in the order of the log.
type ledger map[string][]entry

// entry is an applied change and the table's files after it, sorted by id.
type entry struct {
	*Change
	index uint64
	files []File
}

// newLedger takes a change's index from its answer, or else from where its files were seen.
func newLedger(h *History) ledger {
	seen := sightings(h)
	l := ledger{}
	for i := range h.Changes {
		c := &h.Changes[i]
		index := seen[c.Add[0]]
		if saved, ok := c.Attempts.saved(); ok {
			index = saved.Index
		}
		entries := l[c.Table]
		if index != 0 {
			entries = append(entries, entry{Change: c, index: index})
		}
		l[c.Table] = entries
	}
	for _, entries := range l {
		slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.index, b.index) })
		var files []File
		for i := range entries {
			files = entries[i].applyTo(files)
			entries[i].files = files
		}
	}
	return l
}

// sightings returns the index at which each file was seen to have been added.
func sightings(h *History) map[model.ID]uint64 {
	seen := map[model.ID]uint64{}
	for _, l := range h.Listings {
		for _, f := range l.Files {
			seen[f.ID] = f.Index
		}
	}
	for _, w := range h.Watches {
		for _, event := range w.Events {
			for _, id := range event.Add {
				seen[id] = event.Index
			}
		}
	}
	return seen
}

func (e entry) applyTo(files []File) []File {
	next := slices.DeleteFunc(slices.Clone(files), func(f File) bool { return slices.Contains(e.Remove, f.ID) })
	for _, id := range e.Add {
		next = append(next, File{id, e.index})
	}
	return sortedFiles(next)
}

// after returns the entries of a table that follow an index.
func (l ledger) after(table string, index uint64) []entry {
	entries := l[table]
	return entries[sort.Search(len(entries), func(i int) bool { return entries[i].index > index }):]
}

// at returns the files of a table at an index.
func (l ledger) at(table string, index uint64) []File {
	if applied := len(l[table]) - len(l.after(table, index)); applied > 0 {
		return l[table][applied-1].files
	}
	return nil
}

func sortedFiles(files []File) []File {
	return slices.SortedFunc(slices.Values(files), func(a, b File) int { return a.ID.Compare(b.ID) })
}

func holds(files []File, id model.ID) bool {
	return slices.ContainsFunc(files, func(f File) bool { return f.ID == id })
}

// without returns those of files that are not among the others.
func without(files, others []File) []File {
	return slices.DeleteFunc(slices.Clone(files), func(f File) bool { return slices.Contains(others, f) })
}
