package paging

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

// slowStore counts the bytes that are on their way.
type slowStore struct {
	bucket.Store
	asked atomic.Int64
}

func (s *slowStore) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	s.asked.Add(length)
	defer s.asked.Add(-length)
	time.Sleep(10 * time.Millisecond)
	return s.Store.GetRange(ctx, key, offset, length)
}

// addBulky gives a table a megabyte of records for each batch.
func (r *rig) addBulky(table string, batches int) (all []model.File) {
	for batch := range batches {
		files := make([]model.File, 1000)
		for i := range files {
			files[i] = r.log.File(table, "0", model.Span{Min: int64(batch), Max: int64(batch)})
			files[i].Meta = make([]byte, model.MaxMetaBytes)
		}
		r.log.Commit(files, nil)
		all = append(all, files...)
	}
	return all
}

func TestListingsAtOnceFetchOnlyWhatThereIsMemoryFor(t *testing.T) {
	need.Long(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 0, 16<<20)
		want := len(r.addBulky(largest.Table, 10))
		r.checkpoint()
		r.moveOn()
		slow, part := &slowStore{Store: r.store}, r.Budget.Part(budget.Blocks)
		r.Bucket = slow
		var listings sync.WaitGroup
		for range 50 {
			listings.Go(func() {
				view, failure := r.Fetching(t.Context(), r.Replica.View(), want)
				if got := len(slices.Collect(view.Files(largest))); got != want || failure() != nil {
					t.Errorf("a listing has %d of %d files: %v", got, want, failure())
				}
			})
		}
		var most int64
		for range 1000 {
			time.Sleep(time.Millisecond)
			most = max(most, slow.asked.Load())
		}
		listings.Wait()
		if most > part.Limit() || part.Held() != 0 {
			t.Errorf("%d bytes were fetched at once, with room for %d, and %d are still held", most, part.Limit(), part.Held())
		}
	})
}

// smallestReader has the heap of a reader of the least memory, and a paged table of so many megabytes.
func smallestReader(t *testing.T, megabytes int) (_ *rig, files int) {
	r := newRig(t, 0, 110<<20)
	files = len(r.addBulky(largest.Table, megabytes))
	r.addBulky("other", 1)
	r.checkpoint()
	r.moveOn()
	return r, files
}

func TestAListingWithinAnotherWaitsForNoMemoryThatItHoldsItself(t *testing.T) {
	need.Long(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r, files := smallestReader(t, 4)
		r.Bucket = hungStore{} // What a writer sends is not cached, so each listing holds its own.
		var listings sync.WaitGroup
		for range 100 {
			listings.Go(func() {
				view, failure := r.Fetching(t.Context(), r.Replica.View(), files)
				inner := 0
				for range view.Files(largest) {
					time.Sleep(2 * time.Second)
					inner = len(slices.Collect(view.Files(model.Selection{Table: "other", Span: model.AllTime()})))
					break
				}
				if inner != 1000 || failure() != nil {
					t.Errorf("the inner listing has %d files: %v", inner, failure())
				}
			})
		}
		listings.Wait()
	})
}

// hungStore answers no read.
type hungStore struct{ bucket.Store }

func (hungStore) GetRange(ctx context.Context, _ string, _, _ int64) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestReadsThatHangOnTheBucketHoldUpNoneThatAWriterCanServe(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r, _ := smallestReader(t, 4)
		ask := r.Ask
		r.Bucket = hungStore{}
		r.Ask = func(ctx context.Context, turn int, request Request) (Reply, error) {
			if request.Query.Table == largest.Table {
				return Reply{}, errors.New("its history does not reach back so far")
			}
			return ask(ctx, turn, request)
		}
		var hung sync.WaitGroup
		for range 200 {
			hung.Go(func() { _, _ = r.Files(t.Context(), r.Replica.View(), largest) }) // Nobody can serve these.
		}
		synctest.Wait()
		began := time.Now()
		_, err := r.Files(t.Context(), r.Replica.View(), model.Selection{Table: "other", Span: model.AllTime()})
		if err != nil || time.Since(began) > 2*time.Second {
			t.Errorf("it ended after %v with %v", time.Since(began), err)
		}
		hung.Wait()
		synctest.Wait()
		if held := r.Budget.Part(budget.Blocks).Held(); held != 0 {
			t.Errorf("%d bytes are still held", held)
		}
	})
}

