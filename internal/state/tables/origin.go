package tables

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/model"
)

// CheckOrigins refuses a change that names another origin for a table than the one that it has, or one for
// which there is no room.
func (v *View) CheckOrigins(origins map[string]string) error {
	tables := inOrder(origins)
	for _, table := range tables {
		first, named := v.Table(table).Origin, origins[table]
		if !v.asReleased() && copiedWindow(named) == 0 {
			first, _ = v.originOf(table)
		}
		if first != "" && first != named && (v.level < level.Four || !narrows(named, first) && !narrows(first, named)) {
			return model.Refuse(model.Precondition, "table %q takes rows from %s, and not from %s", table, first, named)
		}
	}
	return v.checkOriginRoom(tables...)
}

// checkOriginRoom gives the reason Precondition, since waiting would not help.
func (v *View) checkOriginRoom(tables ...string) error {
	if v.level < level.Five {
		return nil
	}
	if err := v.checkIngestRoom(tables...); err != nil {
		return model.Refuse(model.Precondition, "%v", err)
	}
	return nil
}

// RecordOrigins notes those of a change that has been applied. They stand where its rows do, at its AsOf, so a drop
// that has overtaken the change takes both.
func (s *State) RecordOrigins(origins map[string]string, asOf uint64) {
	for _, table := range inOrder(origins) {
		t := s.Table(table)
		if t.Origin == origins[table] || narrows(t.Origin, origins[table]) || s.level >= level.Five && asOf != 0 && t.emptiedAfter(asOf) {
			continue
		}
		s.edit(strings.Clone(table)).Origin = strings.Clone(origins[table]) // they are slices of the whole change
	}
}

// emptiedAfter reports whether a pending delete takes every row that is as old as an index, as a drop does.
func (t *Table) emptiedAfter(index uint64) bool {
	return slices.ContainsFunc(t.deletesAfter(index), func(d PendingDelete) bool {
		return d.Span == model.AllTime() && len(d.Tags) == 0 && d.Shard == nil && d.Striping.All()
	})
}

const copiedWindows = "copied-windows="

// OriginOfCopy returns that of a table which holds a copy of a rollup's windows. Their files do not say how long those are.
func OriginOfCopy(window time.Duration) string { return copiedWindows + window.String() }

// IsOriginOfCopy reports whether an origin has the form that OriginOfCopy gives.
func IsOriginOfCopy(origin string) bool { return strings.HasPrefix(origin, copiedWindows) }

// copiedWindow undoes OriginOfCopy. It is zero for any other origin.
func copiedWindow(origin string) time.Duration {
	text, isCopy := strings.CutPrefix(origin, copiedWindows)
	if !isCopy {
		return 0
	}
	window, _ := time.ParseDuration(text)
	return max(window, 0)
}

func narrows(origin, wider string) bool { return strings.HasPrefix(origin, wider+"&") }

func inOrder(origins map[string]string) []string {
	if len(origins) == 0 { // as in nearly every change, which then allocates nothing
		return nil
	}
	return slices.Sorted(maps.Keys(origins))
}
