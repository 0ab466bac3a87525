package state

import (
	"iter"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
)

// At level 6 an order could be undone for as long as the objects that it had freed were kept. The entries of that level
// extend such deadlines, so they are still worked out.

// undoable yields, newest first, the orders that are within theirs.
func (v *View) undoable() iter.Seq[*logpb.Order] {
	return func(yield func(*logpb.Order) bool) {
		for order, undoneAt := range v.jobs.History() {
			stands := undoneAt == 0 && order.Index > max(v.roster.ArchivedAfter(), v.jobs.Forked()) && tables.IsUndoable(order)
			if v.allLapsedThrough(order) || stands && v.graceEnd(order) != 0 && !yield(order) {
				return
			}
		}
	}
}

// allLapsedThrough reports whether the deadline of an order has passed, and that of every earlier one.
func (v *View) allLapsedThrough(order *logpb.Order) bool {
	mayLead := order.Stamp != 0 && v.clock.Now < spans.Plus(order.Stamp, int64(v.Settings().Grace+longestLead))
	return v.graceEnd(order) == 0 && !mayLead && !v.extensions.anyBefore(order.Index)
}

// An order's deadline goes by the writers' clocks. If those were ahead of destructive time, the deadline lies beyond the grace. It is
// kept all the same, for up to longestLead more. If they are then set back, which shows that they were fast, the order gets an extension.
const longestLead = time.Hour

// graceOf returns the shorter one, since a longer grace brings back nothing that the earlier one let go.
func graceOf(order *logpb.Order, settings roster.Settings) time.Duration {
	return min(time.Duration(order.Grace), settings.Grace)
}

// graceEnd returns a time until which no object is collected that was buried after an order. It is zero once that has passed.
func (v *View) graceEnd(order *logpb.Order) int64 {
	end := v.plainGraceEnd(order)
	if left := v.extensions.leftTo(order.Index); left > 0 {
		end = max(end, spans.Plus(v.clock.Wall, int64(left)))
	}
	return end
}

// plainGraceEnd is graceEnd without any extension.
func (v *View) plainGraceEnd(order *logpb.Order) int64 {
	grace := graceOf(order, v.Settings())
	promised := spans.Plus(order.At, int64(grace))
	if order.Stamp == 0 {
		if v.clock.Wall < promised {
			return promised
		}
		return 0
	}
	left := min(order.Grace, int64(v.graces.leftTo(order.Stamp, v.clock))) // The grace may have stood still.
	kept := spans.Plus(order.Stamp, int64(grace+longestLead)) - v.clock.Now
	switch {
	case v.clock.Wall < promised && kept > 0 && left <= int64(grace): // A shorter setting does not cut a countdown.
		return min(promised, spans.Plus(v.clock.Wall, max(kept, left)))
	case left > 0:
		return spans.Plus(v.clock.Wall, left)
	}
	return 0
}
