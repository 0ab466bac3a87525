package transfer_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
)

// throttling answers 503 at once when a test says so, and otherwise takes 30 ms.
func throttling(refuses func() bool) *fake {
	return &fake{serve: func(ctx context.Context, n int64, _ bucket.Request) error {
		way := time.Duration(rand.NewPCG(uint64(n), 1).Uint64() % uint64(10*time.Millisecond)) // Even ways would lock the nodes in step.
		if machine.Sleep(ctx, way); refuses() {
			return bucket.ErrThrottled
		}
		return after(ctx, 30*time.Millisecond-way, nil)
	}}
}

func limitedTo(limit *rate.Limiter) *fake { return throttling(func() bool { return !limit.Allow() }) }

// tally counts the ends of calls.
type tally struct{ done, failed atomic.Int64 }

// press keeps so many calls going until the test ends.
func (c *tally) press(t *testing.T, calls int, op operation, store bucket.Store, table string) {
	for range calls {
		go func() {
			for t.Context().Err() == nil {
				if op(t.Context(), store, table+"/file") == nil {
					c.done.Add(1)
				} else {
					c.failed.Add(1)
				}
			}
		}()
	}
}

func TestNodesSlowDownToWhatTheStoreTakesAndShareIt(t *testing.T) {
	need.Long(t)
	const seconds = 60
	for _, c := range []struct{ nodes, limit, burst int }{{1, 100, 100}, {5, 140, 140}, {5, 140, 14}, {7, 1000, 100}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, tallies := limitedTo(rate.NewLimiter(rate.Limit(c.limit), c.burst)), make([]tally, c.nodes)
				for i := range tallies {
					tallies[i].press(t, 64, upload, s.behind(plenty).As(transfer.Ingest), "table")
					time.Sleep(70 * time.Millisecond)
				}
				time.Sleep(5 * time.Second)
				for i := range tallies {
					tallies[i].done.Store(0)
				}
				s.requests.Store(0)
				time.Sleep(seconds * time.Second)
				var done, failed int64
				var shares []int64
				for i := range tallies {
					done, failed, shares = done+tallies[i].done.Load(), failed+tallies[i].failed.Load(), append(shares, tallies[i].done.Load())
				}
				fits, cost := int64(c.limit*seconds), float64(s.requests.Load())/float64(done)
				t.Logf("%d of %d that fit, and %d failed, at %.2f requests each, shared as %v", done, fits, failed, cost, shares)
				if done < fits*9/10 || failed > done/100 || cost > 1.2 || slices.Min(shares) < done/int64(c.nodes)/5 {
					t.Fail()
				}
			})
		})
	}
}

func TestTheArchiveGoesFirstAndTheOtherClassesAndTablesTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := rate.NewLimiter(100, 100)
		queue := (&fake{serve: func(ctx context.Context, _ int64, r bucket.Request) error {
			if !strings.HasPrefix(r.Key, "_keelson/") && !limit.Allow() {
				return bucket.ErrThrottled
			}
			return after(ctx, 30*time.Millisecond, nil)
		}}).behind(plenty)
		var wide, narrow, jobs tally
		wide.press(t, 500, upload, queue.As(transfer.Ingest), "wide")
		narrow.press(t, 10, upload, queue.As(transfer.Ingest), "narrow")
		jobs.press(t, 10, upload, queue.As(transfer.Maintenance), "rollup")
		time.Sleep(5 * time.Second)
		for _, c := range []*tally{&wide, &narrow, &jobs} {
			c.done.Store(0)
		}
		for range 30 {
			all(t, 1, 31*time.Millisecond, func(ctx context.Context, _ int) error { return upload(ctx, queue, "_keelson/ledger/1") })
			all(t, 1, 120*time.Millisecond, func(ctx context.Context, _ int) error {
				return upload(ctx, queue.As(transfer.Archive), "_keelson/archive/1")
			})
			time.Sleep(time.Second)
		}
		w, n, j := wide.done.Load(), narrow.done.Load(), jobs.done.Load()
		if w+n+j < 2700 || n < w*9/10 || j < (w+n)*9/10 || w+n < j*9/10 {
			t.Errorf("a wide table got %d uploads, a narrow one %d, and maintenance %d", w, n, j)
		}
	})
}

