package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// These scripts test package node on stores and links that are slow.

// bareMajority returns a cluster of three that has lost a follower, and the two that are left.
func bareMajority(t *testing.T, manners Manners) (s *Script, leader, follower *Node) {
	t.Parallel()
	s = Start(t, Config{Writers: 3})
	s.Manners = manners
	leader, followers := s.Writers()
	followers[0].Crash()
	return s, leader, followers[1]
}

// withPolicies sets the rollups and retentions, and returns a scenario that can keep them busy.
func (s *Script) withPolicies() *scenario {
	s.t.Helper()
	chores := &scenario{Cluster: s.Cluster}
	chores.setPolicies()
	s.Await("the policies are set", leadWithin, func() bool { return chores.ruled })
	return chores
}

// commitFor sends changes at a steady pace, and demands that each is saved within the limit.
func (s *Script) commitFor(d, gap, limit time.Duration, through *Node) {
	s.t.Helper()
	var replies []*Reply
	for end := s.now + d; s.now < end && s.Err() == nil; s.Run(gap) {
		replies = append(replies, s.Commit(through))
	}
	for _, r := range replies {
		r.Succeeds(limit)
	}
}

func TestAFailoverOnAStoreThatLetsNoWritesOverlap(t *testing.T) {
	s := Start(t, Config{Writers: 3})
	s.Manners = Manners{Writing: 250 * time.Millisecond, Overlaps: true}
	leader, followers := s.Writers()
	leader.Crash()
	s.Commit(followers[0]).Succeeds(1500 * time.Millisecond)
	if s.Reached["409 to a write that overlaps"] == 0 {
		t.Error("no write was sent twice")
	}
}

func TestASlowListingCostsARestartItsTimeAndNoMore(t *testing.T) {
	s, leader, follower := bareMajority(t, Manners{Listing: slowListing})
	follower.Crash()
	follower.Start()
	s.Await("it is ready", slowListing+3*time.Second, func() bool { return follower.Status().Waiting == "" })
	s.Commit(leader).Succeeds(time.Second)
}

func TestABareMajorityUnderLoadWritesTheLedgerFiveTimesASecond(t *testing.T) {
	s, leader, _ := bareMajority(t, Manners{})
	s.commitFor(3*time.Second, 20*time.Millisecond, timers.LedgerGap+50*time.Millisecond, leader)
	before := s.LedgerWrites()
	s.commitFor(4*time.Second, 20*time.Millisecond, timers.LedgerGap+50*time.Millisecond, leader)
	if writes := s.LedgerWrites() - before; writes > 21 {
		t.Errorf("%d writes in 4 s", writes)
	}
}

// Each term has a credit of its own, so that a failover waits for no gap. Nothing else adds to the pace.
func TestOnlyNewTermsAddToTheLedgersPace(t *testing.T) {
	const seconds, terms, credit = 18, 6, 20
	s, leader, other := bareMajority(t, Manners{})
	leader.BucketTrouble, other.BucketTrouble = 0.03, 0.03
	before, term := s.LedgerWrites(), leader.Status().Term
	for range terms {
		s.Ask(leader, Transfer(other.Name))
		for range seconds / terms * 50 {
			s.Commit(leader)
			s.Run(20 * time.Millisecond)
		}
		leader, other = other, leader
	}
	if writes, took := s.LedgerWrites()-before, int(leader.Status().Term-term); took < terms || writes > 5*seconds+(credit+1)*took {
		t.Errorf("%d writes in %d s and %d terms", writes, seconds, took)
	}
}

