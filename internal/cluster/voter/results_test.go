package voter_test

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
)

func TestAFollowerThatRestartsDuringASharedFaultDoesNotLookBetter(t *testing.T) {
	need.Long(t)
	for name, strike := range map[string]func(*sim.Node){
		"bucket": func(n *sim.Node) { n.BucketDown = true },
		"disk":   func(n *sim.Node) { n.Sync = 400 * ms },
	} {
		t.Run(name, func(t *testing.T) {
			s, _, f := start(t, writers(5))
			all(s, strike)
			s.HoldTerm(20 * time.Second)
			f[0].Crash()
			f[0].Start()

			s.HoldTerm(15 * time.Second)
		})
	}
}

func TestABucketThatIsFlakyForAllMovesNothing(t *testing.T) {
	need.Long(t)
	for _, down := range []int{0, 1} {
		for _, trouble := range []float64{0.02, 0.1, 0.3} {
			t.Run(fmt.Sprint(down, "down/", trouble), func(t *testing.T) {
				s, leader, f := start(t, writers(3))
				if down > 0 {
					f[0].PowerOff()
				}
				term := leader.Status().Term
				all(s, func(n *sim.Node) { n.BucketTrouble = trouble })
				offerChanges(s, f[1], 2*time.Minute)
				equal(t, "new terms in two minutes", f[1].Status().Term-term, 0)
			})
		}
	}
}

func TestALeaderWhoseOwnLinksAreNarrowGivesWay(t *testing.T) {
	need.Long(t)
	t.Run("one large change", func(t *testing.T) {
		s, leader, f := start(t, writers(3))
		for _, n := range f {
			s.Throttle(leader, n, 30_000)
		}
		s.Send(leader, s.NewLargeChange(20_000))
		s.Run(100 * ms)
		mustSave(t, s)
	})
	t.Run("a steady load", func(t *testing.T) {
		s, leader, f := start(t, writers(3))
		for _, n := range f {
			s.Throttle(leader, n, 30_000)
		}
		var replies []*sim.Reply
		for range 600 {
			replies = append(replies, s.Send(f[0], s.NewLargeChange(100)))
			s.Run(50 * ms)
		}
		saved := 0
		for _, r := range replies[300:] {
			if r.Done && r.Err == nil {
				saved++
			}
		}
		if saved == 0 {
			t.Fatalf("no change of the last 15 s was answered as saved; same leader: %v", s.Leader() == leader)
		}
	})
}

func TestDisksThatAreSlowForAllMoveNothing(t *testing.T) {
	need.Long(t)
	for _, sync := range []time.Duration{100 * ms, 400 * ms, time.Second} {
		for _, n := range []int{3, 5} {
			t.Run(fmt.Sprint(n, "/", sync), func(t *testing.T) {
				s, leader, _ := start(t, writers(n))
				term := leader.Status().Term
				all(s, func(n *sim.Node) { n.Sync = sync })
				offerChanges(s, leader, time.Minute)
				equal(t, "new terms in a minute", leader.Status().Term-term, 0)
			})
		}
	}
}

// The released build caps the strain that it reports at 4.
func TestAFollowerOfTheFirstReleaseDoesNotLookBetterInASharedOutage(t *testing.T) {
	s, _, f := start(t, writers(3))
	s.Intercept = func(from, _ *sim.Node, m proto.Message) bool {
		if pulse, ok := m.(*peerpb.Pulse); ok && from == f[0] && pulse.GetHealth() != nil {
			h := pulse.GetHealth().Model()
			h.Bucket = min(h.Bucket, 4)
			pulse.Health = peerpb.NewHealth(h)
		}
		return false
	}
	all(s, func(n *sim.Node) { n.BucketDown = true })
	s.HoldTerm(30 * time.Second)
}

func TestAWriterThatGaveUpCanBeTheNextSuccessor(t *testing.T) {
	s, a, f := start(t, writers(3))
	f[1].PowerOff()
	s.Run(time.Second)
	a.BucketDown = true
	s.AwaitSuccessor(a, 10*time.Second)
	a.BucketDown, f[0].BucketDown = false, true
	s.Run(50 * ms)
	took := firstSave(s)
	atMost(t, "gap", took, 10*time.Second)
}

func TestNoHandoverGoesToAWriterThatCannotWin(t *testing.T) {
	need.Long(t)
	s, leader, f := start(t, writers(5))
	for _, a := range f {
		for _, b := range f {
			s.Cut(a, b)
		}
	}
	s.Run(2 * time.Second)
	term := leader.Status().Term
	leader.Load = 2
	offerChanges(s, leader, 20*time.Second)
	equal(t, "new terms in 20 s", leader.Status().Term-term, 0)
}

func TestAFollowerThatCatchesUpIsAtWork(t *testing.T) {
	need.Long(t)
	s, leader, f := start(t, writers(3))
	s.Isolate(f[0])
	offerChanges(s, leader, 40*time.Second)
	term := leader.Status().Term
	s.Throttle(leader, f[0], 50_000)
	s.Heal()
	s.Run(200 * ms)
	f[1].PowerOff()
	mustSave(t, s)
	equal(t, "new terms", leader.Status().Term-term, 0)
}

func TestHalfABatchKeepsNoStuckLeaderInOffice(t *testing.T) {
	s, leader, f := start(t, sim.Config{Writers: 3, Batches: voter.Batches{MessageBytes: 2, InFlight: 512, ApplyBytes: 1 << 20}})
	s.Await("all is applied", time.Second, func() bool { return applied(f[0]) == applied(leader) })
	first := applied(leader) + 1
	s.Watch(func(from, to *sim.Node, m *raftpb.Message) bool {
		return from == leader && m.GetType() == raftpb.MsgApp && len(m.GetEntries()) > 0 && (to == f[1] || m.GetEntries()[0].GetIndex() > first)
	})
	batch := &peerpb.Forward{Term: leader.Status().Term}
	f[1].Pause() // It takes the attempts, so that the checker expects the changes.
	for seq := range uint64(2) {
		change := s.NewChange()
		s.Send(f[1], change)
		batch.Ops = append(batch.Ops, &peerpb.Op{Seq: 1<<40 + seq, Command: change.Command})
	}
	leader.Deliver(f[0].Sender(), batch)
	s.After(10*ms, f[1].Resume)
	s.Run(time.Second)
	t.Log("applied", applied(leader), "the last that gets through", first)
	mustSave(t, s)
}
