package state

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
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

// An order's deadline goes by the writers' clocks. If those were over leastLead ahead of destructive time, they may have been
// fast, and the deadline lies beyond the grace. It is kept all the same, for up to longestLead more.
const leastLead, longestLead = 3 * time.Second, time.Hour

// PromisedSince returns a stamp from which tombstones must wait for such a deadline, or the end of time.
func (v *View) PromisedSince() int64 {
	since := int64(math.MaxInt64)
	for order, standing := range v.Standings() {
		if v.clock.Now >= spans.Plus(order.Stamp, int64(v.Settings().Grace+longestLead)) {
			break
		}
		if standing.Until != 0 && order.At > spans.Plus(order.Stamp, int64(leastLead)) {
			since = order.Stamp
		}
	}
	return since
}

// graceEnd returns a time until which no object is due that was buried after an order. It is zero once that has passed.
func (v *View) graceEnd(order *logpb.Order) int64 {
	// A longer grace brings back nothing that the earlier one let go.
	grace := min(time.Duration(order.Grace), v.Settings().Grace)
	promised := spans.Plus(order.At, int64(grace))
	lapsed := order.Stamp != 0 && v.clock.Now >= spans.Plus(order.Stamp, int64(grace+longestLead))
	if v.clock.Wall < promised && !lapsed {
		return promised
	}
	left := min(grace, v.graces.leftTo(order.Stamp, v.clock)) // The grace may have stood still.
	if order.Stamp == 0 || left == 0 {
		return 0
	}
	return spans.Plus(v.clock.Wall, int64(left))
}

// OldestUndoable returns the index of the oldest order that can still be undone, or zero.
func (v *View) OldestUndoable() (index uint64) {
	for order, standing := range v.Standings() {
		if standing.Until != 0 {
			index = order.Index
		} else if v.graceEnd(order) == 0 {
			break
		}
	}
	return index
}

// UndoNeedsOldCheckpoints reports whether an order that can still be undone was given between another and the undo of that
// one. Its redo must begin before both, and so from a checkpoint whose own grace ends too early.
func (v *View) UndoNeedsOldCheckpoints() bool {
	var undone []uint64
	for order, standing := range v.Standings() {
		if v.graceEnd(order) == 0 {
			break
		}
		undone = append(undone, order.GetUndo().GetLeftOut()...)
		if standing.Until != 0 && len(undone) > 0 && slices.Min(undone) < order.Index {
			return true
		}
	}
	return false
}
