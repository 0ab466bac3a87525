package voter_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

func TestWithoutTheBucketTheLeadGoesToAWriterThatHearsAStrongQuorum(t *testing.T) {
	s, leader, f := start(t, writers(3))
	all(s, func(n *sim.Node) { n.BucketDown = true })
	s.Cut(leader, f[0])
	s.Cut(f[0], leader)
	mustSave(t, s)
}

func TestTheOnlyWriterWithTheBucketLeadsThoughItsDiskIsSlower(t *testing.T) {
	t.Run("bare", func(t *testing.T) {
		s, leader, f := start(t, writers(3))
		f[1].PowerOff()
		f[0].Sync = 250 * ms
		s.Run(5 * time.Second)
		leader.BucketDown = true
		s.Run(time.Second)
		mustSave(t, s)
	})
	t.Run("all up", func(t *testing.T) {
		s, leader, f := start(t, writers(3))
		f[0].Sync, f[1].Sync = 250*ms, 250*ms
		s.Run(5 * time.Second)
		leader.BucketDown = true
		s.AwaitSuccessor(leader, time.Minute)
	})
}

func TestNoCandidateWaitsLongForASilentBucket(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	all(s, func(n *sim.Node) { n.BucketLatency = time.Hour })
	s.Run(40 * time.Second)
	s.Isolate(leader)
	s.Commit(leader)
	s.Run(1900 * ms)
	lost := false
	s.Watch(func(_, _ *sim.Node, m *raftpb.Message) bool {
		drop := !lost && m.GetType() == raftpb.MsgVote
		lost = lost || drop
		return drop
	})
	s.Heal()
	took := firstSave(s)
	atMost(t, "the time to a save, with all three up and connected", took, 3*time.Second)
}

func TestABareMajorityWithASilentBucketRefuses(t *testing.T) {
	need.Long(t)
	s, leader, f := start(t, writers(3))
	all(s, func(n *sim.Node) { n.BucketLatency = time.Hour })
	s.Run(40 * time.Second)
	f[0].Crash()
	s.Run(3 * time.Second)
	r := s.Commit(leader).Wait()
	t.Log(r.Took, r.Err)
	atMost(t, "the time to an answer", r.Took, 2*time.Second)
}

func TestABareMajoritySavesSoonAfterASilentBucketReturns(t *testing.T) {
	need.Long(t)
	for phase := range 10 {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			s, _, f := start(t, writers(3))
			f[0].Crash()
			all(s, func(n *sim.Node) { n.BucketLatency = time.Hour })
			s.Run(40*time.Second + time.Duration(phase)*time.Second)
			all(s, func(n *sim.Node) { n.BucketLatency = 10 * ms })
			took := firstSave(s)
			atMost(t, "gap", took, 10*time.Second)
		})
	}
}

func TestABareMajorityElectsOnASlowBucket(t *testing.T) {
	need.Long(t)
	for _, latency := range []time.Duration{200 * ms, 500 * ms, time.Second, 1500 * ms} {
		for _, n := range []int{3, 5} {
			for seed := range need.Seeds(4) {
				t.Run(fmt.Sprint(n, "/", latency, "/", seed), func(t *testing.T) {
					s, leader, f := start(t, sim.Config{Writers: n, Seed: seed})
					all(s, func(n *sim.Node) { n.BucketLatency = latency })
					if n == 5 {
						f[0].PowerOff()
					}
					s.Run(10 * time.Second)
					leader.PowerOff()
					took := firstSave(s)
					atMost(t, "gap", took, 10*time.Second)
				})
			}
		}
	}
}

