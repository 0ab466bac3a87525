package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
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
	// SurplusOf is as in a model.Coverage.
	SurplusOf []map[string]string
	// LacksSeries holds windows from which a widened delete has taken whole series that a finer table may still have. They have all else.
	LacksSeries []model.Span
	// Outdated holds the parts of its outdated windows in which the named table is a raw one whose points have expired.
	Outdated []model.Span
	// Unproven holds the windows that are called whole, but may have missed points which a rollup beside it has.
	Unproven []model.Span
	// Lacking holds windows that are known to lack something that the query needs, and Cause says what.
	Lacking []model.Span
	Cause   string
}

// Tiers takes the named table and then the rollups above it, each after its source. It returns the named table and
// then the rollups from the finest, which is the order that the rest of the package expects.
func Tiers(records []Record) []Tier {
	named := records[0]
	tiers := []Tier{{Table: named.Table, Grain: max(named.Grain, 1), Whole: named.Whole, Sole: named.Rows}}
	rollups := slices.SortedStableFunc(slices.Values(records[1:]), func(a, b Record) int { return cmp.Compare(a.Grain, b.Grain) })
	links := map[string]link{}
	for _, r := range rollups {
		below := links[r.Source]
		links[r.Table] = link{
			tables:  append(slices.Clip(below.tables), r.Table),
			frozen:  below.frozen.union(r.Frozen).widened(r.Grain),
			cleared: below.cleared || r.Cleared,
		}
		unrelated := links[r.Table].unrelated(named, r)
		t := Tier{Table: r.Table, Grain: r.Grain, Whole: spansOf(r.Whole).minus(unrelated), Sole: spansOf(r.Frozen).intersect(r.Rows).minus(unrelated)}
		if named.Source == "" {
			t.Surplus, t.SurplusOf = r.Surplus, r.SurplusOf
			t.Outdated = spansOf(r.Outdated).intersect(named.Expired).minus(unrelated)
		}
		tiers = append(tiers, t)
	}
	missed := map[string]spanSet{}
	for i, r := range rollups {
		l, t := links[r.Table], &tiers[1+i]
		// A source that expires before the raw points never freezes. There the rollup's own windows tell what has reached it.
		inherited := missed[r.Source].intersect(links[r.Source].frozen.widened(r.Grain))
		missed[r.Table] = inherited.union(mayHaveMissed(r, tiers, links)).widened(r.Grain)
		t.Unproven = missed[r.Table].intersect(t.Whole)
		t.Whole = spansOf(t.Whole).union(thinnedForGood(i, rollups, tiers).minus(l.unrelated(named, r))).minus(missed[r.Table])
		t.LacksSeries = lackingSeries(i, rollups, tiers).minus(missed[r.Table])
	}
	return tiers
}

// lackingSeries returns the widened windows of one rollup that have, of each of their series, every point that another table has.
// One that was made from widened windows may have only a part of a series, and so only its source is sure to have no more of that.
func lackingSeries(place int, rollups []Record, tiers []Tier) spanSet {
	r := rollups[place]
	var inherited, doubted spanSet
	if source := slices.IndexFunc(rollups, func(other Record) bool { return other.Table == r.Source }); source >= 0 {
		inherited = spansOf(rollups[source].Widened).widened(r.Grain)
	}
	for i, other := range tiers {
		switch {
		case i > 1+place:
			doubted = doubted.union(spansOf(other.Sole).minus(rollups[i-1].Widened))
		case i <= place && other.Table != r.Source:
			doubted = doubted.union(inherited.intersect(other.Sole))
		}
	}
	return spansOf(r.Widened).intersect(tiers[1+place].Sole).minus(doubted.widened(r.Grain))
}

// thinnedForGood returns the widened windows of one rollup whose missing points no other table can have. A wider rollup has
// lost them too where it is itself widened.
func thinnedForGood(place int, rollups []Record, tiers []Tier) spanSet {
	r := rollups[place]
	var wholeBelow, held spanSet
	for i, other := range tiers {
		if i <= place {
			wholeBelow, held = wholeBelow.union(other.Whole), held.union(other.Sole)
		} else {
			held = held.union(spansOf(other.Sole).minus(rollups[i-1].Widened))
		}
	}
	return spansOf(r.Frozen).intersect(r.Widened).minus(wholeBelow.narrowed(r.Grain)).minus(held.widened(r.Grain))
}

// mayHaveMissed returns the times at which a rollup may lack what one beside it holds, even if it is called whole. A vouch
// reaches all rollups, also one that was added after raw points had expired. That has no rows there, and only a part in its first window.
func mayHaveMissed(r Record, tiers []Tier, links map[string]link) (missed spanSet) {
	for _, other := range tiers[1:] {
		if slices.Contains(links[other.Table].tables, r.Table) { // All that it holds has come through this rollup.
			continue
		}
		missed = missed.union(spansOf(other.Sole).minus(links[r.Table].frozen).minus(tiers[0].Whole))
		if len(r.Frozen) > 0 && other.Grain < r.Grain && r.Grain%other.Grain == 0 {
			first := spanSet{points.Window(r.Frozen[0].Min, r.Grain)}
			missed = missed.union(first.intersect(other.Whole).narrowed(r.Grain).intersect(other.Sole))
		}
	}
	return missed
}

// link sums up the rollups from just above the named table up to some rollup.
type link struct {
	tables []string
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
