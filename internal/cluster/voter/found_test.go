package voter_test

import (
	"cmp"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
)

// These are schedules that random seeds found, cut down to what they need.

func TestWritersThatHaveAllMovedMeetDespiteLateWordsFromTheOldAddresses(t *testing.T) {
	s, _, _ := start(t, writers(3))
	var dead []voter.Sender
	for _, n := range s.Nodes {
		dead = append(dead, n.Sender())
		n.Move()
		n.BucketDown = true
		n.Start()
	}
	s.Run(time.Second)
	for _, n := range s.Nodes {
		for _, from := range dead {
			n.Deliver(from, &peerpb.Pulse{})
		}
		n.BucketDown = false
	}
	s.AwaitReady(s.Nodes...)
}

func TestTwoFollowersThatHaveMovedMeetWithoutTheBucket(t *testing.T) {
	s, _, followers := start(t, writers(5))
	a, b := followers[0], followers[1]
	for _, n := range []*sim.Node{a, b} {
		n.Move()
		n.BucketDown = true
		n.Start()
	}
	s.AwaitReady(a, b)
	s.Await("they hear each other", time.Second, func() bool { return a.Status().Near[b.ID()].Live })
}

// The copy knows of one voter, which seems to be a majority without it.
func TestAnOldDiskWithOldVotersIsKeptWhileItIsNeeded(t *testing.T) {
	s, leader, _ := start(t, writers(1))
	n := addLearner(s)
	s.Run(3 * time.Second) // It takes a snapshot.
	backup := n.Backup()
	s.Intercept = nil
	s.AwaitReady(n)

	n.RollBack(backup)
	n.Start()
	s.AwaitReady(n)
	s.Commit(leader).Succeeds(time.Second)
	equal(t, "starts over", s.Reached["start over"], 0)
}

// Of the three that make the majority, two have acknowledged more than the ledger can record. Raft
// has seen neither, and commits nothing.
func TestAcknowledgementsThatCommitNothingAreNoProgress(t *testing.T) {
	s, leader, followers := start(t, writers(5))
	ahead, behind := followers[0], followers[1]
	s.Drop(raftpb.MsgApp, leader, followers[2])
	s.Drop(raftpb.MsgApp, leader, followers[3])
	s.Run(time.Second)

	var first uint64
	s.Watch(func(from, to *sim.Node, m *raftpb.Message) bool {
		if from == leader && len(m.GetEntries()) > 0 {
			first = cmp.Or(first, m.GetEntries()[0].GetIndex())
			return to == behind && m.GetIndex()+uint64(len(m.GetEntries())) > first
		}
		return from == ahead && m.GetType() == raftpb.MsgAppResp && m.GetIndex() == first
	})
	s.Await("an entry is sent", time.Second, func() bool { return first != 0 })
	s.Commit(leader)
	s.AwaitSuccessor(leader, 5*time.Second)
}

func TestALossThatTheBucketShowsOnlyAfterTheLogIsTrimmedHalts(t *testing.T) {
	s, leader, _ := start(t, sim.Config{Writers: 3, Tail: shortTail})
	var backups []sim.Directory
	for _, n := range s.Nodes {
		backups = append(backups, n.Backup())
	}
	s.Commit(leader).Succeeds(promptly)
	s.Run(1200 * ms) // The witnesses have seen it.

	s.ExceedPromises()
	setBucket(false, s.Nodes...)
	for i, n := range s.Nodes {
		n.RollBack(backups[i])
		n.Start()
	}
	s.Run(10 * time.Second)
	setBucket(true, s.Nodes...)
	s.Await("the cluster halts", 2*time.Second, func() bool {
		view, _ := leader.Read()
		return view.Jobs().Halt() != ""
	})
}

// No one write is slow enough to count, but every change waits for one or two.
func TestALeaderWhoseLedgerIsAlwaysRatherSlowGivesWay(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	followers[0].Crash()
	leader.BucketLatency = 700 * ms
	s.AwaitSuccessor(leader, 5*time.Second)
}

// Four of five disks are old, and are trusted before the fifth writer is back to show what they lack.
func TestNoLogWinsThatLacksWhatAPeerHasApplied(t *testing.T) {
	s, sound, old := start(t, writers(5))
	var backups []sim.Directory
	for _, n := range old {
		backups = append(backups, n.Backup())
	}
	s.Commit(sound).Succeeds(promptly)
	s.Run(time.Second)

	setBucket(false, s.Nodes...)
	sound.Crash()
	s.Drop(raftpb.MsgPreVote, nil, nil)
	for i, n := range old {
		n.RollBack(backups[i])
		n.Start()
	}
	s.Run(2 * time.Second)
	sound.Start()
	s.Run(time.Second)
	s.Intercept = nil
	s.Drop(raftpb.MsgPreVote, sound, nil)
	s.Hold("nobody leads", time.Second, func() bool { return s.Leader() == nil })
	s.Intercept = nil
	s.AwaitReady(s.Nodes...)
}

// The follower is too far behind to lead, and gives no vote while it hears heartbeats.
func TestALeaderWhoseEntriesReachNobodyGoesThoughItSeesNoSuccessor(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	behind, unseen := followers[0], followers[1]
	behind.Crash()
	s.Commit(leader).Succeeds(time.Second)
	s.Drop(raftpb.MsgApp, leader, behind)
	behind.Start()
	s.Await("it follows", time.Second, func() bool { return behind.Status().Leader == leader.Name })
	s.Cut(leader, unseen)
	s.Cut(unseen, leader)
	s.AwaitSuccessor(leader, 5*time.Second)
}

// The tail was on the paused writer, and on its way to the disk of the one that lost power.
func TestATailThatAPeerNeverSyncedBarsNoElection(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	stalled, restarted := followers[0], followers[1]
	stalled.StallDisk(true)
	s.Commit(leader).Succeeds(time.Second) // So the stalled one will not be trusted either.
	restarted.Crash()
	s.Drop(raftpb.MsgApp, leader, restarted)
	s.Commit(leader)
	s.Run(promptly)
	restarted.Start()
	s.Await("it is cleared", time.Second, func() bool { return restarted.Status().Leader == leader.Name })
	s.Run(pulseAndAnswer)

	leader.Pause()
	stalled.PowerOff()
	stalled.StallDisk(false)
	stalled.Start()
	s.Await("the other two elect", 5*time.Second, func() bool { return stalled.Status().Leading || restarted.Status().Leading })
}

func TestTheLeadDoesNotComeBackToAWriterWhileOthersHaveNotHadIt(t *testing.T) {
	s, _, _ := start(t, writers(5))
	led := map[*sim.Node]bool{}
	for range 4 {
		led[s.Leader()] = true
		s.Ask(s.Leader(), sim.Transfer("")).Succeeds(time.Second)
		s.Run(time.Second)
		equal(t, "it has led before", led[s.Leader()], false)
	}
}

func TestALeaderThatGaveWayDoesNotWinBackAFailedElection(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	for _, n := range followers {
		s.Drop(raftpb.MsgVoteResp, nil, n)
		s.Drop(raftpb.MsgPreVote, n, nil)
	}
	leader.BucketDown = true
	s.Await("it gives way", 5*time.Second, func() bool { return !leader.Status().Leading })
	s.Hold("it does not lead", 2*time.Second, func() bool { return !leader.Status().Leading })
}
