package voter_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/model"
)

// lastChange is one that was saved just before the power failed, so that no witness names it.
type lastChange struct {
	*sim.Script
	change *sim.Change
	at     model.Position
}

// saveAndSpoil cuts the power of all writers as soon as a change is saved, and spoils the last batch of some.
func saveAndSpoil(s *sim.Script, spoiled ...*sim.Node) lastChange {
	change := s.NewChange()
	saved := s.Send(s.Leader(), change).Succeeds(time.Second) // A bare majority also waits for the ledger.
	for _, n := range spoiled {
		n.SpoilLastBatch()
	}
	all(s, (*sim.Node).PowerOff)
	return lastChange{s, change, saved}
}

// lost waits for the cluster to save again, and returns an error unless it still has the change.
func (l lastChange) lost(t *testing.T, through ...*sim.Node) error {
	t.Helper()
	if outage(l.Script, 100*ms, 2*promised, through...) > promised || l.Leader() == nil {
		t.Fatalf("no change is saved: %s", through[0].Status().Waiting)
	}
	if again := l.Send(l.Leader(), l.change).Succeeds(promised); again != l.at {
		return fmt.Errorf("a change that was saved at %v is taken as new at %v", l.at, again)
	}
	return nil
}

func (l lastChange) survives(t *testing.T, through ...*sim.Node) {
	t.Helper()
	if err := l.lost(t, through...); err != nil {
		t.Error(err)
	}
}

func startAll(nodes ...*sim.Node) {
	for _, n := range nodes {
		n.Start()
	}
}

func TestWritersWithSpoiledBatchesWaitForTheOneThatMayHoldThem(t *testing.T) {
	s, holder, spoiled := start(t, writers(3))
	last := saveAndSpoil(s, spoiled...)
	for range 2 { // The doubt outlasts the batch that showed it.
		all(s, (*sim.Node).PowerOff)
		startAll(spoiled...)
		s.Hold("nobody leads", promised, func() bool { return s.Leader() == nil })
	}
	if waiting := spoiled[0].Status().Waiting; !strings.Contains(waiting, "spoiled") {
		t.Errorf("it says: %s", waiting)
	}
	holder.Start()
	last.survives(t, s.Nodes...)

	s.Run(time.Second) // Now the doubt has ended for good.
	all(s, (*sim.Node).PowerOff)
	startAll(spoiled...)
	last.survives(t, spoiled...)
	holder.Start()
}

func TestTheOnlySoundCopyOfASpoiledBatchWinsThoughItFallsSilent(t *testing.T) {
	s, holder, others := start(t, writers(5))
	s.Drop(raftpb.MsgApp, holder, others[0])
	last := saveAndSpoil(s, others[1:]...)
	s.Intercept = nil
	s.Drop(raftpb.MsgPreVote, holder, nil)
	all(s, (*sim.Node).Start)
	s.Run(time.Second)
	holder.PowerOff()
	s.Hold("nobody leads", promised, func() bool { return s.Leader() == nil })
	s.Intercept = nil
	holder.Start()
	last.survives(t, s.Nodes...)
}

func TestSpoiledBatchesStopNoWritersWithEnoughSoundLogs(t *testing.T) {
	for _, c := range []struct{ writers, spoiled, down int }{{3, 1, 1}, {5, 1, 2}, {5, 2, 1}, {5, 3, 0}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s, leader, followers := start(t, writers(c.writers))
			up := append(followers, leader)[c.down:]
			last := saveAndSpoil(s, up[:c.spoiled]...)
			startAll(up...)
			last.survives(t, up...)
			all(s, (*sim.Node).Start)
		})
	}
}

func TestASoleWriterGoesOnWithoutASpoiledBatchThatWasNotSaved(t *testing.T) {
	s, writer, _ := start(t, writers(1))
	setBucket(false, writer)
	s.Run(time.Second)
	s.Commit(writer)
	s.Run(100 * ms)
	writer.SpoilLastBatch()
	setBucket(true, writer)
	writer.Start()
	if outage(s, 100*ms, 2*promised, writer) > promised {
		t.Errorf("no change is saved: %s", writer.Status().Waiting)
	}
}

// A power cut during the batch's write can leave the same bytes, and then the writers must go on.
func TestAChangeIsLostIfEveryCopyOfItsBatchIsSpoiled(t *testing.T) {
	s, _, _ := start(t, writers(3))
	setBucket(false, s.Nodes...)
	last := saveAndSpoil(s, s.Nodes...)
	s.ExceedPromises()
	setBucket(true, s.Nodes...)
	all(s, (*sim.Node).Start)
	known.Needs(t, known.SomeDiskKeepsAChange, last.lost(t, s.Nodes...))
}

func TestTheStatusSaysThatEveryCopyOfABatchWasSpoiled(t *testing.T) {
	s, _, _ := start(t, writers(3))
	setBucket(false, s.Nodes...)
	last := saveAndSpoil(s, s.Nodes...)
	s.ExceedPromises()
	setBucket(true, s.Nodes...)
	all(s, (*sim.Node).Start)
	loss := last.lost(t, s.Nodes...)
	if loss == nil {
		t.Fatal("no change is lost")
	}
	if !strings.Contains(fmt.Sprint(s.Leader().Status()), "spoiled") {
		t.Errorf("the leader's status names no spoiled batch, though %v", loss)
	}
}

// The leader's log stays sound, but it returns late and only for moments. The others return in any order, and some lose their power again or the bucket.
func TestNoSpoiledBatchesLoseAChangeThatOneLogStillHolds(t *testing.T) {
	sim.InSeeds(t, 60, func(t *testing.T, seed uint64) {
		dice := rand.New(rand.NewPCG(seed, 0))
		s := sim.Start(t, sim.Config{Writers: 3 + dice.IntN(5), Seed: seed})
		holder, others := s.Writers()
		if dice.IntN(2) == 0 {
			s.Drop(raftpb.MsgApp, holder, others[len(others)-1])
		}
		last := saveAndSpoil(s, others[:len(others)-dice.IntN(2)*dice.IntN(len(others))]...)
		s.Intercept = nil
		for turn := range 6 * len(s.Nodes) {
			n := s.Nodes[dice.IntN(len(s.Nodes))]
			if n == holder && turn < 3*len(s.Nodes) {
				continue
			}
			n.BucketDown = dice.IntN(6) == 0
			if n.Start(); dice.IntN(4) == 0 || n == holder {
				s.Run(time.Duration(dice.IntN(300)) * ms)
				n.PowerOff()
			}
			s.Run(time.Duration(dice.IntN(2)*dice.IntN(3000)) * ms)
		}
		setBucket(true, s.Nodes...)
		all(s, (*sim.Node).Start)
		last.survives(t, s.Nodes...)
	})
}
