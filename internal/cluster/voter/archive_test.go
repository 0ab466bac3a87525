package voter_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// The simulator holds every segment, answer and delete against the history, so these scripts only have to get there.

// archivedPromptly allows a save, the gap between two segments, and two writes to the bucket.
const archivedPromptly = promptly + timers.ArchiveAwaited + 30*ms

func denyArchive(denied bool, nodes ...*sim.Node) {
	for _, n := range nodes {
		if n.Deny(); denied {
			n.Deny(layout.LogPrefix)
		}
	}
}

func choosing(durability model.Durability, change *sim.Change) *sim.Change {
	change.Durability = durability
	return change
}

// replay returns the index that a checkpoint and the chain after it reach, and fails unless they give the cluster's results.
func replay(t *testing.T, s *sim.Script, before uint64) uint64 {
	t.Helper()
	chain := s.Chain()
	replayed, err := checkpoint.LoadBefore(t.Context(), machine.System(), chain.Store, chain.Epoch, before, nil)
	if err != nil {
		t.Fatal(err)
	}
	for segment, err := range chain.From(t.Context(), replayed.Position().Index, s.Archived()) {
		if err == nil && segment.Start().Index > replayed.Position().Index {
			replayed, err = checkpoint.LoadKey(t.Context(), machine.System(), chain.Store, segment.Resume.Key)
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, e := range segment.Entries {
			if e.Index > replayed.Position().Index {
				equal(t, fmt.Sprint("the verdict on entry ", e.Index), replayed.Apply(e.Entry).Verdict(e.Entry), e.Verdict)
			}
		}
		if segment.Hash != 0 {
			equal(t, "the hash of the state", replayed.View().Hash(), segment.Hash)
		}
	}
	return replayed.Position().Index
}

func TestOnlyWhatWaitsForTheArchiveNeedsIt(t *testing.T) {
	need.Long(t)
	for name, c := range map[string]struct {
		all, waits bool
		request    func(*sim.Script) *sim.Change
	}{
		"a write":                       {waits: true, request: func(s *sim.Script) *sim.Change { return s.NewWrite() }},
		"an order":                      {waits: true, request: func(s *sim.Script) *sim.Change { return s.NewPriority(s.Leader(), 1) }},
		"a plain commit":                {request: func(s *sim.Script) *sim.Change { return s.NewChange() }},
		"a commit that asks to":         {waits: true, request: func(s *sim.Script) *sim.Change { return choosing(model.Archived, s.NewChange()) }},
		"a plain commit, when all wait": {all: true, waits: true, request: func(s *sim.Script) *sim.Change { return s.NewChange() }},
	} {
		t.Run(name, func(t *testing.T) {
			s, _, _ := start(t, sim.Config{Writers: 3, Readers: 1, Compactors: 1, Settings: roster.Settings{ArchiveCommits: c.all}})
			for _, n := range s.Nodes {
				s.Send(n, c.request(s)).Succeeds(archivedPromptly)
			}
			denyArchive(true, s.Nodes...)
			var changes []*sim.Change
			for _, n := range s.Nodes {
				changes = append(changes, c.request(s))
				for range 2 { // The second is answered from the memory of ids.
					if reply := s.Send(n, changes[len(changes)-1]); c.waits {
						reply.IsInDoubt()
					} else {
						reply.Succeeds(promptly)
					}
				}
			}
			denyArchive(false, s.Nodes...)
			for i, n := range s.Nodes {
				equal(t, "the answer to a retry", s.Send(n, changes[i]).Succeeds(time.Second), changes[i].Applied)
			}
		})
	}
}

// A promotion would lose such a write, and say that it had lost none.
func TestAnUnsyncedWriteThatIsSavedJustAfterAStandbyWaitsForTheArchive(t *testing.T) {
	s, leader, _ := start(t, sim.Config{Writers: 3, Readers: 1})
	denyArchive(true, s.Nodes...)
	for _, n := range s.Nodes {
		s.Send(n, s.NewUnsynced()).Succeeds(promptly)
	}
	s.Send(leader, s.NewStandby())
	var changes []*sim.Change
	var replies []*sim.Reply
	for i, n := range s.Nodes {
		changes = append(changes, s.NewUnsynced())
		replies = append(replies, s.Send(n, changes[i]))
	}
	for _, reply := range replies {
		reply.IsInDoubt()
	}
	denyArchive(false, s.Nodes...)
	for i, n := range s.Nodes {
		equal(t, "the answer to a retry", s.Send(n, changes[i]).Succeeds(time.Second), changes[i].Applied)
	}
}

func TestAWriterThatTurnsOnArchiveCommitsConfirmsNoCommitWithout(t *testing.T) {
	s, _, followers := start(t, writers(3))
	denyArchive(true, s.Nodes...)
	s.Settings.ArchiveCommits = true
	followers[0].Crash()
	followers[0].Start()
	var replies []*sim.Reply
	for range 200 {
		replies = append(replies, s.Commit(followers[0]))
		s.Run(5 * ms)
	}
	if slices.ContainsFunc(replies, func(r *sim.Reply) bool { return r.Done && r.Err == nil }) {
		t.Error("a commit was confirmed")
	}
	denyArchive(false, s.Nodes...)
	replies[len(replies)-1].Succeeds(timers.ArchiveAnswer)
}

func TestAPlainCommitIsArchivedWithinFourTenthsOfASecond(t *testing.T) {
	s, _, followers := start(t, writers(3))
	all(s, func(n *sim.Node) { n.BucketLatency = 60 * ms })
	for i := range 40 {
		at := s.Commit(followers[0]).Succeeds(promptly)
		s.Await("it is archived", 400*ms, func() bool { return s.Archived().Last.Index >= at.Index })
		s.Run(time.Duration(i%7) * 10 * ms)
	}
}

func TestALeaderThatAloneCannotArchiveCostsOneDelayOfUnderASecond(t *testing.T) {
	need.Long(t)
	for _, size := range []int{3, 7} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			s, leader, followers := start(t, writers(size))
			denyArchive(true, leader)
			s.Send(leader, s.NewWrite()).Succeeds(750 * ms)
			for i := range 20 {
				s.Send(s.Nodes[i%size], s.NewWrite()).Succeeds(archivedPromptly + timers.Pulse)
			}
			equal(t, "the leader", s.Leader(), leader)

			denyArchive(false, leader)
			s.Run(5 * time.Second)
			denyArchive(true, followers...)
			s.Send(followers[0], s.NewWrite()).Succeeds(archivedPromptly)
		})
	}
}

