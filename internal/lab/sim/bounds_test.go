package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// These scripts hold the bounds that docs/promises.md gives where 10 s are not enough.

// handoverWithin is the time in which a leader that cannot maintain gives way.
const handoverWithin = 5 * time.Second

func (s *Script) demandWithin(what string, took, limit time.Duration) {
	s.t.Helper()
	if took > limit {
		s.t.Errorf("%s for %v, and not %v", what, took, limit)
	}
}

// The second fault begins too late for the ranking to see, so each leader gives way in its own time.
func TestASecondFaultyLeaderAddsOneHandover(t *testing.T) {
	need.Long(t)
	inSeeds(t, 18, func(s *Script, chores *scenario) {
		chores.onAll(func(n *Node) { n.Sync = 400 * time.Millisecond })
		chores.keepBusy(nil, 5*time.Second)
		first := s.Leader()
		first.StallDisk(true)
		var strike func()
		strike = func() {
			if second := s.Leader(); second != nil && second != first {
				second.OwnsNothing, second.BucketLatency = true, 600*time.Millisecond
			} else {
				s.After(clientPause, strike)
			}
		}
		strike()
		s.demandWithin("a rollup was due", chores.keepBusy([]*Node{first}, 20*time.Second).rollupGap, leadWithin+handoverWithin)
	})
}

// Each commit of a bare majority is a call to the bucket. With the trials and the takeover, twenty are in series.
func TestAFaultyLeaderOnASlowBucketCostsTwentyCalls(t *testing.T) {
	need.Long(t)
	const call = 500 * time.Millisecond
	var throttled []time.Duration
	for seed := range uint64(5) {
		if gap := rollupGapBehind(t, seed, func(n *Node) { n.BucketLatency = call }, denySums); gap > handoverWithin+20*call {
			t.Errorf("in seed %d a rollup was due for %v", seed, gap)
		}
		throttled = append(throttled, rollupGapBehind(t, seed, throttleAndSlow, denySums))
	}
	// A call of half that time takes as long with its second attempts. Those delay single runs by chance.
	if slices.Sort(throttled); throttled[len(throttled)/2] > handoverWithin+20*call {
		t.Errorf("on a bucket that throttles too, rollups were due for %v", throttled)
	}
}

// A writer's waits run only while its process does, so here each takes several times as long.
func TestAStarvedLeaderThatSavesNothingGivesWayInTwiceTheTime(t *testing.T) {
	need.Long(t)
	s := Start(t, Config{Writers: 3})
	chores := s.withPolicies()
	chores.onAll(func(n *Node) { chores.alternate(300*time.Millisecond, 15*time.Millisecond, n.Pause, n.Resume) })
	s.Run(5 * time.Second)
	s.Await("a writer leads", leadWithin, func() bool { return s.Leader() != nil })
	leader := s.Leader()
	leader.dropsData = true
	s.demandWithin("nothing was saved", chores.keepBusy([]*Node{leader}, 30*time.Second).saveGap, 2*leadWithin)
}

// The followers give up at different moments, and a vote may wait for several syncs. Neither may cost a second ballot,
// which only writers that rank each other differently still do. A rollup then needs three more commits.
func TestAMinorityThatIsLostAmongSlowDisksCostsOnlyTheSyncs(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const seeds, sync = 8, 1800 * time.Millisecond
	var terms uint64
	for seed := range uint64(seeds) {
		s := Start(t, Config{Writers: 5, Seed: seed})
		chores := s.withPolicies()
		chores.onAll(func(n *Node) { n.Sync = sync })
		chores.keepBusy(nil, 13*time.Second)
		leader, followers := s.Writers()
		s.Send(leader, s.write(keptTable, 2*window, 0)).Succeeds(leadWithin)
		exiles, term, began, landed := []*Node{leader, followers[0]}, s.LastTerm().Term, s.now, len(s.data.rolledUp[keptTable])
		onEach(exiles, (*Node).Pause)
		s.demandWithin("nothing was saved", chores.keepBusy(exiles, 12*time.Second).saveGap, 8*sync)
		s.Await("a rollup lands", began+16*sync-s.now, func() bool { return len(s.data.rolledUp[keptTable]) > landed })
		terms += s.LastTerm().Term - term
	}
	if terms > seeds+1 {
		t.Errorf("%d failovers took %d terms", seeds, terms)
	}
}