func TestTheLimitIsShownAndIsLiftedSoonAfterTheThrottlingEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := rate.NewLimiter(50, 50)
		store := limitedTo(limit).behind(plenty).As(transfer.Ingest)
		var uploads tally
		uploads.press(t, 30, upload, store, "table") // Unhindered, they make 1,000 a second.
		time.Sleep(20 * time.Second)
		if wait, throttled := store.UploadWait(100); store.Throttling() != "writes" || !throttled || wait < time.Second || wait > 5*time.Second {
			t.Errorf("it throttles %q, and 100 uploads would wait %v", store.Throttling(), wait)
		}
		limit.SetLimit(rate.Inf)
		time.Sleep(9 * time.Second)
		uploads.done.Store(0)
		if time.Sleep(time.Second); uploads.done.Load() < 950 || store.Throttling() != "" {
			t.Errorf("it makes %d uploads a second, and throttles %q", uploads.done.Load(), store.Throttling())
		}
	})
}

// refusingByChance is like throttling. A read's offset names its reader, and a hash of that reader's count of requests decides
// the refusal, so the order of the goroutines does not.
func refusingByChance(share float64, seed uint64, readers int) *fake {
	counts := make([]atomic.Uint64, readers)
	return &fake{serve: func(ctx context.Context, _ int64, r bucket.Request) error {
		hash := xxhash.Sum64(fmt.Append(nil, seed, r.Offset, counts[r.Offset].Add(1)))
		dice := rand.New(rand.NewPCG(hash, 1))
		way := time.Duration(dice.Int64N(int64(10 * time.Millisecond)))
		if machine.Sleep(ctx, way); dice.Float64() < share {
			return bucket.ErrThrottled
		}
		return after(ctx, 30*time.Millisecond-way, nil)
	}}
}

// readWithRefusals returns an error if a store that refuses a share of all requests serves too few reads, or fails too many.
func readWithRefusals(t *testing.T, share float64, seed uint64) (poor error) {
	const readers, seconds = 30, 60
	synctest.Test(t, func(t *testing.T) {
		var reads tally
		store := refusingByChance(share, seed, readers).behind(plenty).As(transfer.Query)
		for reader := range readers {
			numbered := func(ctx context.Context, store bucket.Store, key string) error {
				_, err := store.GetRange(ctx, key, int64(reader), 1)
				return err
			}
			reads.press(t, 1, numbered, store, "table")
		}
		time.Sleep(seconds * time.Second)
		// Each read takes 30 ms, and the pauses after its refusals.
		each, chance := 0.03, share
		for pause := 0.02; chance > 1e-6; pause, chance = min(2*pause, 0.5), chance*share {
			each += chance * pause
		}
		done, failed, unhindered := reads.done.Load(), reads.failed.Load(), int64(readers*seconds/each)
		if done < unhindered*6/10 || failed > done/1000 {
			poor = fmt.Errorf("with %v refused: %d reads of %d, and %d failed", share, done, unhindered, failed)
		}
	})
	return poor
}

func TestAStoreThatRefusesAShareAtAnyRateIsStillUsed(t *testing.T) {
	need.Long(t)
	for _, share := range []float64{0.02, 0.1, 0.25, 0.5} {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(60) {
				if err := readWithRefusals(t, share, seed); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
			}
		})
	}
}

func TestAShortOutageFailsNoUploadAndLeavesNoLowLimit(t *testing.T) {
	need.Long(t)
	for outage := 100 * time.Millisecond; outage < 1500*time.Millisecond; outage += 200 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			var down atomic.Bool
			var uploads tally
			uploads.press(t, 30, upload, throttling(down.Load).behind(plenty).As(transfer.Ingest), "table")
			time.Sleep(time.Second)
			down.Store(true)
			time.Sleep(outage)
			down.Store(false)
			time.Sleep(3 * time.Second)
			uploads.done.Store(0)
			if time.Sleep(time.Second); uploads.done.Load() < 900 || uploads.failed.Load() > 0 {
				t.Errorf("after %v it makes %d of 1,000 uploads a second, and %d have failed", outage, uploads.done.Load(), uploads.failed.Load())
			}
		})
	}
}