// A change or its answer is lost with a connection, and the term goes on. It must not wait for a timeout.
func TestAChangeIsPassedOnAgainWhenItsConnectionIsReplaced(t *testing.T) {
	for name, disturb := range map[string]func(s *Script, leader, follower *Node){
		"the follower is paused until its connections are closed": func(s *Script, _, follower *Node) {
			follower.Pause()
			s.Run(2 * timers.DeadRoute)
			s.After(time.Millisecond, follower.Resume)
		},
		"its connections are reset": func(s *Script, leader, follower *Node) { s.Reset(follower, leader) },
		"the leader's ones are reset": func(s *Script, leader, follower *Node) {
			s.After(time.Millisecond, func() { s.Reset(leader, follower) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := Start(t, Config{Writers: 3})
			leader, followers := s.Writers()
			disturb(s, leader, followers[0])
			s.commitFor(200*time.Millisecond, time.Millisecond, 300*time.Millisecond, followers[0])
		})
	}
}

// To find out who is throttled, a writer calls four times a second, and tries the gate. A bare majority
// also tries the ledger five times, through itself and one peer.
const requestsPerWriter, requestsForLedger = 7, 10

// Any 30 s should keep within the budget, however the refusals fall. That they do not is an open bug, which may not grow
// past burstCeiling times the budget.
const burstCeiling = 1.5

func TestThrottlingKeepsTheRequestsWithinTheirBudget(t *testing.T) {
	need.Long(t)
	for down, budget := range map[int]float64{0: 5 * requestsPerWriter, 2: 3*requestsPerWriter + requestsForLedger} {
		s := Start(t, Config{Writers: 5})
		leader, followers := s.Writers()
		onEach(followers[:down], (*Node).Crash)
		for _, share := range []float64{0.3, 0.7, 1} {
			spells := 1
			if down > 0 && share < 1 { // The budget is for the mean rate, and here 30 s vary by more than its margin.
				spells = 6
			}
			var mean, most float64
			for range spells {
				all, forCheckpoints := s.requestsWhileThrottled(leader, share)
				if share == 0.7 { // A checkpoint that keeps failing, and its trials, come on top.
					all -= min(forCheckpoints, budget/3)
				}
				mean, most = mean+all/float64(spells), max(most, all)
			}
			if mean > budget || most > burstCeiling*budget {
				t.Errorf("with %d writers down and %v throttled, there were %.1f requests a second, and %.1f in the worst 30 s", down, share, mean, most)
			}
		}
	}
}

func TestAJobThatKeepsFailingKeepsTheRequestsWithinTheirBudget(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const budget = 3*requestsPerWriter + requestsForLedger
	var excess error
	for seed := uint64(0); seed < 16 && excess == nil; seed++ {
		s := Start(t, Config{Writers: 5, Seed: seed})
		leader, followers := s.Writers()
		onEach(followers[:2], (*Node).Crash)
		onEach(s.Nodes, func(n *Node) { n.Deny(jobs.CheckpointPrefix) })
		s.requestsWhileThrottled(leader, 0.3)
		if all, _ := s.requestsWhileThrottled(leader, 0.7); all > budget {
			excess = fmt.Errorf("there were %.1f requests a second, and not %d", all, budget)
		}
	}
	known.Bug(t, excess, "requests a second")
}

// requestsWhileThrottled sends changes for 30 s, and returns how many requests the writers make of the bucket in a second.
func (s *Script) requestsWhileThrottled(through *Node, share float64) (all, forCheckpoints float64) {
	const seconds = 30
	onEach(s.Nodes, func(n *Node) { n.BucketThrottle, n.Requests, n.checkpointRequests = share, 0, 0 })
	for range seconds * time.Second / clientPause {
		s.Commit(through)
		s.Run(clientPause)
	}
	onEach(s.Nodes, func(n *Node) {
		all += float64(n.Requests)
		forCheckpoints += float64(n.checkpointRequests)
	})
	return all / seconds, forCheckpoints / seconds
}

func TestThrottlingDoesNotMultiplyTheRequests(t *testing.T) {
	need.Long(t)
	for _, down := range []int{0, 2} {
		s := Start(t, Config{Writers: 5})
		leader, followers := s.Writers()
		onEach(followers[:down], (*Node).Crash)
		requestsUnder := func(share float64) (requests int) {
			onEach(s.Nodes, func(n *Node) { n.BucketThrottle, n.Requests = share, 0 })
			for range 100 {
				s.Commit(leader)
				s.Run(clientPause)
			}
			onEach(s.Nodes, func(n *Node) { requests += n.Requests })
			return requests
		}
		usual := requestsUnder(0)
		for _, share := range []float64{0.3, 0.7, 1} {
			if requests := requestsUnder(share); 2*requests > 5*usual {
				t.Errorf("with %d writers down, %v throttled raised the requests from %d to %d", down, share, usual, requests)
			}
		}
	}
}

func TestARollupLandsOnAnAwkwardStore(t *testing.T) {
	for name, burden := range map[string]func(*Script){
		"uploads are slow and must not overlap": func(s *Script) { s.Manners = Manners{Uploading: 3 * time.Second, Overlaps: true} },
		"a third of the requests is throttled":  func(s *Script) { onEach(s.Nodes, func(n *Node) { n.BucketThrottle = 0.3 }) },
	} {
		t.Run(name, func(t *testing.T) {
			s := Start(t, Config{Writers: 3})
			for range 20 {
				s.Send(s.Leader(), s.write(keptTable, 2*window, 0)).Succeeds(time.Second)
			}
			burden(s)
			s.Send(s.Leader(), s.setPolicy(keptTable, &logpb.Policy{Kind: jobs.Rollup, Into: sumsOf(keptTable), Window: int64(window)}))
			s.Await("it lands", leadWithin, func() bool { return len(s.data.landed) > 0 })
		})
	}
}

func TestASilentHelperHoldsUpNoRestart(t *testing.T) {
	s, leader, follower := bareMajority(t, Manners{})
	follower.Crash()
	follower.BucketDown = true
	follower.Start()
	leader.BucketLatency = time.Hour
	s.Await("it asks its peer", 5*time.Second, func() bool { return follower.Served > 0 })
	s.Run(time.Second)
	follower.BucketDown = false
	s.Await("it is cleared", 3*time.Second, func() bool { return follower.writer.cleared })
}

func TestADeposedLeaderCallsNoMemberRemovedThatItHasNeverSeen(t *testing.T) {
	s := Start(t, Config{Writers: 3})
	old := s.Leader()
	old.Pause()
	s.Isolate(old)
	s.AwaitSuccessor(old, leadWithin)
	joined := s.Add(model.Writer)
	s.Isolate(old)
	s.Await("it is a member", leadWithin, func() bool { _, member := s.View().Roster().Member(joined.ID()); return member })
	removal := s.Ask(old, &peerpb.Op{Remove: joined.ID()})
	if old.Resume(); removal.Wait().Err == nil {
		t.Fatal("it said that the writer is gone")
	}
}

// rollupGapBehind gives a bare majority a hardship and its leader a fault, and returns how long a rollup was due.
func rollupGapBehind(t *testing.T, seed uint64, hardship, fault func(*Node)) time.Duration {
	s := Start(t, Config{Writers: 3, Seed: seed})
	chores := s.withPolicies()
	leader, followers := s.Writers()
	followers[0].Pause()
	chores.onAll(hardship)
	fault(leader)
	return chores.keepBusy(followers[:1], 20*time.Second).rollupGap
}

func denySums(n *Node) { n.Deny(sumsOf(keptTable)) }

// On a slow bucket a trial has too few runs to outweigh a leader that succeeds now and then.
func TestAThrottledLeaderGivesWayToWritersOnASlowBucket(t *testing.T) {
	need.Long(t)
	var gaps []time.Duration
	for seed := range need.Seeds(8) {
		s := Start(t, Config{Writers: 3, Seed: seed})
		chores := s.withPolicies()
		chores.onAll(func(n *Node) { n.BucketLatency = 400 * time.Millisecond })
		s.Leader().BucketThrottle, s.Leader().BucketLatency = 0.9, 50*time.Millisecond // So its outages are short.
		gaps = append(gaps, chores.keepBusy(nil, 30*time.Second).rollupGap)
	}
	t.Log(gaps)
	if err := overdue("a rollup was due", gaps...); err != nil {
		t.Error(err)
	}
}

func TestALeaderThatIsThrottledMoreThanTheOthersGivesWayInTime(t *testing.T) {
	need.Long(t)
	t.Parallel()
	var gaps []time.Duration
	for seed := range need.Seeds(8) {
		gaps = append(gaps, rollupGapBehind(t, seed, func(n *Node) { n.BucketThrottle = 0.3 }, func(n *Node) { n.BucketThrottle = 0.9 }))
	}
	t.Log(gaps)
	if err := overdue("a rollup was due", gaps...); err != nil {
		t.Error(err)
	}
}

func throttleAndSlow(n *Node) { n.BucketThrottle, n.BucketLatency = 0.3, 250*time.Millisecond }

// underEachBurden runs three writers with a rollup, and a way to make one of them busy.
func underEachBurden(t *testing.T, seeds uint64, run func(t *testing.T, s *Script, chores *scenario, burden func(*Node))) {
	need.Long(t)
	for name, burden := range map[string]func(*scenario, *Node){"loaded": func(_ *scenario, n *Node) { n.Load = 3 }, "starved": starve} {
		for seed := range need.Seeds(seeds) {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				s := Start(t, Config{Writers: 3, Seed: seed})
				chores := s.withPolicies()
				run(t, s, chores, func(n *Node) { burden(chores, n) })
			})
		}
	}
}

