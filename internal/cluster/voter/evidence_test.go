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

// These tests are about the rules of package trust: an old disk costs no saved change, and what that
// rule costs in turn.

func setBucket(up bool, nodes ...*sim.Node) {
	for _, n := range nodes {
		n.BucketDown = !up
	}
}

func holdLeaderless(s *sim.Script, d time.Duration) {
	s.Hold("nobody leads", d, func() bool {
		return !slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return n.Status().Leading })
	})
}

// One disk of three is replaced by a copy that is 20 ms old, and the leader is down.
func TestARecentCopyInABareMajorityLosesNoSavedChange(t *testing.T) {
	s, leader, f := start(t, writers(3))
	n, lagging := f[0], f[1]
	s.Isolate(lagging)
	s.Run(time.Second)
	backup := n.Backup()
	saved := s.Commit(leader).Succeeds(promptly)
	leader.PowerOff()
	n.RollBack(backup)
	n.Start()
	s.Heal()
	holdLeaderless(s, 5*time.Second)
	var named uint64
	_, _ = fmt.Sscanf(n.Status().Waiting, "this disk lacks entry %d", &named)
	equal(t, "it names the entry, or a reading of the clock behind it", named == saved.Index || named == saved.Index+1, true)

	leader.Start()
	s.AwaitReady(s.Nodes...)
}

// The copies are 10 s old, and the bucket is up and can tell, in 400 ms.
func TestWritersRolledBackTogetherAcceptNoChange(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	var backups []sim.Directory
	for _, n := range s.Nodes {
		backups = append(backups, n.Backup())
	}
	s.Commit(leader).Succeeds(promptly)
	s.Run(10 * time.Second)
	for i, n := range s.Nodes {
		n.RollBack(backups[i])
		n.BucketLatency = 400 * ms
	}
	for _, n := range s.Nodes {
		n.Start()
	}
	holdLeaderless(s, 15*time.Second)
	s.Commit(leader).IsRefused(model.NoMajority)
	equal(t, "it says why", strings.Contains(leader.Status().Waiting, "rolled back"), true)
}

func TestABareMajorityWithNoBucketRefusesAndRecovers(t *testing.T) {
	need.Long(t)
	for name, mend := range map[string]func(s *sim.Script, down *sim.Node){
		"the bucket returns": func(s *sim.Script, _ *sim.Node) { setBucket(true, s.Nodes...) },
		"a writer returns":   func(_ *sim.Script, down *sim.Node) { down.Start() },
	} {
		for _, size := range []int{3, 5} {
			t.Run(fmt.Sprint(name, " to ", size), func(t *testing.T) {
				s, leader, followers := start(t, writers(size))
				down, up := followers[:size/2], append([]*sim.Node{leader}, followers[size/2:]...)
				setBucket(false, s.Nodes...)
				for _, n := range down {
					s.Commit(leader).Succeeds(promptly) // A strong quorum needs no bucket.
					n.PowerOff()
				}
				s.Run(time.Second)
				for _, n := range up {
					reply := s.Commit(n)
					reply.IsRefused(model.NoMajority)
					equal(t, "it names the bucket", strings.Contains(reply.Err.Error(), "bucket"), true)
				}

				mend(s, down[0])
				atMost(t, "time with no change saved", outage(s, 100*ms, time.Minute, up...), 1500*ms)
			})
		}
	}
}

