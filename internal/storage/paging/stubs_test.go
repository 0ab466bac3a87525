package paging

import (
	"bytes"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
)

// feedEffects has the reader follow as a real one does, so that it learns of the tombstones.
func (r *rig) feedEffects() {
	r.log.Observe = func(e state.Entry) {
		before := r.writer.View()
		r.writer.Apply([]state.Entry{e})
		effects := must(r.writer.Effects(replica.Reader{Edited: e.Index - 1, Patched: e.Index - 1, View: before}, r.writer.View(), e.Index, math.MaxInt))
		effects.Term = e.Term
		must(0, r.Replica.ApplyEffects(effects))
	}
}

// bury adds and removes so many thousands of files.
func (r *rig) bury(thousands int) {
	for range thousands {
		files := r.log.Traffic(1000)
		r.log.Commit(files, nil)
		r.log.Commit(nil, files)
	}
}

// checkBackup demands that the reader's state, and its backup with every tombstone, are the writer's.
func (r *rig) checkBackup() {
	r.t.Helper()
	var backup bytes.Buffer
	got, want := must(snapshot.Read(must(&backup, r.WriteSnapshot(r.t.Context(), &backup, r.Replica.View())))).View(), r.writer.View()
	same := func(a, b garbage.Tombstone) bool { return a.Key == b.Key }
	if r.Replica.View().Hash() != want.Hash() || got.Hash() != want.Hash() ||
		!slices.EqualFunc(slices.Collect(got.Jobs().Tombstones()), slices.Collect(want.Jobs().Tombstones()), same) {
		r.t.Fatal("the reader or its backup differs from the writer")
	}
}

func TestAPagedReaderNeitherLoadsNorKeepsTheTombstones(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const heap = 16 << 20
	r := newRig(t, 1000, heap)
	r.feedEffects()
	r.bury(20)
	earlier := r.Replica.View()
	r.checkpoint()
	r.bury(10)
	r.moveOn()
	if r.checkBackup(); earlier.HasStubs() || !r.Replica.View().HasStubs() {
		t.Fatal("a move must leave stubs in the new view, and only there")
	}

	r.bury(150) // No checkpoint comes.
	if held, all := r.Replica.View().PageableBytes(), r.writer.View().PageableBytes(); held > heap/4 || all < heap/3 {
		t.Errorf("it holds %d bytes of %d", held, all)
	}
	r.log.Pass(10 * time.Second) // The ids are no longer ahead of the clock.
	r.checkpoint()
	r.moveOn()
	r.checkBackup()

	r.store.bytes.Store(0)
	r.Replica.Restore(must(r.manifest.LoadPaged(t.Context(), r.keeper.ranges())))
	var stream bytes.Buffer
	must(0, snapshot.WriteWithoutFiles(&stream, r.writer.View()))
	if read := r.store.bytes.Load(); max(read, int64(stream.Len())) > r.manifest.JobBytes()/10 {
		t.Errorf("a start takes %d bytes from the bucket, or %d from a writer", read, stream.Len())
	}
	r.checkBackup()
	r.Replica.Restore(must(snapshot.Read(&stream)))
	r.moveOn()
	r.checkBackup()
}

func TestACatalogThatIsMadeWholeGetsItsTombstonesBack(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1000, ample)
	r.feedEffects()
	r.bury(20)
	r.checkpoint()
	r.moveOn()
	r.bury(10)
	if r.keepUp(); r.Replica.View().Catalog().Paged() || r.Replica.View().HasStubs() {
		t.Fatal("it is not whole")
	}
	r.checkBackup()
}

func TestAWholeReaderThatKeptStubsIsPagedAndGivesNoShortBackup(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1000, ample)
	r.keepUp()
	from := r.Replica.Position().Index
	r.log.Observe = func(e state.Entry) { r.writer.Apply([]state.Entry{e}) }
	r.bury(20)
	effects := must(r.writer.Effects(replica.Reader{Edited: from, Patched: from}, r.writer.View(), math.MaxUint64, math.MaxInt))
	effects.Term = r.writer.Position().Term
	chunks := effects.Patch.Jobs.Queues[0].Chunks
	chunks[1] = r.KeepChunk(chunks[1], ample)
	must(0, r.Replica.ApplyEffects(effects))
	if view := r.Replica.View(); !view.Catalog().Paged() || r.WriteSnapshot(t.Context(), io.Discard, view) == nil {
		t.Fatal("it passes for whole")
	}
	r.checkpoint()
	r.moveOn()
	r.checkBackup()
}