func TestAHandoverInABareMajorityTakesOneTerm(t *testing.T) {
	need.Long(t)
	for _, latency := range []time.Duration{10 * ms, 30 * ms, 50 * ms, 80 * ms, 150 * ms} {
		t.Run(fmt.Sprint("transfer/", latency), func(t *testing.T) {
			s, leader, f := start(t, writers(3))
			all(s, func(n *sim.Node) { n.BucketLatency = latency })
			f[1].PowerOff()
			s.Run(3 * time.Second)
			term := leader.Status().Term
			r := s.Ask(leader, sim.Transfer(f[0].Name))
			offerChanges(s, leader, 8*time.Second)
			if s.Leader() != f[0] || f[0].Status().Term > term+1 {
				t.Fatalf("answer %v; term %d -> %d; the target leads: %v", r.Err, term, f[0].Status().Term, s.Leader() == f[0])
			}
		})
		for _, slow := range []string{"successor", "voter", "followers"} {
			t.Run(fmt.Sprint("stalled disk/slow ", slow, "/", latency), func(t *testing.T) {
				s, leader, f := start(t, writers(3))
				all(s, func(n *sim.Node) { n.BucketLatency = latency })
				s.Run(3 * time.Second)
				term := leader.Status().Term
				leader.StallDisk(true)
				var successor *sim.Node
				s.Watch(func(_, to *sim.Node, m *raftpb.Message) bool {
					if m.GetType() == raftpb.MsgTimeoutNow {
						successor = to
					}
					return false
				})
				s.Await("the handover", time.Second, func() bool { return successor != nil })
				if slow != "followers" {
					f = slices.DeleteFunc(f, func(n *sim.Node) bool { return (n == successor) != (slow == "successor") })
				}
				for _, stalled := range []bool{true, false} { // The votes take longer than the ballot.
					for _, n := range f {
						n.StallDisk(stalled)
					}
					s.Run(150 * ms)
				}
				s.Run(8 * time.Second)
				equal(t, "the term", s.Leader().Status().Term, term+1)
			})
		}
		t.Run(fmt.Sprint("load/", latency), func(t *testing.T) {
			s, leader, f := start(t, writers(3))
			all(s, func(n *sim.Node) { n.BucketLatency = latency })
			f[1].PowerOff()
			s.Run(3 * time.Second)
			term := leader.Status().Term
			leader.Load = 2
			offerChanges(s, leader, 20*time.Second)
			if s.Leader() != f[0] || f[0].Status().Term > term+1 {
				t.Fatalf("term %d -> %d; the healthy writer leads: %v", term, f[0].Status().Term, s.Leader() == f[0])
			}
		})
	}
}

func TestARestartedBareMajoritySavesSoonAfterASilentBucketReturns(t *testing.T) {
	s, leader, f := start(t, writers(3))
	leader.PowerOff()
	for _, n := range f {
		n.PowerOff()
		n.BucketLatency = time.Hour
		n.Start()
	}
	s.Run(35 * time.Second)
	all(s, func(n *sim.Node) { n.BucketLatency = 10 * ms })
	mustSave(t, s)
}

func TestARestartedBareMajorityElectsOnAFlakyBucket(t *testing.T) {
	need.Long(t)
	for seed := range need.Seeds(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, leader, f := start(t, sim.Config{Writers: 5, Seed: seed})
			leader.PowerOff()
			f[0].PowerOff()
			for _, n := range f[1:] {
				n.PowerOff()
				n.BucketTrouble = 0.1
				n.Start()
			}
			took := firstSave(s)
			atMost(t, "gap", took, 10*time.Second)
		})
	}
}

func TestAnOldDiskIsKeptUnlessItsLeaderCanSaveWithoutIt(t *testing.T) {
	t.Run("the leader does not hear the third", func(t *testing.T) {
		s, leader, f := start(t, writers(3))
		backup := f[0].Backup()
		s.Commit(leader).Succeeds(promptly)
		s.Cut(leader, f[1])
		s.Cut(f[1], leader)
		s.Run(time.Second)
		f[0].RollBack(backup)
		f[0].Start()
		s.Run(time.Second)
		mustSave(t, s)
	})
	t.Run("the bucket is down", func(t *testing.T) {
		s, leader, f := start(t, writers(3))
		backup := f[0].Backup()
		s.Commit(leader).Succeeds(promptly)
		all(s, func(n *sim.Node) { n.BucketDown = true })
		f[0].RollBack(backup)
		f[0].Start()
		s.Run(time.Second)
		mustSave(t, s)
	})
}

func TestTheFloorStandsWhenThePeerThatSetItRestarts(t *testing.T) {
	s, leader, f := start(t, writers(5))
	old, holder := f[0], f[1]
	s.Drop(raftpb.MsgApp, leader, f[2])
	s.Drop(raftpb.MsgApp, leader, f[3])
	s.Drop(raftpb.MsgPreVote, holder, nil)
	s.Run(promptly)
	backup := old.Backup()
	s.Commit(leader).Succeeds(100 * ms)
	leader.PowerOff()
	old.RollBack(backup)
	old.BucketDown = true
	old.Start()
	s.Await("it is cleared", time.Second, func() bool { return strings.Contains(old.Status().Waiting, "lacks entry") })
	s.Hold("control", time.Second, func() bool { return strings.Contains(old.Status().Waiting, "lacks entry") })
	holder.Crash()
	holder.Start()
	defer func() {
		t.Log("a leader:", s.Leader() != nil, "; it follows:", old.Status().Leader, "; waiting:", old.Status().Waiting)
	}()
	s.Hold("it waits for the saved entry", time.Second, func() bool { return strings.Contains(old.Status().Waiting, "lacks entry") })
}

