package voter_test

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// unwatched is the time for the two looks of a restore that needs no watch.
const unwatched = 5 * time.Second

// loseMost has a commit confirmed, and at that instant loses the disks of the leader and of two more of five writers.
// It returns the other two, which have yet to hear that it is committed.
func loseMost(s *sim.Script) (at model.Position, survivors []*sim.Node) {
	leader, f := s.Writers()
	confirmFor(s, leader, 300*ms)
	s.Run(promptly)
	known := s.View().Position().Index
	s.Watch(func(_, _ *sim.Node, m *raftpb.Message) bool { return at.Index == 0 && m.GetCommit() > known })
	at = s.Commit(leader).Succeeds(promptly)
	for _, n := range []*sim.Node{leader, f[0], f[1]} {
		n.Wipe()
	}
	return at, f[2:]
}

func awaitRestore(t *testing.T, s *sim.Script, r *sim.Restoration) *past.Report {
	t.Helper()
	s.Await("the restore ends", unwatched, func() bool { return r.Done })
	if r.Err != nil {
		t.Fatal(r.Err)
	}
	return r.Report
}

func TestAPlainCommitSurvivesTheLossOfMostDisks(t *testing.T) {
	for name, fate := range map[string]func(*sim.Node){
		"the survivors have stopped":   (*sim.Node).PowerOff,
		"the survivors run":            func(*sim.Node) {},
		"the survivors have restarted": func(n *sim.Node) { n.PowerOff(); n.Start() },
	} {
		t.Run(name, func(t *testing.T) {
			s, _, _ := start(t, writers(5))
			at, survivors := loseMost(s)
			for _, n := range survivors {
				fate(n)
			}
			s.Run(4 * time.Second)
			equal(t, "the archive has it", s.Archived().Last.Index >= at.Index, false)

			began := s.Now()
			report := awaitRestore(t, s, s.RestoreWithSurvivors(timers.RestoreWatch))
			equal(t, "it is restored", report.Source.Index >= at.Index, true)
			equal(t, "the restore says so", report.EveryCommit, true)
			all(s, (*sim.Node).Start)
			saved := false
			s.Await("a write is confirmed", began+15*time.Second-s.Now(), func() bool {
				s.Nodes[0].Attempt(s.NewWrite(), func(_ model.Position, err error) { saved = saved || err == nil })
				return saved
			})
			equal(t, "a writer names a lost commit", slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return len(n.Unarchived()) > 0 }), false)
		})
	}
}

func TestARestoreThatReachesNoDiskTakesWhatTheSurvivorsHaveLeft(t *testing.T) {
	s, _, _ := start(t, writers(5))
	at, _ := loseMost(s)
	s.Run(4 * time.Second)
	all(s, (*sim.Node).Crash)
	r := s.Restore(timers.RestoreWatch)
	s.Hold("it watches", timers.RestoreWatch, func() bool { return !r.Done })
	report := awaitRestore(t, s, r)
	equal(t, "it is restored", report.Source.Index >= at.Index, true)
	equal(t, "it claims every commit", report.EveryCommit, false)
}

func TestTheCommitsOfAnOutageSurviveOnOneDisk(t *testing.T) {
	for name, tail := range map[string]voter.Tail{"in its log": {}, "in its snapshot": {Entries: 8, Bytes: 1 << 20}} {
		t.Run(name, func(t *testing.T) {
			s, leader, f := start(t, sim.Config{Writers: 3, Tail: tail})
			setBucket(false, s.Nodes...)
			confirmFor(s, leader, 6*time.Second)
			at := s.Commit(leader).Succeeds(promptly)
			leader.Wipe()
			f[0].Wipe()
			f[1].PowerOff()
			report := awaitRestore(t, s, s.RestoreWithSurvivors(timers.RestoreWatch))
			equal(t, "all are restored", report.Source.Index >= at.Index && report.EveryCommit, true)
		})
	}
}

// Each has no leader and has left its log, but they still trust their epoch, and may yet meet with no bucket.
func TestARestoreWatchesSurvivorsThatAreEnoughForAMajority(t *testing.T) {
	s, _, _ := start(t, writers(3))
	all(s, func(n *sim.Node) { s.Isolate(n) })
	s.Run(5 * time.Second)
	r := s.RestoreWithSurvivors(timers.RestoreWatch)
	s.Hold("it watches", timers.RestoreWatch, func() bool { return !r.Done })
	for _, writer := range awaitRestore(t, s, r).Writers {
		equal(t, "the account of "+writer.Name, writer.Account, past.Answered)
	}
}

func TestAWriterTakesItsTailBackOnceItHasALeader(t *testing.T) {
	for name, restarts := range map[string]bool{"in the same run": false, "in the next": true} {
		t.Run(name, func(t *testing.T) {
			s, leader, _ := start(t, writers(3))
			s.Isolate(leader)
			s.Commit(leader)
			s.Run(3 * time.Second)
			left := func() bool {
				_, err := archive.ReadTail(t.Context(), s.Chain().Store, leader.ID())
				return err == nil
			}
			equal(t, "it has left its tail", left(), true)
			if restarts {
				leader.Crash()
				leader.Start()
			}
			s.Heal()
			s.Await("the tail is gone", 3*time.Second, func() bool { return !left() })
		})
	}
}
