package reading

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

type countedObjects []string

func (c *countedObjects) GetRange(_ context.Context, key string, _, length int64) ([]byte, error) {
	*c = append(*c, key)
	return make([]byte, length), nil
}

func TestTheCacheKeepsTheLatestThatFit(t *testing.T) {
	var fetched countedObjects
	cache := NewCache(&fetched, budget.New(budget.Config{Heap: 256_000})) // A writer caches a tenth.
	unlimited := cache.Access()
	unlimited.ranges.Store(1 << 30)
	for _, key := range "abacaba" {
		if _, err := unlimited.fetchOf(&model.File{ID: model.ID{byte(key)}, Key: string(key)})(t.Context(), 0, 10_000); err != nil {
			t.Fatal(err)
		}
	}
	if len(fetched) != 4 || fetched[3] != "b" || len(cache.byKey) != 2 {
		t.Errorf("it fetched %v, and holds %d objects", fetched, len(cache.byKey))
	}
}

func TestAKeyThatIsAdoptedAgainIsReadAgain(t *testing.T) {
	var fetched countedObjects
	cache := NewCache(&fetched, budget.New(budget.Config{}))
	first, second := &model.File{ID: model.NewID(), Key: "export"}, &model.File{ID: model.NewID(), Key: "export"}
	for _, file := range []*model.File{first, first, second} {
		if _, err := cache.Access().fetchOf(file)(t.Context(), 0, 10); err != nil {
			t.Fatal(err)
		}
	}
	if len(fetched) != 2 {
		t.Errorf("it made %d requests", len(fetched))
	}
}

func TestALongReadPushesLittleOutOfTheCache(t *testing.T) {
	var fetched countedObjects
	cache := NewCache(&fetched, budget.New(budget.Config{Heap: 2_560_000}))
	read := func(key string, ranges int64) {
		query := cache.Access()
		for offset := range ranges {
			if _, err := query.fetchOf(&model.File{ID: model.ID{key[0]}, Key: key})(t.Context(), offset, 10_000); err != nil {
				t.Fatal(err)
			}
		}
	}
	read("short", 1)
	read("long", 100)
	read("long", 1)
	if read("short", 1); len(fetched) != 101 {
		t.Errorf("it made %d requests", len(fetched))
	}
}

func TestTheCacheGivesWayToWork(t *testing.T) {
	var fetched countedObjects
	const room = 64 << 20
	resources := budget.New(budget.Config{Role: model.Reader, Heap: room})
	cache := NewCache(&fetched, resources)
	for offset := range int64(64) {
		if _, err := cache.Access().fetchOf(&model.File{Key: "key"})(t.Context(), offset, 1<<20); err != nil {
			t.Fatal(err)
		}
	}
	idle, query := cache.bytes, resources.Memory(model.QueryMemory).Empty()
	if !query.Grow(room*55/100) || idle < room*45/100 || cache.bytes+query.Bytes() > room || cache.bytes == 0 {
		t.Errorf("it held %d bytes, and then %d beside a query of %d", idle, cache.bytes, query.Bytes())
	}
}

func TestThoseWhoWaitForAResultShareItThoughItIsNotKeptAndItsFirstMakerFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := NewCache(nil, budget.New(budget.Config{Heap: 1}))
		var attempts, answered atomic.Int64
		var all sync.WaitGroup
		for range 10 {
			all.Go(func() {
				value, _ := Result(t.Context(), cache.Access(), "key", func(int64) int64 { return 8 }, func(context.Context) (int64, error) {
					if time.Sleep(time.Second); attempts.Add(1) == 1 {
						return 0, context.Canceled
					}
					return 1, nil
				})
				answered.Add(value)
			})
		}
		if all.Wait(); attempts.Load() != 2 || answered.Load() != 9 {
			t.Errorf("%d attempts answered %d", attempts.Load(), answered.Load())
		}
	})
}

func TestAFileThatCannotBeReadLeavesTheCache(t *testing.T) {
	resources, file := budget.New(budget.Config{}), &model.File{Key: "damaged", Bytes: 100}
	cache := NewCache(new(countedObjects), resources)
	if _, err := cache.Access().fetchOf(file)(t.Context(), 0, 10); err != nil {
		t.Fatal(err)
	}
	request := Request{Selection: Selection{Span: model.AllTime()}, Files: []*model.File{file}}
	err := NewReader(resources, model.QueryWork, cache.Access(), 1<<20).Each(t.Context(), request, nil)
	if err == nil || len(cache.byKey) > 0 {
		t.Errorf("%d entries are left after %v", len(cache.byKey), err)
	}
}

func TestAResultOutlivesItsFirstAskerOnlyWhileAnotherWaits(t *testing.T) {
	const takes = 10 * time.Second
	for patience, wantAnswer := range map[time.Duration]bool{takes + time.Second: true, takes / 2: false} {
		synctest.Test(t, func(t *testing.T) {
			cache, began := NewCache(nil, budget.New(budget.Config{})), time.Now()
			ask := func(patience time.Duration) error {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				_, err := Result(ctx, cache.Access(), "key", func(int) int64 { return 8 }, func(ctx context.Context) (int, error) {
					machine.Sleep(ctx, takes)
					return 1, ctx.Err()
				})
				return err
			}
			var first sync.WaitGroup
			first.Go(func() { _ = ask(takes / 4) })
			synctest.Wait()
			err := ask(patience)
			if first.Wait(); (err == nil) != wantAnswer || time.Since(began) != min(patience, takes) {
				t.Errorf("with a patience of %v, the work ended after %v with %v", patience, time.Since(began), err)
			}
		})
	}
}