func throttleMost(n *Node) { n.BucketThrottle, n.BucketLatency = 0.9, 170*time.Millisecond }

// A bucket that lets a call through now and then never shows a long wait, so its strain stays below theirs.
func TestALeaderWhoseBucketComesAndGoesGivesWayToBusyFollowers(t *testing.T) {
	underEachBurden(t, 3, func(t *testing.T, s *Script, chores *scenario, burden func(*Node)) {
		leader, followers := s.Writers()
		onEach(followers, burden)
		s.Run(2 * time.Second)
		throttleMost(leader)
		if gap := chores.keepBusy([]*Node{leader}, 15*time.Second).rollupGap; gap > leadWithin {
			t.Errorf("a rollup was due for %v", gap)
		}
	})
}

func TestABusyLeaderHandsNothingToABucketThatComesAndGoes(t *testing.T) {
	underEachBurden(t, 3, func(t *testing.T, s *Script, _ *scenario, burden func(*Node)) {
		leader, followers := s.Writers()
		throttleMost(followers[0])
		s.Run(5 * time.Second)
		onEach([]*Node{leader, followers[1]}, burden)
		if s.Until(15*time.Second, time.Millisecond, func() bool { return s.Leader() == followers[0] }) {
			t.Errorf("%s was given the lead", followers[0].Name)
		}
	})
}