// P4 would have it save, and P1 with P6 rules that out: see journal/no-fix.md. A bucket that has just fallen silent
// cannot be told from a slow one, so the changes that were already in the log wait for it.
func TestABareMajorityThatLosesTheBucketAnswersInTime(t *testing.T) {
	need.Long(t)
	const onset, doubtWithin, refusalWithin = 3 * time.Second, 4500 * ms, 2 * time.Second
	for name, lose := range map[string]func(*sim.Node){
		"it fails":     func(n *sim.Node) { n.BucketDown = true },
		"it throttles": func(n *sim.Node) { n.BucketThrottle = 1 },
		"it hangs":     func(n *sim.Node) { n.BucketLatency = time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			s, leader, followers := start(t, writers(3))
			all(s, lose)
			followers[0].Crash()
			offer := func(d time.Duration) (replies []*sim.Reply) {
				for range d / (200 * ms) {
					replies = append(replies, s.Commit(leader), s.Commit(followers[1]))
					s.Run(200 * ms)
				}
				return replies
			}
			early, later := offer(onset), offer(10*time.Second)
			for _, r := range early {
				equal(t, "it is saved", r.Wait().Err == nil, false)
				atMost(t, "the time to an early failure", r.Took, doubtWithin)
			}
			for _, r := range later {
				r.IsRefused(model.NoMajority)
				atMost(t, "the time to a refusal", r.Took, refusalWithin)
			}
		})
	}
}

func TestABareMajorityElectsByItselfAfterAPowerCut(t *testing.T) {
	need.Long(t)
	for _, size := range []int{3, 5} {
		for first := range size {
			t.Run(fmt.Sprint(size, "/", first), func(t *testing.T) {
				s, leader, _ := start(t, sim.Config{Writers: size, Seed: uint64(first)})
				for range 10 { // The power fails with changes on their way, so the logs differ.
					s.Commit(leader)
					s.Run(ms / 2)
				}
				for _, n := range s.Nodes {
					n.PowerOff()
				}
				back := slices.Repeat(s.Nodes, 2)[first:][:size/2+1]
				for _, n := range back {
					n.Start()
				}
				atMost(t, "time with no change saved", outage(s, 100*ms, time.Minute, back...), time.Second)
			})
		}
	}
}

func TestAnOldDiskThatTheMajorityNeedsKeepsItsIDAndCatchesUp(t *testing.T) {
	for name, lose := range map[string]func(s *sim.Script, leader, third *sim.Node){
		"the third is down": func(_ *sim.Script, _, third *sim.Node) { third.PowerOff() },
		// The old disk hears both, so only the leader can tell it that it is needed.
		"the third is cut off from the leader": func(s *sim.Script, leader, third *sim.Node) { sever(s, leader, third) },
	} {
		t.Run(name, func(t *testing.T) {
			s, leader, followers := start(t, writers(3))
			n, id, backup := followers[0], followers[0].ID(), followers[0].Backup()
			s.Commit(leader).Succeeds(promptly)
			lose(s, leader, followers[1])
			s.Run(time.Second)
			saved := s.Commit(leader).Succeeds(promptly)

			n.RollBack(backup)
			n.Start()
			atMost(t, "time with no change saved", outage(s, 100*ms, time.Minute, leader, n), time.Second)
			s.AwaitReady(n)
			equal(t, "it was found out", s.Reached["this disk is old, and catches up in a new term"] > 0, true)
			equal(t, "its id", n.ID(), id)
			equal(t, "it has the change", applied(n) >= saved.Index, true)
		})
	}
}

