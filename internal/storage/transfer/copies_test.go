package transfer_test

import (
	"context"
	"errors"
	"io"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
)

func TestAReadOutlivesALostRequestAndABusyStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := answering(func(n int64) (time.Duration, error) {
			return map[int64]time.Duration{3: lost}[n], map[int64]error{1: bucket.ErrThrottled, 2: bucket.ErrThrottled}[n]
		}).behind(few).As(transfer.Query)
		all(t, 1, time.Second, func(ctx context.Context, _ int) error { return read(ctx, store, "key") })
	})
}

// spoiling lets its first upload end as a test says, and stores it or not.
type spoiling struct {
	*bucket.Memory
	spoiled atomic.Bool
	stores  bool
	end     func(context.Context) error
}

func (s *spoiling) Create(ctx context.Context, key string, body []byte) (string, error) {
	if s.spoiled.Swap(true) {
		return s.Memory.Create(ctx, key, body)
	}
	if s.stores {
		_, _ = s.Memory.Create(ctx, key, body)
	}
	return "", s.end(ctx)
}

func TestAnUploadOutlivesItsFirstRequestAndKnowsItsOwnObject(t *testing.T) {
	for how, end := range map[string]func(context.Context) error{
		"silence": func(ctx context.Context) error { return after(ctx, lost, nil) },
		"503":     func(context.Context) error { return bucket.ErrThrottled },
		"a reset": func(context.Context) error { return io.ErrUnexpectedEOF },
	} {
		for what, c := range map[string]struct {
			stores, taken bool
			want          error
		}{
			"no effect":        {},
			"an effect":        {stores: true},
			"another's object": {taken: true, want: bucket.ErrPrecondition},
		} {
			t.Run(how+" and "+what, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s := &spoiling{Memory: bucket.NewMemory(time.Now), stores: c.stores, end: end}
					if c.taken {
						_, _ = s.Memory.Create(t.Context(), "key", []byte("theirs"))
					}
					began := time.Now()
					etag, err := transfer.New(machine.System(), s, few).As(transfer.Ingest).Create(t.Context(), "key", []byte("ours"))
					if _, stored, _ := s.Get(t.Context(), "key"); !errors.Is(err, c.want) || err == nil && etag != stored || time.Since(began) > 2*time.Second {
						t.Errorf("got %q and %v after %v", etag, err, time.Since(began))
					}
				})
			})
		}
	}
}

func TestAWriteIsNotAppliedOnlyIfEveryRequestWasRefused(t *testing.T) {
	for first, want := range map[error]bool{bucket.ErrDenied: true, bucket.ErrConflict: true, bucket.ErrThrottled: false, io.ErrUnexpectedEOF: false} {
		synctest.Test(t, func(t *testing.T) {
			store := answering(func(n int64) (time.Duration, error) {
				return 0, map[bool]error{true: first, false: bucket.ErrDenied}[n == 1]
			}).behind(few).As(transfer.Maintenance)
			if err := upload(t.Context(), store, "key"); !errors.Is(err, bucket.ErrDenied) || transfer.NotApplied(err) != want {
				t.Errorf("after %v, got %v, and NotApplied is %v", first, err, !want)
			}
		})
	}
}

func TestATrialChangesNothing(t *testing.T) {
	memory := bucket.NewMemory(time.Now)
	etag, _ := memory.Create(t.Context(), "kept", []byte("old"))
	trial := transfer.New(machine.System(), memory, few).As(transfer.Trial)
	_, created := trial.Create(t.Context(), "new", nil)
	_, swapped := trial.Swap(t.Context(), "kept", []byte("new"), etag)
	if err := errors.Join(created, swapped, trial.Delete(t.Context(), []string{"kept"})); err != nil {
		t.Fatal(err)
	}
	if page, _, _ := memory.List(t.Context(), "", ""); len(page) != 1 || page[0].Size != 3 {
		t.Errorf("the bucket holds %v", page)
	}
	if _, now, _ := memory.Get(t.Context(), "kept"); now != etag {
		t.Error("the object was replaced")
	}
}