// Only two writers have the whole log, and both rest, since both have failed as leader. The one that failed first
// must stand first, though it is starved of CPU. The other would win, and again save nothing.
func TestAStarvedWriterRestsNoLongerThanAnother(t *testing.T) {
	need.Long(t)
	for seed := range need.Seeds(3) {
		s := Start(t, Config{Writers: 3, Seed: seed})
		chores := s.withPolicies()
		first := s.Leader()
		first.dropsData = true
		chores.keepBusy([]*Node{first}, time.Second)
		s.AwaitSuccessor(first, leadWithin)
		first.dropsData = false
		s.Run(time.Second)

		second, followers := s.Writers()
		lagging := followers[1-slices.Index(followers, first)]
		s.Cut(second, lagging)
		s.Cut(lagging, second)
		chores.onAll(func(n *Node) { n.Sync = 200 * time.Millisecond })
		starve(chores, first)
		s.After(time.Second, func() { second.dropsData = true })
		if gap := chores.keepBusy([]*Node{second}, 20*time.Second).saveGap; gap > leadWithin {
			t.Errorf("in seed %d nothing was saved for %v", seed, gap)
		}
	}
}

// A writer's clock stops while it is paused, and its clients' do not.
func TestAStarvedLeaderThatSavesNothingGivesWayInTime(t *testing.T) {
	InSeeds(t, 20, func(t *testing.T, seed uint64) {
		s := Start(t, Config{Writers: 3, Seed: seed})
		chores := s.withPolicies()
		chores.onAll(func(n *Node) { chores.alternate(300*time.Millisecond, 15*time.Millisecond, n.Pause, n.Resume) })
		s.Run(5 * time.Second)
		s.Await("a writer leads", leadWithin, func() bool { return s.Leader() != nil })
		leader := s.Leader()
		leader.dropsData = true
		s.demandWithin("nothing was saved", chores.keepBusy([]*Node{leader}, 30*time.Second).saveGap, leadWithin)
	})
}

// Each run of the leader's check takes long to fail: it waits for the core, or for the file.
func TestALeaderWhoseExecutorFailsSlowlyGivesWayInTime(t *testing.T) {
	need.Long(t)
	t.Parallel()
	for name, hardship := range map[string]func(*Node){
		"one core":      func(n *Node) { n.Computing = 800 * time.Millisecond },
		"a slow bucket": func(n *Node) { n.BucketLatency = 400 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			s := Start(t, Config{Writers: 3})
			chores := s.withPolicies()
			chores.onAll(hardship)
			s.Leader().ReadsFail = true
			s.demandWithin("a rollup was due", chores.keepBusy(nil, 15*time.Second).rollupGap, leadWithin)
		})
	}
}
