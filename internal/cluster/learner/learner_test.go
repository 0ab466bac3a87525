package learner_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/model"
)

// These tests play scenarios on the simulator, which checks every label and answer as they run.

const ms = time.Millisecond

// start returns a cluster of three writers and one reader.
func start(t *testing.T, tail uint64) (s *sim.Script, leader, reader *sim.Node) {
	t.Helper()
	t.Parallel()
	s = sim.Start(t, sim.Config{Writers: 3, Readers: 1, Tail: voter.Tail{Entries: tail, Bytes: 1 << 20}})
	s.Run(5 * time.Second) // It no longer shuns the writers that were not there at first.
	return s, s.Leader(), s.Nodes[3]
}

const longTail, shortTail = 10_000, 2

// awaitVisible saves a change, and waits until the reader has it.
func awaitVisible(s *sim.Script, reader *sim.Node, limit time.Duration) {
	saved := s.Commit(s.Leader()).Succeeds(time.Second)
	s.Await("the change is visible", limit, func() bool {
		_, label := reader.Read()
		return label.Index >= saved.Index
	})
}

// The ids are random, so in one cluster of sixty some follower gets a single reader.
func TestReadersSpreadOverTheFollowersAndFewMoveWhenOneGoes(t *testing.T) {
	need.Long(t)
	const clusters = 3
	var least int
	for seed := range uint64(clusters) {
		least += spreadReaders(t, seed)
	}
	if least < 2*clusters {
		t.Errorf("the followers with the fewest readers feed %d in all", least)
	}
}

// spreadReaders returns the fewest that any follower feeds.
func spreadReaders(t *testing.T, seed uint64) (least int) {
	s := sim.Start(t, sim.Config{Writers: 5, Readers: 27, Seed: seed})
	s.Run(5 * time.Second)
	leader, followers := s.Writers()
	sources, fed := map[*sim.Node]*sim.Node{}, map[*sim.Node]int{}
	for _, reader := range s.Nodes[5:] {
		sources[reader] = reader.Source()
		fed[reader.Source()]++
	}
	if least = len(sources); fed[leader] > 0 {
		t.Fatalf("the leader feeds %d readers", fed[leader])
	}
	for _, n := range followers {
		least = min(least, fed[n])
	}

	followers[0].Crash()
	s.Run(time.Second)
	for reader, before := range sources {
		if after := reader.Source(); after == nil || after == leader || (after != before) != (before == followers[0]) {
			t.Errorf("%s was fed by %s, and is on the wrong writer now", reader.Name, before.Name)
		}
	}
	return least
}

func TestAReaderLeavesABadSource(t *testing.T) {
	for name, fault := range map[string]struct {
		strike func(s *sim.Script, leader, source *sim.Node)
		gap    time.Duration
	}{
		"crashed":             {func(_ *sim.Script, _, source *sim.Node) { source.Crash() }, 10 * ms},
		"silent":              {func(_ *sim.Script, _, source *sim.Node) { source.Pause() }, 500 * ms},
		"cut from the leader": {func(s *sim.Script, leader, source *sim.Node) { s.Cut(leader, source) }, 500 * ms},
		"stalled":             {func(_ *sim.Script, _, source *sim.Node) { source.StallDisk(true) }, 500 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			s, leader, reader := start(t, longTail)
			fault.strike(s, leader, reader.Source())
			awaitVisible(s, reader, fault.gap)
			if reader.Source() == leader {
				t.Error("it went to the leader, though a follower is sound")
			}
		})
	}
}

func TestAReaderFindsWritersThatAllChangeAddress(t *testing.T) {
	s, _, reader := start(t, longTail)
	writers := s.Nodes[:3]
	for range 3 {
		for _, n := range writers {
			n.Move()
			n.Start()
		}
		s.AwaitReady(writers...)
		awaitVisible(s, reader, 3*time.Second)
	}
}

func TestALargeChangeCrossesAReadersNarrowLinksBothWays(t *testing.T) {
	s, _, reader := start(t, longTail)
	change, source := s.NewLargeChange(2000), reader.Source()
	const crossing = 4 * time.Second
	// The feed is compressed, so a change like this one shows how narrow the way back must be for it to take as long.
	s.Send(s.Leader(), s.NewLargeChange(2000)).Succeeds(time.Second)
	awaitVisible(s, reader, time.Second)
	for _, n := range s.Nodes[:3] {
		s.Throttle(n, reader, s.LargestFed*9/10/int(crossing/time.Second))
		s.Throttle(reader, n, len(change.Command)/int(crossing/time.Second))
	}
	s.Send(reader, change)
	took := s.Await("the change is visible", 2*crossing+time.Second, func() bool {
		_, label := reader.Read()
		return change.Applied.Index != 0 && label.Index >= change.Applied.Index
	})
	if took < 2*crossing || reader.Source() != source {
		t.Errorf("it took %v, and ended on %s; want two crossings on %s", took, reader.Source().Name, source.Name)
	}
}

func TestAReaderUsesTheLeaderOnlyWhileItReachesNoFollower(t *testing.T) {
	s, leader, reader := start(t, longTail)
	_, followers := s.Writers()
	for _, n := range followers {
		s.Cut(n, reader)
	}
	awaitVisible(s, reader, time.Second)
	s.Heal()
	s.Await("it is back on a follower", 4*time.Second, func() bool { return reader.Source() != nil && reader.Source() != leader })
}

