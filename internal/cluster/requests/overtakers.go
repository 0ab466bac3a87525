package requests

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/tables"
)

// maxOvertakers is far more than come between the making of a change and its arrival.
const maxOvertakers = 1024

// Overtakers holds every order of the log after some index that may overtake a change.
type Overtakers struct {
	after  uint64
	orders []tables.Overtaker
	// indexes has for each order the end of its batch.
	indexes []uint64
}

// OvertakersAfter begins at the end of a log.
func OvertakersAfter(index uint64) Overtakers { return Overtakers{after: index} }

// OvertakersAmong returns those of some requests.
func OvertakersAmong(requests []*Request) (orders []tables.Overtaker) {
	for _, r := range requests {
		if r.Overtaker != nil {
			orders = append(orders, *r.Overtaker)
		}
	}
	return orders
}

// Note takes a batch that has been appended, up to an index.
func (o *Overtakers) Note(index uint64, batch []*Request) {
	for _, order := range OvertakersAmong(batch) {
		o.orders, o.indexes = append(o.orders, order), append(o.indexes, index)
	}
	if excess := len(o.orders) - maxOvertakers; excess > 0 {
		o.after, o.orders, o.indexes = o.indexes[excess-1], o.orders[excess:], o.indexes[excess:]
	}
}

// Overtake reports whether one of them, or of those that wait, may take rows of a request that was made before it. The view
// tells which tables belong together. It may be older than the request, and then all that it lacks counts as later.
func (o *Overtakers) Overtake(r *Request, waiting []tables.Overtaker, view *state.View) bool {
	asOf := min(r.Op.GetAsOf(), view.Position().Index)
	first, _ := slices.BinarySearch(o.indexes, asOf+1)
	return asOf < o.after || view.Overtakes(slices.Concat(o.orders[first:], waiting), r.Op.GetCommand())
}
