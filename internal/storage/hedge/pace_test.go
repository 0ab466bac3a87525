package hedge_test

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/hedge"
)

// sharedLink carries 4 Mbit/s, a packet at a time for its requests in turn, and tells each of its progress.
type sharedLink struct {
	bucket.Store
	wire    chan struct{}
	carried atomic.Int64
}

func (l *sharedLink) carry(ctx context.Context, size int64) error {
	const packet = 1500
	for sent := int64(0); sent < size && ctx.Err() == nil; sent += packet {
		l.wire <- struct{}{}
		time.Sleep(3 * time.Millisecond)
		<-l.wire
		l.carried.Add(packet)
		bucket.Arrivals(ctx).Add(packet)
	}
	return ctx.Err()
}

func (l *sharedLink) Create(ctx context.Context, _ string, body []byte) (string, error) {
	return "", l.carry(ctx, int64(len(body)))
}

func (l *sharedLink) GetRange(ctx context.Context, _ string, _, length int64) ([]byte, error) {
	return nil, l.carry(ctx, length)
}

func TestReadsThatFillTheirLinkAreHardlySlowedByCopies(t *testing.T) {
	const total = 3_600_000
	for _, reads := range []int64{1, 8, 100, 400} {
		synctest.Test(t, func(t *testing.T) {
			link, files := &sharedLink{wire: make(chan struct{}, 1)}, hedge.NewFiles(machine.System())
			var all sync.WaitGroup
			for range reads {
				all.Go(func() {
					if _, err := files.GetRange(t.Context(), link, "key", 0, total/reads); err != nil {
						t.Error(err)
					}
				})
			}
			all.Wait()
			time.Sleep(time.Minute) // The cancelled copies leave the link.
			if carried := link.carried.Load(); carried > total+total/10 {
				t.Errorf("%d reads of %d bytes in all took %d", reads, total, carried)
			}
		})
	}
}

func TestAnUploadGetsNoCopyWhileItsBytesLeave(t *testing.T) {
	const total = 6_000_000 // They take 12 s.
	for _, objects := range []int{1, 2, 4} {
		synctest.Test(t, func(t *testing.T) {
			link := &sharedLink{wire: make(chan struct{}, 1)}
			uploadAll(t, link, objects, total/objects, 15*time.Second)
			if time.Sleep(time.Second); link.carried.Load() != total {
				t.Errorf("%d uploads of %d bytes in all took %d", objects, total, link.carried.Load())
			}
		})
	}
}

// stopping carries its first upload for ten seconds, and then no further.
type stopping struct {
	sharedLink
	begun atomic.Bool
}

func (s *stopping) Create(ctx context.Context, _ string, _ []byte) (string, error) {
	if !s.begun.Swap(true) && s.carry(ctx, 5_000_000) == nil {
		<-ctx.Done()
	}
	return "", ctx.Err()
}

func TestAnUploadThatStopsMovingGetsACopySoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uploadAll(t, &stopping{sharedLink: sharedLink{wire: make(chan struct{}, 1)}}, 1, 1, 13*time.Second)
	})
}

// hungFolder answers no read below "hung/", and loses the first two of any other key.
type hungFolder struct {
	bucket.Store
	reads sync.Map
}

func (s *hungFolder) GetRange(ctx context.Context, key string, _, _ int64) ([]byte, error) {
	reads, _ := s.reads.LoadOrStore(key, new(atomic.Int32))
	if strings.HasPrefix(key, "hung/") || reads.(*atomic.Int32).Add(1) <= 2 {
		<-ctx.Done()
	}
	return nil, ctx.Err()
}

func TestAFolderWhoseReadsHangLeavesTurnsForTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, files := new(hungFolder), hedge.NewFiles(machine.System())
		for range 100 {
			go func() { _, _ = files.GetRange(t.Context(), store, "hung/file", 0, 1) }()
		}
		time.Sleep(3 * time.Second)
		for _, key := range []string{"a/file", "b/file", "c/file"} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if _, err := files.GetRange(ctx, store, key, 0, 1); err != nil {
				t.Errorf("%s: %v", key, err)
			}
			cancel()
		}
	})
}

func TestManyReadsWhoseCopiesAreLostTooAreSoonAnswered(t *testing.T) {
	for _, busy := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			store, files := new(hungFolder), hedge.NewFiles(machine.System())
			var reads, others sync.WaitGroup
			others.Go(func() {
				for link := (&sharedLink{wire: make(chan struct{}, 1)}); busy && ctx.Err() == nil; {
					_, _ = files.GetRange(t.Context(), link, "b/file", 0, 20_000)
				}
			})
			for i := range 40 {
				reads.Go(func() {
					if _, err := files.GetRange(ctx, store, "a/"+strconv.Itoa(i), 0, 1); err != nil {
						t.Errorf("beside other reads: %v; %v", busy, err)
					}
				})
			}
			reads.Wait()
			cancel()
			others.Wait()
		})
	}
}

func TestReadsThatAllHangGetFewCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reads = 200
		s, files := &store{answer: func(int32) (time.Duration, error) { return time.Hour, nil }}, hedge.NewFiles(machine.System())
		for range reads {
			go func() { _, _ = files.GetRange(t.Context(), s, "key", 0, 1) }()
		}
		time.Sleep(time.Minute)
		if sent := s.requests.Load(); sent > 5*reads {
			t.Errorf("%d reads made %d requests", reads, sent)
		}
	})
}

func (s *hungFolder) Create(ctx context.Context, key string, _ []byte) (string, error) {
	_, err := s.GetRange(ctx, key, 0, 1)
	return "", err
}

func TestAFolderWhoseUploadsHangLeavesTurnsForTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, files := new(hungFolder), hedge.NewFiles(machine.System())
		for range 100 {
			go func() { _ = files.Upload(t.Context(), store, "hung/file", nil) }()
		}
		time.Sleep(20 * time.Second)
		for _, key := range []string{"a/file", "b/file", "c/file"} {
			ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
			if err := files.Upload(ctx, store, key, nil); err != nil {
				t.Errorf("%s: %v", key, err)
			}
			cancel()
		}
	})
}

// queueing holds its first read back for a minute, and then loses it.
type queueing struct {
	bucket.Store
	begun atomic.Bool
}

func (q *queueing) GetRange(ctx context.Context, _ string, _, _ int64) ([]byte, error) {
	if !q.begun.Swap(true) {
		bucket.Queued(ctx).Add(1)
		time.Sleep(time.Minute)
		bucket.Queued(ctx).Add(-1)
		<-ctx.Done()
	}
	return nil, ctx.Err()
}

func TestAReadGetsACopyOnlyOnceItHasBeenSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		_, err := hedge.NewFiles(machine.System()).GetRange(t.Context(), new(queueing), "key", 0, 1)
		if took := time.Since(began); err != nil || took < time.Minute || took > time.Minute+time.Second {
			t.Errorf("got %v after %v", err, took)
		}
		time.Sleep(time.Minute) // The bubble must outlast the first read.
	})
}
