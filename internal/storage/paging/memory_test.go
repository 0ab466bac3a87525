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
	known.Bug(t, err)
}
