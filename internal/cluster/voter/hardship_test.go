package voter_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
)

// These tests give all writers one hardship, which must neither stop the service nor move the lead.

func TestLuckWinsNoLeadOnABucketThatIsSlowAndThrottles(t *testing.T) {
	need.Long(t)
	for seed := range need.Seeds(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, _, _ := start(t, sim.Config{Writers: 5, Seed: seed})
			s.Run(2 * time.Second)
			all(s, func(n *sim.Node) { n.BucketLatency, n.BucketThrottle = 2*time.Second, 0.5 })
			s.HoldTerm(75 * time.Second)
		})
	}
}

// A change waits for two syncs, even at the end of a segment. Each draws up to half as long again as its mean.
func TestChangesAreConfirmedOnDisksThatTakeSeconds(t *testing.T) {
	need.Long(t)
	for sync, seeds := range map[time.Duration]uint64{2 * time.Second: 20, 2400 * ms: 20, 3 * time.Second: 50} {
		t.Run(sync.String(), func(t *testing.T) {
			sim.InSeeds(t, seeds, func(t *testing.T, seed uint64) {
				for _, r := range commitOnSlowDisks(t, seed, sync) {
					r.Succeeds(promised)
				}
			})
		})
	}
}

// commitOnSlowDisks sends a change each second, and demands that the term holds.
func commitOnSlowDisks(t *testing.T, seed uint64, sync time.Duration) (replies []*sim.Reply) {
	s := sim.Start(t, sim.Config{Writers: 3, Seed: seed})
	all(s, func(n *sim.Node) { n.Sync = sync })
	s.Run(20 * time.Second)
	for i := range 20 {
		replies = append(replies, s.Commit(s.Nodes[i%3]))
		s.HoldTerm(time.Second)
	}
	return replies
}

// An election there takes up to four syncs, and a busy machine makes such pauses often.
func TestAPauseOfUnderASecondCostsNoTermOnSlowDisks(t *testing.T) {
	need.Long(t)
	for _, sync := range []time.Duration{1200 * ms, 2400 * ms} {
		t.Run(sync.String(), func(t *testing.T) {
			sim.InSeeds(t, 10, func(t *testing.T, seed uint64) {
				s := sim.Start(t, sim.Config{Writers: 3, Seed: seed})
				leader := s.Leader()
				all(s, func(n *sim.Node) { n.Sync = sync })
				s.Run(20 * time.Second)
				for _, pause := range []time.Duration{700 * ms, 150 * ms, 400 * ms} {
					leader.Pause()
					s.After(pause, leader.Resume)
					s.HoldTerm(5 * time.Second)
				}
			})
		})
	}
}

// The voters' disks pass for dead for most of a second, and then finish.
func TestOneLongSyncLeavesNoChangeInDoubt(t *testing.T) {
	s, leader, f := start(t, writers(3))
	all(s, func(n *sim.Node) { n.Sync = 1200 * ms })
	s.Run(10 * time.Second)
	f[0].Crash()
	s.Run(5 * time.Second)
	f[1].Sync = ms
	f[1].StallDisk(true)
	change := s.Commit(leader)
	s.Await("its disk counts as dead", promised, func() bool { return leader.Status().Tolerance < 0 })
	s.Run(800 * ms)
	f[1].StallDisk(false)
	change.Succeeds(promised)
}

func TestAFailoverAmongSlowDisksOnLongLinksKeepsThePromise(t *testing.T) {
	need.Long(t)
	failOverAmongSlowDisks(t, 1200*ms, 0, need.Seeds(6), promised)
}

func TestAFailoverAmongStillSlowerDisksKeepsThePromise(t *testing.T) {
	need.Long(t)
	failOverAmongSlowDisks(t, 1500*ms, 0, need.Seeds(6), promised)
}

// In some of these a segment fills during the election, and in some one sync is twice as long as the usual.
func TestAFailoverAmongSlowDisksNeedsNoLuck(t *testing.T) {
	need.Long(t)
	failOverAmongSlowDisks(t, 1500*ms, 6, need.Seeds(50), promised)
}

// On such links and disks, the round trips and syncs that a failover needs come to more than 10 s.
func TestAFailoverAmongDisksThatTakeSecondsTakesOnlyItsRoundTripsAndSyncs(t *testing.T) {
	need.Long(t)
	const trip, sync = 1200 * ms, 2500 * ms
	failOverAmongSlowDisks(t, sync, 0, need.Seeds(2), 5*trip+3*sync)
}

