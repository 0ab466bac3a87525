package voter_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// The first restore fences the bucket, and its machine then fails. The writers come back to that fence.
func TestARestoreKeepsTheCommitsOfWritersThatAnEarlierOneHasHalted(t *testing.T) {
	s, leader, _ := start(t, sim.Config{Writers: 3, Tail: voter.Tail{Entries: 2, Bytes: 1 << 20}})
	setBucket(false, s.Nodes...)
	confirmFor(s, leader, 2*time.Second)
	at := s.Commit(leader).Succeeds(promptly)
	writers := s.Nodes[:3]
	for _, n := range writers {
		n.Crash()
	}
	first := s.RestoreWithSurvivors(timers.RestoreWatch)
	s.Await("the archive is fenced", time.Minute, func() bool { return s.Reached["the archive is fenced"] > 0 })
	s.Run(100 * ms)
	first.Machine.Crash()
	setBucket(true, writers...)
	for _, n := range writers {
		n.Start()
	}
	s.Run(30 * time.Second)
	for _, n := range writers {
		n.Crash()
	}
	var lost error
	if report := awaitRestore(t, s, s.RestoreWithSurvivors(timers.RestoreWatch)); report.Source.Index < at.Index {
		lost = fmt.Errorf("it ends at %d, and %d was confirmed: %v", report.Source.Index, at.Index, report.Caveats)
	}
	known.Bug(t, lost, "had halted")
}
