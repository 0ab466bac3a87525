package voter_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// These tests open the moments at which the log in memory, the log on disk and the snapshot differ.

// Figure 8 of the Raft paper, with a change of voters and two stalled disks. A writer's disk holds an
// entry that a peer has applied, while its memory holds another term's entry at that index.
func TestAnEntryThatIsBeingOverwrittenCommitsNoOtherInItsPlace(t *testing.T) {
	s, a, f := start(t, writers(5))
	x, b, c, e := f[0], f[1], f[2], f[3]
	var beating *sim.Node // the sender of the highest term's heartbeats
	var term uint64
	leads := func(n *sim.Node) func() bool { return func() bool { return beating == n } }
	var groups [][]*sim.Node // if set, only nodes that share a group hear each other
	link := func(g ...[]*sim.Node) { groups = g }
	s.Intercept = func(from, to *sim.Node, message proto.Message) bool {
		if m, ok := message.(*raftpb.Message); ok && m.GetType() == raftpb.MsgHeartbeat && m.GetTerm() > term {
			beating, term = from, m.GetTerm()
		}
		return groups != nil && !slices.ContainsFunc(groups, func(g []*sim.Node) bool { return slices.Contains(g, from) && slices.Contains(g, to) })
	}

	// 1. a appends a change and the admission of a new writer. They reach only x.
	phase := 1
	var admission model.Position
	s.Watch(func(from, to *sim.Node, m *raftpb.Message) bool {
		app := m.GetType() == raftpb.MsgApp
		switch phase {
		case 1:
			if entry := configEntry(m); entry != nil && to == x {
				admission = model.Position{Index: entry.GetIndex(), Term: entry.GetTerm()}
			}
			return app && to != x
		case 2:
			return app && to != x || m.GetType() == raftpb.MsgPreVote && from != e
		case 3:
			if m.GetType() == raftpb.MsgVoteResp && to == a {
				a.StallDisk(true)
			}
			return m.GetType() == raftpb.MsgPreVote && from != a
		}
		return false
	})
	s.Commit(a)
	s.Add(model.Writer)
	s.Await("x gets the admission", time.Second, func() bool { return admission.Index != 0 })
	s.Run(5 * ms)

	// 2. e is elected by b and c. Its entries reach only x, whose disk stalls before it has them.
	phase = 2
	link([]*sim.Node{b, c, e}, []*sim.Node{a, x})
	s.Await("e leads", 2*time.Second, leads(e))
	x.StallDisk(true)
	link([]*sim.Node{b, c, e}, []*sim.Node{e, x}, []*sim.Node{a, x})
	s.Run(time.Second)

	// 3. a is elected again. Its disk stalls, so it applies its old entries but not yet its new one.
	phase, a.Sync = 3, ms/100 // Its own vote is on its disk before another's is cast.
	link([]*sim.Node{a, b, c})
	s.Await("a leads again", 5*time.Second, leads(a))
	phase = 4
	link([]*sim.Node{a, b, c, e})
	s.AwaitSuccessor(a, 3*time.Second)
	_, label := a.Read()
	equal(t, "what a has applied", label.Position, admission)

	// 4. x, which has no leader, hears a. Then everything heals.
	link([]*sim.Node{a, b, c, e}, []*sim.Node{a, x})
	s.Run(200 * ms)
	x.StallDisk(false)
	a.StallDisk(false)
	s.Run(100 * ms)
	link()
	s.Run(5 * time.Second)
	s.AwaitReady(s.Nodes...)
}

// staleTail leaves a deposed leader with a fetched snapshot on its disk, and under it the longer tail
// that it never committed. It has had one power cut between the two writes, and follows again.
func staleTail(t *testing.T, seed uint64) (s *sim.Script, old *sim.Node) {
	t.Parallel()
	// A cut within the record's sync may still keep the record. A slower disk gives further chances.
	for _, sync := range []time.Duration{ms, 20 * ms} {
		for after := 2 * sync; after < 10*sync; after += sync / 5 {
			if s, old = cutPowerBehindASnapshot(t, seed, sync, after); s.Reached["dropping a log that does not lead to the snapshot"] > 0 {
				return s, old
			}
		}
	}
	t.Fatal("no power cut fell between the snapshot and the log's record")
	return nil, nil
}

