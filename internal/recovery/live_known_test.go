package recovery_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

// failureOf returns the error of an undo, and fails the test if that has another cause than the one expected.
func failureOf(t *testing.T, undo recovery.Undo, cause string) error {
	_, err := undo.Run(t.Context())
	if err != nil && !strings.Contains(err.Error(), cause) {
		t.Fatal(err)
	}
	return err
}

func TestAnUndoMakesTheWindowsOfARollupThatHasSinceBeenCleared(t *testing.T) {
	r, mistake := mistaken(t)
	r.rollUp(t, "hours", firstHour)
	r.clearRollups(t)
	known.Bug(t, failureOf(t, r.undoOf(t, nil, mistake), "would lose its windows"))
}

func TestAnUndoPassesThousandsOfLargeDeletes(t *testing.T) {
	need.Long(t)
	r, mistake := mistaken(t)
	tags := []*logpb.RowDelete_Tag{{Name: "turbine", Value: strings.Repeat("t", 1000)}}
	for range 4200 {
		index := r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: r.ID().Bytes(), Tags: tags}}})
		r.run(t, &logpb.Job{Kind: jobs.Delete, Table: "wind", Cause: index}, &logpb.JobResult{Passes: []*logpb.JobResult_Pass{{Delete: index}}})
	}
	known.Bug(t, failureOf(t, r.undoOf(t, nil, mistake), "bytes in the log"))
}

func TestNoUndoIsOfferedAcrossAGapInTheArchive(t *testing.T) {
	r, mistake := mistaken(t)
	r.save(t, at(5))
	r.archive(t)
	segments, _, err := r.store.List(t.Context(), layout.LogPrefix, "")
	check(t, err)
	r.save(t, at(6))
	r.checkpoint(t)
	r.lose(t, segments[0].Key) // The newest sorts first.
	later := r.erase(t, "wind", at(6))
	r.archive(t)
	first := must(recovery.FirstRedoable(t.Context(), machine.System(), r.store, r.State.View(), new(archive.Survey)))
	if failureOf(t, r.undoOf(t, nil, mistake), "hole") == nil || first <= mistake || first > later {
		t.Errorf("undos are offered from index %d, and the orders are at %d and %d", first, mistake, later)
	}
	r.undo(t, later)
}

func TestNoUndoIsOfferedAcrossADamagedSegment(t *testing.T) {
	r, mistake := mistaken(t)
	r.save(t, at(5))
	r.archive(t)
	segments, _, err := r.store.List(t.Context(), layout.LogPrefix, "")
	check(t, err)
	r.save(t, at(6))
	behindIt := r.erase(t, "wind", at(5)) // Its checkpoint is from before the damage.
	r.checkpoint(t)
	sound := r.erase(t, "wind", at(6))
	r.archive(t)
	survey := new(archive.Survey)
	if first := must(recovery.FirstRedoable(t.Context(), machine.System(), r.store, r.State.View(), survey)); first > mistake {
		t.Errorf("before the damage, undos are offered only from index %d", first)
	}
	r.lose(t, segments[0].Key)
	must(r.store.Create(t.Context(), segments[0].Key, []byte("damaged")))
	first := must(recovery.FirstRedoable(t.Context(), machine.System(), r.store, r.State.View(), survey))
	for _, order := range []uint64{mistake, behindIt, sound} {
		if err := failureOf(t, r.undoOf(t, nil, order), "hole"); (err == nil) != (order >= first) {
			t.Errorf("undos are offered from index %d, and that of %d gives %v", first, order, err)
		}
	}
}

// rationedReads fails every read once it has served some.
type rationedReads struct {
	bucket.Store
	left atomic.Int64
}

func (r *rationedReads) Get(ctx context.Context, key string) ([]byte, string, error) {
	if r.left.Add(-1) < 0 {
		return nil, "", context.DeadlineExceeded
	}
	return r.Store.Get(ctx, key)
}

// damagedBehindSegments returns a mistake whose segment is damaged, and is followed by sound ones.
func damagedBehindSegments(t *testing.T, sound int) (ruin, uint64) {
	r, mistake := mistaken(t)
	r.archive(t)
	segments, _, err := r.store.List(t.Context(), layout.LogPrefix, "")
	check(t, err)
	for range sound {
		r.save(t, at(5))
		r.archive(t)
	}
	r.lose(t, segments[0].Key)
	must(r.store.Create(t.Context(), segments[0].Key, []byte("damaged")))
	return r, mistake
}

func TestASurveyThatRunsOutOfTimeIsCarriedOnByTheNext(t *testing.T) {
	r, mistake := damagedBehindSegments(t, 60)
	survey, store := new(archive.Survey), &rationedReads{Store: r.store}
	for range 61 { // Each gets through one segment at least.
		store.left.Store(30)
		if first, _ := recovery.FirstRedoable(t.Context(), machine.System(), store, r.State.View(), survey); first > mistake {
			return
		}
	}
	t.Error("the damage is never found")
}

// The server goes by the index alone, and its answer cannot say that an offer is unchecked.
func TestNoUndoIsOfferedAcrossDamageThatTheSurveyHasYetToReach(t *testing.T) {
	r, mistake := damagedBehindSegments(t, 60)
	store := &rationedReads{Store: r.store}
	store.left.Store(30)
	var wrong error
	if first, _ := recovery.FirstRedoable(t.Context(), machine.System(), store, r.State.View(), new(archive.Survey)); first <= mistake {
		wrong = fmt.Errorf("it is offered, and gives: %w", failureOf(t, r.undoOf(t, nil, mistake), "hole"))
	}
	known.Bug(t, wrong)
}

// These are the ticks of a leader whose listings alone are denied.
func TestDeletionThatAStoppedGraceHoldsUpForHoursIsReportedLate(t *testing.T) {
	r, _ := mistaken(t)
	for range 3 * 60 {
		r.Now = r.Now.Add(time.Minute)
		r.Apply(state.Tick{Wall: r.Now, Elapsed: time.Minute, BucketDown: true}.Encode(r.State.Level()))
	}
	view := r.State.View()
	var wrong error
	if late := view.Jobs().CollectionLate(view.Clock().Grace, r.Now); late < time.Hour {
		wrong = fmt.Errorf("after three hours, the deletion of %d objects is %v late", view.Jobs().TombstoneCount(), late)
	}
	known.Bug(t, wrong)
}

func TestAnUndoFreesTheTombstonesOfTheFilesThatReturn(t *testing.T) {
	const files = 5000
	r := newRuin(t)
	r.undo(t, r.eraseMany(t, files, 16))
	r.Pass(time.Minute)
	var wrong error
	if left := r.State.View().Jobs().TombstoneCount(); left >= files {
		wrong = fmt.Errorf("the state holds %d tombstones beside the files", left)
	}
	known.Bug(t, wrong)
}

func TestASmallUndoReservesNothingForTheFilesThatHaveLeftAnotherTable(t *testing.T) {
	reservedBeside := func(files int64) int64 {
		r, mistake := mistaken(t)
		r.eraseMany(t, files, 16)
		undo, memory := r.undoOf(t, nil, mistake), newMeteredMemory()
		undo.Memory = memory
		must(undo.Rehearse(t.Context()))
		return memory.asked
	}
	const files = 5000
	var wrong error
	if each := (reservedBeside(files) - reservedBeside(1)) / files; each > 10 {
		wrong = fmt.Errorf("it reserves %d bytes for each of them", each)
	}
	known.Bug(t, wrong)
}
