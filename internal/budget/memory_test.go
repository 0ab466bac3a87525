package budget

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

const testHeap = 64_000_000

var roles = []model.Role{model.Writer, model.Reader, model.Compactor}

// fill grows small reservations until the part refuses, and returns what they hold.
func fill(p *Part) (held int64) {
	for p.Empty().Grow(1000) {
		held += 1000
	}
	return held
}

func TestNoPartCanTakeAnothersShare(t *testing.T) {
	for _, role := range roles {
		for _, last := range []model.Part{model.IngestMemory, model.QueryMemory, model.RollupMemory, model.RewriteMemory} {
			b := New(Config{Role: role, Heap: testHeap})
			for name, p := range b.parts {
				if name != last && p.kind != spare {
					fill(p)
				}
			}
			if got, keeps := fill(b.Part(last)), b.Part(last).keeps; got < keeps || keeps == 0 {
				t.Errorf("on a %s, %s got %d bytes of its %d", role, last, got, keeps)
			}
		}
	}
}

func TestWorkStaysWithinWhatTheCatalogLeaves(t *testing.T) {
	for _, role := range roles {
		for _, resident := range []int64{0, testHeap / 2} {
			b := New(Config{Role: role, Heap: testHeap})
			b.SetResident(resident)
			var standingMost, all int64
			for _, p := range b.parts {
				switch p.kind {
				case standing:
					standingMost += p.most
				case spare:
					all += p.keeps
				default:
					all += fill(p)
				}
			}
			if left := testHeap - resident; all > left || all < left*9/10 || standingMost >= b.commons || b.Cramped() {
				t.Errorf("a %s with %d bytes left holds %d, and has a commons of %d for %d", role, left, all, b.commons, standingMost)
			}
		}
	}
}

func TestWorkGoesOnWhenTheCatalogLeavesNothing(t *testing.T) {
	b := New(Config{Heap: testHeap})
	b.SetResident(2 * testHeap)
	if _, err := b.Memory(model.RewriteMemory).Reserve(t.Context(), "a", 1000); err != nil || !b.Cramped() {
		t.Errorf("%v; cramped: %v", err, b.Cramped())
	}
}

func TestALargerLimitGivesEachPartMoreAndNoLimitAModestRoom(t *testing.T) {
	small, large, shared := New(Config{Heap: 4 << 30}), New(Config{Heap: 64 << 30}), New(Config{Heap: 64 << 30, Shared: true})
	for name := range shares {
		if a, b := small.Memory(name).Size(), large.Memory(name).Size(); b < 15*a || a == 0 {
			t.Errorf("%s has %d bytes, and with 16 times the memory %d", name, a, b)
		}
	}
	if reader := New(Config{Role: model.Reader, Heap: shared.heap, Shared: true}); reader.room != modestRoom {
		t.Errorf("with no limit a reader's room is %d", reader.room)
	}
	if shared.room != shared.heap/modestWriterFraction {
		t.Errorf("with no limit the room is %d", shared.room)
	}
}

func TestAReaderWithNoLimitHoldsLittleOfItsCatalog(t *testing.T) {
	for _, shared := range []bool{true, false} {
		if limit := New(Config{Role: model.Reader, Heap: 64 << 30, Shared: shared}).Part(Catalog).Limit(); (limit <= 128<<20) != shared {
			t.Errorf("it may hold %d bytes; has no limit: %v", limit, shared)
		}
	}
}

func TestWhatCouldNeverFitIsRefusedAtOnce(t *testing.T) {
	_, err := New(Config{Heap: testHeap}).Memory(model.QueryMemory).Reserve(t.Context(), "", testHeap+1)
	if refusal, ok := errors.AsType[*model.Refusal](err); !ok || refusal.Reason != model.Overloaded {
		t.Error(err)
	}
}

func TestNoBacklogTakesAllOfAPart(t *testing.T) {
	_, limit := New(Config{Heap: testHeap}).Part(model.RewriteMemory).Usage()
	for name, backlog := range map[string]struct {
		tables []string
		bytes  int64
	}{
		"small ones of one table":   {[]string{"a"}, limit / 16},
		"large ones of many tables": {[]string{"a", "b", "c"}, limit / 3},
		"larger than all":           {[]string{"a", "b"}, 2 * limit},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := New(Config{Heap: testHeap}).Part(model.RewriteMemory)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			for i := range 32 {
				go func() {
					if held, err := p.Reserve(ctx, backlog.tables[i%len(backlog.tables)], backlog.bytes); err == nil {
						<-ctx.Done()
						held.Release()
					}
				}()
			}
			synctest.Wait()
			if held, _ := p.Usage(); held == 0 {
				t.Fatalf("%s: none of the backlog has begun", name)
			}
			held, err := p.Reserve(ctx, "other", limit/8)
			if err != nil || ctx.Err() != nil {
				t.Fatalf("%s: another table waited: %v", name, err)
			}
			held.Release()
			cancel()
			if synctest.Wait(); p.held != 0 || p.large != 0 || p.excess != 0 || len(p.tables) > 0 {
				t.Errorf("%s: something is still held", name)
			}
		})
	}
}