func TestAPreVoteThatIsAbandonedLeavesNoTraceInTheLedger(t *testing.T) {
	s, leader, f := start(t, writers(5))
	lost := s.Drop(raftpb.MsgPreVoteResp, nil, nil)
	leader.Pause()
	s.Run(timers.Silence + 90*ms)
	leader.Resume()
	s.HoldTerm(time.Second)
	equal(t, "there were pre-votes", len(*lost) > 0, true)
	f[0].Crash()
	f[1].Crash()
	s.HoldTerm(5 * time.Second)
	s.Commit(leader).Succeeds(2 * promptly)
}

func TestABareMajorityNeedsTheBucketFromOnlyOneOfItsWriters(t *testing.T) {
	for name, lose := range map[string]func(*sim.Node){
		"refused": func(n *sim.Node) { n.BucketDown = true },
		"silent":  func(n *sim.Node) { n.BucketLatency = time.Hour },
	} {
		t.Run("the longest log/"+name, func(t *testing.T) {
			s, leader, f := start(t, writers(3))
			f[1].PowerOff()
			s.Run(time.Second)
			s.Isolate(leader)
			lose(leader)
			s.Commit(leader)
			s.Run(2 * time.Second)
			s.Heal()
			mustSave(t, s)
		})
		t.Run("a restart/"+name, func(t *testing.T) {
			s, _, f := start(t, writers(3))
			f[1].PowerOff()
			f[0].Crash()
			lose(f[0])
			f[0].Start()
			s.Run(time.Second)
			mustSave(t, s)
		})
	}
}

// The leader loses power before its disk says that the change committed. Only the ledger knows.
func TestTheOnlyCopyOfASavedChangeIsNotOverwritten(t *testing.T) {
	need.Long(t)
	for shift := range time.Duration(40) {
		t.Run(fmt.Sprint(shift*7*ms), func(t *testing.T) { keepTheOnlyCopy(t, shift*7*ms) })
	}
}

func keepTheOnlyCopy(t *testing.T, shift time.Duration) {
	s, leader, f := start(t, writers(5))
	s.Run(shift)
	s.Drop(raftpb.MsgApp, leader, f[2])
	s.Drop(raftpb.MsgApp, leader, f[3])
	setBucket(false, f[2:]...) // The ledger would show them the change.
	s.Run(5 * ms)
	backups := []sim.Directory{f[0].Backup(), f[1].Backup()}
	drops := s.Intercept
	s.Intercept = func(from, to *sim.Node, m proto.Message) bool {
		// A pulse would show them the change, and they would then wait for its holder.
		pulse, _ := m.(*peerpb.Pulse)
		return slices.Contains(f[2:], to) && pulse.GetApplied() > applied(to) || drops(from, to, m)
	}
	saved := s.Commit(leader).Succeeds(time.Second)

	s.ExceedPromises()
	leader.PowerOff()
	setBucket(false, s.Nodes...)
	for i, backup := range backups {
		f[i].RollBack(backup)
		f[i].Start()
	}
	s.Intercept = nil
	s.Await("the others go on", 10*time.Second, func() bool {
		view, _ := f[0].Read()
		return view != nil && view.Position().Term > saved.Term
	})
	s.Run(time.Second + shift)

	setBucket(true, s.Nodes...)
	leader.Start()
	s.Await("the writer that holds the change stops", 2*time.Second, func() bool { return leader.Exit != nil })
	equal(t, "it says to keep it", strings.Contains(leader.Exit.Error(), "keep this directory"), true)
	s.Await("the cluster halts", 2*time.Second, func() bool {
		view, _ := f[0].Read()
		return view.Jobs().Halt() != ""
	})
}