// Two candidates each get a majority in one term, since the third writer forgets its first vote.
func TestALostVoteElectsNoSecondLeader(t *testing.T) {
	for name, leaders := range map[string]int{"with the bucket": 1, "without": 0} {
		t.Run(name, func(t *testing.T) {
			s, forgetful, candidates := start(t, writers(3))
			first, second := candidates[0], candidates[1]
			term, backup := forgetful.Status().Term+1, forgetful.Backup()
			var request *raftpb.Message
			granted, led := map[*sim.Node]bool{}, map[*sim.Node]bool{}
			s.Watch(func(from, to *sim.Node, m *raftpb.Message) bool {
				switch kind := m.GetType(); {
				case m.GetTerm() != term:
				case kind == raftpb.MsgVote && to == forgetful:
					if from == second {
						request = m
					}
					return from == second
				case kind == raftpb.MsgVoteResp && !m.GetReject():
					granted[to] = true
					return false
				case kind == raftpb.MsgApp:
					led[from] = true
				}
				return true
			})
			// All of this fits in one ballot. The first candidate's own vote waits for its disk.
			forgetful.Sync, forgetful.BucketLatency, first.BucketLatency, second.BucketLatency = ms/100, ms/100, ms, ms
			first.StallDisk(true)
			setBucket(leaders > 0, candidates...)
			call(first, forgetful)
			call(second, forgetful)
			s.Await("it votes for one", promptly, func() bool { return granted[first] })
			s.Run(2 * ms)
			votes := s.Intercept
			s.Intercept = func(from, to *sim.Node, m proto.Message) bool {
				if pulse, ok := m.(*peerpb.Pulse); ok { // It would cast no vote in a term that it has been told of.
					pulse.Term, pulse.KnownTerm = min(pulse.GetTerm(), term-1), 0
				}
				return votes(from, to, m)
			}
			forgetful.RollBack(backup)
			forgetful.Start()
			s.Await("it is cleared", promptly, func() bool { return s.Reached["cleared to take part: peers"] > 0 })
			s.Intercept = votes
			forgetful.Deliver(second.Sender(), request)
			s.Await("it votes for the other", promptly, func() bool { return granted[second] })
			s.Run(5 * ms)
			first.StallDisk(false)

			s.Run(time.Second)
			equal(t, "leaders of that term", len(led), leaders)
			s.Intercept = nil
			s.AwaitReady(s.Nodes...)
		})
	}
}

// A writer stands with an entry, and comes back from a copy without it. The entry commits. The copy
// stands for the same term, and gets the vote that was cast for the longer log.
func TestAVoteCountsOnlyForTheProcessThatAsked(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	w, voter := followers[0], followers[1]
	term, asker, backup := leader.Status().Term+1, w.Sender(), w.Backup()
	var pulse *peerpb.Pulse
	held := map[raftpb.MessageType]*raftpb.Message{} // the latest of each kind between w and the voter
	s.Intercept = func(from, to *sim.Node, message proto.Message) bool {
		if p, ok := message.(*peerpb.Pulse); ok && from == w && to == voter && w.Sender() == asker {
			pulse = p
		}
		m, _ := message.(*raftpb.Message)
		if m.GetTerm() == term && !m.GetReject() && (from == w && to == voter || from == voter && to == w) {
			held[m.GetType()] = m
		}
		return m.GetTerm() == term && (m.GetType() != raftpb.MsgPreVote || from != w) || m.GetReject() && from == voter && to == w
	}

	// 1. Only w gets the entry, which so waits for its evidence. w stands, and its request is delayed.
	leader.BucketDown, w.BucketDown = true, true
	s.Cut(leader, voter)
	change := s.Commit(leader)
	s.Run(timers.Clock + promptly) // The log grows no more behind a reading of the clock.
	call(w, leader)
	s.Await("w asks for the vote", promptly, func() bool { return held[raftpb.MsgVote] != nil && pulse != nil })
	request := held[raftpb.MsgVote]
	s.Watch(func(_, _ *sim.Node, m *raftpb.Message) bool {
		return m.GetType() == raftpb.MsgApp && len(m.GetEntries()) > 0 && m.GetIndex() >= request.GetIndex()
	})

	// 2. Its copy hears only the voter, whose pre-vote is delayed too. Then the entry commits.
	sever(s, leader, w)
	w.RollBack(backup)
	w.BucketDown = false
	w.Start()
	s.Await("the copy is granted a pre-vote", time.Second, func() bool { return held[raftpb.MsgPreVoteResp] != nil })
	voter.BucketDown = true // It would write the ledger for the leader, and that alone would stop the copy.
	s.Heal()
	sever(s, leader, w)
	change.Succeeds(time.Second)
	s.Await("the voter has all that w had", time.Second, func() bool { return applied(voter) >= request.GetIndex() })

	// 3. The voter stops hearing the others, and the dead process's words arrive.
	leader.PowerOff()
	voter.BucketDown = false
	s.Cut(w, voter)
	s.Run(time.Second)
	voter.Deliver(asker, pulse)
	voter.Deliver(asker, request)
	s.Await("the vote is granted", promptly, func() bool { return held[raftpb.MsgVoteResp] != nil })

	// 4. The copy is heard again, and gets both answers.
	s.Drop(raftpb.MsgPreVote, voter, nil)
	s.Heal()
	s.Await("the copy stands for that term", 3*time.Second, func() bool {
		w.Deliver(voter.Sender(), held[raftpb.MsgPreVoteResp])
		return w.Status().Term == term
	})
	w.Deliver(voter.Sender(), held[raftpb.MsgVoteResp])
	holdLeaderless(s, 200*ms)

	s.Intercept = nil
	s.AwaitSuccessor(leader, promised)
}

