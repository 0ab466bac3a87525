package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/model"
)

// mistaken returns a cluster with a paged reader, just after it has saved a wrong delete.
func mistaken(t *testing.T, window time.Duration) (s *Script, mistake uint64) {
	s = Start(t, Config{Writers: 3, Compactors: 1, Settings: roster.Settings{Horizon: time.Minute, Grace: time.Second, UndoWindow: window}})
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

func (s *Script) isRevocable(order uint64) bool { return s.View().Jobs().Revocable(order) != nil }

// The leader freezes just after the mistake, and wakes long after another has saved the undo. Merges go on throughout.
func TestALeaderThatWakesFromBeforeAnUndoHarmsNothing(t *testing.T) {
	need.Long(t)
	t.Parallel()
	s, mistake := mistaken(t, 20*time.Second)
	stale, others := s.Writers()
	stale.Suspend()
	s.AwaitSuccessor(stale, leadWithin)
	for range 50 {
		s.Send(others[1], s.NewWrite()).Succeeds(5 * time.Second)
		s.Run(100 * time.Millisecond)
	}
	s.checkTable(s.View(), looseTable)
	s.Send(others[0], s.NewUndo(mistake)).Succeeds(time.Second)
	s.checkTable(s.View(), looseTable)
	s.Run(25 * time.Second)
	stale.Resume()
	s.Run(10 * time.Second)
	if s.checkTable(s.View(), looseTable); s.Reached["a paged reader lists"] == 0 {
		t.Errorf("it reached only %v", s.Reached)
	}
}

// Every object is still in the bucket when the undo is asked for, and the old leader's job has been closed.
func TestAnUndoIsRefusedWhileAnOldLeadersDeleteIsOnItsWay(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const window, delay = 2 * time.Second, 30 * time.Second
	s, mistake := mistaken(t, window)
	for _, n := range s.Nodes {
		n.DeleteDelay = delay
	}
	s.Await("the delete finishes", 5*window, func() bool { return len(s.View().Jobs().OpenErasures()) == 0 })
	s.Await("a collection opens", 2*delay, func() bool { return hasOpen(s.View().Jobs(), jobs.Collection) })
	stale, others := s.Writers()
	stale.Suspend()
	s.AwaitSuccessor(stale, leadWithin)
	undo := s.Send(others[0], s.NewUndo(mistake)).Wait()
	stale.Resume()
	s.Run(2 * delay)
	if s.checkTable(s.View(), looseTable); !strings.Contains(fmt.Sprint(undo.Err), "too late") {
		t.Errorf("the undo got %v", undo.Err)
	}
}

func TestNoClockShortensTheUndoWindow(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const window = 30 * time.Second
	s, mistake := mistaken(t, window)
	given := s.Now()
	for _, n := range s.Nodes {
		n.Skew = 100 * time.Hour
	}
	s.Await("the order is final", 2*window, func() bool { return !s.isRevocable(mistake) })
	if took := s.Now() - given; took < window-time.Second || took > window+2*time.Second { // Its answer came up to a second after it.
		t.Errorf("it was final after %v", took)
	}
}

// The order and its undo both take effect with no bucket, although neither can be confirmed until that is back.
func TestAnOrderThatTheArchiveLacksIsNotFinal(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const window = 2 * time.Second
	s := Start(t, Config{Writers: 3, Settings: roster.Settings{Horizon: time.Minute, UndoWindow: window}})
	s.Send(s.Leader(), s.NewWrite()).Succeeds(time.Second)
	for _, n := range s.Nodes {
		n.BucketDown = true
	}
	s.Send(s.Leader(), s.NewMistake())
	s.Await("the delete is saved", time.Second, func() bool { return len(s.View().Jobs().Revocables()) == 1 })
	mistake := s.View().Jobs().Revocables()[0].Index
	if s.Run(3 * window); !s.isRevocable(mistake) {
		t.Fatal("it is final, and the archive lacks it")
	}
	s.Send(s.Leader(), s.NewUndo(mistake))
	s.Await("the undo is saved", time.Second, func() bool { return s.View().Jobs().LastSwitch() != 0 })
	s.checkTable(s.View(), looseTable)
}

// standbyOf gives a cluster a standby, whose mirror is killed, paused and cut off until the region is quiet.
func standbyOf(s *Script) *region {
	r := &region{scenario: &scenario{Cluster: s.Cluster}, store: bucket.NewMemory(s.trueTime), latency: 20 * time.Millisecond}
	r.addStandby()
	s.Await("the standby is added", 5*time.Second, r.isAdded)
	r.mirrors = append(r.mirrors, r.newOutpost("mirror"))
	r.keepRunning(r.mirrors[0])
	r.strikeMirrors()
	return r
}

// Merges carry the hidden rows into new objects, and the old ones are deleted in both buckets. The mistake is undone
// before the region is lost, or else in the promoted cluster.
func TestAMistakeIsUndoneBesideAStandby(t *testing.T) {
	need.Long(t)
	InSeeds(t, 8, func(t *testing.T, seed uint64) {
		s := Start(t, Config{Seed: seed, Writers: 3, Compactors: 1, Settings: roster.Settings{Horizon: 10 * time.Second, Grace: time.Second, UndoWindow: time.Hour}})
		r := standbyOf(s)
		write := func() {
			for range 30 {
				s.Send(s.Leader(), s.NewWrite()).Succeeds(5 * time.Second)
			}
		}
		write()
		mistake := s.Send(s.Leader(), s.NewMistake()).Succeeds(5 * time.Second).Index
		write()
		s.Await("a merge has carried hidden rows", time.Minute, func() bool {
			return slices.ContainsFunc(filesOf(s.View(), looseTable), func(f model.File) bool { return f.Cleaned != 0 })
		})
		s.Run(20 * time.Second)
		undo, undoneBefore := s.NewUndo(mistake), seed%2 == 1
		if undoneBefore {
			s.Send(s.Leader(), undo).Succeeds(5 * time.Second)
		}
		r.quiet = true
		r.demandCatchingUp()

		promoted, store := r.promoteACopy(t)
		if !undoneBefore {
			at := promoted.Position()
			if err := promoted.Apply(state.Entry{Index: at.Index + 1, Term: at.Term, Data: undo.Command}).Err(); err != nil {
				t.Fatal(err)
			}
		}
		want := maps.Clone(s.data.rows[looseTable])
		for r := range s.data.taken[looseTable] {
			want[r] = true
		}
		rows, err := readRows(t.Context(), store, filesOf(promoted.View(), looseTable))
		if err != nil || len(rows) != len(want) || slices.ContainsFunc(rows, func(r row) bool { return !want[r] }) {
			t.Errorf("the promoted cluster shows %d rows of %d: %v", len(rows), len(want), err)
		}
	})
}

// promoteACopy returns the first state and the bucket of a cluster that has lost the old region.
func (r *region) promoteACopy(t *testing.T) (*state.State, *bucket.Memory) {
	store := r.store.Clone()
	outcome, err := r.promoteAlone(store)
	if err != nil {
		t.Fatal(err)
	}
	return must(checkpoint.LoadKey(t.Context(), machine.System(), store, outcome.Seed)), store
}
