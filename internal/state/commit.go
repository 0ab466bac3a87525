package state

import (
	"github.com/tidewell-grid/keelson/model"
)

// commit applies a client's change, whole or not at all.
func (s *State) commit(change model.Change) error {
	if err := change.Validate(); err != nil {
		return err
	}
	for i := range change.Add {
		if err := s.checkUnused(change.Add[i].ID); err != nil {
			return err
		}
	}
	files := s.catalog.Current()
	for i, named := range change.Remove {
		live, ok := files.Lookup(named.Table, named.ID, named.Span)
		if !ok {
			return model.Refuse(model.Conflict, "file %s is not live in table %q with that minTime and maxTime", named.ID, named.Table)
		}
		live.PendingDeletes = named.PendingDeletes
		change.Remove[i] = live
	}
	s.swap(change.Add, change.Remove)
	return nil
}

// swap edits the catalog. The ids of the added files must be unused.
func (s *State) swap(add, remove []model.File) {
	for i := range remove {
		s.catalog.Remove(&remove[i])
	}
	for i := range add {
		s.catalog.Add(&add[i])
		s.ids.use(add[i].ID)
	}
}
