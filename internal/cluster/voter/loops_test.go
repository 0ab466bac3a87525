package voter_test

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
)

// longestGap sends ten changes a second for a minute. It returns the longest time in which no client
// was told of a saved change, and the number of new terms.
func longestGap(s *sim.Script, through ...*sim.Node) (gap time.Duration, terms int) {
	s.ExceedPromises() // so that a long gap is measured to its end
	last, term := s.Now(), through[0].Status().Term
	var open []*sim.Reply
	for i := range 600 {
		open = append(open, s.Commit(through[i%len(through)]))
		s.Run(100 * ms)
		for j, r := range open {
			if r != nil && r.Done {
				if open[j] = nil; r.Err == nil {
					last = s.Now()
				}
			}
		}
		gap = max(gap, s.Now()-last)
	}
	return gap, int(through[0].Status().Term - term)
}

// One writer cannot get its entries out, which shows only while it leads. The others work, but have
// slower disks than it has, or no bucket. It may be given the lead once, and must not get it back.
func TestTheLeadDoesNotReturnToAWriterThatSavedNothing(t *testing.T) {
	need.Long(t)
	lose := func(s *sim.Script, from, to *sim.Node) { s.Drop(raftpb.MsgApp, from, to) }
	narrow := func(s *sim.Script, from, to *sim.Node) { s.Throttle(from, to, 20<<10) }
	for _, c := range []struct {
		name   string
		others func(*sim.Node)
		link   func(s *sim.Script, from, to *sim.Node)
	}{
		{"disks at 100 ms, entries lost", func(n *sim.Node) { n.Sync = 100 * ms }, lose},
		{"disks at 400 ms, entries lost", func(n *sim.Node) { n.Sync = 400 * ms }, lose},
		{"disks at 400 ms, narrow links", func(n *sim.Node) { n.Sync = 400 * ms }, narrow},
		{"no bucket, entries lost", func(n *sim.Node) { n.BucketDown = true }, lose},
	} {
		for _, size := range []int{3, 5} {
			t.Run(fmt.Sprint(c.name, "/", size), func(t *testing.T) {
				s, leader, followers := start(t, writers(size))
				mute, others := followers[0], append([]*sim.Node{leader}, followers[1:]...)
				for _, n := range others {
					c.others(n)
					c.link(s, mute, n)
				}
				if gap, terms := longestGap(s, others...); gap > 10*time.Second || terms > 10 {
					t.Fatalf("%d new terms in a minute, and no change was saved for %v", terms, gap)
				}
			})
		}
	}
}

// The leader is cut from the follower that is up to date, and has a narrow link to one that has just
// restarted. Those two are a healthy majority, and one of them holds every saved change.
func TestALeaderThatFeedsOneFollowerSlowlyGivesWay(t *testing.T) {
	need.Long(t)
	s, leader, followers := start(t, writers(3))
	current, restarted := followers[0], followers[1]
	restarted.Crash()
	for range 12 {
		s.Send(leader, s.NewLargeChange(2000)).Succeeds(time.Second)
	}
	sever(s, leader, current)
	s.Throttle(leader, restarted, 40<<10)
	restarted.Start()
	gap, _ := longestGap(s, followers...)
	atMost(t, "the time with no change saved", gap, 10*time.Second)
}

// Two of three writers restart. One has lost the bucket, and the other, which has it, has a new address.
func TestAPeerThatHasMovedCallsTheBucketForAWriterThatHasLostIt(t *testing.T) {
	s, blind, followers := start(t, writers(3))
	moved := followers[0]
	followers[1].PowerOff()
	s.Run(time.Second)
	blind.BucketDown = true
	blind.Crash()
	moved.Move()
	blind.Start()
	moved.Start()
	mustSave(t, s)
}

// No one call takes a second, but each takes fifty times as long as a follower's.
func TestALeaderWhoseBucketAloneIsSlowGivesWay(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	leader.BucketLatency = 600 * ms
	s.AwaitSuccessor(leader, time.Minute)
}

