package transfer_test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/internal/timers"
)

var sharing = []transfer.Class{transfer.Ingest, transfer.Query, transfer.Maintenance, transfer.Trial}

// atOnce demands that a call succeeds without any wait.
func atOnce(t *testing.T, op operation, store bucket.Store, key string) {
	t.Helper()
	all(t, 1, time.Millisecond, func(ctx context.Context, _ int) error { return op(ctx, store, key) })
}

func TestNoClassThatHangsHoldsUpAnother(t *testing.T) {
	for _, op := range []operation{read, upload} {
		for _, spared := range append(sharing, transfer.Archive, transfer.Control) {
			synctest.Test(t, func(t *testing.T) {
				s := hanging(0)
				queue := s.behind(few)
				for _, class := range sharing {
					for i := 0; i < 2*few && class != spared; i++ {
						background(t, 1, op, queue.As(class), fmt.Sprint("hung", i, "/file"))
					}
					synctest.Wait()
				}
				if s.most.Load() > few+2*int64(len(sharing)) {
					t.Errorf("%d requests are under way on %d connections", s.most.Load(), few)
				}
				atOnce(t, op, queue.As(spared), "other/file")
			})
		}
	}
}

func TestFoldersWhoseReadsHangHoldUpNoOther(t *testing.T) {
	for connections, folders := range map[int]int{few: 3, plenty: 40} {
		for _, class := range sharing {
			synctest.Test(t, func(t *testing.T) {
				store := hanging(0).behind(connections).As(class)
				for i := range folders {
					background(t, 32, read, store, fmt.Sprint("hung", i, "/file"))
					time.Sleep(time.Second)
				}
				atOnce(t, read, store, "other/file")
			})
		}
	}
}

func TestATableIsNamedApartFromItsFolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := hanging(0).behind(few).As(transfer.Maintenance)
		background(t, 2*few, read, store.For("a"), "hung")
		synctest.Wait()
		atOnce(t, read, store.For("b"), "other")
	})
}

func TestLostRequestsThatHoldEverySlotAreSentAgain(t *testing.T) {
	for class, op := range map[transfer.Class]operation{transfer.Maintenance: read, transfer.Ingest: upload} {
		synctest.Test(t, func(t *testing.T) {
			store := hanging(1).behind(few).As(class)
			all(t, few, 3*time.Second, func(ctx context.Context, i int) error { return op(ctx, store, strconv.Itoa(i)+"/file") })
		})
	}
}

func TestCopiesToASilentStoreStayWithinTheConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := hanging(0)
		store := s.behind(few).As(transfer.Query)
		for i := range 2 * few {
			background(t, 1, read, store, fmt.Sprint("hung", i, "/file"))
		}
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			if synctest.Wait(); s.open.Load() > few {
				t.Fatalf("%d requests are open at once", s.open.Load())
			}
		}
		if s.requests.Load() < 2*few {
			t.Errorf("only %d requests were lost", s.requests.Load())
		}
	})
}

func TestAQueryDoesNotWaitBehindAllReadsOfAnotherFolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := answering(func(int64) (time.Duration, error) { return 100 * time.Millisecond, nil }).behind(few).As(transfer.Query)
		for i := range few {
			background(t, 100, read, store, fmt.Sprint("wide", i, "/file"))
		}
		time.Sleep(time.Second)
		all(t, 1, 400*time.Millisecond, func(ctx context.Context, _ int) error { return read(ctx, store, "narrow/file") })
	})
}

func TestAReadThatWaitsItsTurnGetsNoCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reads = 2000
		s := answering(func(int64) (time.Duration, error) { return 100 * time.Millisecond, nil })
		store := s.behind(few).As(transfer.Query)
		all(t, reads, time.Minute, func(ctx context.Context, _ int) error { return read(ctx, store, "key") })
		if s.requests.Load() != reads {
			t.Errorf("%d reads made %d requests", reads, s.requests.Load())
		}
	})
}

func TestCallsThatGiveUpLeaveNothingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := hanging(0)
		store := s.behind(few).As(transfer.Ingest)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		all(t, 4*few, time.Minute, func(_ context.Context, i int) error {
			if err := upload(ctx, store, fmt.Sprint("hung", i%7, "/file")); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("got %v", err)
			}
			return nil
		})
		synctest.Wait()
		for i := range few {
			background(t, 1, upload, store, fmt.Sprint("hung", i, "/file"))
		}
		if synctest.Wait(); s.open.Load() != int64(transfer.AtOnce(few)) {
			t.Errorf("%d uploads are under way, want %d", s.open.Load(), transfer.AtOnce(few))
		}
	})
}

// queueing serves one request at a time, in order, whether or not its sender still waits.
func queueing(each time.Duration) *fake {
	var free atomic.Int64
	return &fake{serve: func(ctx context.Context, _ int64, _ bucket.Request) error {
		for {
			old := free.Load()
			if done := max(old, time.Now().UnixNano()) + int64(each); free.CompareAndSwap(old, done) {
				return after(ctx, time.Until(time.Unix(0, done)), nil)
			}
		}
	}}
}

func TestABacklogOfMaintenanceLeavesASmallStoreTimeForTheLedger(t *testing.T) {
	for each, limit := range map[time.Duration]time.Duration{50 * time.Millisecond: timers.SilentBucket, 5 * time.Millisecond: timers.SlowBucket} {
		synctest.Test(t, func(t *testing.T) {
			queue := queueing(each).behind(plenty)
			for i := range 8 {
				background(t, 900, read, queue.As(transfer.Maintenance), fmt.Sprint("data/", i, "/file"))
			}
			for range 30 {
				synctest.Wait()
				all(t, 1, limit, func(ctx context.Context, _ int) error { return upload(ctx, queue, "_keelson/ledger/1") })
				time.Sleep(time.Second)
			}
		})
	}
}

func TestMaintenanceUsesAStoreThatIsSlowButLarge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := (&fake{serve: func(ctx context.Context, n int64, r bucket.Request) error {
			if strings.HasPrefix(r.Key, "hung") {
				return after(ctx, lost, nil)
			}
			return after(ctx, time.Second+time.Duration(n*37%100)*10*time.Millisecond, nil)
		}}).behind(plenty).As(transfer.Maintenance)
		background(t, 500, read, store, "hung/file")
		synctest.Wait()
		all(t, 3000, 25*time.Second, func(ctx context.Context, _ int) error { return read(ctx, store, "data/file") })
	})
}

func TestABacklogThatResumesAfterALullBeginsWithFewRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := answering(func(int64) (time.Duration, error) { return 300 * time.Millisecond, nil })
		store := s.behind(plenty).As(transfer.Maintenance)
		all(t, 4000, time.Minute, func(ctx context.Context, _ int) error { return read(ctx, store, "data/file") })
		time.Sleep(7 * time.Second)
		background(t, 4000, read, store, "data/file")
		if synctest.Wait(); s.most.Load() < 400 || s.open.Load() > 48 {
			t.Errorf("%d requests were open at once before the lull, and %d are after it", s.most.Load(), s.open.Load())
		}
	})
}
