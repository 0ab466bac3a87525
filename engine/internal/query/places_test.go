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

func TestPastItsCapacityANodeSoonAnswersWithNoLineAndRecoversOnceThatEnds(t *testing.T) {
	const count, each, capacity = 20, 50 * time.Millisecond, 200 // It works on ten at once.
	synctest.Test(t, func(t *testing.T) {
		p, working := newPlaces(count), make(chan struct{}, capacity*each/time.Second)
		var all sync.WaitGroup
		offer := func(rate time.Duration, seconds int) (answered, late, refused *atomic.Int64) {
			answered, late, refused = new(atomic.Int64), new(atomic.Int64), new(atomic.Int64)
			for range int(rate) * seconds {
				time.Sleep(time.Second / rate)
				all.Go(func() {
					began := time.Now()
					if p.take(t.Context()) != nil {
						refused.Add(1)
						return
					}
					defer p.leave()
					working <- struct{}{}
					time.Sleep(each)
					<-working
					if answered.Add(1); time.Since(began) > 2*each {
						late.Add(1)
					}
				})
			}
			return answered, late, refused
		}
		offer(capacity*3/2, 4)
		answered, late, _ := offer(capacity*3/2, 10)
		offer(capacity/2, 6)
		_, _, refused := offer(capacity*3/2, 1)
		if all.Wait(); answered.Load() < capacity*10*99/100 || late.Load() > 0 || refused.Load() > 0 {
			t.Errorf("it answered %d, of which %d were late, and then refused %d of a burst", answered.Load(), late.Load(), refused.Load())
		}
	})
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