// The candidate waits in vain for the ledger, so a change that was sent on to it would be in doubt.
func TestABareMajorityOnAHungBucketRefusesAfterThreeSeconds(t *testing.T) {
	for seed := range need.Seeds(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, leader, followers := start(t, sim.Config{Writers: 5, Seed: seed})
			all(s, func(n *sim.Node) { n.BucketLatency = time.Hour })
			leader.Crash()
			followers[0].Crash()
			s.Run(3 * time.Second)
			var replies []*sim.Reply
			for range 50 {
				for _, n := range followers[1:] {
					replies = append(replies, s.Commit(n))
				}
				s.Run(100 * ms)
			}
			for _, reply := range replies {
				reply.IsRefused(model.NoMajority)
			}
		})
	}
}

// The leader refuses each change after as long as its follower waits for it, so the pause makes some refusals late.
func TestALeadersShortPauseTurnsNoRefusalIntoDoubt(t *testing.T) {
	for name, fault := range map[string]func(*sim.Node){
		"down":      func(n *sim.Node) { n.BucketDown = true },
		"throttled": func(n *sim.Node) { n.BucketThrottle = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			s, leader, followers := start(t, writers(3))
			all(s, fault)
			followers[0].Crash()
			s.Run(4 * time.Second)
			var replies []*sim.Reply
			for i := range 300 {
				if i == 200 {
					leader.Pause()
					s.After(200*ms, leader.Resume)
				}
				replies = append(replies, s.Commit(followers[1]))
				s.Run(10 * ms)
			}
			for _, reply := range replies {
				reply.IsRefused(model.NoMajority)
				atMost(t, "time to refuse", reply.Took, 2*time.Second)
			}
		})
	}
}

func TestReadsAreConfirmedThroughASlowBucket(t *testing.T) {
	need.Long(t)
	t.Parallel()
	for _, n := range []int{1, 3} {
		for _, latency := range []time.Duration{800 * ms, 1200 * ms, 1800 * ms, 3500 * ms} {
			t.Run(fmt.Sprint(n, " at ", latency), func(t *testing.T) {
				s, _, followers := start(t, sim.Config{Writers: n, Readers: 1})
				if n > 1 {
					followers[0].Crash()
				}
				all(s, func(n *sim.Node) { n.BucketLatency = latency })
				s.Run(20 * time.Second)
				for i := range 10 {
					for _, n := range s.Select((*sim.Node).Up) {
						s.Confirm(n).Succeeds(3*latency + 500*ms)
					}
					s.Run(time.Duration(i) * 130 * ms)
				}
			})
		}
	}
}

func TestAReadIsRefusedInTimeWhenTheBucketOfABareMajorityHangs(t *testing.T) {
	s, leader, f := start(t, writers(3))
	f[0].Crash()
	s.Run(3 * time.Second)
	all(s, func(n *sim.Node) { n.BucketLatency = time.Hour })
	for range 5 {
		asked := s.Now()
		s.Confirm(leader).IsRefused(model.NoMajority)
		atMost(t, "the time to a refusal", s.Now()-asked, 2*time.Second)
	}
}

func TestReadsAreConfirmedThroughABucketThatTakesFourSeconds(t *testing.T) {
	need.Long(t)
	s, leader, followers := start(t, writers(3))
	s.ExceedPromises()
	followers[0].Crash()
	all(s, func(n *sim.Node) { n.BucketLatency = 4 * time.Second })
	s.Run(30 * time.Second)
	for range 10 {
		read := s.Confirm(leader)
		s.Run(15 * time.Second)
		equal(t, "the read has ended", read.Done, true)
		equal(t, "its error", read.Err, nil)
	}
}

func TestAReadIsRefusedInTheEndWhenAVerySlowBucketHangs(t *testing.T) {
	need.Long(t)
	s, leader, followers := start(t, writers(3))
	s.ExceedPromises()
	followers[0].Crash()
	all(s, func(n *sim.Node) { n.BucketLatency = 4 * time.Second })
	s.Run(30 * time.Second)
	all(s, func(n *sim.Node) { n.BucketLatency = time.Hour })
	s.Run(6 * time.Second)
	read := s.Confirm(leader)
	s.Run(13 * time.Second)
	equal(t, "the read has ended", read.Done, true)
	read.IsRefused(model.NoMajority)

	followers[1].PowerOff()
	read = s.Confirm(leader)
	read.IsRefused(model.NoMajority)
	atMost(t, "the time to a refusal with no majority", read.Took, 2*time.Second)
}
