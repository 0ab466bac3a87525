package sim

import (
	"fmt"
	"path"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// The lasting phase asks what demandService asks only once: that changes go on being saved, and rollups
// go on landing, for as long as the faults and the load go on. The majority is imperfect too.

const (
	enduranceTime = 45 * time.Second
	// mostTerms is more new terms than it takes to try each faulty writer once.
	mostTerms = 15
	// starvedWithin is how long a starved writer may lead beside a healthy one.
	starvedWithin = 20 * time.Second
	// mostLedgerWrites bounds the writes of the ledger in a second. Each is a version on a versioned bucket.
	// Each new term after the first has a credit of its own, up to cappedLedgerWrites.
	mostLedgerWrites, ledgerCredit, cappedLedgerWrites = 6, 40, 10
)

// endures reports whether a seed has the lasting phase, which costs five times the rest of it.
func endures(seed uint64) bool { return seed%8 == 0 }

// ordeal is what a cluster endures.
type ordeal struct {
	hardship
	exiles []*Node
	// faults names what strikes single writers.
	faults []string
}

func (o ordeal) String() string {
	return strings.Join(append([]string{"the majority bears " + o.name}, o.faults...), "; ")
}

// demandEndurance begins with a cluster at rest.
func (s *scenario) demandEndurance() {
	if s.Err() != nil || len(s.writers()) < 3 {
		return
	}
	for s.offers > 0 && s.Err() == nil { // The term of such a transfer is no doing of the ordeal's.
		s.Run(2 * time.Second)
	}
	for range pick(s.Cluster, 0, 0, 2, 3) {
		s.failBriefly()
	}
	term, ledgerWrites, starts := s.View().Position().Term, s.LedgerWrites(), len(s.elections.processes)
	began := s.now // A hardship may take seconds to begin.
	o := s.beginOrdeal()
	s.tracef("scenario", "%v", o)
	seen := s.keepBusy(o.exiles, enduranceTime)

	terms, ledgerRate := s.termsSince(term, len(s.elections.processes)-starts), float64(s.LedgerWrites()-ledgerWrites)/(s.now-began).Seconds()
	var broken string
	switch {
	case seen.saveGap > leadWithin+o.listing:
		broken = "no client was told of a saved change"
	case seen.rollupGap > leadWithin+o.slack:
		broken = "a rollup was late"
	case terms > mostTerms, terms > 1 && len(o.faults) == 0:
		broken = "the lead moved too often"
	case seen.starvedLead > starvedWithin && o.name == noHardship.name:
		broken = "a starved writer led on"
	case ledgerRate > min(cappedLedgerWrites, mostLedgerWrites+ledgerCredit*float64(max(terms, 1)-1)/enduranceTime.Seconds()):
		broken = fmt.Sprintf("the ledger was written %.0f times a second", ledgerRate)
	default:
		return
	}
	s.violate(Lead, "%s (%d writers, save gap %v, rollup gap %v, %d new terms): %v",
		broken, len(s.writers()), seen.saveGap.Round(clientPause), seen.rollupGap.Round(clientPause), terms, o)
}

// termsSince counts the terms after one, up to the present. A restart may leap over many, which nobody has
// entered, so for each restart one leap counts as one term.
func (s *scenario) termsSince(term uint64, restarts int) (count uint64) {
	const leap = 1000
	stood := []uint64{s.View().Position().Term}
	for b := range s.votes.candidacies {
		if b.term > term && b.term < stood[0] {
			stood = append(stood, b.term)
		}
	}
	for _, next := range slices.Sorted(slices.Values(stood)) {
		if next-term < leap || restarts == 0 {
			count += next - term
		} else {
			count, restarts = count+1, restarts-1
		}
		term = next
	}
	return count
}

// failBriefly gives the leader, or every writer, a fault that ends. It must not be held against them.
func (s *scenario) failBriefly() {
	struck, strike := s.writers(), pick(s.Cluster, cutBucket, cutBucket, failReads, pick(s.Cluster, minorityFaults...))
	if leader := s.Leader(); leader != nil && s.chance(0.85) {
		struck = []*Node{leader}
	}
	s.note("scenario", "a fault that ends")
	onEach(struck, func(n *Node) { strike(s, n) })
	s.keepBusy(nil, s.around(3*time.Second))
	s.restoreAll()
	s.keepBusy(nil, s.around(6*time.Second))
}

func (s *scenario) beginOrdeal() (o ordeal) {
	s.note("scenario", "the faults last")
	for o.hardship = pick(s.Cluster, hardships...); o.roomy && s.Tail.Recent == 0; {
		o.hardship = pick(s.Cluster, hardships...)
	}
	if s.starved = nil; s.chance(0.75) {
		o.exiles = s.drawMinority()
	}
	majority, leader := s.healthy(o.exiles), s.Leader()
	o.begin(s, majority)

	strike := func(n *Node, f fault) {
		s.inThisEra(s.between(time.Millisecond, 3*time.Second), func() { f(s, n) })
		name := n.Name + ": " + path.Ext(runtime.FuncForPC(reflect.ValueOf(f).Pointer()).Name())[1:]
		if n == leader {
			name = "the leader " + name
		}
		o.faults = append(o.faults, name)
	}
	drawn := slices.Concat(minorityFaults, []fault{crash, crash, narrowLinks, narrowUplink, slowBucket}, pick(s.Cluster, nil, nil, flickers))
	for _, n := range o.exiles {
		for range 1 + s.dice.IntN(3) {
			strike(n, pick(s.Cluster, drawn...))
		}
	}
	if s.chance(0.4) {
		n := leader
		if !slices.Contains(majority, n) {
			n = pick(s.Cluster, majority...)
		}
		strike(n, pick(s.Cluster, handicaps...))
	}
	return o
}

// service is the worst that clients have seen.
type service struct {
	saveGap, rollupGap time.Duration
	// starvedLead is how long the starved writer has led.
	starvedLead time.Duration
}

// keepBusy sends ten changes a second through the writers that are not exiles, and keeps a rollup due.
func (s *scenario) keepBusy(exiles []*Node, d time.Duration) (seen service) {
	var point latePoint
	s.served = s.now
	for end := s.now + d; s.now < end && s.Err() == nil; s.Run(clientPause) {
		s.reviveAll(exiles...)
		through := pick(s.Cluster, s.healthy(exiles)...)
		through.Attempt(s.NewChange(), func(_ model.Position, err error) {
			if err == nil {
				s.served = s.now
			}
		})
		seen.saveGap, seen.rollupGap = max(seen.saveGap, s.now-s.served), max(seen.rollupGap, point.follow(s, through))
		if s.starved != nil && s.Leader() == s.starved {
			seen.starvedLead += clientPause
		}
	}
	return seen
}

// latePoint is the one point at a time that makes a rollup due.
type latePoint struct {
	change *Change
	sent   time.Duration
	window tableWindow
}

// follow returns how long the point's rollup has been due. It sends another once that has landed, or if it was not saved.
func (p *latePoint) follow(s *scenario, through *Node) (due time.Duration) {
	switch {
	case p.change == nil || p.change.Applied.Index == 0 && s.now-p.sent > 3*time.Second:
		closed := time.Unix(0, s.View().Clock().Now).Add(-2 * window)
		*p = latePoint{s.write(keptTable, s.trueTime().Sub(closed), 0), s.now, tableWindow{keptTable, spans.Window(closed.UnixNano(), int64(window)).Min}}
		through.Attempt(p.change, func(model.Position, error) {})
	case p.change.Applied.Index == 0:
	case s.data.landed[p.window] >= p.change.Applied.Index:
		p.change = nil
	default:
		return s.now - s.history.entries[p.change.Applied.Index-1].at
	}
	return 0
}