// failOverAmongSlowDisks pauses two writers of five on long links, and limits the time until the next save.
func failOverAmongSlowDisks(t *testing.T, sync time.Duration, firstSeed, endSeed uint64, limit time.Duration) {
	for seed := firstSeed; seed < endSeed; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, _, _ := start(t, sim.Config{Writers: 5, Seed: seed})
			all(s, func(n *sim.Node) { n.Sync = sync })
			for ; s.Delay < 600*ms; s.Delay += 10 * ms {
				s.Run(100 * ms)
			}
			s.Run(10 * time.Second)
			leader, f := s.Writers()
			leader.Pause()
			f[0].Pause()
			atMost(t, "time with no change saved", outage(s, 100*ms, time.Minute, f[1:]...), limit)
		})
	}
}

// Each long change takes over half of the promised time to reach four followers.
func TestLongChangesTakeTurnsOnALinkThatAllShare(t *testing.T) {
	need.Long(t)
	s, _, _ := start(t, writers(5))
	s.Share(s.Nodes, s.Nodes, len(s.NewLargeChange(5000).Command)*4/6)
	var long, short []*sim.Reply
	saved := func(r *sim.Reply) bool { return r.Done && r.Err == nil }
	last, longSaved := s.Now(), 0
	for i := range 160 {
		long, short = append(long, s.Send(s.Nodes[i%5], s.NewLargeChange(5000))), append(short, s.Commit(s.Nodes[(i+2)%5]))
		s.HoldTerm(250 * ms)
		before, all := len(long), len(long)+len(short)
		if long, short = slices.DeleteFunc(long, saved), slices.DeleteFunc(short, saved); len(long)+len(short) < all {
			last, longSaved = s.Now(), longSaved+before-len(long)
		}
		atMost(t, "time with no change saved", s.Now()-last, promised)
	}
	atMost(t, "the long changes that were due, against those saved", 3, longSaved)
}

func TestPriorityHoldsUnderAHardshipThatAllShare(t *testing.T) {
	need.Long(t)
	for name, burden := range map[string]func(*sim.Node){
		"a slow bucket": func(n *sim.Node) { n.BucketLatency = 600 * ms },
		"no bucket":     func(n *sim.Node) { n.BucketDown = true },
		"slow disks":    func(n *sim.Node) { n.Sync = 100 * ms },
		"load":          func(n *sim.Node) { n.Load = 0.7 },
	} {
		t.Run(name, func(t *testing.T) {
			s, leader, f := start(t, writers(3))
			s.Send(leader, s.NewPriority(f[1], 5)).Succeeds(time.Second) // An order needs the bucket.
			all(s, burden)
			s.Await("it leads", 15*time.Second, func() bool { return s.Leader() == f[1] })
			s.HoldTerm(15 * time.Second)
		})
	}
}

func TestAFavouriteLeadsAgainSoonAfterAMildFailure(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	s.Send(leader, s.NewPriority(leader, 5)).Succeeds(time.Second)
	leader.Load = 2
	s.AwaitSuccessor(leader, time.Second)
	leader.Load = 0
	s.HoldTerm(15 * time.Second)
	s.Await("it leads again", 10*time.Second, func() bool { return s.Leader() == leader })
}

// Each writer hears that the others are strained, and ranks itself first. A bare majority needs every vote.
func TestWritersThatDisagreeOnLongLinksSplitNoVote(t *testing.T) {
	for seed := range need.Seeds(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, leader, f := start(t, sim.Config{Writers: 5, Seed: seed})
			for ; s.Delay < 300*ms; s.Delay += 10 * ms {
				s.Run(50 * ms)
			}
			term := leader.Status().Term
			s.Intercept = func(_, _ *sim.Node, m proto.Message) bool {
				if pulse, ok := m.(*peerpb.Pulse); ok {
					pulse.Health = &peerpb.Health{Load: 0.9}
				}
				return false
			}
			s.Run(time.Second)
			leader.Pause()
			f[0].Pause()
			equal(t, "the next leader's term", s.AwaitSuccessor(leader, promised).Term, term+1)
		})
	}
}