// trickling sends each reply over so many tenths of a second, at so many bytes in each, and then ends it.
func trickling(tenths int, bytes int64, end error) *fake {
	return &fake{serve: func(ctx context.Context, _ int64, r bucket.Request) error {
		for i := 0; i < tenths && machine.Sleep(ctx, 100*time.Millisecond); i++ {
			r.Moved.Add(bytes)
		}
		return after(ctx, 0, end)
	}}
}

func TestAReadThatGotNoCopyFailsWithItsOwnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := read(t.Context(), trickling(10, 1<<20, io.ErrUnexpectedEOF).behind(few).As(transfer.Query), "key"); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Error(err)
		}
	})
}

func TestAReadGetsNoCopyWhileItsBytesArrive(t *testing.T) {
	for bytes, copied := range map[int64]bool{8 << 10: false, 1: true} {
		synctest.Test(t, func(t *testing.T) {
			link := trickling(100, bytes, nil)
			if err := read(t.Context(), link.behind(few).As(transfer.Query), "key"); err != nil || link.requests.Load() > 1 != copied {
				t.Errorf("at %d bytes a time: %d requests, and %v", bytes, link.requests.Load(), err)
			}
		})
	}
}

// link carries a packet at a time, for its requests in turn.
type link struct {
	packet int64
	each   time.Duration
	// opaque keeps from a request how far it has got, as a proxy does that buffers whole bodies.
	opaque  bool
	wire    chan struct{}
	carried atomic.Int64
}

// narrowLink carries 4 Mbit/s.
func narrowLink() *link {
	return &link{packet: 1500, each: 3 * time.Millisecond, wire: make(chan struct{}, 1)}
}

func (l *link) carry(ctx context.Context, _ int64, r bucket.Request) error {
	for sent := int64(0); sent < r.Length+int64(len(r.Body)) && ctx.Err() == nil; sent += l.packet {
		l.wire <- struct{}{}
		time.Sleep(l.each)
		<-l.wire
		if l.carried.Add(l.packet); !l.opaque {
			r.Moved.Add(l.packet)
		}
	}
	return ctx.Err()
}

func uploadAll(t *testing.T, to *fake, objects, size int, limit time.Duration) {
	t.Helper()
	store := to.behind(plenty).As(transfer.Ingest)
	all(t, objects, limit, func(ctx context.Context, _ int) error {
		_, err := store.Create(ctx, "key", make([]byte, size))
		return err
	})
}

func TestReadsThatFillTheirLinkAreHardlySlowedByCopies(t *testing.T) {
	const total = 3_600_000
	for _, reads := range []int{1, 8, 20, 100, 400} {
		synctest.Test(t, func(t *testing.T) {
			link := narrowLink()
			store := (&fake{serve: link.carry}).behind(plenty).As(transfer.Query)
			all(t, reads, time.Minute, func(ctx context.Context, _ int) error {
				_, err := store.GetRange(ctx, "key", 0, int64(total/reads))
				return err
			})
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
			link := narrowLink()
			uploadAll(t, &fake{serve: link.carry}, objects, total/objects, 15*time.Second)
			if time.Sleep(time.Second); link.carried.Load() != total {
				t.Errorf("%d uploads of %d bytes in all took %d", objects, total, link.carried.Load())
			}
		})
	}
}

func TestUploadsThatFillTheirLinkAreHardlySlowedByCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &link{packet: 1, each: time.Millisecond, opaque: true, wire: make(chan struct{}, 1)}
		uploadAll(t, &fake{serve: link.carry}, 32, 250, 9*time.Second) // Their bytes take 8.
		time.Sleep(time.Second)                                        // The cancelled copies leave the link.
	})
}

func TestAnUploadThatStopsMovingGetsACopySoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uploadAll(t, &fake{serve: func(ctx context.Context, n int64, r bucket.Request) error {
			if r.Length = 5_000_000; n == 1 && narrowLink().carry(ctx, n, r) == nil { // It moves for ten seconds.
				<-ctx.Done()
			}
			return ctx.Err()
		}}, 1, 1, 13*time.Second)
	})
}