func TestAnAnswerThatWaitsForTheArchiveOutlastsItsLeader(t *testing.T) {
	s, leader, followers := start(t, writers(5))
	denyArchive(true, leader)
	write := s.NewWrite()
	reply := s.Send(followers[0], write)
	s.Await("it is saved", promptly, func() bool { return write.Applied.Index != 0 })
	s.Run(promptly)
	leader.Crash()
	reply.Succeeds(300 * ms)
}

func TestFollowersLeaveTheArchiveToALeaderThatKeepsIt(t *testing.T) {
	need.Long(t)
	for _, latency := range []time.Duration{10 * ms, 900 * ms} {
		t.Run(fmt.Sprint(latency), func(t *testing.T) {
			s, leader, _ := start(t, writers(5))
			all(s, func(n *sim.Node) { n.BucketLatency = latency })
			write := func(count int) {
				for range count {
					s.Send(leader, s.NewWrite()).Succeeds(archivedPromptly + 4*latency)
				}
			}
			write(10) // The followers learn how slow the bucket is.
			before := s.Reached["a segment comes too late"]
			if write(30); s.Reached["a segment comes too late"]-before > 3 {
				t.Errorf("%d segments were sent in vain", s.Reached["a segment comes too late"]-before)
			}
		})
	}
}

