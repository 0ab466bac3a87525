package restore_test

import (
	"context"
	"flag"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/archive/archivetest"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/model"
)

var benchmarkFiles = flag.Int("files", 10_000_000, "the files in the catalog that BenchmarkRestore restores")

// distant is a bucket as far away as Amazon S3: each request takes 30 ms, and carries 80 MB a second.
type distant struct{ bucket.Store }

func transfer(bytes int) { time.Sleep(30*time.Millisecond + time.Duration(bytes)*time.Second/80e6) }

func (d distant) Get(ctx context.Context, key string) ([]byte, string, error) {
	body, etag, err := d.Store.Get(ctx, key)
	transfer(len(body))
	return body, etag, err
}

func (d distant) Create(ctx context.Context, key string, body []byte) (string, error) {
	transfer(len(body))
	return d.Store.Create(ctx, key, body)
}

func (d distant) Swap(ctx context.Context, key string, body []byte, etag string) (string, error) {
	transfer(len(body))
	return d.Store.Swap(ctx, key, body, etag)
}

func (d distant) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	transfer(0)
	return d.Store.List(ctx, prefix, after)
}

// BenchmarkRestore times all of a restore but its watch. The checkpoint is as old as one can be: 100,000 changes in 600 segments follow it.
func BenchmarkRestore(b *testing.B) {
	ctx := b.Context()
	for b.Loop() {
		b.StopTimer()
		log, store, recorder := statetest.New(b), bucket.NewMemory(time.Now), new(archivetest.Recorder)
		log.Fill(*benchmarkFiles)
		draft := checkpoint.Plan(log.State.View(), nil, model.NewID)
		for _, pack := range draft.Packs {
			must(store.Create(ctx, pack.Name(), pack.Bytes()))
		}
		must(store.Create(ctx, checkpoint.ManifestKey(log.State.View(), model.NewID()), must(draft.Manifest.Encode())))
		log.Observe = func(e state.Entry) { recorder.Note(e, log.State.Level()) }
		for range 600 {
			for range 100_000 / 600 {
				log.Commit(log.Traffic(1), nil)
			}
			log.Pass(50 * time.Millisecond)
			check(b, recorder.Flush(ctx, store, log.State.View()))
		}
		witness := discovery.Witness{Cluster: discovery.Cluster{ID: "test", Epoch: 1}, Writer: 1, Bucket: bucket.Place{}.String()}
		check(b, discovery.NewKeeper(store, witness).Raise(ctx, discovery.Progress{}))
		watch := restore.Watch{Ask: nothingListens}
		b.StartTimer()

		plan := must(restore.Plan(ctx, watching(distant{store}, watch), toTheEnd))
		if check(b, plan.Apply(ctx, restore.Options{})); !plan.Lossless || plan.Files != log.State.View().Catalog().Len() {
			b.Fatalf("it restored %d files", plan.Files)
		}
	}
}
