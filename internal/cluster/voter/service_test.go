package voter_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/model"
)

// These tests hold a healthy majority to its promise of service, and the lead still where moving it
// would help nobody.

// promised is how long a majority that is up and connected may go without saving a change.
const promised = 10 * time.Second

// Two of five writers are in trouble: one has a hung disk, and the leader has lost its links to two
// others. The other three are healthy and connected.
func TestALeaderThatCannotCommitGivesWay(t *testing.T) {
	s, leader, f := start(t, writers(5))
	f[0].StallDisk(true)
	s.Run(3 * time.Second)
	sever(s, leader, f[2], f[3])
	atMost(t, "time with no change saved", outage(s, 100*ms, 120*time.Second, f[1:]...), promised)
}

// Only the leader, one of three, is in trouble: it has lost one link, and its disk has hung.
func TestAHungLeaderWithOneBadLinkGivesWay(t *testing.T) {
	s, leader, f := start(t, writers(3))
	sever(s, leader, f[1])
	leader.StallDisk(true)
	f[0].StallDisk(true) // a passing stall, as when the two share a storage array
	s.Run(3 * time.Second)
	f[0].StallDisk(false)
	atMost(t, "time with no change saved", outage(s, 100*ms, 120*time.Second, f...), promised)
}

// Every disk takes 80 ms to sync, which works. Then the leader's hangs. No link is cut.
func TestAHungLeaderAmongSlowDisksGivesWay(t *testing.T) {
	s, _, _ := start(t, writers(3))
	for _, n := range s.Nodes {
		n.Sync = 80 * ms
	}
	for range 500 {
		s.Commit(s.Nodes[0])
		s.Run(20 * ms)
	}
	leader, f := s.Writers()
	s.Commit(leader).Succeeds(time.Second)
	leader.StallDisk(true)
	atMost(t, "time with no change answered as saved", outage(s, 20*ms, 60*time.Second, f...), promised)
}

// Two of five writers are down, the bucket answers every request in about 1.5 s, and a third restarts.
func TestASlowBucketVouchesForARestartedWriter(t *testing.T) {
	s, leader, f := start(t, writers(5))
	f[0].Crash()
	f[1].Crash()
	for _, n := range s.Nodes {
		n.BucketLatency = 1500 * ms
	}
	s.Run(5 * time.Second)
	s.Commit(leader).Succeeds(4500 * ms) // It waits out one write of the ledger, and needs the next.
	f[2].Crash()
	f[2].Start()
	atMost(t, "time with no change saved", outage(s, 100*ms, 120*time.Second, leader, f[2], f[3]), promised)
}

// The leader holds a change back once a write of the ledger has taken a second. That must not cost it a third write.
func TestAChangeWaitsForTwoWritesOfASlowLedgerAtMost(t *testing.T) {
	need.Long(t)
	const call = 1500 * ms
	sim.InSeeds(t, 8, func(t *testing.T, seed uint64) {
		s := sim.Start(t, sim.Config{Writers: 3, Seed: seed})
		leader, f := s.Writers()
		f[0].Crash()
		s.Manners.Even = true
		all(s, func(n *sim.Node) { n.BucketLatency = call })
		s.Run(5 * time.Second)
		for late := time.Duration(0); late < call; late += 200 * ms {
			s.Run(late)
			s.Commit(leader).Succeeds(2*call + promptly)
		}
	})
}