func TestTheArchiveResumesFromACheckpointAfterAnOutageThatTheLogDoesNotOutlast(t *testing.T) {
	need.Long(t)
	tail := voter.Tail{Entries: 50, Bytes: 1 << 20}
	for name, outage := range map[string]func(bool, ...*sim.Node){
		"of the bucket": func(down bool, nodes ...*sim.Node) { setBucket(!down, nodes...) },
		"of the log and the checkpoints": func(down bool, nodes ...*sim.Node) {
			for _, n := range nodes {
				if n.Deny(); down {
					n.Deny(layout.LogPrefix, "_keelson/checkpoints/")
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, leader, followers := start(t, sim.Config{Writers: 3, Tail: tail})
			first := s.Archived().Last.Index
			outage(true, s.Nodes...)
			order := s.NewPriority(leader, 1)
			s.Send(leader, order).IsInDoubt()
			for range 400 {
				s.Commit(followers[0]).Succeeds(promptly)
				s.Confirm(followers[1]).Succeeds(promptly)
				s.Run(300 * ms)
			}
			for _, n := range s.Nodes {
				if held := n.LogLength(); held > 4*tail.Entries+1 {
					t.Errorf("%s holds %d entries", n.Name, held)
				}
			}
			if lag := leader.Status().Archive.Lag; lag < 2*time.Minute {
				t.Errorf("the lag is given as %v", lag)
			}

			outage(false, s.Nodes...)
			at := s.Send(followers[0], s.NewWrite()).Succeeds(timers.ArchiveAnswer)
			equal(t, "whether it has resumed", s.Reached["the archive resumes from a checkpoint"] > 0, true)
			if reached := replay(t, s, first); reached < at.Index {
				t.Errorf("a replay reaches index %d, and not %d", reached, at.Index)
			}
			if !slices.Contains(archivedOrders(t, s), order.Applied.Index) {
				t.Error("the archive lacks the order that was saved during the outage")
			}
		})
	}
}

func TestTheArchiveAdvancesThoughEachCheckpointOutlastsTheLog(t *testing.T) {
	need.Long(t)
	s, leader, _ := start(t, sim.Config{Writers: 3, Tail: shortTail})
	all(s, func(n *sim.Node) { n.BucketLatency = 300 * ms })
	var writes []*sim.Reply
	for i := range 1000 {
		if s.Commit(leader); i%100 == 0 && i < 500 {
			writes = append(writes, s.Send(leader, s.NewWrite()))
		}
		s.Run(20 * ms)
	}
	for _, write := range writes {
		write.Succeeds(timers.ArchiveAnswer)
	}
}

func TestTheLogStretchesForTheArchive(t *testing.T) {
	s, leader, _ := start(t, sim.Config{Writers: 3, Tail: voter.Tail{Entries: 50, Bytes: 1 << 20}})
	denyArchive(true, s.Nodes...)
	for range 150 {
		s.Commit(leader).Succeeds(promptly)
	}
	denyArchive(false, s.Nodes...)
	s.Send(leader, s.NewWrite()).Succeeds(time.Second)
	equal(t, "the times that it resumed", s.Reached["the archive resumes from a checkpoint"], 0)
}

func TestARestartKeepsWhatTheArchiveLacks(t *testing.T) {
	s, leader, _ := start(t, sim.Config{Writers: 3, Tail: voter.DefaultTail})
	denyArchive(true, s.Nodes...)
	for range 400 {
		s.Commit(leader).Succeeds(promptly)
	}
	s.Run(5 * time.Second)
	for _, n := range s.Nodes {
		n.Crash()
		n.Start()
		s.Run(2 * time.Second)
	}
	denyArchive(false, s.Nodes...)
	s.Send(s.Leader(), s.NewWrite()).Succeeds(timers.ArchiveAnswer)
	equal(t, "the times that it resumed", s.Reached["the archive resumes from a checkpoint"], 0)
}

func TestANewWriterLeavesTheArchiveToOneThatHasItsEntries(t *testing.T) {
	need.Long(t)
	s, _, followers := start(t, sim.Config{Writers: 3, Tail: voter.DefaultTail, Settings: roster.Settings{Grace: time.Hour}})
	denyArchive(true, s.Nodes...)
	followers[0].Wipe()
	followers[0].Start()
	s.Run(50 * time.Second) // A checkpoint lands.
	denyArchive(false, followers[0])
	s.Run(10 * time.Second)
	denyArchive(false, s.Nodes...)
	s.Send(s.Leader(), s.NewWrite()).Succeeds(timers.ArchiveAnswer)
	equal(t, "the times that it resumed", s.Reached["the archive resumes from a checkpoint"], 0)
}

// The archive then goes on from a checkpoint. Neither an undo nor a restore needs the entries that it has leapt over.
func TestAMistakeIsUndoneThoughAMajorityOfNewWritersLeavesAGapInTheArchive(t *testing.T) {
	need.Long(t)
	s, leader, followers := start(t, sim.Config{Writers: 3, Tail: voter.DefaultTail, Settings: roster.Settings{Grace: time.Hour, UndoWindow: time.Hour}})
	for range 8 {
		s.Send(leader, s.NewWrite()).Succeeds(time.Second)
	}
	mistake := s.Send(leader, s.NewMistake()).Succeeds(time.Second).Index
	denyArchive(true, s.Nodes...)
	for _, n := range followers {
		n.Wipe()
		n.Start()
		s.Run(20 * time.Second)
	}
	s.Run(30 * time.Second) // A checkpoint lands.
	denyArchive(false, followers...)
	s.Run(10 * time.Second)
	denyArchive(false, s.Nodes...)
	s.Send(s.Leader(), s.NewUndo(mistake)).Succeeds(timers.ArchiveAnswer)
	s.Rehearse()
	equal(t, "the times that it resumed", s.Reached["the archive resumes from a checkpoint"], 1)
	equal(t, "the restores", s.Reached["a restore is rehearsed"], 1)
}

func archivedOrders(t *testing.T, s *sim.Script) (indexes []uint64) {
	t.Helper()
	for segment, err := range s.Chain().ReadEach(t.Context(), slices.Values(segments(t, s))) {
		if err != nil {
			t.Fatal(err)
		}
		for _, order := range segment.Orders {
			indexes = append(indexes, order.Index)
		}
	}
	return indexes
}

func segments(t *testing.T, s *sim.Script) []uint64 {
	t.Helper()
	numbers, err := s.Chain().Numbers(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return numbers
}

func TestNothingIsDeletedWhileTheArchiveLacksItsIntent(t *testing.T) {
	need.Long(t)
	// An archive that fails from the start stops the grace, so only one that fails later meets an intent.
	for name, early := range map[string]bool{"it fails before the removal": true, "it fails at the intent": false} {
		t.Run(name, func(t *testing.T) {
			s, leader, _ := start(t, sim.Config{Writers: 3, Settings: roster.Settings{Grace: time.Second}})
			s.Send(leader, s.NewWrite()).Succeeds(time.Second)
			file, removal := s.NewRemoval()
			stored := func() bool {
				_, _, err := s.Chain().Store.Get(t.Context(), file.Key)
				return !errors.Is(err, bucket.ErrNotFound)
			}
			intended := false
			s.Watch(func(_, _ *sim.Node, m *raftpb.Message) bool {
				intended = intended || slices.ContainsFunc(m.GetEntries(), opensACollection)
				return false
			})
			denyArchive(early, s.Nodes...)
			s.Send(leader, choosing(model.Replicated, removal)).Succeeds(promptly)
			s.Await("a collection is proposed", promised, func() bool { return early || intended })
			denyArchive(true, s.Nodes...)
			s.Hold("the object stays", 30*time.Second, stored)
			denyArchive(false, s.Nodes...)
			s.Await("it goes", 2*time.Second, func() bool { return !stored() })
		})
	}
}

func opensACollection(e *raftpb.Entry) bool {
	var command logpb.Command
	collects := func(job *logpb.Job) bool { return job.Kind == jobs.Collection }
	return proto.Unmarshal(e.GetData(), &command) == nil && slices.ContainsFunc(command.GetJobs().GetIntent().GetJobs(), collects)
}

func TestAnOrderCanBeUndoneAfterAnOutageOfTheArchiveThatOutlastsTheGrace(t *testing.T) {
	s, leader, _ := start(t, sim.Config{Writers: 3, Tail: voter.DefaultTail, Settings: roster.Settings{Grace: 20 * time.Second, UndoWindow: time.Minute}})
	s.Send(leader, s.NewWrite()).Succeeds(time.Second)
	mistake := s.Send(leader, s.NewMistake()).Succeeds(time.Second).Index
	denyArchive(true, s.Nodes...)
	s.Run(30 * time.Second)
	denyArchive(false, s.Nodes...)
	s.Run(10 * time.Second)
	s.Send(s.Leader(), s.NewUndo(mistake)).Succeeds(5 * time.Second)
}

// Nothing but the archive shows the loss, and the new history soon reaches the index at which the archive ends.
func TestDisksThatAreRolledBackDoNotTakeTheArchiveForTheirOwn(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	backups := backUpAll(s.Nodes)
	for range 10 {
		s.Send(leader, s.NewWrite()).Succeeds(time.Second)
	}
	s.ExceedPromises()
	for i, n := range s.Nodes {
		n.RollBack(backups[i])
	}
	s.Run(time.Second)
	s.Forget(layout.WitnessPrefix, layout.LedgerPrefix)
	end := s.Archived()
	for _, n := range s.Nodes {
		n.Start()
	}
	var replies []*sim.Reply
	for range 100 {
		replies = append(replies, s.Send(leader, s.NewWrite()))
		s.Run(50 * ms)
	}
	for _, reply := range replies {
		if reply.Wait().Err == nil {
			t.Fatalf("a write was confirmed at %v, and the archive holds another history up to %v", reply.At, end.Last)
		}
	}
	equal(t, "the end of the archive", s.Archived(), end)
	equal(t, "whether the cluster has halted", hasHalted(leader), true)
}

func TestNoWriteIsConfirmedBehindTheStopper(t *testing.T) {
	s, _, _ := start(t, writers(3))
	s.ExceedPromises()
	if err := s.Chain().Fence(t.Context(), s.Archived()); err != nil {
		t.Fatal(err)
	}
	for _, n := range s.Nodes {
		if reply := s.Send(n, s.NewWrite()).Wait(); reply.Err == nil {
			t.Errorf("%s confirmed a write", n.Name)
		}
	}
	if last, err := s.Chain().Last(t.Context()); err != nil || !last.Stopper {
		t.Errorf("the chain ends in %+v, %v", last, err)
	}
}

func TestTheArchiveIsTrimmedToItsOldestCheckpointAndKeepsItsOrders(t *testing.T) {
	need.Long(t)
	s, leader, _ := start(t, sim.Config{Writers: 3, Settings: roster.Settings{Grace: 2 * time.Minute}})
	order := s.Send(leader, s.NewPriority(leader, 1)).Succeeds(time.Second)
	for range 8 * 60 {
		s.Send(leader, s.NewWrite()).Succeeds(time.Second)
		s.Run(time.Second)
	}
	chain, kept := s.Chain(), segments(t, s)
	// Three checkpoints, the grace and the time between two trims make four and a half minutes.
	if most := int(s.Archived().Number) * 5 / 8; len(kept) > most || kept[len(kept)-1]-kept[0] != uint64(len(kept)-1) {
		t.Errorf("of %d segments, %d are left, from number %d", s.Archived().Number, len(kept), kept[0])
	}
	oldest, err := checkpoint.OldestIndex(t.Context(), chain.Store, chain.Epoch)
	if err != nil {
		t.Fatal(err)
	}
	equal(t, "how far the oldest checkpoint is replayed", replay(t, s, oldest+1), s.Archived().Last.Index)
	copies, _, err := chain.Store.List(t.Context(), fmt.Sprintf("%s%020d", layout.OrderPrefix(chain.Cluster), order.Index), "")
	if err != nil || len(copies) != 1 || slices.Contains(archivedOrders(t, s), order.Index) {
		t.Errorf("the order's segment should have gone and left one copy of it; there are %v, %v", copies, err)
	}
}

func TestTheArchiveIsTrimmedThoughNoTermHoldsTwoCheckpoints(t *testing.T) {
	need.Long(t)
	s, _, _ := start(t, sim.Config{Writers: 3, Settings: roster.Settings{Grace: time.Minute}})
	for range 14 {
		leader, followers := s.Writers()
		s.Send(leader, s.NewWrite()).Succeeds(time.Second)
		s.Run(24 * time.Second)
		s.MoveLead(leader, followers[0].Name).Succeeds(promised)
		s.Run(time.Second)
	}
	chain, kept := s.Chain(), segments(t, s)
	if kept[0] == 1 {
		t.Errorf("all %d segments are left", len(kept))
	}
	oldest, err := checkpoint.OldestIndex(t.Context(), chain.Store, chain.Epoch)
	if err != nil {
		t.Fatal(err)
	}
	equal(t, "how far the oldest checkpoint is replayed", replay(t, s, oldest+1), s.Archived().Last.Index)
}

func TestAHeadThatIsLostInAnOutageWhichTheLogDoesNotOutlastIsReplaced(t *testing.T) {
	need.Long(t)
	s, leader, _ := start(t, sim.Config{Writers: 3, Tail: voter.Tail{Entries: 8, Bytes: 1 << 20}})
	s.Send(leader, s.NewWrite()).Succeeds(time.Second)
	setBucket(false, s.Nodes...)
	s.Run(time.Minute)
	s.Forget(layout.HeadKey)
	setBucket(true, s.Nodes...)
	saved := s.Commit(leader).Succeeds(promised)
	s.Await("the archive goes on", promised, func() bool { return s.Archived().Last.Index >= saved.Index })
}

// With one offer for each key, the second write would wait for the slow one, and then for its own.
func TestAWriteDoesNotWaitForASlowSegmentBeforeIt(t *testing.T) {
	const slow = 400 * ms
	sim.InSeeds(t, 5, func(t *testing.T, seed uint64) {
		s := sim.Start(t, sim.Config{Seed: seed, Writers: 3})
		leader, followers := s.Writers()
		s.Send(leader, s.NewWrite()).Succeeds(archivedPromptly)
		usual, before := leader.BucketLatency, s.Archived().Number
		leader.BucketLatency = slow
		first := s.Send(followers[0], s.NewWrite())
		s.Run(promptly + timers.ArchiveAwaited)
		leader.BucketLatency = usual
		s.Send(followers[1], s.NewWrite()).Succeeds(archivedPromptly)
		first.Succeeds(2 * archivedPromptly)
		s.Run(2 * slow)
		equal(t, "the segments that were added", s.Archived().Number-before, 1)
		equal(t, "the end of a replay", replay(t, s, s.Archived().Last.Index+1), s.Archived().Last.Index)
	})
}