func TestManyLostUploadsAreAllSentAgainSoon(t *testing.T) {
	const objects = 256
	for losses, limit := range map[int64]time.Duration{objects: 3 * time.Second, objects + 1: 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			uploadAll(t, answering(func(n int64) (time.Duration, error) {
				if n <= losses {
					return lost, nil
				}
				return 100 * time.Millisecond, nil
			}), objects, 1, limit)
		})
	}
}

func TestAFolderWhoseRequestsHangLeavesCopiesForTheOthers(t *testing.T) {
	for class, c := range map[transfer.Class]struct {
		op            operation
		hangs, within time.Duration
	}{transfer.Query: {read, 3 * time.Second, time.Second}, transfer.Ingest: {upload, 20 * time.Second, 6 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			store := hanging(2).behind(plenty).As(class)
			background(t, 100, c.op, store, "hung/file")
			time.Sleep(c.hangs)
			for _, key := range []string{"a/file", "b/file", "c/file"} {
				all(t, 1, c.within, func(ctx context.Context, _ int) error { return c.op(ctx, store, key) })
			}
		})
	}
}

func TestManyReadsWhoseCopiesAreLostTooAreSoonAnswered(t *testing.T) {
	for _, busy := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			losing, link := hanging(2), narrowLink()
			store := (&fake{serve: func(ctx context.Context, n int64, r bucket.Request) error {
				if strings.HasPrefix(r.Key, "b/") {
					return link.carry(ctx, n, r)
				}
				return losing.serve(ctx, n, r)
			}}).behind(plenty).As(transfer.Query)
			others, stop := context.WithCancel(t.Context())
			go func() {
				for busy && others.Err() == nil {
					_, _ = store.GetRange(others, "b/file", 0, 20_000)
				}
			}()
			all(t, 40, 5*time.Second, func(ctx context.Context, i int) error { return read(ctx, store, "a/"+strconv.Itoa(i)) })
			stop()
			time.Sleep(time.Second) // The last read leaves the link.
		})
	}
}

func TestReadsThatAllHangGetFewCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reads = 200
		s := hanging(0)
		background(t, reads, read, s.behind(plenty).As(transfer.Query), "hung/file")
		time.Sleep(time.Minute)
		if sent := s.requests.Load(); sent > 2*reads {
			t.Errorf("%d reads made %d requests", reads, sent)
		}
	})
}

func TestWorkGoesOnSoonAfterASilentStoreReturns(t *testing.T) {
	for name, c := range map[string]struct {
		class transfer.Class
		op    bucket.Op
	}{
		"the archive's write":   {transfer.Archive, bucket.Create},
		"the archive's read":    {transfer.Archive, bucket.Get},
		"the archive's listing": {transfer.Archive, bucket.List},
		"a job's upload":        {transfer.Maintenance, bucket.Create},
		"a job's read":          {transfer.Maintenance, bucket.GetRange},
	} {
		for outage := time.Second; outage < 2*time.Minute; outage += 3 * time.Second {
			synctest.Test(t, func(t *testing.T) {
				back := time.Now().Add(outage)
				s := answering(func(int64) (time.Duration, error) {
					if time.Now().Before(back) {
						return lost, nil
					}
					return 0, nil
				})
				store := s.behind(plenty).As(c.class)
				for err := io.EOF; err != nil; {
					_, err = store.Do(t.Context(), bucket.Request{Op: c.op, Key: "key"})
				}
				if late := time.Since(back); late > 5*time.Second || s.most.Load() > 18 {
					t.Errorf("%s ended %v after an outage of %v, with up to %d requests open", name, late, outage, s.most.Load())
				}
			})
		}
	}
}

func TestAWriteToAStoreThatStaysSilentFails(t *testing.T) {
	for _, calls := range []int{1, 100} {
		synctest.Test(t, func(t *testing.T) {
			store := hanging(0).behind(few).As(transfer.Archive)
			all(t, calls, time.Duration(calls)*45*time.Second, func(ctx context.Context, _ int) error {
				if upload(ctx, store, "hung") == nil {
					t.Error("it succeeded")
				}
				return ctx.Err()
			})
		})
	}
}
