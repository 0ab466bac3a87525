package paging

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// tiny has room for a few blocks, and ample for any catalog here.
	tiny  = 256 << 10
	ample = 1 << 30
)

var largest = model.Selection{Table: "table-000", Span: model.AllTime()}

func TestATinyCacheListsWhatTheWriterDoesWhateverTheBucketDoes(t *testing.T) {
	need.Long(t)
	t.Parallel()
	r := newRig(t, 40_000, tiny)
	earlier := r.now()
	for step := range 150 {
		r.churn()
		switch step % 25 {
		case 10:
			r.checkpoint()
		case 15: // The checkpoint lies inside a layer, and the earlier view loses its packs.
			earlier = r.now()
			r.moveOn()
		}
		r.bucketFailed.Store(nil)
		r.store.down.Store(step%7 == 0)
		r.store.garbles.Store(step%7 == 1)
		r.compare(r.now(), r.anySelection())
		r.compare(earlier, r.anySelection())
		if step%3 == 0 {
			r.compareTables(r.now())
		}
	}
	if r.counts.fromBucket.Load() == 0 || r.counts.fromWriters.Load() == 0 || r.Replica.View().Catalog().Since() != r.manifest.Position().Index {
		t.Error("the reader has not used both sources, or has not moved on")
	}
}

func TestAListingCrossesThePagesOfTheIndex(t *testing.T) {
	need.Long(t)
	t.Parallel()
	r := newRig(t, 0, tiny)
	for batch := range 40 { // Few such files fill a run.
		files := r.log.Traffic(1000)
		for i := range files {
			files[i] = r.log.File(largest.Table, "0", model.Span{Min: int64(batch), Max: int64(batch) + int64(i%10/9)<<40})
			files[i].Meta = make([]byte, model.MaxMetaBytes)
		}
		r.log.Commit(files, nil)
	}
	r.checkpoint()
	r.moveOn()
	if pages := len(r.manifest.Pages(packed.Range{})); pages < 3 {
		t.Fatalf("the index has only %d pages", pages)
	}
	r.writerDown.Store(true)
	view, failure := r.Fetching(t.Context(), r.Replica.View(), 1)
	same := func(a, b model.File) bool { return a.ID == b.ID }
	if !slices.EqualFunc(slices.Collect(view.Files(largest)), slices.Collect(r.writer.View().Files(largest)), same) || failure() != nil {
		t.Errorf("the listing differs: %v", failure())
	}
	if _, err := r.Files(t.Context(), r.Replica.View(), largest); model.ReasonOf(err) != model.Overloaded {
		t.Errorf("holding more than there is memory for gave %v", err)
	}
}

func TestWithNoSourceAListingFailsAndSaysWhy(t *testing.T) {
	t.Parallel()
	r := newRig(t, 5000, ample)
	cached := model.Selection{Table: "table-500", Span: model.AllTime()}
	r.compare(r.now(), cached)
	r.store.down.Store(true)
	r.writerDown.Store(true)
	r.churn()
	r.compare(r.now(), cached)

	view, failure := r.Fetching(t.Context(), r.Replica.View(), 1)
	_ = slices.Collect(view.Files(largest))
	_, ofFiles := r.Files(t.Context(), r.Replica.View(), largest)
	_, ofTables := r.Tables(t.Context(), r.Replica.View())
	for _, err := range []error{failure(), ofFiles, ofTables} {
		if model.ReasonOf(err) != model.Unreachable || !strings.Contains(err.Error(), "the bucket is down") || !strings.Contains(err.Error(), "the writer is down") {
			t.Errorf("got %v", err)
		}
	}
}

func TestAWriterUndoesOnlyWhatAListingNeedsAndOnlyForItsOwnHistory(t *testing.T) {
	t.Parallel()
	r := newRig(t, 5000, tiny)
	behind := r.now()
	for range 5 {
		r.log.Commit(r.log.Traffic(10_000), nil)
	}
	r.store.down.Store(true)
	r.compare(behind, largest)
	request := Request{Index: behind.reader.Position().Index, Hash: behind.reader.Catalog().Hash()}
	if _, err := Answer(r.writer, request); err == nil {
		t.Error("it undid every edit for the list of tables")
	}
	request.Query, request.Hash = &catalog.Query{Selection: largest}, request.Hash+1
	if _, err := Answer(r.writer, request); err == nil {
		t.Error("it answered for a catalog that it never had")
	}
}

func TestAReaderFetchesOnlyWhatItIsAskedForAndJoinsNeighbours(t *testing.T) {
	t.Parallel()
	r := newRig(t, 100_000, ample)
	size := r.manifest.CatalogBytes()
	if read := r.store.bytes.Swap(0); read > size/100 {
		t.Errorf("it read %d bytes to start, of %d", read, size)
	}
	r.store.requests.Store(0)
	r.churn()
	r.compare(r.now(), largest)
	if requests, read := r.store.requests.Load(), r.store.bytes.Load(); requests != 2 || read > size/4 {
		t.Errorf("a fifth of the catalog took %d requests and %d bytes, of %d", requests, read, size)
	}
}

func TestTheBackgroundLoadsTheNewestFilesThatFit(t *testing.T) {
	t.Parallel()
	r := newRig(t, 100_000, 10<<20)
	r.keepUp()
	r.store.down.Store(true)
	r.writerDown.Store(true)
	files := slices.Collect(r.writer.View().Files(largest))
	r.compare(r.now(), model.Selection{Table: largest.Table, Span: files[len(files)-1].Span})
	if _, err := r.Files(t.Context(), r.Replica.View(), model.Selection{Table: "table-003", Span: model.AllTime()}); err == nil || r.cache.bytes > r.room() {
		t.Errorf("it holds the oldest files too, in %d bytes of %d", r.cache.bytes, r.room())
	}
}

