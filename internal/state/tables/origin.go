package tables

import (
	"maps"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/model"
)

// CheckOrigins refuses a change that names another origin for a table than the one that it has.
func (v *View) CheckOrigins(origins map[string]string, at level.Level) error {
	for _, table := range inOrder(origins) {
		first, named := v.Table(table).Origin, origins[table]
		if first != "" && first != named && (at < level.Four || !narrows(named, first) && !narrows(first, named)) {
			return model.Refuse(model.Precondition, "table %q takes rows from %s, and not from %s", table, first, named)
		}
	}
	return nil
}

// RecordOrigins notes those of a change that has been applied. The limit on tables does not apply,
// as it does not to the catalog's: reaching it must not stop ingest.
func (s *State) RecordOrigins(origins map[string]string) {
	for _, table := range inOrder(origins) {
		if first := s.Table(table).Origin; first != origins[table] && !narrows(first, origins[table]) {
			s.edit(strings.Clone(table)).Origin = strings.Clone(origins[table]) // they are slices of the whole change
		}
	}
}

func narrows(origin, wider string) bool { return strings.HasPrefix(origin, wider+"&") }

func inOrder(origins map[string]string) []string {
	if len(origins) == 0 { // as in nearly every change, which then allocates nothing
		return nil
	}
	return slices.Sorted(maps.Keys(origins))
}
