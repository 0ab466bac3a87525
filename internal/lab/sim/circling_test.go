package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// These scripts give every writer a burden that no change of leader would lift. Each new leader starts cold.

// inSeeds plays a script on five writers that have a rollup. Only the first seed is among the quick tests.
func inSeeds(t *testing.T, seeds uint64, play func(s *Script, chores *scenario)) {
	InSeeds(t, seeds, func(t *testing.T, seed uint64) {
		s := Start(t, Config{Writers: 5, Seed: seed})
		play(s, s.withPolicies())
	})
}

// demandTerms fails if more than so many terms have begun after the given one.
func (s *Script) demandTerms(after uint64, most int) {
	s.t.Helper()
	err := s.termsBeyond(after, most)
	if err != nil {
		s.t.Error(err)
	}
}

func (s *Script) termsBeyond(after uint64, most int) error {
	var reasons []string
	for _, term := range s.View().Roster().Terms {
		if term.Term > after {
			reasons = append(reasons, term.Reason)
		}
	}
	if len(reasons) > most {
		return fmt.Errorf("%d terms began, and not %d: %q", len(reasons), most, reasons)
	}
	return nil
}

// bearOnset lets pauses of up to 350 ms begin, and returns the last term. The first cannot be told from a freeze. Each
// that costs a term at least doubles the wait, which begins at 40 ms.
func (s *Script) bearOnset(chores *scenario, onset time.Duration) uint64 {
	s.t.Helper()
	term := s.LastTerm().Term
	chores.keepBusy(nil, onset)
	s.demandTerms(term, 3)
	return s.LastTerm().Term
}

// Maintenance holds up the loop of whichever writer leads, for as long as was measured on two cores.
func TestThreeFaultsCostThreeLeadersWhileMaintenanceFillsTheCores(t *testing.T) {
	need.Long(t)
	for name, crowding := range map[string]float64{"alone": 0, "beside other programs": 0.4} {
		t.Run(name, func(t *testing.T) {
			inSeeds(t, 8, func(s *Script, chores *scenario) {
				chores.onAll(func(n *Node) {
					n.Computing, n.Slices, n.Crowding = 800*time.Millisecond, 350*time.Millisecond, crowding
				})
				term := s.bearOnset(chores, 12*time.Second)
				for range 3 {
					s.Leader().Crash()
					chores.keepBusy(nil, 12*time.Second)
				}
				s.demandTerms(term, 3)
			})
		})
	}
}

func TestDisksAndLinksThatSlowTogetherMoveNothing(t *testing.T) {
	need.Long(t)
	inSeeds(t, 24, func(s *Script, chores *scenario) {
		term, delay := s.LastTerm().Term, s.Delay
		chores.keepBusy(nil, s.around(time.Second))
		sync := s.between(100*time.Millisecond, 2500*time.Millisecond)
		chores.onAll(func(n *Node) { n.Sync = sync })
		s.Delay = s.between(20*time.Millisecond, 600*time.Millisecond)
		chores.keepBusy(nil, 10*time.Second)
		if sync <= 1500*time.Millisecond { // A longer sync that outlasts the fault cannot be told from a disk that hangs.
			chores.onAll(func(n *Node) { n.Sync = time.Millisecond })
			s.Delay = delay
		}
		chores.keepBusy(nil, 5*time.Second)
		s.demandTerms(term, 0)
	})
}

func TestAStarvedHostSoonCostsNoTerm(t *testing.T) {
	need.Long(t)
	inSeeds(t, 8, func(s *Script, chores *scenario) { s.starveTheHost(chores) })
}

// starveTheHost has all writers wait for the cores of one host, each at its own moments.
// It reports whether that cost more than three terms at the onset, or any in the minute after it.
func (s *Script) starveTheHost(chores *scenario) bool {
	// The followers learn how long a pause was only as its leader wakes. That is too late for a successor which is paused first.
	allowed := 3
	chores.onAll(func(n *Node) {
		var wait func()
		wait = func() {
			if n == s.Leader() && len(s.Select(func(w *Node) bool { return w.Status().Leading })) > 1 {
				allowed = 4
			}
			n.Pause()
			pause := s.between(20*time.Millisecond, 250*time.Millisecond)
			s.After(pause, n.Resume)
			s.After(pause+s.between(100*time.Millisecond, 500*time.Millisecond), wait)
		}
		s.After(s.around(100*time.Millisecond), wait)
	})
	before := s.LastTerm().Term
	chores.keepBusy(nil, 2*time.Second)
	afterOnset := s.LastTerm().Term
	chores.keepBusy(nil, time.Minute)
	s.demandTerms(before, allowed)
	s.demandTerms(afterOnset, 1)
	return s.termsBeyond(before, 3) != nil || s.termsBeyond(afterOnset, 0) != nil
}

// A quarter of the keys time out, for every writer alike. Each writer has keys of its own, and each job needs several.
// A follower may get through a job by luck at which the leader keeps failing, and then has its turn. Nothing else moves the lead.
func TestOneAilingMachineOfTheBucketCostsOneRoundAtMost(t *testing.T) {
	need.Long(t)
	inSeeds(t, 12, func(s *Script, chores *scenario) {
		term := s.LastTerm().Term
		s.Manners = Manners{Ailing: 0.25, Placement: s.dice.Int()}
		chores.keepBusy(nil, 30*time.Second)
		s.demandTerms(term, min(s.Reached["giving a follower its turn"], len(s.Nodes)-1))
	})
}

// A follower may get through for a while by luck, while the leader does not.
func TestABucketThatFailsMostRequestsOfAllMovesNothing(t *testing.T) {
	need.Long(t)
	t.Parallel()
	for name, strike := range map[string]func(*Node){
		"it throttles":         func(n *Node) { n.BucketThrottle = 0.6 },
		"it fails in all ways": func(n *Node) { n.BucketTrouble = 0.6 },
	} {
		t.Run(name, func(t *testing.T) {
			inSeeds(t, 4, func(s *Script, chores *scenario) {
				term := s.LastTerm().Term
				chores.onAll(strike)
				chores.keepBusy(nil, 20*time.Second)
				s.demandTerms(term, 0)
			})
		})
	}
}

func TestOneAilingMachineOfTheBucketOnlySlowsARollupOfManyFiles(t *testing.T) {
	need.Long(t)
	InSeeds(t, 8, func(t *testing.T, seed uint64) {
		const files = 24
		s := Start(t, Config{Writers: 5, Seed: seed})
		closed := s.trueTime().Add(-2 * window)
		for range files {
			s.Send(s.Leader(), s.write(keptTable, s.trueTime().Sub(closed), 0)).Succeeds(time.Second)
		}
		s.Manners = Manners{Ailing: 0.25, Placement: s.dice.Int()}
		began := s.now
		s.Send(s.Leader(), s.setPolicy(keptTable, &logpb.Policy{Kind: jobs.Rollup, Into: sumsOf(keptTable), Window: int64(window)}))
		s.Await("it lands", 4*time.Minute, func() bool { return len(s.data.landed) > 0 })
		t.Log("it took", s.now-began)
	})
}
