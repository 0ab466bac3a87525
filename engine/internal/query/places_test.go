package query

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/model"
)

func TestOneSlowRequestFailsNoneOfTheQueriesThatNeedItsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		n.MustLoad(t, "m f=1 1")
		n.Queries = New(n, enginetest.Delayed(n, time.Second))
		var all sync.WaitGroup
		var failed atomic.Int64
		for range 3 * maxQueries {
			time.Sleep(time.Millisecond)
			all.Go(func() {
				if rows, err := n.Query(&api.QueryRequest{Table: "m", Field: "f"}); err != nil || len(rows) != 1 {
					failed.Add(1)
				}
			})
		}
		if all.Wait(); failed.Load() > 0 {
			t.Errorf("%d queries failed", failed.Load())
		}
	})
}

func TestPastItsCapacityANodeAnswersAllThatItCanAndRefusesMostOfTheRestAtOnce(t *testing.T) {
	const each, capacity, seconds = 10 * time.Millisecond, 100, 20
	for _, offered := range []time.Duration{150, 400} {
		synctest.Test(t, func(t *testing.T) {
			p := newPlaces(1)
			var all sync.WaitGroup
			var answered, refusedLate atomic.Int64
			for range offered * seconds {
				time.Sleep(time.Second / offered)
				all.Go(func() {
					began := time.Now()
					switch err := p.take(t.Context()); {
					case err == nil:
						time.Sleep(each)
						answered.Add(1)
						p.leave()
					case model.ReasonOf(err) != model.Overloaded || time.Since(began) > 0:
						refusedLate.Add(1)
					}
				})
			}
			inTime := answered.Load()
			if all.Wait(); inTime < capacity*seconds-2 || refusedLate.Load() > int64(offered-capacity)*seconds/4 {
				t.Errorf("offered %d a second, it answered %d, and refused %d after a wait", offered, inTime, refusedLate.Load())
			}
		})
	}
}

func TestAQueryThatWaitsForAPlaceReadsTheStateOfItsArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		n.MustLoad(t, "m f=1 1")
		n.Queries.places = newPlaces(1)
		first, err := n.Queries.Snapshot(t.Context(), model.Freshness{})
		if err != nil {
			t.Fatal(err)
		}
		var second sync.WaitGroup
		second.Go(func() {
			if rows, err := n.Query(&api.QueryRequest{Table: "m", Field: "f"}); err != nil || rows[0].Count != 1 {
				t.Errorf("it got %v, %v", rows, err)
			}
		})
		synctest.Wait()
		n.MustLoad(t, "m f=1 2")
		first.Close()
		second.Wait()
	})
}
