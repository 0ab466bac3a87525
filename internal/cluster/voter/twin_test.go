package voter_test

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// In these tests a writer is cut off, is taken for dead, and is started elsewhere from a copy of its
// disk. The first process never restarts, so no rule for restarts can reach it.

// twinOf returns a second machine with a copy of a writer's directory. It has not been started.
func twinOf(s *sim.Script, n *sim.Node) *sim.Node {
	twin := s.Add(model.Writer)
	twin.Alias = n.Name
	twin.RollBack(n.Backup())
	return twin
}

func TestAWriterThatRunsTwiceConfirmsNoStaleRead(t *testing.T) {
	need.Long(t)
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			s, leader, f := start(t, writers(size))
			twin := twinOf(s, f[0])
			near, far := append([]*sim.Node{leader}, f[:size/2]...), append([]*sim.Node{twin}, f[size/2:]...)
			for _, n := range near {
				sever(s, n, far...)
			}
			setBucket(false, near...)
			twin.Start()
			atMost(t, "time with no change saved", outage(s, 100*ms, time.Minute, far...), 5*time.Second)
			for _, n := range near {
				s.Confirm(n).IsRefused(model.NoMajority)
			}
			setBucket(true, near...)
			for _, n := range near {
				s.Confirm(n).IsRefused(model.NoMajority)
			}
		})
	}
}

// The first process wins a term with every vote. One voter then hears only the copy, which stands for that term too.
func TestAWriterThatRunsTwiceWinsNoTermTwice(t *testing.T) {
	s, leader, f := start(t, writers(3))
	first, voter, term := f[0], f[1], leader.Status().Term+1
	twin := twinOf(s, first)
	unhear := func(other *sim.Node) {
		other.Pause() // so that it does not dial again at once
		s.Reset(other, voter)
		s.Run(2 * ms)
		other.Resume()
		s.Heal()
		sever(s, twin, leader, first)
		sever(s, voter, other)
		s.Run(pulseAndAnswer)
	}
	s.Drop(raftpb.MsgAppResp, nil, leader)
	s.Run(timers.Clock + promptly) // The three logs are alike, and grow no more behind a reading of the clock.
	led := map[*sim.Node]bool{}
	s.Watch(func(from, to *sim.Node, m *raftpb.Message) bool {
		led[from] = led[from] || m.GetType() == raftpb.MsgApp && m.GetTerm() == term
		return m.GetType() == raftpb.MsgApp && to == voter || m.GetType() == raftpb.MsgPreVote && (from != twin || !led[first])
	})
	setBucket(false, leader, first, voter)
	twin.RollBack(first.Backup())
	twin.Start()
	unhear(first)
	s.Await("the copy is cleared", time.Second, func() bool { return s.Reached["cleared to take part: the bucket"] > 0 })
	unhear(twin)
	call(first, leader)
	s.Await("the first wins", promptly, func() bool { return led[first] })

	unhear(first)
	sever(s, voter, leader)
	s.Run(2 * time.Second)
	equal(t, "the copy led that term too", led[twin], false)
}

// The copy cannot tell the original from a dead one, and the original cannot tell that there is a copy.
func TestACopyOfASoleWriterThatIsCutOffFromTheBucketCostsNoChange(t *testing.T) {
	for _, frozen := range []bool{false, true} {
		t.Run(fmt.Sprint("frozen=", frozen), func(t *testing.T) {
			s, original, _ := start(t, writers(1))
			setBucket(false, original)
			twin := twinOf(s, original)
			sever(s, original, twin)
			if frozen {
				original.Pause()
			}
			twin.Start()
			atMost(t, "time with no change saved", outage(s, 100*ms, time.Minute, twin), 10*time.Second)
			if frozen {
				original.Resume()
			}
			change, read := s.Commit(original), s.Confirm(original)
			s.Run(5 * time.Second)
			equal(t, "the original has saved a change", change.Done && change.Err == nil, false)
			read.IsRefused(model.NoMajority)
		})
	}
}

func TestAnOldCopyOfASoleWriterDoesNotKeepItOut(t *testing.T) {
	for name, age := range map[string]time.Duration{"behind the witness": 3 * time.Second, "behind the ledger alone": 0} {
		t.Run(name, func(t *testing.T) {
			s, original, _ := start(t, writers(1))
			s.Run(timers.Witness + timers.Retry)
			twin := twinOf(s, original)
			sever(s, original, twin)
			s.Commit(original).Succeeds(time.Second)
			s.Run(age)
			original.Pause()
			twin.Start()
			s.Run(6 * time.Second)
			original.Resume()
			s.Await("the copy stops", 10*time.Second, func() bool { return !twin.Up() })
			s.Commit(original).Succeeds(time.Second)
		})
	}
}

// A stall can leave the leader with one process and another voter with the other, and each then objects to its rival.
func TestTheProcessThatTheLeaderHearsOutlastsAnotherVotersObjection(t *testing.T) {
	s, leader, f := start(t, writers(3))
	objection := &peerpb.Pulse{YourBoot: f[0].Sender().Boot, Objection: peerpb.Objection_OBJECTION_DUPLICATE}
	objectFor := func(from *sim.Node) {
		for range 50 {
			if f[0].Up() {
				f[0].Deliver(from.Sender(), objection)
			}
			s.Run(100 * ms)
		}
	}
	objectFor(f[1])
	equal(t, "it runs on after a follower's objection", f[0].Up(), true)
	objectFor(leader)
	equal(t, "it runs on after the leader's", f[0].Up(), false)
}
