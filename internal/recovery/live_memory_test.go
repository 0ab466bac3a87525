package recovery_test

import (
	"context"
	"crypto/sha512"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/server/health"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// meteredMemory notes what it is asked for, and has no room at all if it is full.
type meteredMemory struct {
	model.Memory
	full  bool
	asked int64
}

func newMeteredMemory() *meteredMemory {
	return &meteredMemory{Memory: budget.New(budget.Config{Heap: 1 << 30}).Memory(model.RewriteMemory)}
}

func (m *meteredMemory) Reserve(ctx context.Context, table string, bytes int64) (model.Reservation, error) {
	m.asked = bytes
	if m.full {
		bytes = 1 << 40
	}
	return m.Memory.Reserve(ctx, table, bytes)
}

// eraseMany fills a table with files whose keys have so many random digits, and returns the delete that has removed them all.
func (r ruin) eraseMany(t *testing.T, files int64, digits int) uint64 {
	var all []model.File
	for i := range files {
		file := r.File("big", "0", at(i))
		file.Key = fmt.Sprintf("big/%.*x/%s.parquet", digits/2, sha512.Sum512(file.ID[:]), file.ID)
		all = append(all, file)
	}
	for batch := range slices.Chunk(all, jobs.MaxFiles) {
		r.Commit(batch, nil)
	}
	r.checkpoint(t)
	index := r.erase(t, "big", firstHour)
	for batch := range slices.Chunk(all, jobs.MaxFiles) {
		result := &logpb.JobResult{}
		for _, file := range batch {
			result.Dropped = append(result.Dropped, jobs.InputOf(file))
		}
		r.run(t, &logpb.Job{Kind: jobs.Delete, Table: "big", Cause: index}, result)
	}
	r.archive(t)
	return index
}

func TestAnUndoThatIsRefusedForMemoryKeepsItsGrace(t *testing.T) {
	r, mistake := mistaken(t)
	r.nearDeadline(5 * time.Second)
	undo, memory := r.undoOf(t, nil, mistake), newMeteredMemory()
	undo.Memory, memory.full = memory, true
	for attempt := range 5 {
		_, err := undo.Run(t.Context())
		if model.ReasonOf(err) != model.Overloaded || !strings.Contains(err.Error(), "--memory") {
			t.Fatalf("got %v", err)
		}
		if !r.State.View().Jobs().PreparesUndo() {
			t.Error("a collection can open before the next writer is asked")
		}
		for range 55 {
			r.Pass(time.Second)
		}
		if !r.isInGrace(t, mistake) {
			t.Fatalf("the grace has ended within a minute of attempt %d", attempt)
		}
	}
	memory.full = false
	must(undo.Run(t.Context()))
	r.shows(t, 1, 2, 3)
}

func TestAnUndoReservesNothingForTombstonesFromBeforeItsCheckpoint(t *testing.T) {
	const files = 5000
	r := newRuin(t)
	r.save(t, at(1))
	large := r.eraseMany(t, files, 16)
	r.landCheckpoint(t)
	small := r.erase(t, "wind", firstHour)
	reserved := func(order uint64) int64 {
		undo, memory := r.undoOf(t, nil, order), newMeteredMemory()
		undo.Memory = memory
		must(undo.Rehearse(t.Context()))
		return memory.asked
	}
	few, many := reserved(small), reserved(large)
	if many-few < 100*files { // Both reserve alike for the ids that are remembered.
		t.Errorf("the undo of one file reserves %d bytes, and that of %d files %d", few, files, many)
	}
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// checkReservation makes an undo, and weighs the heap at the switch. Its caller must not be a parallel test.
func (r ruin) checkReservation(t *testing.T, mistake uint64) error {
	before, held, memory := liveHeap(), int64(0), newMeteredMemory()
	undo := r.undoOf(t, func(step *logpb.UndoStep) error {
		if step.GetSwitch() != nil {
			held = liveHeap() - before
		}
		return nil
	}, mistake)
	undo.Memory = memory
	must(undo.Run(t.Context()))
	t.Logf("it holds %d KiB, and has reserved %d", held>>10, memory.asked>>10)
	if held > memory.asked {
		return fmt.Errorf("the undo holds %d KiB, and has reserved %d", held>>10, memory.asked>>10)
	}
	return nil
}

func TestAnUndoHoldsNoMoreThanItReserves(t *testing.T) {
	need.Long(t)
	r := newRuin(t)
	check(t, r.checkReservation(t, r.eraseMany(t, 50_000, 2)))
}

func TestAnUndoHoldsNoMoreThanItReservesForLongKeys(t *testing.T) {
	need.Long(t)
	r := newRuin(t)
	check(t, r.checkReservation(t, r.eraseMany(t, 50_000, 128)))
}

func TestAnUndoThatIsRefusedForMemoryNeedNotBeRepeatedToKeepItsObjects(t *testing.T) {
	r, mistake := mistaken(t)
	r.nearDeadline(5 * time.Second)
	undo, memory := r.undoOf(t, nil, mistake), newMeteredMemory()
	undo.Memory, memory.full = memory, true
	if _, err := undo.Run(t.Context()); model.ReasonOf(err) != model.Overloaded {
		t.Fatalf("got %v", err)
	}
	r.Pass(time.Minute)
	r.Pass(time.Hour)
	if !r.keepsObjectsOf(t, mistake) {
		t.Fatal("it is too late")
	}
	r.undo(t, mistake)
	r.shows(t, 1, 2, 3)
	if r.keepsObjectsOf(t, mistake) {
		t.Error("deletion still waits after the undo")
	}
}

func TestASmallUndoHoldsNoMoreThanItReservesBesideALargeDelete(t *testing.T) {
	need.Long(t)
	r, mistake := mistaken(t)
	r.eraseMany(t, 50_000, 128)
	check(t, r.checkReservation(t, mistake))
}

func TestAFailedUndoSaysThatDeletionWaits(t *testing.T) {
	r, mistake := mistaken(t)
	undo, memory := r.undoOf(t, nil, mistake), newMeteredMemory()
	undo.Memory, memory.full = memory, true
	_, err := undo.Run(t.Context())
	view := r.State.View()
	until := time.Unix(0, view.Clock().Wall).Add(24 * time.Hour).UTC().Format(time.RFC3339)
	deletion := health.DeletionsOf(view, slices.Collect(view.Jobs().Erasures()), 0)[0]
	for _, text := range []string{fmt.Sprint(err), deletion.WaitsFor} {
		if !strings.Contains(text, until) {
			t.Errorf("%q lacks %s", text, until)
		}
	}
}