func TestALargeTaskIsNotStarvedByBorrowers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(Config{Heap: testHeap})
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		var flood sync.WaitGroup
		for i := range 1000 {
			flood.Go(func() {
				held := b.Memory([]model.Part{model.IngestMemory, model.QueryMemory}[i%2]).Empty()
				for ; ctx.Err() == nil; held.Release() {
					held.Grow(testHeap / 1000)
					time.Sleep(time.Second + time.Duration(i)*time.Millisecond)
				}
			})
		}
		synctest.Wait()
		checks, began := b.Memory(model.CheckMemory), time.Now()
		if _, err := checks.Reserve(ctx, "a", checks.Size()); err != nil || time.Since(began) == 0 || time.Since(began) > 2*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		stop()
		flood.Wait()
	})
}

// The bubble fails the test if every task is blocked.
func TestTasksThatKeepTheOrderAllFinishWhileTheRoomChanges(t *testing.T) {
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			b := New(Config{Role: roles[seed%3], Heap: testHeap})
			(&Reservation{Part: b.Part(Regulars)}).Force(b.Part(Regulars).most)
			var tasks sync.WaitGroup
			for i := range 100 {
				first := []model.Part{model.QueryMemory, model.RollupMemory, model.RewriteMemory, model.CheckMemory}[random.IntN(4)]
				sizes, rest := [3]int64{}, time.Duration(random.IntN(1000))*time.Millisecond
				for i := range sizes {
					sizes[i] = testHeap / 2 >> random.IntN(10)
				}
				tasks.Go(func() {
					b.SetResident(sizes[2])
					for step, name := range []model.Part{first, model.FooterMemory, model.RowGroupMemory} {
						held, err := b.Memory(name).Reserve(t.Context(), fmt.Sprint(i%5), sizes[step])
						if err != nil {
							t.Error(err)
							return
						}
						defer held.Release()
						time.Sleep(rest)
					}
				})
			}
			if tasks.Wait(); b.held != b.standing || b.borrowed != 0 {
				t.Errorf("seed %d: %d bytes are still held, and %d borrowed", seed, b.held-b.standing, b.borrowed)
			}
		})
	}
}

// fullCache holds all that it may.
type fullCache struct {
	account model.Cache
	bytes   int64
}

func newFullCache(b *Budget, name model.Part) *fullCache {
	c := &fullCache{}
	c.account = b.Cache(name, c.fit)
	c.fit()
	return c
}

func (c *fullCache) fit() {
	c.bytes = c.account.Hold(c.bytes)
	c.account.Hold(c.bytes)
}

func TestCachesGiveWayToWorkButFoldsKeepTheirShare(t *testing.T) {
	b := New(Config{Heap: testHeap})
	blocks, folds := newFullCache(b, model.CacheMemory), newFullCache(b, model.FoldMemory)
	if blocks.bytes != b.Part(model.CacheMemory).most || folds.bytes != b.Part(model.FoldMemory).most {
		t.Fatalf("on an idle node they hold %d and %d bytes", blocks.bytes, folds.bytes)
	}
	for _, name := range slices.Sorted(maps.Keys(b.parts)) {
		if p := b.Part(name); p.kind == work || p.kind == step {
			fill(p)
		}
	}
	if b.held > testHeap || blocks.bytes > testHeap/100 || folds.bytes < b.Part(model.FoldMemory).keeps {
		t.Errorf("on a full node they hold %d and %d of %d bytes", blocks.bytes, folds.bytes, b.held)
	}
}

func TestALaterCacheGetsAnEqualShare(t *testing.T) {
	b := New(Config{Role: model.Reader, Heap: testHeap})
	first, second := newFullCache(b, model.CacheMemory), newFullCache(b, model.CacheMemory)
	if b.SetResident(0); first.bytes != second.bytes || first.bytes+second.bytes != b.Part(model.CacheMemory).most {
		t.Errorf("they hold %d and %d bytes", first.bytes, second.bytes)
	}
}

func TestATaskThatIsLargerThanItsPartCountsInFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wants = testHeap * 85 / 100
		b := New(Config{Heap: testHeap})
		folds, writes := newFullCache(b, model.FoldMemory), b.Part(model.IngestMemory).Empty()
		writes.Grow(b.Part(model.IngestMemory).keeps)
		began := time.Now()
		time.AfterFunc(time.Second, writes.Release)
		held, err := b.Memory(model.RewriteMemory).Reserve(t.Context(), "", wants)
		if waited := time.Since(began); err != nil || waited != time.Second || wants+folds.bytes > testHeap {
			t.Fatalf("it began after %v, beside folds of %d bytes: %v", waited, folds.bytes, err)
		}
		held.Release()
		if b.held != folds.bytes {
			t.Errorf("%d bytes are still held", b.held-folds.bytes)
		}
	})
}
