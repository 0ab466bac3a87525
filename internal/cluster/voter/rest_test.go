package voter_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// witnessed returns how often the writers have written their witnesses, and the least index that one names.
func witnessed(t *testing.T, s *sim.Script, writers ...*sim.Node) (writes, least uint64) {
	t.Helper()
	least = s.View().Position().Index
	for _, n := range writers {
		witness, err := discovery.ReadWitness(t.Context(), s.Chain().Store, n.ID())
		if err != nil {
			t.Fatal(err)
		}
		writes, least = writes+witness.Count, min(least, witness.Commit.Index)
	}
	return writes, least
}

func rest(t *testing.T, s *sim.Script) {
	t.Helper()
	saved := s.Commit(s.Leader()).Succeeds(promptly)
	s.Run(timers.RestAfter + 2*timers.Witness)
	before, least := witnessed(t, s, s.Nodes...)
	segments := s.Archived().Number
	s.Run(10 * timers.ArchiveIdle)
	if writes, _ := witnessed(t, s, s.Nodes...); writes != before || least < saved.Index {
		t.Fatalf("at rest the witnesses were written %d times, and one names index %d after a change at %d", writes-before, least, saved.Index)
	}
	if grown := s.Archived().Number - segments; grown < 9 {
		t.Fatalf("the archive has grown by %d segments, so a restore could take the cluster for dead", grown)
	}
}

func TestAChangeEndsTheRestOfEveryWitness(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	rest(t, s)
	saved := s.Commit(leader).Succeeds(promptly)
	s.Await("every witness names the change", timers.Witness, func() bool {
		_, least := witnessed(t, s, s.Nodes...)
		return least >= saved.Index
	})
}

func TestTheLossOfAWriterEndsTheRestOfTheOthers(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	rest(t, s)
	before, _ := witnessed(t, s, leader, followers[1])
	followers[0].Crash()
	s.Run(3 * timers.Witness)
	if writes, _ := witnessed(t, s, leader, followers[1]); writes < before+4 {
		t.Errorf("the two witnesses were written %d times", writes-before)
	}
}

func TestARestingLeaderThatMayNotWriteGivesWay(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	rest(t, s)
	leader.Deny("")
	s.AwaitSuccessor(leader, 10*time.Second)
}
