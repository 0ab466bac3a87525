package voter_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// Every disk is old in these tests, so the changes are lost. The cluster must halt, and never fork in silence.

func backUpAll(nodes []*sim.Node) (backups []sim.Directory) {
	for _, n := range nodes {
		backups = append(backups, n.Backup())
	}
	return backups
}

func hasHalted(n *sim.Node) bool {
	view, _ := n.Read()
	return view != nil && view.Jobs().Halt() != ""
}

// The first writer to reach the bucket again has joined the new history by a snapshot, so it cannot
// see the loss. Four witnesses still name a lost entry when the others read them.
func TestOneNewWitnessDoesNotHideWhatTheOthersShow(t *testing.T) {
	need.Long(t)
	s, leader, followers := start(t, sim.Config{Writers: 5, Tail: shortTail})
	late, early := followers[0], append([]*sim.Node{leader}, followers[1:]...)
	backups := backUpAll(s.Nodes)
	s.Commit(leader).Succeeds(promptly)
	s.Run(1200 * ms) // The witnesses have seen it.

	s.ExceedPromises()
	setBucket(false, s.Nodes...)
	for i, n := range s.Nodes {
		n.RollBack(backups[i])
	}
	for _, n := range early {
		n.Start()
	}
	s.Run(10 * time.Second)
	late.Start()
	s.AwaitReady(late)
	s.Isolate(late) // Otherwise it might read the witnesses for the others, a moment before it writes its own.
	setBucket(true, late)
	s.Run(2 * time.Second)
	s.Heal()
	setBucket(true, early...)
	s.Await("the cluster halts", 10*time.Second, func() bool { return hasHalted(leader) })
}

// With the bucket down, a term is won and changes are saved in it. The writers are rolled back to before
// it, and elect again. A reader that holds the lost changes must not take the new history on top of them.
func TestAReaderDoesNotJoinTwoHistoriesOfOneTerm(t *testing.T) {
	need.Long(t)
	for seed := range need.Seeds(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, leader, followers := start(t, sim.Config{Writers: 3, Readers: 1, Seed: seed})
			writers, reader := s.Nodes[:3], s.Nodes[3]
			setBucket(false, s.Nodes...)
			s.Run(time.Second)
			backups := backUpAll(writers)
			s.Ask(leader, sim.Transfer(followers[0].Name)).Succeeds(time.Second)
			for range 5 {
				s.Commit(leader).Succeeds(time.Second)
			}
			s.Run(100 * ms)

			s.ExceedPromises()
			s.Isolate(reader)
			s.Run(100 * ms)
			held, _ := reader.Read()
			lost := held.Position()
			for i, n := range writers {
				n.RollBack(backups[i])
				n.Start()
			}
			s.Run(10 * time.Second)
			s.Heal()
			setBucket(true, s.Nodes...)
			for range 150 {
				s.Run(100 * ms)
				if held, label := reader.Read(); held.Position() == lost && label.Staleness < 10*time.Second {
					t.Fatalf("the reader holds the lost history, and is labeled %v stale", label.Staleness)
				}
			}

			s.Await("the reader and a writer are at one index, or the cluster halts", time.Second, func() bool {
				return hasHalted(leader) || applied(reader) == applied(leader)
			})
			theirs, label := reader.Read()
			if ours, _ := leader.Read(); !hasHalted(leader) && ours.Hash() != theirs.Hash() {
				t.Fatalf("at index %d the reader and the writers hold different catalogs, and the reader is labeled %v stale", label.Index, label.Staleness)
			}
		})
	}
}

// Four old disks go on while the bucket is down. The fifth writer alone holds the lost changes, and P6
// says that it stops and keeps them. Here it returns when the others' log has grown past its own.
// The Raft library takes a committed prefix to be the leader's without comparing terms.
func TestTheOnlyCopyIsKeptWhenTheOthersHaveOutgrownIt(t *testing.T) {
	need.Long(t)
	for name, c := range map[string]struct {
		tail    voter.Tail
		restart bool
	}{
		"their log still reaches it":     {},
		"their log has been trimmed":     {tail: shortTail},
		"they have restarted since then": {tail: shortTail, restart: true},
	} {
		t.Run(name, func(t *testing.T) {
			s, sound, old := start(t, sim.Config{Writers: 5, Tail: c.tail})
			backups := make([]sim.Directory, len(old))
			for i, n := range old {
				backups[i] = n.Backup()
			}
			s.Commit(sound).Succeeds(promptly)
			s.Run(2 * time.Second)

			s.ExceedPromises()
			id := sound.ID()
			sound.PowerOff()
			setBucket(false, s.Nodes...)
			for i, n := range old {
				n.RollBack(backups[i])
				n.Start()
			}
			s.AwaitReady(old...)
			s.Run(time.Minute)
			if c.restart { // Only their snapshots can then show the loss.
				for _, n := range old {
					n.Crash()
					n.Start()
				}
				s.AwaitReady(old...)
			} else {
				setBucket(true, s.Nodes...)
			}
			s.Run(3 * time.Second)

			for start := range 6 { // as a supervisor would
				sound.Start()
				s.Await("it stops", 10*time.Second, func() bool { return !sound.Up() })
				equal(t, "it says to keep them", errors.Is(sound.Exit, voter.ErrOnlyCopy), true)
				equal(t, "its id", sound.ID(), id)
				if start == 0 {
					s.Await("the cluster halts", 2*time.Second, func() bool { return hasHalted(old[0]) })
				}
				if start == 2 { // With nobody left to tell it, it must remember.
					all(s, (*sim.Node).PowerOff)
				}
			}
		})
	}
}

