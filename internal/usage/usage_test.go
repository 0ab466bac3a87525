package usage

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/bucket/buckettest"
	"github.com/tidewell-grid/keelson/model"
)

// counting counts the listings of a store.
type counting struct {
	bucket.Store
	lists atomic.Int64
}

func (c *counting) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	c.lists.Add(1)
	return c.Store.List(ctx, prefix, after)
}

// filled puts objects into two folders of a store, and returns some of those with the sum of their sizes.
func filled(t *testing.T, empty bucket.Store, objects int, wants func(i int) bool) (store *counting, some []wanted, got *uint64, want uint64) {
	store, got = &counting{Store: empty}, new(uint64)
	for i := range objects {
		key, size := fmt.Sprintf("data/%s%06dé", []string{"", "003/"}[i%2], i), i%7
		if wants(i) {
			some = append(some, wanted{key, got})
		}
		if i%5 == 0 { // It has been deleted already.
			continue
		}
		if _, err := store.Create(t.Context(), key, make([]byte, size)); err != nil {
			t.Fatal(err)
		}
		if wants(i) {
			want += uint64(size)
		}
	}
	return store, some, got, want
}

func TestALookUpFindsEachSizeAndSkipsWhatLiesBetween(t *testing.T) {
	const objects = 20_000
	random := rand.New(rand.NewPCG(1, 1))
	scattered := map[int]bool{}
	for range 3000 {
		scattered[random.IntN(objects)] = true
	}
	for name, c := range map[string]struct {
		wants func(int) bool
		lists int64
	}{
		"none":      {func(int) bool { return false }, 0},
		"both ends": {func(i int) bool { return i < 100 || i > objects-100 }, 4},
		"scattered": {func(i int) bool { return scattered[i] }, 20},
		"all":       {func(int) bool { return true }, 20},
	} {
		store, some, got, want := filled(t, bucket.NewMemory(time.Now), objects, c.wants)
		if unsized, err := lookUp(t.Context(), store, some); err != nil || unsized != 0 || *got != want || store.lists.Load() > c.lists {
			t.Errorf("%s: %d listings found %d bytes of %d, and left %d objects (%v)", name, store.lists.Load(), *got, want, unsized, err)
		}
	}
}

// SeaweedFS lists by folder, and a look-up begins its pages at keys that do not exist.
func TestALookUpOnSeaweedFS(t *testing.T) {
	need.Long(t)
	store, some, got, want := filled(t, buckettest.Open(t, buckettest.SeaweedFS(t)), 2800, func(i int) bool { return i%3 == 0 && i > 20 })
	if unsized, err := lookUp(t.Context(), store, some); err != nil || unsized != 0 || *got != want {
		t.Errorf("it found %d bytes of %d, and left %d objects (%v)", *got, want, unsized, err)
	}
}

// withGarbage returns a state whose tables each have a live file of 100 bytes, and a dead one of 7.
func withGarbage(t testing.TB, tables int) (*statetest.Log, bucket.Store) {
	log, store := statetest.New(t), bucket.NewMemory(time.Now)
	for from := 0; from < tables; from += 1000 {
		var live, dead []model.File
		for i := from; i < min(tables, from+1000); i++ {
			f, old := log.File(fmt.Sprint("t", i), "0", model.Span{}), log.File(fmt.Sprint("t", i), "0", model.Span{})
			f.Bytes, old.Key = 100, fmt.Sprintf("data/t%d/%s", i, old.ID)
			live, dead = append(live, f), append(dead, old)
			if _, err := store.Create(t.Context(), old.Key, make([]byte, 7)); err != nil {
				t.Fatal(err)
			}
		}
		log.Commit(dead, nil)
		log.Commit(live, dead)
	}
	return log, store
}

func TestAMeasureThatRunsOutOfTimeSaysWhatItLacks(t *testing.T) {
	log, store := withGarbage(t, 3)
	stored, err := Measure(t.Context(), log.State.View(), store)
	if err != nil || len(stored.Tables) != 3 || *stored.Tables[2] != (Table{Name: "t2", Live: 100, Dead: 7}) || stored.Unsized != 0 {
		t.Fatalf("got %+v (%v)", stored, err)
	}
	ended, end := context.WithCancel(t.Context())
	end()
	if stored, err = Measure(ended, log.State.View(), store); err != nil || *stored.Tables[2] != (Table{Name: "t2", Live: 100}) || stored.Unsized != 3 {
		t.Errorf("with no time, got %+v (%v)", stored, err)
	}
}

func BenchmarkMeasure(b *testing.B) {
	for _, tables := range []int{10, 100_000} {
		b.Run(fmt.Sprint(tables, "-tables"), func(b *testing.B) {
			log, memory := withGarbage(b, tables)
			for b.Loop() {
				store := &counting{Store: memory}
				if _, err := Measure(b.Context(), log.State.View(), store); err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(float64(store.lists.Load()), "listings")
			}
		})
	}
}