func TestAReaderLeavesASourceThatTakesTheLead(t *testing.T) {
	s, leader, reader := start(t, longTail)
	source := reader.Source()
	s.Ask(leader, sim.Transfer(source.Name)).Succeeds(time.Second)
	s.Await("it moves", 300*ms, func() bool { return reader.Source() != source })
	awaitVisible(s, reader, 10*ms)
}

func TestAReaderWithNoMajorityServesLabeledAndRefusesChanges(t *testing.T) {
	s, leader, reader := start(t, longTail)
	_, followers := s.Writers()
	leader.PowerOff()
	followers[0].PowerOff()
	s.Run(5 * time.Second)

	if view, label := reader.Read(); view == nil || label.Staleness < 5*time.Second || reader.Status().Leader != "" {
		t.Errorf("its label is %+v, and it names the leader %q", label, reader.Status().Leader)
	}
	s.Commit(reader).IsRefused(model.NoMajority)
	s.Confirm(reader).IsRefused(model.NoMajority)

	reader.Crash()
	reader.Start()
	s.AwaitReady(reader)
	if view, label := reader.Read(); view == nil || label.Staleness < 5*time.Second {
		t.Errorf("after a restart its label is %+v", label)
	}
}

func TestAReaderThatStartsWithNoMajorityLeavesNoChangeInDoubt(t *testing.T) {
	s, leader, reader := start(t, longTail)
	_, followers := s.Writers()
	leader.PowerOff()
	followers[0].PowerOff()
	s.Run(5 * time.Second)

	reader.Crash()
	reader.Start()
	s.Await("it has a source", time.Second, func() bool { return reader.Source() != nil })
	change := s.Commit(reader)
	s.Run(150 * ms)
	followers[1].Crash() // Had it been given the change, nobody could say what became of it.
	change.IsRefused(model.NoMajority)
}

func TestAChangeThroughAReaderOutlivesItsFeed(t *testing.T) {
	s, _, reader := start(t, longTail)
	change := s.Commit(reader)
	s.Run(2 * ms)
	reader.Source().Crash()
	change.Succeeds(30 * ms)
}

// The rest are a bare majority, whose write of the ledger takes no time here, so that no luck is in the limit.
func TestAChangeThroughAReaderSoonFindsAnotherFeed(t *testing.T) {
	s, leader, reader := start(t, longTail)
	leader.BucketLatency = 0
	change := s.Commit(reader)
	s.Run(2 * ms)
	reader.Source().Crash()
	change.Succeeds(20 * ms)
}

func TestAJoinerStartsFromTheCheckpointAndNoWriterSendsASnapshot(t *testing.T) {
	s, _, _ := start(t, longTail)
	before := s.Reached["a reader loads a snapshot"]
	s.AwaitReady(s.Add(model.Reader))
	if loads := s.Reached["a reader loads a snapshot"] - before; loads != 0 {
		t.Errorf("it loaded %d snapshots", loads)
	}
}

func TestAReaderThatFallsOffTheLogLoadsFromAFollower(t *testing.T) {
	for name, bucketDown := range map[string]bool{"the checkpoint is old": false, "the bucket is down": true} {
		t.Run(name, func(t *testing.T) {
			s, leader, reader := start(t, shortTail)
			source := reader.Source()
			reader.Pause()
			source.Crash()
			source.Start()
			s.Run(8 * time.Second)
			reader.BucketDown, leader.Served = bucketDown, 0
			before := s.Reached["a reader loads a snapshot"]

			reader.Resume()
			awaitVisible(s, reader, 2*time.Second)
			if loads := s.Reached["a reader loads a snapshot"] - before; loads != 1 || leader.Served != 0 {
				t.Errorf("it loaded %d snapshots, %d of them from the leader", loads, leader.Served)
			}
		})
	}
}

func TestAReaderThatVanishesExpiresAndRejoinsWhenItReturns(t *testing.T) {
	s, _, reader := start(t, longTail)
	member := func() bool {
		_, found := s.View().Roster().Member(reader.ID())
		return found
	}
	s.Isolate(reader)
	s.Hold("it is a member", 29*time.Second, member)
	s.Await("it expires", 2*time.Second, func() bool { return !member() })
	s.Heal()
	s.Await("it rejoins", 5*time.Second, member)
}

func TestAReaderThatStopsLeavesAtOnce(t *testing.T) {
	s, _, reader := start(t, longTail)
	reader.Terminate()
	s.Await("only the writers are left", 100*ms, func() bool { return len(s.View().Roster().Members) == 3 })
}

// Each writer knows that it is stale itself, and last heard that the others were fresh.
func TestAReaderDoesNotRaceBetweenWritersThatEachNameAnother(t *testing.T) {
	s, _, reader := start(t, longTail)
	s.Intercept = func(_, _ *sim.Node, message proto.Message) bool {
		m, isRaft := message.(*raftpb.Message)
		return !isRaft || m.GetType() == raftpb.MsgReadIndex
	}
	moves, source := 0, reader.Source()
	s.Hold("it moves at most four times", time.Second, func() bool {
		if reader.Source() != source {
			moves, source = moves+1, reader.Source()
		}
		return moves <= 4
	})
}