func cutPowerBehindASnapshot(t *testing.T, seed uint64, sync, after time.Duration) (*sim.Script, *sim.Node) {
	s := sim.Start(t, sim.Config{Seed: seed, Writers: 7})
	old, f := s.Writers()
	partner := f[0]
	sever(s, old, f[1:]...)
	sever(s, partner, f[1:]...)
	for range 200 {
		s.Commit(old)
	}
	s.Run(promptly)
	partner.Crash() // It has the same tail, and stays away.
	s.AwaitSuccessor(old, time.Second)
	s.Commit(s.Leader()).Succeeds(promptly)
	// A follower is replaced, and takes the lead. Its log starts at its snapshot, whatever the Tail.
	fresh := s.Select(func(n *sim.Node) bool { return n != old && n != partner && n != s.Leader() })[0]
	fresh.Wipe()
	fresh.Start()
	s.AwaitReady(fresh)
	s.Ask(s.Leader(), sim.Transfer(fresh.Name)).Succeeds(time.Second)
	s.Run(time.Second)

	loads := s.Reached["a writer loads a snapshot"]
	s.Heal()
	s.Await("it fetches", 2*time.Second, func() bool { return s.Reached["a writer loads a snapshot"] > loads })
	old.Sync = sync
	s.Run(after)
	old.Sync = ms
	all := s.Select((*sim.Node).Up)
	for _, n := range all {
		n.PowerOff()
	}
	for _, n := range all {
		n.Start()
	}
	s.AwaitReady(all...)
	return s, old
}

func TestADroppedTailCostsNoSoundDisk(t *testing.T) {
	need.Long(t)
	for seed := range need.Seeds(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, old := staleTail(t, seed)
			s.Commit(s.Leader()).Succeeds(promptly)
			s.Run(300 * ms)
			old.Crash()
			old.Start()
			s.Run(time.Second)
			s.AwaitReady(old)
		})
	}
}

// If the tail came back into the log of a writer that then leads, a follower would get it as committed.
func TestADroppedTailIsFedToNoFollower(t *testing.T) {
	need.Long(t)
	for seed := range need.Seeds(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, old := staleTail(t, seed)
			absent := s.Select(func(n *sim.Node) bool { return !n.Up() })[0]
			s.Run(5 * time.Second)
			old.Crash()
			old.Start()
			s.AwaitReady(old)
			s.Ask(s.Leader(), sim.Transfer(old.Name)).Succeeds(time.Second)
			absent.Start()
			s.Run(2 * time.Second)
			s.AwaitReady(absent)
		})
	}
}

