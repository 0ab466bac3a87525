package voter_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/timers"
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
	known.Needs(t, known.SomeDiskKeepsAChange, lost)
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
	known.Needs(t, known.LostWritersAreLost, lost)
	setBucket(true, s.Nodes...)
}

func TestAPlainCommitIsArchivedInTimeThoughOneWriteIsLost(t *testing.T) {
	need.Long(t)
	const latency = 40 * ms
	s, leader, _ := start(t, writers(3))
	all(s, func(n *sim.Node) { n.BucketLatency = latency })
	awaitArchived := func(index uint64, within time.Duration) {
		s.Await("it is archived", within, func() bool { return s.Archived().Last.Index >= index })
	}
	for range 5 {
		s.Run(10 * time.Second)
		awaitArchived(s.Commit(leader).Succeeds(promptly).Index, time.Second)
		leader.BucketLatency = time.Minute // The next commit has just missed a segment, and the first write of its own is lost.
		at := s.Commit(leader).Succeeds(promptly)
		s.Run(timers.ArchiveChanged)
		leader.BucketLatency = latency
		awaitArchived(at.Index, 400*ms-timers.ArchiveChanged)
	}
}
