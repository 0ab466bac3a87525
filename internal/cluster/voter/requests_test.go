package voter_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// A reader that gave up its feed would never hear that writer's refusal.
func TestAChangeThroughAReaderIsRefusedThoughItsWriterPauses(t *testing.T) {
	s, _, followers := start(t, sim.Config{Writers: 3, Readers: 1})
	reader := s.Nodes[3]
	all(s, func(n *sim.Node) { n.BucketDown = true })
	followers[0].Crash()
	s.Run(10 * time.Second)
	equal(t, "the answer with no pause", model.ReasonOf(s.Commit(reader).Wait().Err), model.NoMajority)
	change := s.Commit(reader)
	s.Run(100 * ms)
	source := reader.Source()
	source.Pause()
	s.After(400*ms, source.Resume)
	change.IsRefused(model.NoMajority)
}

// Each writer still passes for live, or for the leader.
func TestAChangeIsRefusedOnceTheMajorityHasMissedAPulse(t *testing.T) {
	for _, survivor := range []string{"leader", "follower"} {
		t.Run(survivor, func(t *testing.T) {
			s, leader, followers := start(t, writers(3))
			left, lost := leader, followers[0]
			if survivor == "follower" {
				left, lost = lost, left
			}
			lost.Pause()
			followers[1].Pause()
			s.Run(timers.Pulse + promptly)
			s.Commit(left).IsRefused(model.NoMajority)
		})
	}
}

func TestAChangeIsAnsweredOnlyOnceAMajorityHasSyncedIt(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	followers[0].StallDisk(true)
	followers[1].StallDisk(true)
	change := s.Commit(leader)
	s.Hold("it has no answer", time.Second, func() bool { return !change.Done })
	followers[0].StallDisk(false)
	change.Succeeds(time.Second + promptly)
}

func TestADelayedForwardDoesNotLandInALaterTerm(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	change, term := s.NewChange(), leader.Status().Term
	s.Ask(leader, sim.Transfer(followers[0].Name)).Succeeds(promptly)
	s.Ask(leader, sim.Transfer(leader.Name)).Succeeds(100 * ms)

	leader.Deliver(followers[1].Sender(), &peerpb.Forward{Term: term, Ops: []*peerpb.Op{{Seq: 1, Command: change.Command}}})
	s.Hold("it is not applied", time.Second, func() bool { return change.Applied.Index == 0 })
}

func TestAChangeWhoseAnswerIsLostIsAppliedOnce(t *testing.T) {
	withEachBucket(t, writers(3), func(t *testing.T, s *sim.Script, ledger time.Duration) {
		leader, followers := s.Writers()
		s.Intercept = func(from, _ *sim.Node, m proto.Message) bool {
			_, answers := m.(*peerpb.Answers)
			return answers && from == leader
		}
		change, term := s.Commit(followers[0]), leader.Status().Term
		s.Run(promptly)
		leader.Crash()
		equal(t, "the term in the answer", change.Succeeds(2*promptly+ledger).Term, term)
	})
}

func TestOneSlowClockInABareMajorityRefusesNoChange(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	followers[0].Crash()
	followers[1].Skew = -100 * time.Hour
	s.Run(time.Second)
	s.Commit(leader).Succeeds(promptly)
}

func TestChangesAndReadsThatArriveTogetherShareTheirMessages(t *testing.T) {
	s, leader, _ := start(t, writers(5))
	leader.Pause()
	var replies []*sim.Reply
	for range 100 {
		replies = append(replies, s.Commit(leader), s.Confirm(leader))
	}
	s.Run(ms)
	appends, heartbeats := count(s, raftpb.MsgApp, leader), count(s, raftpb.MsgHeartbeat, leader)
	leader.Resume()
	for _, reply := range replies {
		reply.Succeeds(promptly)
	}
	atMost(t, "appends to four followers", *appends, 4*4)
	atMost(t, "heartbeats to four followers", *heartbeats, 4*4)
}

func TestTheLeaderSendsNoMoreForMoreReaders(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	sentInTenSeconds := func() (sent int) {
		// The timer's heartbeats fill the gaps between those that confirm reads, or repeat them. So their number goes by how the writers' turns fall.
		timed, confirming := 0, map[string]bool{}
		s.Intercept = func(from, to *sim.Node, message proto.Message) bool {
			m, _ := message.(*raftpb.Message)
			switch round := to.Name + string(m.GetContext()); {
			case from != leader:
			case m.GetType() == raftpb.MsgHeartbeat && (len(m.GetContext()) == 0 || confirming[round]):
				timed++
			default:
				sent, confirming[round] = sent+1, true
			}
			return false
		}
		s.Run(10 * time.Second)
		atMost(t, "the timer's heartbeats to two followers", timed, 2*int(10*time.Second/timers.Heartbeat))
		return sent
	}
	alone := sentInTenSeconds()
	for range 25 {
		s.Add(model.Reader)
	}
	s.AwaitReady(s.Nodes...)
	atMost(t, "messages with 25 readers", sentInTenSeconds(), alone*21/20)
	equal(t, "readers that it feeds", len(s.Select(func(n *sim.Node) bool { return n.Source() == leader })), 0)
}

