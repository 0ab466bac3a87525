package mirror_test

import (
	"context"
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/mirror"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

var benchmarkFiles = flag.Int("files", 10_000_000, "the files in the catalog that BenchmarkMemoryOfTheFirstCopy copies")

// hollow is a bucket in which every key of data has an object of one size, and that keeps no data and no pack which it is given.
type hollow struct {
	bucket.Store
	size int64
	// carry takes the time of a request.
	carry func(bytes int64)
}

func (h hollow) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if strings.HasPrefix(key, model.OwnPrefix) {
		return h.Store.GetRange(ctx, key, offset, length)
	}
	length = min(length, h.size-offset)
	h.carry(length)
	return make([]byte, length), nil
}

func (h hollow) Create(ctx context.Context, key string, body []byte) (string, error) {
	if strings.HasPrefix(key, model.OwnPrefix) && !strings.Contains(key, "/packs/") {
		return h.Store.Create(ctx, key, body)
	}
	h.carry(int64(len(body)))
	return "etag", nil
}

// filled returns a bucket whose catalog has files of one size.
func filled(b *testing.B, files int, size int64) bucket.Store {
	s := newSite(b)
	for left := files; left > 0; left -= 1000 {
		batch := s.Traffic(min(left, 1000))
		for i := range batch {
			batch[i].Bytes = uint64(size)
		}
		s.Commit(batch, nil)
		s.Pass(time.Minute)
	}
	s.Pass(roster.DefaultHorizon + time.Second)
	return s.begin().from
}

// perRequest is how long a store as slow as Amazon S3 takes over a request.
func perRequest(bytes int64) time.Duration {
	return 40*time.Millisecond + time.Duration(bytes)*time.Second/85e6
}

// BenchmarkFirstCopy copies what a link of 80 ms carries in 20 s, and reports the share of the link that it has used.
func BenchmarkFirstCopy(b *testing.B) {
	for _, gigabits := range []int64{1, 10} {
		for _, size := range []int64{100e3, 4e6, 40e6} {
			b.Run(fmt.Sprintf("%dGbit/%dkB", gigabits, size/1e3), func(b *testing.B) {
				perSecond := gigabits * 125e6
				files, link := 20*perSecond/size, rate.NewLimiter(rate.Limit(perSecond), 5<<20)
				far := hollow{filled(b, int(files), size), size, func(bytes int64) {
					time.Sleep(80*time.Millisecond + max(perRequest(bytes), link.ReserveN(time.Now(), int(bytes)).Delay()))
				}}
				defer watchHeap(b)()
				for b.Loop() {
					near := hollow{Store: bucket.NewMemory(time.Now), carry: func(bytes int64) { time.Sleep(perRequest(bytes)) }}
					must(mirror.Once(b.Context(), between(far, near)))
				}
				b.ReportMetric(100*float64(int64(b.N)*files*size)/b.Elapsed().Seconds()/float64(perSecond), "%-of-link")
			})
		}
	}
}

// BenchmarkMemoryOfTheFirstCopy has tiny objects. Large ones add what they do in BenchmarkFirstCopy.
func BenchmarkMemoryOfTheFirstCopy(b *testing.B) {
	atOnce := func(int64) {}
	far := hollow{filled(b, *benchmarkFiles, 100), 100, atOnce}
	defer watchHeap(b)()
	for b.Loop() {
		must(mirror.Once(b.Context(), between(far, hollow{Store: bucket.NewMemory(time.Now), carry: atOnce})))
	}
}

// watchHeap collects as a mirror does. The function that it returns reports the most that the heap has grown.
func watchHeap(b *testing.B) (report func()) {
	percent := debug.SetGCPercent(mirror.GCPercent)
	runtime.GC()
	before, most := heapBytes(), uint64(0)
	watching, stop := context.WithCancel(b.Context())
	var watch sync.WaitGroup
	watch.Go(func() {
		for machine.Sleep(watching, 10*time.Millisecond) {
			most = max(most, heapBytes())
		}
	})
	return func() {
		stop()
		watch.Wait()
		debug.SetGCPercent(percent)
		b.ReportMetric(float64(most-before)/(1<<20), "MiB")
	}
}

func heapBytes() uint64 {
	sample := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