// A second ballot would cost two more syncs.
func TestWritersThatDisagreeOnSlowDisksSplitNoVote(t *testing.T) {
	need.Long(t)
	sim.InSeeds(t, 10, func(t *testing.T, seed uint64) {
		s := sim.Start(t, sim.Config{Writers: 3, Seed: seed})
		all(s, func(n *sim.Node) { n.Sync = time.Second })
		s.Run(10 * time.Second)
		s.Intercept = func(_, _ *sim.Node, m proto.Message) bool {
			if pulse, ok := m.(*peerpb.Pulse); ok {
				pulse.Health.Load = 0.9
			}
			return false
		}
		s.Run(pulseAndAnswer)
		leader, term := s.Leader(), s.LastTerm().Term
		leader.Crash()
		equal(t, "the next leader's term", s.AwaitSuccessor(leader, promised).Term, term+1)
	})
}

func TestAVoterWhoseLogLagsRefusesNoFirstAppend(t *testing.T) {
	s, leader, f := start(t, writers(3))
	s.Drop(raftpb.MsgApp, leader, f[1])
	offerChanges(s, leader, 200*ms)
	s.Drop(raftpb.MsgApp, leader, f[0])
	s.Run(pulseAndAnswer)
	refusals := 0
	s.Watch(func(_, to *sim.Node, m *raftpb.Message) bool {
		if to == f[0] && m.GetType() == raftpb.MsgAppResp && m.GetReject() {
			refusals++
		}
		return false
	})
	leader.Crash()
	s.Commit(f[0]).Succeeds(time.Second)
	equal(t, "refusals", refusals, 0)
}

// The winner begins its first append where the voter's last pulse says that its log ends.
func TestAVoterThatIsAheadOfItsLastPulseTakesTheFirstAppend(t *testing.T) {
	s, leader, f := start(t, writers(3))
	behind := applied(f[1])
	s.Commit(leader).Succeeds(promptly)
	s.Run(promptly)
	s.Intercept = func(from, _ *sim.Node, m proto.Message) bool {
		if pulse, ok := m.(*peerpb.Pulse); ok && from == f[1] {
			pulse.Last.Index = behind
		}
		return false
	}
	s.Run(pulseAndAnswer)
	var sent, acknowledged uint64
	s.Watch(func(from, to *sim.Node, m *raftpb.Message) bool {
		switch {
		case m.GetType() == raftpb.MsgApp && from == f[0] && to == f[1]:
			sent = cmp.Or(sent, m.GetIndex()+uint64(len(m.GetEntries())))
		case m.GetType() == raftpb.MsgAppResp && from == f[1] && to == f[0]:
			acknowledged = cmp.Or(acknowledged, m.GetIndex())
		}
		return false
	})
	s.Ask(leader, sim.Transfer(f[0].Name)).Succeeds(time.Second)
	s.Run(promptly)
	equal(t, "its first acknowledgement", acknowledged, sent)
}

// The voter's last pulse still calls its disk dead when its vote arrives.
func TestAVoteAfterALongSyncOpensTheTermInOneAppend(t *testing.T) {
	need.Long(t)
	for stall := 2500 * ms; stall < 2550*ms; stall += 10 * ms {
		t.Run(stall.String(), func(t *testing.T) {
			t.Parallel()
			for seed := range need.Seeds(6) {
				terms, entries := electBesideAStall(t, seed, stall)
				equal(t, "new terms", terms, 1)
				equal(t, "its first append has more than the empty entry", entries > 1, true)
			}
		})
	}
}

// electBesideAStall returns how many terms the election took, and how many entries the first append of the last had.
func electBesideAStall(t *testing.T, seed uint64, stall time.Duration) (terms uint64, entries int) {
	s := sim.Start(t, sim.Config{Writers: 3, Seed: seed})
	leader, f := s.Writers()
	all(s, func(n *sim.Node) { n.Sync = time.Second })
	s.Run(10 * time.Second)
	term := leader.Status().Term
	var voter *sim.Node
	s.Watch(func(_, to *sim.Node, m *raftpb.Message) bool {
		switch {
		case m.GetType() == raftpb.MsgVote && to != leader && voter == nil:
			voter = to
			voter.Sync = ms
			voter.StallDisk(true)
			s.After(stall, func() { voter.StallDisk(false) })
		case m.GetType() == raftpb.MsgApp && m.GetTerm() > term && entries == 0:
			for _, entry := range m.GetEntries() {
				if entry.GetTerm() > term {
					entries++
				}
			}
		}
		return false
	})
	leader.Crash()
	s.Await("a new term has entries", promised, func() bool { return entries > 0 })
	return f[0].Status().Term - term, entries
}

