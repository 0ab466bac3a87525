package lead

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// Candidate is a voter that is there, willing to lead, and hears enough others to save a change.
type Candidate struct {
	ID     uint64
	Health roster.Health
	Doubts Doubts
	// Led is the last term that it led, or zero.
	Led uint64
	// Lagging is set if it lacks entries that another candidate has.
	Lagging bool
	// Crossing is how long its padding took to reach a majority, or zero if it has sent none.
	Crossing time.Duration
	// Maintains is set if it has passed a trial of the maintenance that its leader fails at.
	Maintains bool
}

// Rank sorts the candidates, best first. Lagging counts as much as being sick. The cost is coarse so
// that noise does not change the order, on which the writers must agree without talking.
// Among equals, the one that has not led for longest goes first. Otherwise two writers with faults that
// only a leader shows would pass the lead between them for ever.
func Rank(candidates []Candidate) {
	cost := func(c Candidate) float64 {
		strain := min(c.Health.Strain(), maxPeak)
		if c.Lagging {
			strain++
		}
		return math.Floor(4 * strain)
	}
	slices.SortFunc(candidates, func(a, b Candidate) int {
		return cmp.Or(cmp.Compare(cost(a), cost(b)), cmp.Compare(a.Led, b.Led), cmp.Compare(a.ID, b.ID))
	})
}
