package lead

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// candidate is a voter that is there, willing to lead, and hears enough others to save a change.
type candidate struct {
	Writer
	health roster.Health
	barred harm
	// lagging is set if it would keep changes waiting after a handover, or be refused votes in an election.
	lagging bool
	// outdid is set if it has passed a trial of maintenance that its leader could not match.
	outdid bool
}

func (c candidate) trip() time.Duration {
	return min(time.Duration(c.GetRoundTrip()), timers.MaxRoundTrip)
}

func (w Writer) leaderless() bool { return w.Present && w.GetLeader() == 0 }

// rank returns the candidates, best first. A leader can hand over only to its own followers.
//
// Those that are barred come last. Then comes the cost, in which lagging counts as much as being sick. It
// is coarse so that noise does not change the order, on which the writers must agree without talking.
// Among those that are not sick, the operator's priority comes before the cost. Last, the one that has not led for longest goes first.
func (p *Policy) rank(o *Observation) (ranked []candidate) {
	leading, newest := p.office != nil, o.Self.GetLast().Model()
	for _, w := range append(slices.Clip(o.Peers), o.Self) {
		able := w.Live && !w.GetOutnumbered() && slices.Contains(o.Voters.New, w.ID) && (!leading || w.GetLeader() == o.Self.ID)
		if w.GetEligible() && w.ID != o.Leader && (able || w.ID == o.Self.ID) {
			ranked = append(ranked, candidate{Writer: w, health: w.GetHealth().Model(), barred: harm(w.GetBarred())})
			if w.leaderless() { // The others' logs are still growing.
				newest = trust.Newest(newest, w.GetLast().Model())
			}
		}
	}
	for i, c := range ranked {
		ranked[i].lagging = leading && !c.Current || !leading && c.leaderless() && trust.Newer(newest, c.GetLast().Model())
	}
	slices.SortFunc(ranked, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.barred, b.barred), cmp.Compare(b.favour(), a.favour()), cmp.Compare(a.cost(), b.cost()), cmp.Compare(a.Led, b.Led), cmp.Compare(a.ID, b.ID))
	})
	return ranked
}

// favour is the priority of a candidate that is neither sick nor lagging, and otherwise below any.
func (c candidate) favour() int64 {
	if c.lagging || c.health.Sick() {
		return -1
	}
	return int64(c.Priority)
}

// spotless reports whether nothing is known against a candidate, so that a preference alone may give it the lead.
func (c candidate) spotless() bool {
	return c.cost() == 0 && c.barred == slowService && c.GetFailures() == 0 && !c.GetBucketInDoubt() && !c.GetDiskInDoubt()
}

func (c candidate) cost() float64 {
	strain := min(c.health.Strain(), maxPeak)
	if c.lagging {
		strain++
	}
	return math.Floor(4 * strain)
}

func allStarved(candidates []candidate) bool {
	return len(candidates) > 0 && !slices.ContainsFunc(candidates, func(c candidate) bool { return c.health.CPU < 1 })
}