// The leader wakes with a longer log, and refuses its vote. The third writer's is still on its way to its disk.
func TestARefusalEndsNoBallotThatCanStillWin(t *testing.T) {
	s, leader, f := start(t, writers(3))
	candidate, term := f[0], leader.Status().Term
	s.Drop(raftpb.MsgApp, leader, nil)
	s.Commit(leader)
	f[1].Sync = 400 * ms
	s.Run(promptly)
	call(candidate, leader)
	s.Await("somebody leads the next term", time.Second, func() bool { return s.Leader() != nil && s.Leader().Status().Term > term })
	equal(t, "the new leader", s.Leader().Name, candidate.Name)
	equal(t, "its term", candidate.Status().Term, term+1)
}

// Two followers of five grant each other's pre-votes all the time, and cannot win. A starved leader wakes only for moments.
func TestFollowersThatCannotElectHearALeaderThatWakes(t *testing.T) {
	s, leader, f := start(t, writers(5))
	f[0].Crash()
	f[1].Crash()
	s.Run(time.Second)
	var acknowledged uint64
	s.Watch(func(_, _ *sim.Node, m *raftpb.Message) bool {
		if m.GetType() == raftpb.MsgAppResp {
			acknowledged = max(acknowledged, m.GetIndex())
		}
		return false
	})
	for pause := 300 * ms; pause < 340*ms; pause += 10 * ms {
		leader.Pause()
		s.Run(pause)
		leader.Resume()
		before := acknowledged
		s.Commit(leader)
		s.Await("a follower takes the entry", 15*ms, func() bool { return acknowledged > before })
		s.Run(time.Second)
	}
}

// The hosts take every writer's cores away now and then. That is too seldom to count as a strain.
func TestPausesThatAllWritersShareSoonCostNoTerm(t *testing.T) {
	need.Long(t)
	for _, pause := range []time.Duration{200 * ms, 600 * ms} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			s, _, _ := start(t, writers(5))
			term := s.View().Position().Term
			for _, n := range slices.Repeat(s.Nodes, 12) {
				pauseFor(s, n, pause)
			}
			atMost(t, "new terms", int(s.View().Position().Term-term), 3)
		})
	}
}

// Its peers had given up on the leader when they granted those, and follow it again.
func TestAWriterThatWakesToOldPreVotesEndsNoTerm(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	var candidate *sim.Node
	s.Watch(func(_, to *sim.Node, m *raftpb.Message) bool {
		if m.GetType() == raftpb.MsgPreVoteResp && !m.GetReject() && candidate == nil {
			candidate = to
			candidate.Pause()
			leader.Resume()
		}
		return false
	})
	leader.Pause()
	s.Run(2 * time.Second)
	candidate.Resume()
	s.HoldTerm(time.Second)
}

func TestSlowDisksHideNoOtherStrainFromTheRanking(t *testing.T) {
	for sick := range 2 {
		t.Run(fmt.Sprint(sick), func(t *testing.T) {
			s, leader, f := start(t, writers(3))
			all(s, func(n *sim.Node) { n.Sync = 400 * ms })
			f[sick].Load = 2
			offerChanges(s, leader, 5*time.Second)
			s.Ask(leader, sim.Transfer(""))
			equal(t, "the new leader", s.AwaitSuccessor(leader, promised).Leader, f[1-sick].Name)
		})
	}
}

// Each change waits for the middle disk, so the leader's own is no reason to stay, or to get the lead back.
func TestTheOnlyQuickDiskKeepsNoLeaderWithASlowBucket(t *testing.T) {
	need.Long(t)
	s, leader, f := start(t, writers(3))
	f[0].Sync, f[1].Sync = 300*ms, 300*ms
	offerChanges(s, leader, 5*time.Second)
	leader.BucketLatency = 700 * ms
	equal(t, "the reason", s.AwaitSuccessor(leader, promised).Reason, "sick: bucket")
	s.HoldTerm(30 * time.Second)
}

func TestALeaderWithNoBucketHandsNothingToAStalledDisk(t *testing.T) {
	s, leader, f := start(t, writers(3))
	f[0].BucketLatency = 400 * ms
	s.Run(2 * time.Second)
	f[1].StallDisk(true)
	leader.BucketThrottle = 1
	equal(t, "the new leader", s.AwaitSuccessor(leader, 5*time.Second).Leader, f[0].Name)
	equal(t, "its reason", s.LastTerm().Reason, "sick: bucket")
}