func TestDelayedHeartbeatRepliesConfirmNoLaterRead(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	delayed := s.Drop(raftpb.MsgHeartbeatResp, followers[0], leader)
	s.Run(200 * ms)
	leader.Pause()
	s.Isolate(leader)
	s.AwaitSuccessor(leader, time.Second)

	leader.Resume()
	read := s.Confirm(leader)
	s.Run(150 * ms) // Its round has begun.
	for _, m := range *delayed {
		leader.Deliver(followers[0].Sender(), m)
	}
	read.IsRefused(model.NoMajority)
}

func TestAnAnswerToAnEarlierProcessConfirmsNoRead(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	follower := followers[0]
	delayed := s.Drop(raftpb.MsgReadIndexResp, leader, follower)
	restart := func() {
		follower.Crash()
		follower.Start()
		s.Await("it follows", time.Second, func() bool { return follower.Status().Leader != "" })
	}
	restart()
	s.Run(time.Second)
	earlier := *delayed // Both processes number their rounds from one.
	s.Commit(leader).Succeeds(promptly)

	restart()
	read := s.Confirm(follower)
	s.Run(150 * ms)
	for _, m := range earlier {
		follower.Deliver(leader.Sender(), m)
	}
	read.IsRefused(model.NoMajority)
}

func TestAReadJoinsNoRoundThatBeganBeforeIt(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	delayed := s.Drop(raftpb.MsgReadIndexResp, leader, followers[0])
	s.Await("a round is answered", time.Second, func() bool { return len(*delayed) > 0 })
	saved := s.Commit(leader).Succeeds(promptly)

	read := s.Confirm(followers[0])
	s.Run(ms)
	followers[0].Deliver(leader.Sender(), (*delayed)[0])
	s.Intercept = nil
	equal(t, "the read sees the change", read.Succeeds(150*ms).Index >= saved.Index, true)
}

func TestASoleVoterConfirmsNoReadBeforeItHasCommittedInItsTerm(t *testing.T) {
	s, leader, _ := start(t, writers(1))
	saved := s.Commit(leader).Succeeds(promptly)
	leader.PowerOff() // The commit index of that change is not on its disk.
	leader.Sync = 200 * ms
	leader.Start()
	s.Await("it has opened its directory", 5*time.Second, func() bool { return leader.Status().Self.ID != 0 })
	s.Await("it leads", time.Second, func() bool { return leader.Status().Leading })
	equal(t, "the read sees the change", s.Confirm(leader).Succeeds(time.Second).Index >= saved.Index, true)
}

func TestHeartbeatsFromADeposedLeaderMakeNobodyFresh(t *testing.T) {
	s, leader, followers := start(t, writers(5))
	loyal := followers[0]
	for _, n := range followers[1:] {
		for _, minority := range []*sim.Node{leader, loyal} {
			s.Cut(n, minority)
			s.Cut(minority, n)
		}
	}
	s.Run(600 * ms)
	equal(t, "whom it follows", loyal.Status().Leader, leader.Name)
	_, label := loyal.Read()
	atMost(t, "the length of the cut, against its label", 600*ms, label.Staleness)
}

func TestARetryOfASavedChangeIsAnsweredWithoutTheLog(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	change := s.NewChange()
	saved := s.Send(leader, change).Succeeds(promptly)
	s.Run(promptly)
	s.Drop(raftpb.MsgApp, nil, nil)
	for _, n := range append(followers, leader) {
		equal(t, "the answer of "+n.Name, s.Send(n, change).Succeeds(2*ms), saved)
	}
}

// The writers tell it how far the log goes, and none of that reaches it.
func TestANodeThatCannotCatchUpRefusesARemovalInTime(t *testing.T) {
	s, leader, followers := start(t, writers(5))
	s.Drop(raftpb.MsgApp, leader, followers[0])
	s.Commit(leader).Succeeds(promptly)
	s.Remove(followers[0], followers[1].Name).IsRefused(model.Unreachable)
}