func TestAWriterIsBarredOnlyForAsLongAsItsLinksAreNarrow(t *testing.T) {
	need.Long(t)
	for _, mended := range []bool{false, true} {
		t.Run(fmt.Sprint("mended: ", mended), func(t *testing.T) {
			s, first, followers := start(t, writers(3))
			for _, n := range followers {
				s.Throttle(first, n, 30_000)
			}
			s.Send(first, s.NewLargeChange(2000))
			s.AwaitSuccessor(first, 5*time.Second)
			for _, n := range followers {
				if n.Load = 2; mended {
					s.Throttle(first, n, 0)
				}
			}
			s.Run(30 * time.Second)
			equal(t, "it leads again", s.Leader() == first, mended)
		})
	}
}

// Its heartbeats and its word that it has stepped down wait in the same queue as its entries.
func TestALeaderWhoseWordsComeSecondsLateIsGivenUp(t *testing.T) {
	need.Long(t)
	s, leader, followers := start(t, writers(3))
	s.Share([]*sim.Node{leader}, followers, 8000)
	gap, terms := longestGap(s, followers...)
	atMost(t, "the time with no change saved", gap, 10*time.Second)
	atMost(t, "new terms", terms, 3)
}

func TestALeaderWithNoBucketGivesWayToThrottledWriters(t *testing.T) {
	for seed := range need.Seeds(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, leader, _ := start(t, sim.Config{Writers: 3, Seed: seed})
			all(s, func(n *sim.Node) { n.BucketThrottle = 0.3 })
			s.HoldTerm(10 * time.Second)
			leader.BucketDown = true
			s.AwaitSuccessor(leader, 6*time.Second)
		})
	}
}

func TestAFailoverOnLongLinksTakesOneTerm(t *testing.T) {
	need.Long(t)
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			s, leader, followers := start(t, writers(size))
			for ; s.Delay < 400*ms; s.Delay += 5 * ms { // gradually, so that no writer takes it for a silence
				s.HoldTerm(50 * ms)
			}
			s.HoldTerm(10 * time.Second)
			term := leader.Status().Term
			leader.Crash()
			mustSave(t, s)
			equal(t, "the term", followers[0].Status().Term, term+1)
		})
	}
}

// Raft gives a transfer 750 ms. The log must stay closed for as long as the successor needs.
func TestAHandoverOnLongLinksUnderLoadTakesOneTerm(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	followers[1].Crash()
	for ; s.Delay < 400*ms; s.Delay += 5 * ms {
		s.HoldTerm(50 * ms)
	}
	term := leader.Status().Term
	leader.BucketDown = true
	offerChanges(s, leader, 12*time.Second)
	equal(t, "the leader", s.LastTerm().Leader, followers[0].Name)
	equal(t, "its term", s.LastTerm().Term, term+1)
}

func TestATransferToAWriterThatSavesNothingIsTriedOnce(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	mute, term := followers[0], leader.Status().Term
	s.Drop(raftpb.MsgApp, mute, leader)
	s.Drop(raftpb.MsgApp, mute, followers[1])
	s.Ask(followers[1], sim.Transfer(mute.Name))
	s.Run(10 * time.Second)
	atMost(t, "new terms", int(leader.Status().Term-term), 3)
}

func TestALeaderThatCommitsAndAnswersNobodyGivesWay(t *testing.T) {
	need.Long(t)
	s, leader, followers := start(t, writers(3))
	s.Intercept = func(from, _ *sim.Node, m proto.Message) bool {
		answers, _ := m.(*peerpb.Answers)
		return from == leader && len(answers.GetAnswers()) > 0
	}
	gap, terms := longestGap(s, followers...)
	atMost(t, "the time with no change saved", gap, 5*time.Second)
	atMost(t, "new terms", terms, 2)
}
