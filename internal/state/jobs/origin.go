package jobs

import (
	"maps"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/model"
)

// CheckOrigins refuses a change that names another origin for a table than the one that it has.
func (v *View) CheckOrigins(origins map[string]string) error {
	for _, table := range inOrder(origins) {
		if first := v.Table(table).Origin; first != "" && first != origins[table] {
			return model.Refuse(model.Precondition, "table %q takes rows from %s, and not from %s", table, first, origins[table])
		}
	}
	return nil
}

// RecordOrigins notes those of a change that has been applied. The limit on tables does not apply,
// as it does not to the catalog's: reaching it must not stop ingest.
func (s *State) RecordOrigins(origins map[string]string) {
	for _, table := range inOrder(origins) {
		s.edit(strings.Clone(table)).Origin = strings.Clone(origins[table]) // they are slices of the whole change
	}
}

func inOrder(origins map[string]string) []string {
	if len(origins) == 0 { // as in nearly every change, which then allocates nothing
		return nil
	}
	return slices.Sorted(maps.Keys(origins))
}
