package lead

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// A writer is an heir once it has ranked high for heirAfter, and until heirFor after it last did. So noise in the ranks
// makes more heirs, and never has them take turns at getting ready.
const heirAfter, heirFor = time.Second, 5 * time.Minute

// One that ranks high only by the others' strain must do so for heirByStrainAfter. Folding strains a writer, so when cores
// are short it would only add its own folds to theirs.
const heirByStrainAfter = time.Minute

// heirWhileFew is how long a writer stays an heir that was one only because there were few voters.
const heirWhileFew = 3 * heirAfter

// heirship follows whether a writer is likely to lead next.
type heirship struct {
	// It was last ranked at looked, and last ranked low at low. It is an heir up to until.
	looked, low, until time.Duration
}

// Heir reports whether this writer leads or is likely to, and should keep what a leader needs to be on time.
func (p *Policy) Heir() bool { return p.now < p.heirship.until }

// judgeHeirship leaves an heir after the loss of any minority, and a second after that of the leader alone.
func (p *Policy) judgeHeirship(o *Observation) {
	h, voters := &p.heirship, len(o.Voters.New)
	heirs := max(2, (voters-1)/2)
	if voters > 0 && voters <= heirs+1 { // Each cluster is so small while its voters join, which says nothing of later.
		h.until = max(h.until, o.Now+heirWhileFew)
		return
	}
	if p.office != nil {
		h.until = o.Now + heirFor
		return
	}
	if o.Now-h.looked < timers.Clock {
		return
	}
	h.looked = o.Now
	ranksHigh := func(order func(a, b candidate) int) bool {
		return slices.ContainsFunc([]*Observation{o, grownUp(*o)}, func(o *Observation) bool {
			ranked := slices.SortedFunc(slices.Values(p.rank(o)), order)
			return slices.ContainsFunc(ranked[:min(heirs, len(ranked))], func(c candidate) bool { return c.ID == o.Self.ID })
		})
	}
	switch held := o.Now - h.low; {
	case o.Leader == 0 || !ranksHigh(byRank):
		h.low = o.Now
	case held >= heirByStrainAfter, held >= heirAfter && ranksHigh(byRankUnstrained):
		h.until = o.Now + heirFor
	}
}

// byRankUnstrained is the order that would hold if no writer were short of anything.
func byRankUnstrained(a, b candidate) int {
	a.health, a.shared, a.lagging = roster.Health{}, roster.Health{}, false
	b.health, b.shared, b.lagging = roster.Health{}, roster.Health{}, false
	return byRank(a, b)
}

// grownUp returns what will be seen once no writer is young. One that will then rank high must get ready beforehand.
func grownUp(o Observation) *Observation {
	o.Self.Age, o.Peers = timers.FirstBar, slices.Clone(o.Peers)
	for i := range o.Peers {
		o.Peers[i].Age = timers.FirstBar
	}
	return &o
}
