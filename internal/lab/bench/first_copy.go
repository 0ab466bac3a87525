package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/mirror"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// No one machine stores what a link between regions carries. So these scenarios run a mirror inside this process, between two
// buckets that take the time for each object of data, and hold none.

const (
	// linkRate is 10 Gbit/s, in bytes. linkBurst must hold the largest request.
	linkRate  = 1_250_000_000
	linkBurst = 5 << 20
	// An object of tinyBytes takes no time, so that millions can be copied.
	tinyBytes  = 100
	largeBytes = 40_000_000
)

// firstCopy copies what the link carries in a stretch, in objects of each size.
func (r *run) firstCopy(ctx context.Context) error {
	for _, size := range []int64{100_000, 4_000_000, largeBytes} {
		files := r.filling(size)
		row := Row{Scenario: fmt.Sprintf("first-copy-%dkB", size/1000)}
		took, err := r.copyHollow(ctx, &row, files)
		if err != nil {
			return err
		}
		row.add("share_of_link_percent", 100*float64(int64(files.count)*size)/took.Seconds()/linkRate)
		r.publish(row)
	}
	return nil
}

// largeCopy shows the memory that a large catalog takes together with large objects.
func (r *run) largeCopy(ctx context.Context) error {
	row := Row{Scenario: "large-copy"}
	_, err := r.copyHollow(ctx, &row, alike{r.Planted, tinyBytes}, r.filling(largeBytes))
	if err == nil {
		r.publish(row)
	}
	return err
}

// filling returns the files of a size that fill the link for a stretch.
func (r *run) filling(size int64) alike {
	return alike{max(1, int(r.Duration.Seconds()*linkRate)/int(size)), size}
}

// copyHollow makes one copy of a catalog, and adds to a row what that has taken.
func (r *run) copyHollow(ctx context.Context, row *Row, catalog ...alike) (took time.Duration, _ error) {
	filled, want, err := r.fillBucket(ctx, catalog)
	if err != nil {
		return 0, err
	}
	link := rate.NewLimiter(linkRate, linkBurst)
	far := &hollow{Store: filled, delay: func(bytes int64) time.Duration {
		return regionRoundTrip + max(requestTime(bytes), link.ReserveN(time.Now(), int(bytes)).Delay())
	}}
	near := &hollow{Store: bucket.NewMemory(time.Now), delay: requestTime}
	side := func(name string, store bucket.Store) mirror.Side {
		return mirror.Side{Store: store, Place: bucket.Place{Location: bucket.Location{Bucket: name}}}
	}
	cfg := mirror.Config{Runtime: machine.System(), Logger: slog.New(slog.DiscardHandler), Primary: side("south", far), Standby: side("north", near)}

	stopWatching := watchHeap(ctx)
	began := time.Now()
	copied, err := mirror.Once(ctx, cfg)
	took = time.Since(began)
	row.count("files", int64(copied.Files))
	row.mib("heap_growth", float64(stopWatching()))
	r.verdicts.expect(err != nil || near.stored == want, func() string { return fmt.Sprintf("a copy has stored %+v of %+v", near.stored, want) })
	return took, err
}

// requestTime is what a store as slow as Amazon S3 usually takes.
func requestTime(bytes int64) time.Duration {
	return realisticBucket.Median + time.Duration(bytes)*time.Second/realisticTransfer
}

// hollow is a bucket in which each key of data has an object of the size that it names. It keeps no data and no pack that it is given.
type hollow struct {
	bucket.Store
	delay func(bytes int64) time.Duration

	mu     sync.Mutex
	stored volume
}

// volume counts objects of data.
type volume struct{ objects, bytes int64 }

func (h *hollow) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if strings.HasPrefix(key, model.OwnPrefix) {
		return h.Store.GetRange(ctx, key, offset, length)
	}
	size, isNamed := sizeNamedBy(key)
	if !isNamed {
		return nil, errors.New("no file has the key " + key)
	}
	length = min(length, size-offset)
	h.carry(length)
	return make([]byte, length), nil
}

func (h *hollow) Create(ctx context.Context, key string, body []byte) (etag string, _ error) {
	switch {
	case !strings.HasPrefix(key, model.OwnPrefix):
		h.mu.Lock()
		h.stored = volume{h.stored.objects + 1, h.stored.bytes + int64(len(body))}
		h.mu.Unlock()
	case !strings.Contains(key, "/packs/"):
		return h.Store.Create(ctx, key, body)
	}
	h.carry(int64(len(body)))
	return "hollow", nil
}

func (h *hollow) carry(bytes int64) {
	if bytes > tinyBytes {
		time.Sleep(h.delay(bytes))
	}
}

// watchHeap collects garbage as a mirror does, until it is stopped. That returns the most by which the heap has grown.
func watchHeap(ctx context.Context) (stop func() uint64) {
	percent := debug.SetGCPercent(mirror.GCPercent)
	runtime.GC()
	before := heapBytes()
	most := before
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for machine.Sleep(ctx, 10*time.Millisecond) {
			most = max(most, heapBytes())
		}
	})
	return func() uint64 {
		cancel()
		watching.Wait()
		debug.SetGCPercent(percent)
		return most - before
	}
}

func heapBytes() uint64 {
	sample := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