func TestAStoreThatRefusesEverythingGetsFewRepeats(t *testing.T) {
	refused := errors.New("connection refused")
	for reads, most := range map[int]int64{1: 12, 300: 330} {
		for _, failure := range []error{bucket.ErrThrottled, refused} {
			synctest.Test(t, func(t *testing.T) {
				s := answering(func(int64) (time.Duration, error) { return time.Millisecond, failure })
				store := s.behind(plenty).As(transfer.Query)
				all(t, reads, 3*time.Second, func(ctx context.Context, _ int) error {
					if err := read(ctx, store, "key"); !errors.Is(err, failure) || errors.Is(err, bucket.ErrThrottled) != errors.Is(failure, bucket.ErrThrottled) {
						t.Errorf("got %v, want %v", err, failure)
					}
					return ctx.Err()
				})
				if s.requests.Load() > most || errors.Is(failure, refused) && store.Throttling() != "" {
					t.Errorf("%d reads took %d requests, and it throttles %q", reads, s.requests.Load(), store.Throttling())
				}
			})
		}
	}
}

// A rollup reads each file that ingest has made, and only the leader does that.
func TestRollupsKeepUpWithIngestThatFillsTheStore(t *testing.T) {
	known.Bug(t, rollUpBesideIngest(t, 2), "the leader has read")
}

func TestRollupsThatReadFarAheadKeepUpWithIngestThatFillsTheStore(t *testing.T) {
	if behind := rollUpBesideIngest(t, 16); behind != nil {
		t.Error(behind)
	}
}

// rollUpBesideIngest returns an error if a leader with so many reads under way falls behind the uploads.
func rollUpBesideIngest(t *testing.T, reads int) (behind error) {
	const writers, limit = 5, 150
	synctest.Test(t, func(t *testing.T) {
		s := limitedTo(rate.NewLimiter(limit, limit))
		var files, rolledUp tally
		for i := range writers {
			queue := s.behind(plenty)
			if files.press(t, 16, upload, queue.As(transfer.Ingest), "table"); i == 0 {
				queue.ReadFor(writers)
				rolledUp.press(t, reads, read, queue.As(transfer.Maintenance), "table")
			}
		}
		time.Sleep(time.Minute)
		made, read := files.done.Load(), rolledUp.done.Load()
		cost := float64(s.requests.Load()) / float64(made+read)
		t.Logf("the leader has read %d of %d files, and %d uploads failed, at %.2f requests each", read, made, files.failed.Load(), cost)
		if read < 60 || made < 60*limit/4 || files.failed.Load() > made/50 || cost > 1.35 {
			t.Fail()
		}
		if read < made {
			behind = fmt.Errorf("the leader has read %d of %d files", read, made)
		}
	})
	return behind
}

func TestUnderALowLimitTheArchiveLeavesTurnsForTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := limitedTo(rate.NewLimiter(5, 1)).behind(plenty)
		new(tally).press(t, 4, upload, queue.As(transfer.Archive), "log")
		time.Sleep(10 * time.Second)
		all(t, 1, 3*time.Second, func(ctx context.Context, _ int) error {
			return upload(ctx, queue.As(transfer.Maintenance), "table/file")
		})
	})
}

// The store refuses two requests in five at any rate, so the limit sinks to its floor. The job is then unlucky six times.
func TestAJobOutlastsTheWaitsForALowLimitIfMostRequestsGetThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var unlucky atomic.Int64
		queue := answering(func(n int64) (time.Duration, error) {
			if unlucky.Add(-1) >= 0 || n%5 < 2 {
				return 10 * time.Millisecond, bucket.ErrThrottled
			}
			return 10 * time.Millisecond, nil
		}).behind(plenty)
		for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
			if wait, throttled := queue.UploadWait(6); throttled && wait >= time.Second {
				break
			} else if time.Since(began) > time.Minute {
				t.Fatal("the limit has not sunk")
			}
			_ = upload(t.Context(), queue.As(transfer.Archive), "log/file")
		}
		unlucky.Store(6)
		all(t, 1, 10*time.Second, func(ctx context.Context, _ int) error {
			return upload(ctx, queue.As(transfer.Maintenance), "table/file")
		})
	})
}
