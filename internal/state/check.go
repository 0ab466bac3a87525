package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/model"
)

// CheckTables returns an error if the records of some tables contradict each other, the catalog or the tombstones. It reads all
// of their files. An undo makes its state outside the log, where no peer's hash vouches for it, and so asks this first.
func (v *View) CheckTables(names []string) error {
	if err := v.jobs.CheckRecords(names); err != nil {
		return err
	}
	condemned := map[model.ID]bool{}
	keys, _ := v.jobs.DeadKeys()
	for key := range keys {
		if id, err := model.KeyID(key); err == nil {
			condemned[id] = true
		}
	}
	for _, name := range names {
		for file := range v.Files(model.Selection{Table: name, Span: model.AllTime()}) {
			switch {
			case max(file.Index, file.AsOf) > v.position.Index: // It would pass for having seen a later delete.
				return fmt.Errorf("table %q: file %s is of index %d and as of %d, at index %d", name, file.ID, file.Index, file.AsOf, v.position.Index)
			case condemned[file.ID] && v.isCondemned(file.Key):
				return fmt.Errorf("table %q: file %s is listed, and its object is to be deleted", name, file.ID)
			}
		}
	}
	return nil
}

// CheckAllTables is CheckTables for every table that has a file or a record.
func (v *View) CheckAllTables() error {
	names := slices.Collect(v.Tables())
	for t := range v.Jobs().Tables() {
		names = append(names, t.Name)
	}
	slices.Sort(names)
	return v.CheckTables(slices.Compact(names))
}

// isCondemned reads every tombstone. Two objects may share an id, so only the key can tell.
func (v *View) isCondemned(key string) bool {
	keys, _ := v.jobs.DeadKeys()
	for dead := range keys {
		if dead == key {
			return true
		}
	}
	return false
}

// CheckInvariants is CheckAllTables and tables.View.CheckWindows, for the tests that run after each entry.
func (v *View) CheckInvariants() error {
	return cmp.Or(v.CheckAllTables(), v.jobs.CheckWindows(v.position.Index))
}
