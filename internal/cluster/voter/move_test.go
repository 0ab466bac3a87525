package voter_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

func TestPlainCommitsGoOnBesideAStandbyWhileTheArchiveIsDown(t *testing.T) {
	s, leader, _ := start(t, sim.Config{Writers: 3, Readers: 1})
	s.Send(leader, s.NewStandby()).Succeeds(time.Second)
	denyArchive(true, s.Nodes...)
	s.Run(5 * time.Second)
	for _, n := range s.Nodes {
		s.Commit(n).Succeeds(promptly)
	}
}

// announcedMove returns a cluster whose archive has ended just after it has taken up the announcement of a move.
func announcedMove(t *testing.T, at level.Level) (*sim.Script, *sim.Node) {
	t.Helper()
	s, leader, _ := start(t, sim.Config{Writers: 5, Readers: 1, Level: at})
	s.Send(leader, s.NewStandby()).Succeeds(time.Second)
	s.AnnounceMove()
	s.Run(2 * time.Second)
	equal(t, "the log shows the announcement", s.View().MoveAnnounced(), at >= level.Eight)
	denyArchive(true, s.Nodes...)
	return s, leader
}

func TestNoCommitIsPlainOnceAMoveIsAnnounced(t *testing.T) {
	for _, at := range []level.Level{level.Seven, level.Eight} {
		t.Run(fmt.Sprint("level ", at), func(t *testing.T) {
			s, _ := announcedMove(t, at)
			for _, n := range s.Nodes {
				s.Commit(n).IsInDoubt()
			}
		})
	}
}

// A promotion may have fenced the archive by then, and have claimed every commit.
func TestNeitherANewLeaderNorTheRemovalOfTheStandbyEndsAnAnnouncementBehindTheFence(t *testing.T) {
	s, leader := announcedMove(t, level.Eight)
	leader.Crash()
	s.Run(2 * time.Second)
	other := s.Leader()
	s.Commit(other).IsInDoubt()
	s.Send(other, s.NewRemovalOfStandby()).IsInDoubt()
	equal(t, "the move is announced", s.View().MoveAnnounced(), false)
	s.Commit(other).IsInDoubt()
}

func TestCommitsArePlainAgainAfterAPromotionThatWasBrokenOff(t *testing.T) {
	s, _ := announcedMove(t, level.Eight)
	denyArchive(false, s.Nodes...)
	s.Run(2*time.Minute + 5*time.Second)
	denyArchive(true, s.Nodes...)
	s.Commit(s.Leader()).Succeeds(promptly)
}

func TestAClusterWhoseStandbyHasBeenPromotedTakesNoWriteUntilThatIsRemoved(t *testing.T) {
	s, leader, _ := start(t, sim.Config{Writers: 3, Readers: 1})
	s.Send(leader, s.NewStandby()).Succeeds(time.Second)
	s.ReportPromotion()
	s.Run(2 * time.Second)
	for _, n := range s.Nodes {
		if err := s.Commit(n).Wait().Err; !strings.Contains(fmt.Sprint(err), "has been promoted") {
			t.Errorf("%s answers a commit with %v", n.Name, err)
		}
	}
	s.Send(leader, s.NewRemovalOfStandby()).Succeeds(time.Second)
	s.Commit(leader).Succeeds(promptly)
	s.Send(leader, s.NewStandby()).Succeeds(time.Second)
	s.Commit(leader).Succeeds(promptly)
}

func TestAClusterWhoseStandbyHasBeenPromotedTakesNoWriteAsItRestarts(t *testing.T) {
	s, leader, _ := start(t, writers(1))
	s.Send(leader, s.NewStandby()).Succeeds(time.Second)
	s.ReportPromotion()
	leader.Crash()
	leader.Start()
	for range 200 {
		s.Run(10 * ms)
		if s.Commit(leader).Wait().Err == nil {
			t.Fatal("it confirms a commit")
		}
	}
}

func TestARestartedWriterThatCannotReadOfItsSuccessorConfirmsNothing(t *testing.T) {
	s, leader, _ := start(t, writers(1))
	s.Send(leader, s.NewStandby()).Succeeds(time.Second)
	s.ReportPromotion()
	s.Run(2 * time.Second)
	leader.Crash()
	leader.FailReads(layout.SuccessorKey)
	leader.Start()
	s.Run(5 * time.Second)
	var wrong error
	if s.Commit(leader).Wait().Err == nil {
		wrong = errors.New("it confirms a commit")
	}
	known.Bug(t, wrong, "confirms a commit")
}
