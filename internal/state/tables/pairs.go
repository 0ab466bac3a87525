package tables

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// pair is an order that can be undone, and a later one on a table that rollups join to one of its own.
type pair struct {
	*View
	guard, later *logpb.Revocable
	// reaches is what the later one does to each table.
	reaches []Reach
}

// kindOther is that of an order which cannot be undone, such as a vouch or a stripe.
const kindOther = logpb.Revocable_KIND_UNSPECIFIED

// outcomes says, for the kind of a later order, when that stands in the way of undoing a guard.
type outcomes map[logpb.Revocable_Kind]func(pair) bool

// Each sort of guard has its outcomes.
var (
	afterRetention = outcomes{
		kindRetention: pair.sameTable, kindDrop: pair.sameTable, kindReopen: pair.reopensExpired,
		kindDelete: never, kindRollup: never, kindOther: never,
	}
	afterNewRollup = outcomes{
		kindRetention: pair.onTarget, kindDelete: pair.onTarget, kindReopen: pair.onTarget,
		kindRollup: either(pair.sameTarget, pair.onTarget), kindDrop: pair.onOwnTables, kindOther: never,
	}
	afterChangedRollup = outcomes{
		kindRollup: pair.sameTarget, kindDrop: either(pair.onOwnTables, pair.marksOtherwise),
		kindDelete: pair.marksOtherwise, kindReopen: pair.marksOtherwise, kindOther: pair.marksOtherwise, kindRetention: never,
	}
	// Most deletes then reach the rollup all the same, and so are no obstacle: see dropped.go.
	afterDroppedRollup = outcomes{
		kindRetention: pair.sameTable, kindRollup: either(pair.sameTable, pair.refillsOwnTable), kindDrop: pair.dropsOwnChain,
		kindDelete: always, kindReopen: always, kindOther: pair.marksAny,
	}
	// That is the drop of a raw table, a reopen, or a delete that has kept or widened a window.
	afterMarks = outcomes{
		kindRetention: pair.retainsDropped, kindRollup: pair.beginsRollup, kindDelete: either(pair.marksSame, pair.remakesReopened),
		kindDrop: pair.marksSame, kindReopen: pair.marksSame, kindOther: pair.marksSame,
	}
	afterPatterns = outcomes{
		kindRetention: always, kindRollup: always, kindDelete: always, kindDrop: always, kindReopen: always, kindOther: pair.marksAny,
	}
)

func outcomesAfter(guard *logpb.Revocable) outcomes {
	switch {
	case guard.Kind == kindRetention:
		return afterRetention
	case guard.Kind == kindRollup && guard.Policy == nil:
		return afterNewRollup
	case guard.Kind == kindRollup:
		return afterChangedRollup
	case dropsRollup(guard):
		return afterDroppedRollup
	case guard.Kind == kindDrop, guard.Kind == kindReopen, guard.Kind == kindDelete:
		return afterMarks
	case guard.Kind == kindPatterns:
		return afterPatterns
	}
	return nil
}

// obstructs is true of a pair that has no stated outcome, so that no undo passes what nobody has thought of.
func (p pair) obstructs() bool {
	outcome, stated := outcomesAfter(p.guard)[p.later.Kind]
	return !stated || outcome(p)
}

func always(pair) bool { return true }
func never(pair) bool  { return false }

func either(a, b func(pair) bool) func(pair) bool {
	return func(p pair) bool { return a(p) || b(p) }
}

func (p pair) sameTable() bool   { return p.later.Table == p.guard.Table }
func (p pair) sameTarget() bool  { return p.later.Into == p.guard.Into }
func (p pair) onTarget() bool    { return p.later.Table == p.guard.Into }
func (p pair) onOwnTables() bool { return slices.Contains(p.guard.Tables, p.later.Table) }
func (p pair) marksAny() bool    { return len(p.later.Spans) > 0 }

// reopensExpired holds of a reopen that would have been refused, for a table that keeps nothing there.
func (p pair) reopensExpired() bool {
	return p.later.Spans[0].MinTime < cutoffAt(keepOf(p.guard.Policy), spans.Plus(p.guard.At, p.guard.Window))
}

// marksOtherwise holds if the guard has cleared its rollup or set it again, since a cleared one has other rules for marks.
func (p pair) marksOtherwise() bool {
	r := p.Table(p.guard.Into).Rollup
	return r != nil && r.Cleared != p.guard.Cleared && p.marksAny()
}

func (p pair) refillsOwnTable() bool {
	return p.later.Policy == nil && slices.Contains(p.guard.Tables, p.later.Into)
}

func (p pair) dropsOwnChain() bool {
	return slices.Contains([]string{p.guard.Table, beforeOf(p.guard, p.guard.Table).Rollup.Source, p.guard.Tables[0]}, p.later.Table)
}

func (p pair) marksSame() bool {
	return slices.ContainsFunc(p.later.Spans, func(span *logpb.Span) bool { return marks(p.guard, spans.Of(span)) })
}

// beginsRollup holds of one that has begun with what the guard had left.
func (p pair) beginsRollup() bool { return p.later.Policy == nil || p.later.Cleared }

func (p pair) retainsDropped() bool { return p.guard.Kind == kindDrop && p.sameTable() }

func (p pair) remakesReopened() bool {
	isMarked := func(span model.Span) bool { return marks(p.guard, span) }
	return p.guard.Kind == kindReopen && slices.ContainsFunc(p.reaches, func(reach Reach) bool { return slices.ContainsFunc(reach.Remade, isMarked) })
}