// The copy believes that it is the whole cluster, and no peer is there to say otherwise.
func TestACopyOfASoleFoundersDiskCannotGoOnAlone(t *testing.T) {
	need.Long(t)
	for name, bucketUp := range map[string]bool{"with the bucket": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			s, founder, _ := start(t, writers(1))
			backup := founder.Backup()
			s.AwaitReady(s.Add(model.Writer), s.Add(model.Writer))
			startCopyAlone(s, founder, backup, bucketUp)
		})
		// Only a founder that still waits for its first peer saves without the ledger.
		t.Run(name+", from before the cluster formed", func(t *testing.T) {
			t.Parallel()
			s := sim.Unformed(t, writers(3))
			founder, joiners := s.Nodes[0], s.Nodes[1:]
			for _, n := range joiners {
				n.Crash()
			}
			s.Await("the founder leads", promised, func() bool { return founder.Status().Leading })
			s.Run(time.Second)
			backup := founder.Backup()
			for _, n := range joiners {
				n.Start()
			}
			s.AwaitReady(s.Nodes...)
			s.Run(time.Second)
			startCopyAlone(s, founder, backup, bucketUp)
		})
	}
}

func startCopyAlone(s *sim.Script, founder *sim.Node, backup sim.Directory, bucketUp bool) {
	s.Commit(founder).Succeeds(promptly)

	s.Isolate(founder)
	founder.RollBack(backup)
	setBucket(bucketUp, founder)
	founder.Start()
	s.Hold("it does not lead", 15*time.Second, func() bool { return !founder.Status().Leading })
	s.Commit(founder).IsRefused(model.NoMajority)

	setBucket(true, founder)
	s.Heal()
	s.AwaitReady(s.Nodes...)
}

// A strong quorum of old disks, with no bucket to ask, goes on. Whatever then shows the loss halts it.
func TestALossBeyondThePromiseHaltsTheCluster(t *testing.T) {
	for _, shownBy := range []string{"the bucket", "a writer"} {
		t.Run(shownBy, func(t *testing.T) {
			s, sound, old := start(t, writers(5))
			var backups []sim.Directory
			for _, n := range old {
				backups = append(backups, n.Backup())
			}
			s.Commit(sound).Succeeds(promptly)
			s.Run(2 * time.Second)

			s.ExceedPromises()
			sound.PowerOff()
			setBucket(false, s.Nodes...)
			for i, n := range old {
				n.RollBack(backups[i])
				n.Start()
			}
			s.AwaitReady(old...)
			halted := func() bool {
				view, _ := old[0].Read()
				return strings.Contains(view.Jobs().Halt(), "rolled back")
			}
			equal(t, "halted with nothing to show the loss", halted(), false)

			if shownBy == "the bucket" {
				setBucket(true, old...)
			} else {
				sound.Start()
				s.Await("the writer that holds the changes stops", 2*time.Second, func() bool { return sound.Exit != nil })
				equal(t, "it says to keep them", strings.Contains(sound.Exit.Error(), "keep this directory"), true)
			}
			s.Await("the cluster halts", 2*time.Second, halted)
		})
	}
}
