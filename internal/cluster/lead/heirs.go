package lead

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// A writer is an heir once it has ranked high for heirAfter, and until heirFor after it last did. So noise in the ranks
// makes more heirs, and never has them take turns at getting ready.
const heirAfter, heirFor = time.Second, 5 * time.Minute

// One that ranks high only by the others' trouble must do so for heirByTroubleAfter. Folding strains a writer, so when cores
// are short it would only add its own folds to theirs. Meanwhile the loss of any minority still leaves an heir.
const heirByTroubleAfter = time.Minute

// spareHeirFor is how long one stays an heir that ranks low for no trouble of its own, as a former leader may.
const spareHeirFor = 10 * time.Second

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
	isAmongFirst := func(ranked []candidate) bool {
		return slices.ContainsFunc(ranked[:min(heirs, len(ranked))], func(c candidate) bool { return c.ID == o.Self.ID })
	}
	switch held, inCalm := o.Now-h.low, isAmongFirst(rankInCalm(o)); {
	case o.Leader == 0 || !isAmongFirst(p.rank(o)) && !isAmongFirst(p.rank(grownUp(*o))):
		if h.low = o.Now; o.Leader != 0 && !inCalm {
			h.until = min(h.until, o.Now+spareHeirFor)
		}
	case held >= heirByTroubleAfter, held >= heirAfter && (inCalm || p.Heir()):
		h.until = o.Now + heirFor
	}
}

// rankInCalm returns the followers in the order that would hold if none were silent, barred or short of anything.
func rankInCalm(o *Observation) (ranked []candidate) {
	for _, w := range append(slices.Clip(o.Peers), o.Self) {
		if w.ID != o.Leader && slices.Contains(o.Voters.New, w.ID) {
			ranked = append(ranked, candidate{Writer: Writer{ID: w.ID, Led: w.Led, Priority: w.Priority, Pulse: &peerpb.Pulse{Warm: w.GetWarm()}}})
		}
	}
	slices.SortFunc(ranked, byRank)
	return ranked
}

// grownUp returns what will be seen once no writer is young. One that will then rank high must get ready beforehand.
func grownUp(o Observation) *Observation {
	o.Self.Age, o.Peers = timers.FirstBar, slices.Clone(o.Peers)
	for i := range o.Peers {
		o.Peers[i].Age = timers.FirstBar
	}
	return &o
}