// The runbook's replacement: add a writer, and remove the dead one. Power fails soon after the
// removal has been answered, and two of the three writers come back.
func TestAnAnsweredRemovalOutlastsAPowerCut(t *testing.T) {
	const repeated = "at once, after a repeat has found no such member"
	for name, after := range map[string]time.Duration{"a moment later": 100 * ms, "at once, with the disks stalled": 0, repeated: 0} {
		t.Run(name, func(t *testing.T) {
			s, leader, f := start(t, writers(3))
			f[0].Crash()
			added := s.Add(model.Writer)
			s.AwaitReady(added)
			if after == 0 {
				stallBehindTheSettlement(s, leader)
			}
			if removal := s.Ask(leader, &peerpb.Op{Remove: f[0].ID()}); name != repeated {
				removal.Succeeds(time.Second)
			} else {
				s.Await("the writer is gone", time.Second, func() bool { return len(s.View().Roster().Writers()) == 3 })
				s.Remove(leader, f[0].Name).IsRefused(model.NotFound)
			}
			equal(t, "voters", len(s.View().Roster().Voters().New), 3)
			s.Run(after)
			for _, n := range s.Nodes {
				n.PowerOff()
			}
			s.Intercept = nil
			leader.Start()
			f[1].Start()
			atMost(t, "time with no change saved", outage(s, 100*ms, 120*time.Second, leader, f[1]), promised)
		})
	}
}

// stallBehindTheSettlement keeps from every disk, for a while, what follows the next settlement.
func stallBehindTheSettlement(s *sim.Script, leader *sim.Node) {
	var settlement uint64
	stalled := map[*sim.Node]bool{}
	leader.Sync = ms / 10 // It has the settlement before any follower does.
	s.Watch(func(from, _ *sim.Node, m *raftpb.Message) bool {
		if entry := configEntry(m); entry != nil && s.View().Roster().Voters().Joint() {
			settlement = entry.GetIndex()
		}
		if m.GetType() == raftpb.MsgAppResp && settlement != 0 && m.GetIndex() == settlement && !stalled[from] {
			stalled[from] = true
			for _, n := range []*sim.Node{from, leader} {
				n.StallDisk(true)
				s.After(100*ms, func() { n.StallDisk(false) })
			}
		}
		return false
	})
}

// The old leader has an entry that nobody else has. It hears a majority, but it cannot win. A writer
// that has restarted must not hold out for that log.
func TestAWriterThatHearsAMajorityAndCannotWinBarsNoElection(t *testing.T) {
	s, old, f := start(t, writers(5))
	down, restarted, b, c := f[0], f[1], f[2], f[3]
	down.Crash()
	s.Isolate(old)
	s.Commit(old)
	s.Run(promptly)
	restarted.Crash()
	s.Run(2 * time.Second)
	s.Heal()
	sever(s, old, c)
	s.Cut(old, b) // one way
	restarted.Start()
	atMost(t, "time with no change saved", outage(s, 100*ms, 120*time.Second, restarted, b, c), promised)
}

func TestRestartingAFollowerCostsNoTerm(t *testing.T) {
	need.Long(t)
	for _, size := range []struct{ writers, down int }{{3, 0}, {5, 0}, {5, 1}, {3, 1}, {5, 2}} {
		for how, end := range map[string]func(*sim.Node){"crash": (*sim.Node).Crash, "power": (*sim.Node).PowerOff, "stop": (*sim.Node).Terminate} {
			t.Run(fmt.Sprintf("%d of %d down, %s", size.down, size.writers, how), func(t *testing.T) {
				withEachBucket(t, writers(size.writers), func(t *testing.T, s *sim.Script, ledger time.Duration) {
					leader, followers := s.Writers()
					for _, n := range followers[:size.down] {
						n.PowerOff()
					}
					term := leader.Status().Term
					for _, n := range slices.Repeat(followers[size.down:], 3) {
						s.Run(1100 * ms) // Each restart meets the leader's check for a majority at another moment.
						end(n)
						s.Await("it ends", time.Second, func() bool { return !n.Up() })
						n.Start()
						s.AwaitReady(n)
						s.Commit(n).Succeeds(promptly + ledger)
						equal(t, "the term", n.Status().Term, term)
					}
				})
			})
		}
	}
}