func TestACatalogIsWholeWhileItFits(t *testing.T) {
	need.Long(t)
	t.Parallel()
	r := newRig(t, 20_000, 8<<20)
	r.churn()
	r.keepUp()
	r.keepUp()
	if r.Replica.View().Catalog().Paged() || r.cache.bytes != 0 {
		t.Fatal("it is still paged, or has kept its cache")
	}
	for !r.Replica.View().Catalog().Paged() {
		r.churn()
		r.log.Commit(r.log.Traffic(10_000), nil)
		r.compare(r.now(), r.anySelection())
		r.keepUp()
	}
	for _, step := range []func(){r.moveOn, func() { r.checkpoint() }, r.moveOn} { // The first checkpoint is too old.
		step()
		r.churn()
		r.compare(r.now(), largest)
		r.compareTables(r.now())
	}
	if held := r.Replica.View().Catalog().Held(); held > 5000 {
		t.Errorf("it still holds %d records", held)
	}
}

func TestAStateWithoutItsFilesIsServedByTheWriterUntilACheckpoint(t *testing.T) {
	t.Parallel()
	r := newRig(t, 5000, tiny)
	r.churn()
	var stream bytes.Buffer
	r.Replica.Restore(must(snapshot.Read(must(&stream, snapshot.WriteWithoutFiles(&stream, r.writer.View())))))
	r.churn()
	r.compare(r.now(), largest)
	r.compareTables(r.now())
	r.checkpoint()
	r.moveOn()
	r.writerDown.Store(true)
	r.compare(r.now(), largest)
}

func TestACheckpointAndAReloadCostWhatHasChanged(t *testing.T) {
	need.Long(t)
	t.Parallel()
	r := newRig(t, 400_000, ample)
	size := r.manifest.CatalogBytes()
	held := r.writer.View()
	r.log.Commit(r.log.Traffic(1), nil)
	written := 0
	for _, pack := range r.checkpoint().Packs {
		written += len(pack.Bytes())
	}
	r.store.bytes.Store(0)
	loaded := must(checkpoint.LoadBeside(t.Context(), r.Runtime, r.store, 1, held))
	if read := r.store.bytes.Load(); int64(written) > size/100 || read > size/50 || loaded.View().Hash() != r.writer.View().Hash() {
		t.Errorf("of %d bytes, one more file had %d written and %d read, or the state differs", size, written, read)
	}
}

func TestAPagedStateKeepsTheIDsThatAreAheadOfTheClock(t *testing.T) {
	t.Parallel()
	r := newRig(t, 100, ample)
	ahead := r.log.IDAt(r.log.Now.Add(time.Minute))
	must(0, r.log.Apply(r.log.Encode(model.Change{ID: ahead, Add: r.log.Traffic(1)})).Err())
	r.checkpoint()
	if loaded := must(r.manifest.LoadPaged(t.Context(), r.keeper.ranges())); !loaded.View().Answered(ahead) {
		t.Error("a backup of it would let that change be applied again")
	}
}

func TestAPagedReadersBackupIsWholeOrCannotBeRead(t *testing.T) {
	t.Parallel()
	r := newRig(t, 5000, tiny)
	for _, step := range []func(){r.churn, func() { r.checkpoint() }, r.churn, r.moveOn, r.churn} {
		step()
		var backup bytes.Buffer
		got := must(snapshot.Read(must(&backup, r.WriteSnapshot(t.Context(), &backup, r.Replica.View())))).View()
		if got.Catalog().Paged() || got.Catalog().Records().Hash() != r.writer.View().Catalog().Hash() {
			t.Fatalf("the backup has %d files of %d", got.Catalog().Len(), r.writer.View().Catalog().Len())
		}
	}
	must(0, r.store.Delete(t.Context(), r.manifest.Packs()[:1]))
	var backup bytes.Buffer
	written := r.WriteSnapshot(t.Context(), &backup, r.Replica.View())
	if _, read := snapshot.Read(&backup); written == nil || read == nil {
		t.Errorf("with a pack gone, writing gave %v, and reading %v", written, read)
	}
}

func TestAListingInUseDoesNotWaitAfterAMoveToANewerCheckpoint(t *testing.T) {
	t.Parallel()
	r := newRig(t, 20_000, ample)
	r.compare(r.now(), largest)
	r.log.Commit(r.log.Traffic(200), nil)
	r.checkpoint()
	r.moveOn()
	r.store.down.Store(true)
	r.writerDown.Store(true)
	r.compare(r.now(), largest)
}

func TestAReaderThatSeesNoCheckpointStaysWithinItsMemory(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const heap = 1 << 20
	r := newRig(t, 50_000, heap)
	for step := range 50 {
		r.log.Commit(r.log.Traffic(1000), nil)
		if step == 49 {
			r.checkpoint() // It lands only after more has changed.
		}
		r.churn()
		r.keepUp()
		if held := r.Replica.View().Catalog().Bytes(); held > heap/4 {
			t.Fatalf("its edits take %d bytes", held)
		}
		r.compare(r.now(), r.anySelection())
	}
	r.compareTables(r.now())
	r.writerDown.Store(true)
	if _, err := r.Files(t.Context(), r.Replica.View(), largest); model.ReasonOf(err) != model.Unreachable {
		t.Errorf("with neither its edits nor a writer, a listing gave %v", err)
	}
	if r.WriteSnapshot(t.Context(), io.Discard, r.Replica.View()) == nil {
		t.Error("it gave a backup without its edits")
	}
	r.moveOn()
	r.compare(r.now(), largest)
}
