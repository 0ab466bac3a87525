package lead

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// candidate is a voter that is there, willing to lead, and hears enough others to save a change.
type candidate struct {
	Writer
	// shared is the part of each strain that no writer is without, and that so tells none from another.
	health, shared roster.Health
	barred         harm
	// lagging is set if it would keep changes waiting after a handover, or be refused votes in an election.
	lagging bool
	// further is set if it reaches further than the leader does.
	further bool
}

func (w Writer) trip() time.Duration {
	return min(time.Duration(w.GetRoundTrip()), timers.MaxRoundTrip)
}

func (w Writer) leaderless() bool { return w.Present && w.GetLeader() == 0 }

// rank returns the candidates, best first. A leader can hand over only to its own followers.
//
// Those that are barred come last, and in an election so do the young. Then comes the cost, in which lagging counts as much as being sick,
// and having no running sums nearly so. It is coarse so that noise does not change the order, on which the writers must agree without talking.
// Among those that are not sick, the operator's priority comes before the cost. Last, the one that has not led for longest goes first.
func (p *Policy) rank(o *Observation) (ranked []candidate) {
	leading, newest := p.office != nil, o.Self.GetLast().Model()
	for _, w := range append(slices.Clip(o.Peers), o.Self) {
		able := w.Live && !w.GetOutnumbered() && slices.Contains(o.Voters.New, w.ID) && (!leading || w.GetLeader() == o.Self.ID)
		if w.GetEligible() && w.ID != o.Leader && (able || w.ID == o.Self.ID) {
			ranked = append(ranked, candidate{Writer: w, health: w.GetHealth().Model(), barred: harm(w.GetBarred()), further: o.reachesFurther(w)})
			if w.leaderless() { // The others' logs are still growing.
				newest = trust.Newest(newest, w.GetLast().Model())
			}
		}
	}
	// Each change waits for the middle disk, so a quicker one gains nothing.
	usualDisk := disk.median(o)
	shared := o.Self.GetHealth().Model()
	for _, c := range ranked {
		shared = combine(shared, c.health, math.Min)
	}
	shared.Disk = usualDisk
	for i, c := range ranked {
		ranked[i].health.Disk, ranked[i].shared = max(c.health.Disk, usualDisk), shared
		if !leading && c.young(o) {
			ranked[i].barred = max(c.barred, noMaintenance)
		}
		if o.aloneFull(c.Writer) {
			ranked[i].barred = noSaves
		}
		ranked[i].lagging = leading && !c.Current || !leading && c.leaderless() && trust.Newer(newest, c.GetLast().Model())
	}
	slices.SortFunc(ranked, byRank)
	return ranked
}

func byRank(a, b candidate) int {
	cost := cmp.Compare(a.cost()+a.coldness(), b.cost()+b.coldness())
	return cmp.Or(cmp.Compare(a.barred, b.barred), cmp.Compare(b.favour(), a.favour()), cost, cmp.Compare(a.Led, b.Led), cmp.Compare(a.ID, b.ID))
}

// coldness is the cost of having to read the open windows first. It is just short of that of being sick.
func (c candidate) coldness() float64 {
	if c.GetWarm() {
		return 0
	}
	return 3
}

// aloneFull reports whether a writer would refuse every new file as the leader, though a majority has room for them.
func (o *Observation) aloneFull(w Writer) bool {
	return w.GetFull() && o.Voters.Quorum(func(id uint64) bool {
		return id == o.Self.ID && !o.Self.GetFull() || slices.ContainsFunc(o.Peers, func(p Writer) bool { return p.ID == id && p.Live && !p.GetFull() })
	})
}

// median is the middle one of the voters' strains. It takes the silent to have none.
func (s strain) median(o *Observation) float64 {
	strains := append(make([]float64, len(o.Peers), len(o.Peers)+1), s.of(o.Self.GetHealth().Model()))
	for i, w := range o.Peers {
		if w.Present {
			strains[i] = s.of(w.GetHealth().Model())
		}
	}
	slices.Sort(strains)
	return strains[len(o.Peers)/2]
}

// young reports whether a writer has just started, and others have not. It may be about to crash again.
func (w Writer) young(o *Observation) bool {
	older := func(v Writer) bool { return v.Present && v.Age > w.Age+timers.Rest }
	return w.Age < timers.FirstBar && (older(o.Self) || slices.ContainsFunc(o.Peers, older))
}

// favour is the priority of a candidate that is neither sick nor lagging, and otherwise below any.
func (c candidate) favour() int64 {
	if c.lagging || c.health.Sick() {
		return -1
	}
	return int64(c.Priority)
}

// favourite returns the candidate of the highest priority above the leader's that is healthy, or fares no worse than
// the leader, which has held its place for so long. It must wait twice as long for each of its own failures, and for each
// lost term but the first. So one that comes and goes, or that leading makes sick, costs little.
func favourite(o *Observation, r results, ranked []candidate, held time.Duration) (best candidate, found bool) {
	best.Priority = o.Self.Priority
	for _, c := range ranked {
		if c.Priority <= best.Priority || held < timers.FirstBar<<min(int(c.GetFailures())+max(c.Losses-1, 0), 6) {
			continue
		}
		own := candidate{Writer: o.Self, health: o.Self.GetHealth().Model(), shared: c.shared}
		able := !c.lagging && c.barred == slowService && !c.GetDiskInDoubt() && (!c.GetBucketInDoubt() || r.Bucket >= 1)
		if able && c.cost() <= max(1, own.cost()) && !c.worse(r, 1) {
			best, found = c, true
		}
	}
	return best, found
}

func (c candidate) cost() float64 {
	own := combine(c.health, c.shared, func(strain, shared float64) float64 { return strain - shared })
	strain := min(max(own.Strain(), ratio(c.trip(), timers.MaxRoundTrip)), maxPeak)
	if c.lagging {
		strain++
	}
	return math.Floor(4 * strain)
}

func allStarved(candidates []candidate) bool {
	return len(candidates) > 0 && !slices.ContainsFunc(candidates, func(c candidate) bool { return c.health.CPU < 1 })
}

// LostTerms counts the latest terms of a writer that it has lost by a crash or a silence. The count goes back to one that it
// gave up when asked, or held for timers.Forgotten. It goes by the log's record, since such a writer may never learn why it lost.
func LostTerms(terms []roster.Term, name string) (lost int) {
	for i := len(terms) - 2; i >= 0; i-- {
		term, next := terms[i], terms[i+1]
		switch {
		case term.Leader != name:
		case next.Since.Sub(term.Since) >= timers.Forgotten, next.Reason == ReasonTransfer, next.Reason == ReasonShutdown:
			return lost
		case next.Reason == ReasonCrash, next.Reason == ReasonSilence:
			lost++
		}
	}
	return lost
}