// A writer is applying a backlog when its fetch of a snapshot ends. Raft takes the snapshot's voters at
// once, and must not get the backlog's older changes on top of them.
func TestNoOldChangeOfVotersIsAppliedOverASnapshot(t *testing.T) {
	need.Long(t)
	s, leader, f := start(t, sim.Config{Writers: 3, Tail: shortTail, Batches: voter.Batches{MessageBytes: 512 << 10, InFlight: 512, ApplyBytes: 1}})
	x, y := f[0], f[1]

	// 1. x's disk stalls. Two writers are admitted, and x hears that this has committed.
	promote, hints := false, false
	var admission uint64
	s.Watch(func(_, to *sim.Node, m *raftpb.Message) bool {
		if entry := configEntry(m); entry != nil && admission == 0 {
			admission = entry.GetIndex()
		}
		return !promote && m.GetType() == raftpb.MsgReadIndexResp && !slices.Contains(f, to) || !hints && to == x && m.GetType() == raftpb.MsgSnap
	})
	x.StallDisk(true)
	s.Commit(leader).Wait() // This one is in the stalled write, and the backlog will be synced in the next.
	s.Commit(leader).Wait()
	d, e := s.Add(model.Writer), s.Add(model.Writer)
	s.Await("both are admitted", time.Second, func() bool { return seat(s, d) == roster.Learner && seat(s, e) == roster.Learner })
	s.Run(promptly)

	// 2. Its window fills, so it misses their promotion, falls off the log, and fetches. The reply is held up.
	for range 600 {
		s.Commit(leader)
		s.Run(3 * ms)
	}
	promote = true
	s.AwaitReady(d, e)
	s.Run(2 * time.Second)
	for _, n := range s.Nodes {
		n.Served = 0
	}
	hints = true
	s.Await("x fetches", time.Second, func() bool { return slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return n.Served > 0 }) })
	for _, n := range s.Nodes {
		s.Cut(n, x)
	}
	s.Run(310 * ms)

	// 3. Its disk wakes, and the reply arrives when the first admission is the next batch of the backlog.
	s.Latency, x.Lag = 5*ms, 5*ms
	x.StallDisk(false)
	s.Until(time.Second, ms/10, func() bool { return applied(x) >= admission-1 })
	equal(t, "what x has applied", applied(x), admission-1)
	s.Latency, x.Lag = time.Microsecond, 0
	s.Heal()
	s.Run(ms)
	s.Latency, s.Intercept = ms/2, nil
	s.Run(3 * time.Second)
	s.AwaitReady(s.Nodes...)
	view, _ := x.Read()
	equal(t, "voters in x's roster", len(view.Roster().Voters().New), 5)

	// 4. Any time later, x leads. Cut off with one other of the five, it saves nothing.
	s.Ask(leader, sim.Transfer(x.Name)).Succeeds(time.Second)
	s.Run(time.Second)
	sever(s, x, leader, d, e)
	sever(s, y, leader, d, e)
	s.Commit(x).IsInDoubt()
}

// A feed that ran between the new state and the new log would send the old log's tail as committed.
// This is a race between goroutines: the one here spins, so that it meets the moment.
func TestAFeedSendsNoOldTailWhileASnapshotIsInstalled(t *testing.T) {
	for seed := range need.Seeds(50) {
		s := sim.Start(t, sim.Config{Seed: seed, Writers: 3, Tail: shortTail})
		old, _ := s.Writers()
		s.Isolate(old)
		for range 200 {
			s.Commit(old)
		}
		s.AwaitSuccessor(old, time.Second)
		s.Run(3 * time.Second)
		_, reader := old.Read() // where a reader on its side of the partition stands
		feed, sent, done := old.Feeder(), make(chan *peerpb.Entries), atomic.Bool{}
		go func() {
			var batch *peerpb.Entries
			for batch == nil && !done.Load() {
				batch = feed(reader.Position)
			}
			sent <- batch
		}()
		loads := s.Reached["a writer loads a snapshot"]
		s.Heal()
		s.Run(time.Second)
		done.Store(true)
		if batch := <-sent; batch != nil && batch.GetTerm() == reader.Term {
			t.Fatalf("seed %d fed %d entries of term %d from index %d, none of which was saved", seed, len(batch.GetData()), batch.GetTerm(), batch.GetFirst())
		}
		equal(t, "it installed a snapshot", s.Reached["a writer loads a snapshot"] > loads && applied(old) > reader.Index, true)
	}
}

// A long log takes minutes to apply. Advice to restore the cluster would then do harm.
func TestAWriterThatAppliesItsLogAgainSaysSo(t *testing.T) {
	s, leader, f := start(t, sim.Config{Writers: 3, Batches: voter.Batches{MessageBytes: 512 << 10, InFlight: 512, ApplyBytes: 1}})
	for range 300 {
		s.Commit(leader).Succeeds(time.Second)
	}
	f[0].Crash()
	f[0].Lag = 100 * ms
	f[0].Start()
	s.Run(time.Second)
	s.Hold("it names the cause", 2*timers.SilentBucket, func() bool { return strings.HasPrefix(f[0].Status().Waiting, "catching up with its own log") })
	f[0].Lag = 0
	s.AwaitReady(f[0])
}
