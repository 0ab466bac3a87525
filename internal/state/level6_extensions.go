package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
)

const (
	// failedUndoExtension is an operator's time to mend what has made an undo fail.
	failedUndoExtension = 24 * time.Hour
	// longestExtension bounds how long one wrong setting of the clocks can put off all deletion.
	longestExtension = 7 * 24 * time.Hour
)

// extension lets an order be undone beyond its grace. It counts down as a grace does.
type extension struct {
	order uint64
	left  time.Duration
}

// extensions is sorted by order, and is shared with views.
type extensions []extension

func (e extensions) find(order uint64) (int, bool) {
	return slices.BinarySearchFunc(e, order, func(x extension, order uint64) int { return cmp.Compare(x.order, order) })
}

// leftTo returns zero for an order that has none.
func (e extensions) leftTo(order uint64) time.Duration {
	if i, found := e.find(order); found {
		return e[i].left
	}
	return 0
}

// anyBefore reports whether an earlier order has one.
func (e extensions) anyBefore(order uint64) bool { return len(e) > 0 && e[0].order < order }

// with never shortens one.
func (e extensions) with(more []extension) extensions {
	all := slices.Concat(e, more)
	slices.SortFunc(all, func(a, b extension) int { return cmp.Or(cmp.Compare(a.order, b.order), cmp.Compare(b.left, a.left)) })
	return slices.CompactFunc(all, func(a, b extension) bool { return a.order == b.order })
}

func (e extensions) after(elapsed time.Duration) (next extensions) {
	for _, x := range e {
		if x.left > elapsed {
			next = append(next, extension{x.order, x.left - elapsed})
		}
	}
	return next
}

// countDownExtensions ends them all early if the tombstones are running out of room, since no file could then be removed.
func (s *State) countDownExtensions(elapsed time.Duration) {
	s.extensions = s.extensions.after(elapsed)
	if s.jobs.Garbage().IsNearlyFull() {
		s.extensions = nil
	}
}

// extend gives each order that can still be undone the extension that a function returns for it, if that is positive.
// Once a deadline has passed, nothing may bring it back, since its objects may be gone.
func (s *State) extend(by func(*logpb.Order) time.Duration) {
	var more []extension
	for order := range s.View().undoable() {
		if left := by(order); left > 0 {
			more = append(more, extension{order.Index, left})
		}
	}
	s.extensions = s.extensions.with(more)
}

func (s *State) extendAfterFailedUndo(orders []uint64) {
	s.extend(func(order *logpb.Order) time.Duration {
		if slices.Contains(orders, order.Index) {
			return failedUndoExtension
		}
		return 0
	})
}

// extendBeforeSetBack keeps the deadlines that the clocks have given, when they are about to go back to a time.
func (s *State) extendBeforeSetBack(wall int64) {
	wall = max(wall, s.clock.Now)
	if wall >= s.clock.Wall || s.clock.Lag() <= longestLead {
		return
	}
	s.extend(func(order *logpb.Order) time.Duration {
		if time.Duration(order.At-wall) > longestExtension {
			return 0
		}
		return time.Duration(spans.Plus(order.At, int64(graceOf(order, s.settings))) - wall)
	})
}

func (e extensions) proto() (p []*logpb.Extension) {
	for _, x := range e {
		p = append(p, &logpb.Extension{Order: x.order, Left: int64(x.left)})
	}
	return p
}

func extensionsFromProto(p []*logpb.Extension) (e extensions) {
	for _, x := range p {
		e = append(e, extension{x.GetOrder(), time.Duration(x.GetLeft())})
	}
	return e
}
