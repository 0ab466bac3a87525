package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// This file decides where a rollup may stand in for the table that a query names. No other place does.

// Record is what the catalog says of one table, within the windows that a query's span touches.
type Record struct {
	Table string
	model.Lineage
	model.Coverage
	// Rows holds the times at which its files may show a row. Only those within a frozen window of some rollup matter.
	Rows []model.Span
}

// Tier is what one table can contribute to a query.
type Tier struct {
	Table string
	// Grain is the width of its windows, which is 1 ns for raw rows.
	Grain time.Duration
	// Whole holds the parts in which it is shown to count just the points that were saved and not deleted.
	Whole []model.Span
	// Sole holds the parts in which it may have points that no other table has. In a rollup those are frozen windows with rows.
	Sole []model.Span
	// Surplus holds the windows that may count deleted points, and so are never read.
	Surplus []model.Span
	// Endless holds windows that are known to lack a first or last value that the query needs.
	Endless []model.Span
}

// Tiers takes the named table and then the rollups above it, each after its source. It returns the named table and
// then the rollups from the finest, which is the order that the rest of the package expects.
func Tiers(records []Record) []Tier {
	named := records[0]
	tiers := []Tier{{Table: named.Table, Grain: max(named.Grain, 1), Whole: named.Whole, Sole: named.Rows}}
	rollups := slices.SortedStableFunc(slices.Values(records[1:]), func(a, b Record) int { return cmp.Compare(a.Grain, b.Grain) })
	links, wholeBelow := map[string]link{}, spansOf(named.Whole)
	for _, r := range rollups {
		below := links[r.Source]
		links[r.Table] = link{frozen: below.frozen.union(r.Frozen).widened(r.Grain), cleared: below.cleared || r.Cleared}
		unrelated := links[r.Table].unrelated(named, r)
		sole := spansOf(r.Frozen).intersect(r.Rows).minus(unrelated)
		// A widened delete has taken more points from these than from finer tables. Where those have gone, it has taken them for good.
		widened := sole.intersect(r.Widened).minus(wholeBelow.narrowed(r.Grain)).minus(spansOf(named.Rows).widened(r.Grain))
		t := Tier{Table: r.Table, Grain: r.Grain, Whole: spansOf(r.Whole).minus(unrelated).union(widened), Sole: sole}
		if named.Source == "" {
			t.Surplus = r.Surplus
		}
		tiers, wholeBelow = append(tiers, t), wholeBelow.union(t.Whole)
	}
	return tiers
}

// link sums up the rollups from just above the named table up to some rollup.
type link struct {
	// frozen holds the windows in which one of them no longer follows its source.
	frozen  spanSet
	cleared bool
}

// unrelated returns the windows of a rollup that a query of the named table neither reads nor misses.
func (l link) unrelated(named, r Record) spanSet {
	// A window that is never made again may have missed a delete, and one from below level 3 has rounded its integers.
	inferior := l.frozen
	if r.RoundedUntil != 0 {
		inferior = inferior.union(spanSet{{Min: math.MinInt64, Max: r.RoundedUntil}}.widened(r.Grain))
	}
	unrelated := inferior.intersect(spansOf(named.Whole).narrowed(r.Grain))
	if l.cleared { // It outlives a drop and, below level 3, any delete. So it answers only for rows that have expired.
		unrelated = unrelated.union(l.frozen.minus(spansOf(named.Expired).widened(r.Grain)))
	}
	if named.Source == "" {
		unrelated = unrelated.union(r.Dropped)
	}
	return unrelated
}

// sufficient returns, for each tier, the parts in which it has every point that any of them has, and no other.
// A table that is not whole suffices only where no other may have a point of its own.
func sufficient(tiers []Tier) []spanSet {
	parts := make([]spanSet, len(tiers))
	for i, t := range tiers {
		var othersSole, othersWhole spanSet
		for j, other := range tiers {
			if j != i {
				othersSole, othersWhole = othersSole.union(other.Sole), othersWhole.union(other.Whole)
			}
		}
		alone := othersSole.complement()
		if i > 0 {
			alone = alone.narrowed(t.Grain).intersect(t.Sole).minus(othersWhole.narrowed(t.Grain))
		}
		parts[i] = alone.union(t.Whole).minus(t.Surplus)
	}
	return parts
}
