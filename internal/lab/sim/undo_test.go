package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// mistaken returns a cluster with a paged reader, just after it has saved a wrong delete.
func mistaken(t *testing.T, grace time.Duration) (s *Script, mistake uint64) {
	s = Start(t, Config{Writers: 3, Compactors: 1, Settings: roster.Settings{Horizon: time.Minute, Grace: grace}})
	for range 6 {
		s.Send(s.Leader(), s.newBulkChange(largeBulk)).Succeeds(time.Second)
		s.Send(s.Leader(), s.NewWrite()).Succeeds(time.Second)
	}
	s.Await("a checkpoint", time.Minute, func() bool { return s.View().Jobs().Checkpoint().GetFiles() > 6*largeBulk })
	s.ReaderMemory = 128 << 10
	s.AwaitReady(s.Add(model.Reader))
	return s, s.Send(s.Leader(), s.NewMistake()).Succeeds(time.Second).Index
}

func hasOpen(work *tables.View, kind jobs.Kind) bool {
	return slices.ContainsFunc(work.Open(), func(job *logpb.Job) bool { return job.Kind == kind })
}

// The leader freezes in its work on the mistake, or in an undo of its own. Another writer makes the undo. The leader
// wakes once the grace of the returned files has passed.
func TestALeaderThatWakesFromBeforeAnUndoHarmsNothing(t *testing.T) {
	need.Long(t)
	for name, moment := range map[string]func(*tables.View) bool{
		"a rewrite":        func(work *tables.View) bool { return hasOpen(work, jobs.Delete) },
		"its undo's hold":  func(work *tables.View) bool { return work.PreparesUndo() },
		"its undo's stage": func(work *tables.View) bool { return work.Undo().GetArriving() > 0 },
		"its undo's drain": func(work *tables.View) bool { return work.Undo().GetDrainEnd() > 0 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const grace = 20 * time.Second
			s, mistake := mistaken(t, grace)
			stale, others := s.Writers()
			var own *Reply
			if strings.Contains(name, "undo") {
				s.Await("the delete finishes", 5*time.Second, func() bool { return len(s.View().Jobs().OpenErasures()) == 0 })
				own = s.Undo(stale, mistake)
			}
			s.Await(name, 5*time.Second, func() bool { return moment(s.View().Jobs()) })
			stale.Suspend()
			s.AwaitSuccessor(stale, leadWithin)
			undo := s.Undo(others[0], mistake)
			for began := s.Now(); !undo.Done && s.Now() < began+grace; s.Run(100 * time.Millisecond) {
				s.Send(others[1], s.NewWrite()).Succeeds(5 * time.Second)
				s.Await("the drain ends", 5*time.Second, func() bool { return !s.View().Jobs().Drains(jobs.Clock(s.View().Clock())) })
			}
			undo.Succeeds(grace)
			s.Run(grace + 5*time.Second)
			if stale.Resume(); own != nil {
				own.IsRefused(model.Precondition)
			}
			s.Run(10 * time.Second)
			if s.checkTable(s.View(), looseTable); s.Reached["an undo switches"] != 1 || s.Reached["a paged reader lists"] == 0 {
				t.Errorf("it reached only %v", s.Reached)
			}
		})
	}
}

// Every object is still in the bucket when the undo is asked for, and the old leader's job has been closed.
func TestAnUndoIsRefusedWhileAnOldLeadersDeleteIsOnItsWay(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const grace, delay = 2 * time.Second, 30 * time.Second
	s, mistake := mistaken(t, grace)
	s.Run(grace / 2)
	for _, n := range s.Nodes {
		n.DeleteDelay = delay
	}
	s.Await("a collection opens", 2*grace, func() bool { return hasOpen(s.View().Jobs(), jobs.Collection) })
	s.Run(time.Second)
	stale, others := s.Writers()
	stale.Suspend()
	s.AwaitSuccessor(stale, leadWithin)
	s.Run(time.Second)
	undo := s.Undo(others[0], mistake).Wait()
	stale.Resume()
	s.Run(2 * delay)
	if s.checkTable(s.View(), looseTable); !strings.Contains(fmt.Sprint(undo.Err), "delete grace of") {
		t.Errorf("the undo got %v", undo.Err)
	}
}

// Answers wait for the archive all the time, so it grows by a segment in each call's time.
func TestAnUndoKeepsUpWithAnArchiveOnASlowBucket(t *testing.T) {
	need.Long(t)
	t.Parallel()
	s, mistake := mistaken(t, time.Hour)
	for _, n := range s.Nodes {
		n.BucketLatency = 200 * time.Millisecond
	}
	leader, others := s.Writers()
	others[0].BucketLatency *= 2
	undo := s.Undo(others[0], mistake)
	for began := s.Now(); !undo.Done; s.Run(50 * time.Millisecond) {
		if s.Send(leader, s.NewWrite()); s.Now() > began+20*time.Second {
			t.Fatal("the undo has not ended")
		}
	}
	undo.Succeeds(time.Minute)
}
