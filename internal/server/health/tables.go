package health

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/hint"
	"github.com/tidewell-grid/keelson/internal/state/tables"
)

// tableNotice is the count of tables from which the limit on new ones is announced.
const tableNotice = tables.MaxIngestTables * 9 / 10

func tableProblems(work *tables.View) (found problems) {
	for _, table := range work.Unmerged()[:min(len(work.Unmerged()), maxNamed)] {
		found.add(mergesRefused, "Table %q is not merged, because no writer can read its files and so check a compactor's work. "+
			"Give the writers that executor, or run `%s`.", table, hint.Command("policy", "trust-compactors", table))
	}
	if work.TableCount() >= tableNotice {
		found.add(manyTables, "%d tables have an origin, a policy or a pending delete. From %d on, a write that names a bucket for a new table is refused. "+
			"Look for a client that puts ids into its measurements' names, and drop those tables with --erase.", work.TableCount(), tables.MaxIngestTables)
	}
	return found
}

// passedOver names, in order, the tables that a pattern has left with no policy.
func passedOver(work *tables.View) (names []string) {
	for t := range work.Tables() {
		if work.PassedOver(t) {
			names = append(names, t.Name)
		}
	}
	slices.Sort(names)
	return names
}

func passedOverProblems(passed []string) (found problems) {
	for _, table := range passed[:min(len(passed), maxNamed)] {
		found.add(patternMissed, "Table %q has no policy, though it began under a pattern (such tables: %d). It had been dropped or had an order that was not final, "+
			"or the name of one of its rollups was in use or too long. Set its policies, or run `%s` to keep all its points.",
			table, len(passed), hint.Command("policy", "clear", "retention", table))
	}
	return found
}
