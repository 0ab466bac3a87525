package state

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/spans"
)

// Standing says whether a running cluster can take an order back.
type Standing struct {
	// UndoneAt is the index of the undo that has, or zero.
	UndoneAt uint64
	// Until is the time up to which every object and checkpoint that an undo needs will last. It is zero if that time
	// has passed, or if the order is not of a kind that can be undone.
	Until int64
}

// Standings yields the orders that a view remembers, newest first.
func (v *View) Standings() iter.Seq2[*logpb.Order, Standing] {
	return func(yield func(*logpb.Order, Standing) bool) {
		undoneAt := map[uint64]uint64{}
		for order := range v.jobs.Orders() {
			for _, index := range order.GetUndo().GetLeftOut() {
				undoneAt[index] = order.Index
			}
			standing := Standing{UndoneAt: undoneAt[order.Index]}
			if standing.UndoneAt == 0 && order.Index > max(v.roster.ArchivedAfter(), v.jobs.Forked()) && IsUndoable(order) {
				standing.Until = v.graceEnd(order)
			}
			if !yield(order, standing) {
				return
			}
		}
	}
}

// IsUndoable reports whether an order is of a kind that a running cluster can take back. It is false of nil.
func IsUndoable(order *logpb.Order) bool {
	switch order.GetAction().(type) {
	case *logpb.Order_Delete, *logpb.Order_Drop, *logpb.Order_Reopen, *logpb.Order_Set, *logpb.Order_Clear, *logpb.Order_Pause, *logpb.Order_Resume:
		return true
	}
	return false
}

// PrecedesConversion reports whether an order was given below level 6. Its standing is as those levels had it, but no
// undo of it is offered or begun.
func PrecedesConversion(order *logpb.Order) bool { return order.Stamp == 0 }

// undoable yields the orders that can still be undone, newest first.
func (v *View) undoable() iter.Seq[*logpb.Order] {
	return func(yield func(*logpb.Order) bool) {
		for order, standing := range v.Standings() {
			if v.allLapsedThrough(order) || standing.Until != 0 && !yield(order) {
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

// An order's deadline goes by the writers' clocks. If those were over leastLead ahead of destructive time, they may have been
// fast, and the deadline lies beyond the grace. It is kept all the same, for up to longestLead more. If they are then set
// back, which shows that they were fast, the order gets an extension.
const leastLead, longestLead = 3 * time.Second, time.Hour

// PromisedSince returns a stamp from which tombstones must wait for a deadline beyond the grace, or the end of time.
func (v *View) PromisedSince() int64 {
	since := int64(math.MaxInt64)
	for order := range v.undoable() {
		if order.Stamp != 0 && order.At > spans.Plus(order.Stamp, int64(leastLead)) || v.extensions.leftTo(order.Index) > 0 {
			since = order.Stamp
		}
	}
	return since
}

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

// OldestUndoable returns the index of the oldest order that can still be undone, or zero.
func (v *View) OldestUndoable() (index uint64) {
	for order := range v.undoable() {
		index = order.Index
	}
	return index
}

// UndoNeedsOldCheckpoints reports whether an order that can still be undone was given between another and the undo of that
// one. Its redo must begin before both, and so from a checkpoint whose own grace ends too early.
func (v *View) UndoNeedsOldCheckpoints() bool {
	var undone []uint64
	for order, standing := range v.Standings() {
		if v.allLapsedThrough(order) {
			break
		}
		undone = append(undone, order.GetUndo().GetLeftOut()...)
		if standing.Until != 0 && len(undone) > 0 && slices.Min(undone) < order.Index {
			return true
		}
	}
	return false
}
