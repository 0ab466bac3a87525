package voter_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
)

// beyond returns an error if a value is over its limit.
func beyond[T cmp.Ordered](what string, got, limit T) error {
	if got > limit {
		return fmt.Errorf("%s: got %v, want at most %v", what, got, limit)
	}
	return nil
}

// Nothing measures a link before it is used, so one change is always admitted.
func TestOneVeryLongChangeHoldsUpNoOther(t *testing.T) {
	need.Long(t)
	const seconds = 12
	s, leader, _ := start(t, writers(3))
	long, term := s.NewLargeChange(20_000), leader.Status().Term
	s.Share(s.Nodes, s.Nodes, len(long.Command)*2/seconds)
	s.Send(leader, long)
	s.Run(promptly)
	took := outage(s, 250*ms, time.Minute, leader)
	atMost(t, "time with no other change saved", took, (seconds+2)*time.Second)
	equal(t, "the term", leader.Status().Term, term)
	var late error
	if took > promised {
		late = fmt.Errorf("no other change was saved for %v", took)
	}
	known.Bug(t, late, "no other change was saved")
}

// After the handover a change may wait for two calls to the ledger. That is late in only some seeds, so they go on until one is.
func TestAStopDelaysNoChangeByMoreThanAHandover(t *testing.T) {
	need.Long(t)
	t.Parallel()
	var worst time.Duration
	for seed := uint64(0); seed < 16 || seed < 200 && worst <= promptly; seed++ {
		s := sim.Start(t, sim.Config{Writers: 3, Seed: seed})
		leader, followers := s.Writers()
		all(s, func(n *sim.Node) { n.BucketLatency = 10 * ms })
		leader.Terminate()
		var replies []*sim.Reply
		for range 40 {
			replies = append(replies, s.Commit(followers[0]), s.Commit(followers[1]))
			s.Run(ms)
		}
		for _, reply := range replies {
			reply.Succeeds(38 * ms) // Two calls of up to 15 ms, the sync and the hops.
			worst = max(worst, reply.Took)
		}
	}
	var late error
	if worst > promptly {
		late = fmt.Errorf("a change took %v, and not %v", worst, promptly)
	}
	known.Bug(t, late, "a change took")
}

// The witnesses and the ledger name the ticks of the halted history, whose term is the higher.
func TestNewerDisksThatArePutBackAfterAHaltLead(t *testing.T) {
	need.Long(t)
	s, holder, others := start(t, writers(5))
	older := backUpAll(others)
	s.Commit(holder).Succeeds(promptly)
	s.Run(2 * time.Second)
	all(s, (*sim.Node).Crash)
	newer := backUpAll(others)

	s.ExceedPromises()
	setBucket(false, s.Nodes...)
	for i, n := range others {
		n.RollBack(older[i])
		n.Start()
	}
	s.Run(8 * time.Second)
	setBucket(true, s.Nodes...)
	s.Await("the cluster halts", promised, func() bool { return hasHalted(others[0]) })
	s.Run(3 * time.Second)

	for i, n := range others {
		n.RollBack(newer[i])
	}
	all(s, (*sim.Node).Start)
	var stuck error
	if outage(s, 100*ms, 2*promised, s.Nodes...) > promised {
		stuck = fmt.Errorf("no change was saved: %s", holder.Status().Waiting)
	}
	known.Bug(t, stuck, "this disk lacks entry")
}

// No disk, witness, ledger or segment names the change any more, so all that exists is a state from before it.
func TestTheLossOfAChangeThatOnlyRolledBackDisksHeldHaltsTheCluster(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	older := backUpAll(s.Nodes)
	setBucket(false, s.Nodes...)
	change := s.NewChange()
	saved := s.Send(leader, change).Succeeds(promptly)

	s.ExceedPromises()
	for i, n := range s.Nodes {
		n.RollBack(older[i])
	}
	setBucket(true, s.Nodes...)
	all(s, (*sim.Node).Start)
	s.Run(5 * time.Second)
	var unnoticed error
	again := s.Send(leader, change).Wait()
	if again.Err == nil && again.At != saved {
		unnoticed = fmt.Errorf("a change that was saved at %v is taken as new at %v", saved, again.At)
	}
	known.Needs(t, known.SomeDiskKeepsAChange, unnoticed)
}

// Only leading shows that a writer's entries do not get out, and each takes as long as the first to find that out.
func TestThreeLeadersThatSaveNothingGiveWayInTime(t *testing.T) {
	need.Long(t)
	t.Parallel()
	var worst time.Duration
	for _, latency := range []time.Duration{200 * ms, 300 * ms} {
		s := sim.Start(t, writers(7))
		s.Latency = latency
		var faulty []*sim.Node
		s.Watch(func(from, _ *sim.Node, m *raftpb.Message) bool {
			appends := m.GetType() == raftpb.MsgApp && len(m.GetEntries()) > 0
			if appends && len(faulty) < 3 && !slices.Contains(faulty, from) {
				faulty = append(faulty, from)
			}
			return appends && slices.Contains(faulty, from)
		})
		worst = max(worst, outage(s, 100*ms, time.Minute, s.Nodes...))
	}
	atMost(t, "time with no change saved, against four failovers", worst, 4*promised)
	known.Bug(t, beyond("time with no change saved", worst, promised), "time with no change saved")
}
