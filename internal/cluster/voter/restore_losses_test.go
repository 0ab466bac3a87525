package voter_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

func TestAPlainCommitSurvivesTheLossOfEveryDisk(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	setBucket(false, s.Nodes...)
	s.Run(time.Second)
	at := s.Commit(leader).Succeeds(promptly)
	var lost error
	if s.Archived().Last.Index < at.Index {
		lost = errors.New("it is confirmed, and only the disks have it")
	}
	known.Bug(t, lost)
	setBucket(true, s.Nodes...)
}

func TestAQuorumThatIsWronglyDeclaredDeadConfirmsNothing(t *testing.T) {
	need.Long(t)
	s, _, followers := start(t, writers(5))
	setBucket(false, s.Nodes...)
	s.Run(time.Second)
	restoreNow(t, s)
	var lost error
	if confirmed := confirmFor(s, followers[0], time.Second); len(confirmed) > 0 {
		lost = fmt.Errorf("it has confirmed %d commits since the restore", len(confirmed))
	}
	known.Bug(t, lost)
	setBucket(true, s.Nodes...)
}