// Every writer comes back from before an outage of the bucket, so nothing shows the loss but this reader's own state.
func TestAReaderThatHoldsLostChangesConfirmsNoRead(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	reader, voters := s.Add(model.Reader), s.Nodes[:3]
	s.AwaitReady(reader)
	setBucket(false, s.Nodes...)
	s.Run(promptly)
	var backups []sim.Directory
	for _, n := range voters {
		backups = append(backups, n.Backup())
	}
	offerChanges(s, leader, 10*time.Second)
	s.Run(promptly)
	s.ExceedPromises()
	setBucket(true, voters...)
	for i, n := range voters {
		n.RollBack(backups[i])
		n.Start()
	}
	_, lost := reader.Read()
	confirmed := false
	for range 20 * time.Second / (5 * ms) {
		reader.ReadIndex(func(_ model.Position, err error) {
			if _, label := reader.Read(); err == nil && label.Term == lost.Term {
				t.Errorf("it confirmed a read at %+v", label.Position)
			}
			confirmed = confirmed || err == nil
		})
		if s.Run(5 * ms); confirmed {
			break
		}
	}
	_, label := reader.Read()
	equal(t, "it has taken up the new history before that outgrew the lost one", confirmed && label.Index < lost.Index, true)
}

// Two writers elect one of them while the third is cut off, and both come back on disks from before that.
// Only the ledger shows the term, and the third, which has missed it, stands for it.
func TestATermThatOnlyTheLedgerRemembersIsNotWonAgain(t *testing.T) {
	s, leader, f := start(t, writers(3))
	winner, third, term := f[0], f[1], leader.Status().Term+1
	led := map[*sim.Node]bool{}
	s.Watch(func(from, _ *sim.Node, m *raftpb.Message) bool {
		first := m.GetType() == raftpb.MsgApp && m.GetTerm() == term
		led[from] = led[from] || first
		return first || m.GetType() == raftpb.MsgPreVote && from != third
	})
	backups := map[*sim.Node]sim.Directory{leader: leader.Backup(), winner: winner.Backup()}
	s.Isolate(third)
	call(winner, leader)
	s.Await("it wins", time.Second, func() bool { return led[winner] })

	s.ExceedPromises()
	for _, n := range []*sim.Node{leader, winner} {
		n.RollBack(backups[n])
		n.Start()
	}
	s.Heal()
	s.Run(3 * time.Second)
	equal(t, "the third led that term too", led[third], false)
	s.Intercept = nil
	s.AwaitReady(s.Nodes...)
}

// A candidate is frozen in its ballot. Each voter in turn votes for it, and forgets that on the word of the other.
func TestABallotThatOutlastsItsVotersWinsNoTermTwice(t *testing.T) {
	s, leader, f := start(t, writers(3))
	frozen, voters, term := f[0], []*sim.Node{leader, f[1]}, leader.Status().Term+1
	s.Drop(raftpb.MsgAppResp, nil, leader)
	s.Run(timers.Clock + promptly) // The three logs are alike, and grow no more behind a reading of the clock.
	backups, led, held := backUpAll(voters), map[*sim.Node]bool{}, true
	asked, votes := map[*sim.Node]*raftpb.Message{}, map[voter.Sender]*raftpb.Message{}
	s.Watch(func(from, to *sim.Node, m *raftpb.Message) bool {
		switch kind := m.GetType(); {
		case kind == raftpb.MsgApp && m.GetTerm() == term:
			led[from] = true
		case kind == raftpb.MsgVote && from == frozen:
			asked[to] = m
		case kind == raftpb.MsgVoteResp && to == frozen && !m.GetReject():
			votes[from.Sender()] = m
		default:
			return held && kind == raftpb.MsgPreVote
		}
		return true
	})
	s.Isolate(frozen)
	call(frozen, leader)
	s.Await("it stands", promptly, func() bool { return len(asked) == 2 })
	s.Run(promptly / 3)
	frozen.Pause()

	s.ExceedPromises()
	for i, n := range voters {
		n.Deliver(frozen.Sender(), asked[n])
		s.Await("it votes", promptly, func() bool { return len(votes) > i })
		n.RollBack(backups[i])
		n.Start()
		s.Await("it is cleared", time.Second, func() bool { return s.Reached["cleared to take part: the bucket"] > i })
		s.Run(pulseAndAnswer)
	}
	held = false
	s.Await("the two elect a leader", time.Second, func() bool { return leader.Status().Leading || f[1].Status().Leading })
	frozen.Resume()
	for from, vote := range votes {
		frozen.Deliver(from, vote)
	}
	s.Run(promptly)
	equal(t, "the frozen one has won", led[frozen], true)
	equal(t, "the winners of that term", len(led), 1)
}

// Only the ledger names the lost change. The leader of the old disks needs the ledger itself, and so may
// be the first to see it again.
func TestALeaderDoesNotWriteOverTheOnlyTraceOfALoss(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	backups := backUpAll(s.Nodes)
	followers[0].Crash()
	s.Commit(leader).Succeeds(promptly)

	s.ExceedPromises()
	setBucket(false, s.Nodes...)
	for i, n := range s.Nodes {
		n.RollBack(backups[i])
		n.Start()
	}
	s.Run(20 * time.Second) // They now look for the records only once a second.
	leader, followers = s.Writers()
	followers[0].Crash()
	s.Commit(leader)
	s.Run(250 * ms)
	setBucket(true, s.Nodes...)
	s.Await("the cluster halts", 10*time.Second, func() bool { return hasHalted(leader) })
}