func TestAReaderLoadsBesideItsCatalogOnlyWhatFits(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, 8<<20)
	old := r.addBulky("old", 5)
	r.checkpoint()
	r.Replica.Restore(must(checkpoint.LoadBeside(t.Context(), r.Runtime, r.store, 1, nil)))
	r.log.Observe = func(e state.Entry) { r.writer.Apply([]state.Entry{e}) }
	check := func(fits bool) {
		t.Helper()
		r.checkpoint()
		var stream bytes.Buffer
		_, err := snapshot.ReadBeside(must(&stream, snapshot.Write(&stream, r.writer.View())), r.Replica.View(), r.MaxNewBytes())
		if pages := r.Pages(r.manifest); pages == fits || errors.Is(err, snapshot.ErrTooDifferent) == fits {
			t.Errorf("it pages the checkpoint: %t; a snapshot gives %v", pages, err)
		}
	}
	r.addBulky("new", 1)
	check(true)
	r.log.Commit(nil, old)
	r.addBulky("new", 4)
	check(false)
}

// landCheckpoint writes one, and records it in the log.
func (r *rig) landCheckpoint() {
	index := r.writer.Position().Index
	r.checkpoint()
	job := &logpb.Job{Id: r.log.ID().Bytes(), Kind: jobs.Checkpoint, Outputs: []string{r.key}}
	end := &logpb.JobEnd{Id: job.Id, Result: &logpb.JobResult{Checkpoint: &logpb.Checkpoint{Index: index, Keys: job.Outputs}}}
	for _, command := range []*logpb.JobsCommand{
		{Change: &logpb.JobsCommand_Intent{Intent: &logpb.Intent{Term: r.log.Term, Jobs: []*logpb.Job{job}}}},
		{Change: &logpb.JobsCommand_End{End: end}},
	} {
		must(0, r.log.Apply(must(state.EncodeJobs(model.ID{}, command))).Err())
	}
}

func TestACatalogThatFitsBecomesWholeOnceWorkLeavesItRoom(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const heap = 8 << 20
		r := newRig(t, 20_000, heap)
		queries := budget.Reservation{Part: r.Budget.Part(model.QueryMemory)}
		queries.Force(heap)
		r.keepUp()
		queries.Release()
		time.Sleep(time.Minute)
		r.keepUp()
		if r.Replica.View().Catalog().Paged() {
			t.Error("it is still paged")
		}
	})
}

func TestAReaderWithNoBaseAndNoWriterServesTheTablesThatHaveNotChanged(t *testing.T) {
	t.Parallel()
	for _, wasWhole := range []bool{false, true} {
		r := newRig(t, 2000, 2<<20)
		if wasWhole {
			r.keepUp()
		}
		r.feedEffects()
		r.churn()
		r.landCheckpoint()
		thinned := model.Selection{Table: "table-001", Span: model.AllTime()}
		r.log.Commit(nil, slices.Collect(r.writer.View().Files(thinned))[:1])
		for range 5 {
			r.addBulky("backfill", 1)
		}
		r.writerDown.Store(true)
		r.compare(r.now(), largest)
		if _, err := r.Files(t.Context(), r.Replica.View(), thinned); model.ReasonOf(err) != model.Unreachable {
			t.Errorf("a table whose edits were dropped gave %v", err)
		}
	}
}

func TestAReaderWithNoBaseAndNoWriterServesATableThatHasChanged(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2000, 2<<20)
	r.feedEffects()
	r.landCheckpoint()
	r.addBulky(largest.Table, 2)
	r.writerDown.Store(true)
	_, err := r.Files(t.Context(), r.Replica.View(), largest)
	known.Bug(t, err, "does not hold that part of the catalog")
}
