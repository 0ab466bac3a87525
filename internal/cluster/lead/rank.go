package lead

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// Candidate is a voter that is there and willing to lead.
type Candidate struct {
	ID     uint64
	Health roster.Health
	// Lagging is set if it lacks entries that another candidate has.
	Lagging bool
	// Connected is set if it hears a majority whose disks work.
	Connected bool
	// Maintains is set if it has passed a trial of the maintenance that its leader fails at.
	Maintains bool
}

// Rank sorts the candidates, best first. Lagging counts as much as being sick. The cost is coarse so
// that noise does not change the order, on which the writers must agree without talking.
func Rank(candidates []Candidate) {
	cost := func(c Candidate) float64 {
		strain := min(c.Health.Strain(), maxPeak)
		if c.Lagging {
			strain++
		}
		return math.Floor(4 * strain)
	}
	slices.SortFunc(candidates, func(a, b Candidate) int { return cmp.Or(cmp.Compare(cost(a), cost(b)), cmp.Compare(a.ID, b.ID)) })
}
