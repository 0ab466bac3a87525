package voter_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/tables"
)

func makeMistake(s *sim.Script, leader *sim.Node) uint64 {
	s.Send(leader, s.NewWrite()).Succeeds(time.Second)
	mistake := s.Send(leader, s.NewMistake()).Succeeds(time.Second).Index
	s.Await("the delete finishes", 5*time.Second, func() bool { return len(s.View().Jobs().OpenErasures()) == 0 })
	return mistake
}

func TestTheGraceStandsStillThroughAnOutage(t *testing.T) {
	s, leader, _ := start(t, sim.Config{Writers: 3, Tail: voter.DefaultTail, Settings: roster.Settings{Grace: 20 * time.Second}})
	mistake := makeMistake(s, leader)
	denyArchive(true, s.Nodes...)
	s.Run(30 * time.Second)
	denyArchive(false, s.Nodes...)
	s.Run(10 * time.Second)
	s.Undo(leader, mistake).Succeeds(5 * time.Second)
	s.Await("the clock catches up", time.Minute, func() bool { return s.View().Clock().Lag() < 2*time.Second })
}

func TestASecondOutageDoesNotUseUpTheGrace(t *testing.T) {
	need.Long(t)
	s, leader, _ := start(t, sim.Config{Writers: 3, Tail: voter.DefaultTail, Settings: roster.Settings{Grace: time.Minute}})
	mistake := makeMistake(s, leader)
	for _, calm := range []time.Duration{33 * time.Second, 5 * time.Second} {
		denyArchive(true, s.Nodes...)
		s.Run(35 * time.Second)
		denyArchive(false, s.Nodes...)
		s.Run(calm)
	}
	s.Undo(leader, mistake).Succeeds(5 * time.Second)
}

// The simulator's clients pass no service, so their writer acts as one that has not heard of the drain.
func TestAnUndoOutrunsAWriterThatIgnoresEveryDrain(t *testing.T) {
	s, leader, others := start(t, sim.Config{Writers: 3, Tail: voter.DefaultTail, Settings: roster.Settings{Grace: time.Minute}})
	undo := s.Undo(others[0], makeMistake(s, leader))
	var writes []*sim.Reply
	for !undo.Done && len(writes) < 1500 {
		writes = append(writes, s.Send(others[1], s.NewWrite()))
		s.Run(ms)
	}
	if !undo.Done || undo.Err != nil {
		t.Fatalf("the undo has not passed %d writes: %v", len(writes), undo.Err)
	}
	for _, write := range writes {
		write.Succeeds(tables.UndoDrain)
	}
}
