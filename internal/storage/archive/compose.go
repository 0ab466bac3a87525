package archive

import (
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// Compose returns the segment for some entries that follow resume, or with nil the cursor. It adds what a writer's
// view, which has applied them, knows of them. The hash is left to the caller.
func Compose(view *state.View, after Cursor, resume *Checkpoint, entries []state.Entry) (*Segment, error) {
	s := &Segment{After: after, Resume: resume, Entries: make([]Entry, len(entries))}
	start := s.Start().Index
	verdicts, known := view.Verdicts(start+1, len(entries))
	if !known && len(entries) > 0 {
		return nil, fmt.Errorf("the state has forgotten what became of entry %d", start+1)
	}
	for i, e := range entries {
		s.Entries[i] = Entry{Entry: e, Verdict: verdicts[i]}
	}
	s.Orders = OrdersBetween(view, after.Last.Index, start+uint64(len(entries)))
	return s, nil
}

// OrdersBetween returns, oldest first, the orders that a state remembers from after one index and up to another.
func OrdersBetween(view *state.View, after, through uint64) (orders []*logpb.Order) {
	for order := range view.Jobs().Orders() {
		if order.Index <= after {
			break
		}
		if order.Index <= through {
			orders = append(orders, order)
		}
	}
	slices.Reverse(orders)
	return orders
}

// RemembersAfter reports whether a state remembers every order of its history that came after an index.
func RemembersAfter(view *state.View, index uint64) bool {
	for order := range view.Jobs().Orders() {
		if order.Index <= index {
			return true
		}
	}
	_, forgotten := view.Jobs().OrderCount()
	return forgotten == 0
}