func TestALargeChangeOnNarrowLinksIsAnsweredAndCostsNoTerm(t *testing.T) {
	need.Long(t)
	for _, through := range []string{"the leader", "a follower"} {
		t.Run(through, func(t *testing.T) {
			s, leader, followers := start(t, writers(3))
			const crossing = 6 // seconds, which is longer than the wait for an ordinary answer
			change, term := s.NewLargeChange(5000), leader.Status().Term
			for _, from := range s.Nodes {
				for _, to := range s.Nodes {
					s.Throttle(from, to, len(change.Command)/crossing)
				}
			}
			reply := s.Send(map[string]*sim.Node{"the leader": leader, "a follower": followers[0]}[through], change)
			reply.Succeeds((2*crossing + 1) * time.Second)
			atMost(t, "the time of one crossing, against the answer's", crossing*time.Second, reply.Took)
			s.HoldTerm(5 * time.Second)
			equal(t, "the term", leader.Status().Term, term)
			s.Commit(leader).Succeeds(time.Second)
		})
	}
}

// Until a follower has answered, Raft sends it the same entries at every heartbeat.
func TestALargeChangeCrossesANarrowLinkOnce(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	late, change := followers[0], s.NewLargeChange(5000)
	late.Crash()
	s.Run(time.Second)
	saved := s.Send(leader, change).Succeeds(promptly)
	s.Throttle(leader, late, len(change.Command)/2)
	late.Start()
	s.Await("it has the change", 3*time.Second, func() bool { return applied(late) >= saved.Index })
	next := s.Commit(leader).Succeeds(2 * promptly)
	s.Await("it has the next", time.Second, func() bool { return applied(late) >= next.Index })
}

func TestABucketThatThrottlesEveryoneMovesNoLead(t *testing.T) {
	need.Long(t)
	for _, share := range []float64{0.5, 0.7, 0.85, 0.95} {
		for seed := range need.Seeds(3) {
			t.Run(fmt.Sprint(share, "/", seed), func(t *testing.T) {
				s, leader, _ := start(t, sim.Config{Writers: 3, Seed: seed})
				for _, n := range s.Nodes {
					n.BucketThrottle = share
				}
				s.HoldTerm(time.Minute)
				s.Commit(leader).Succeeds(promptly)
			})
		}
	}
}

func TestSlowDisksOnEveryWriterShedNothing(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	for _, n := range s.Nodes {
		n.Sync = 400 * ms
	}
	var replies []*sim.Reply
	for range 200 {
		replies = append(replies, s.Commit(leader))
		s.Hold("no writer sheds", 100*ms, func() bool { return !slices.ContainsFunc(s.Nodes, (*sim.Node).Sheds) })
	}
	for _, reply := range replies {
		reply.Succeeds(3 * time.Second)
	}
}

func TestAHostThatPausesEveryWriterShedsNothing(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	var replies []*sim.Reply
	for range 50 {
		for _, n := range s.Nodes {
			n.Pause()
		}
		s.Run(100 * ms)
		for _, n := range s.Nodes {
			n.Resume()
		}
		replies = append(replies, s.Commit(leader))
		s.Hold("no writer sheds", 300*ms, func() bool { return !slices.ContainsFunc(s.Nodes, (*sim.Node).Sheds) })
	}
	for _, reply := range replies {
		reply.Succeeds(time.Second)
	}
}

func TestARemovedReaderThatThawsIsAMemberAgain(t *testing.T) {
	need.Long(t)
	s, leader, _ := start(t, sim.Config{Writers: 3, Readers: 1})
	reader := s.Nodes[3]
	reader.Pause()
	s.Run(4 * time.Second)
	s.Ask(leader, &peerpb.Op{Remove: reader.ID()}).Succeeds(time.Second)
	equal(t, "its seat", seat(s, reader), absent)

	reader.Resume()
	s.Await("it is a member", 2*time.Second, func() bool { return seat(s, reader) != absent })
	s.Hold("it stays one", time.Minute, func() bool { return seat(s, reader) != absent })
}
