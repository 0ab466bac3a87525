package query

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

func TestARepairWithLittleMemoryCountsEachPointOnce(t *testing.T) {
	for _, series := range []int{1, 5} {
		n := newFakeNode()
		for value := range 3 {
			for start := 0; start < 100; start += 10 + 20*value { // Each file ends where the next begins.
				var text string
				for i := range series * (11 + 20*value) {
					text += fmt.Sprintf("m,s=%d f=%d %d\n", i%series, value, min(start+i/series, 100))
				}
				n.MustLoad(t, text)
			}
		}
		for _, memory := range []int64{300, 3000, 10_000} {
			n.Queries.small, n.Queries.large = memory, memory
			if row := n.Total(t, "m", "f"); row.Count != uint64(101*series) || row.Min != 2 {
				t.Errorf("%d series in %d bytes: %v", series, memory, row)
			}
		}
	}
}

func TestQueriesThatWaitForTheBucketHoldNoCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 100 * time.Millisecond
		n := newFakeNode()
		n.LoadGateways(t)
		n.Queries = New(n, enginetest.Delayed(n, roundTrip))
		n.LeaveCores(t, 1)
		began := time.Now()
		var all sync.WaitGroup
		for range 100 {
			all.Go(func() {
				if rows, err := n.Query(&api.QueryRequest{Table: "m", Field: "kw", MaxTime: api.TimeOf(0)}); err != nil || len(rows) != 1 {
					t.Error(rows, err)
				}
			})
		}
		if all.Wait(); time.Since(began) != roundTrip {
			t.Errorf("100 queries took %v", time.Since(began))
		}
	})
}

func TestAScanDoesNotWaitBehindEveryShortQueryForEachRowGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files, short, turn = 50, 200, time.Millisecond
		n := newFakeNode()
		n.Budget = budget.New(budget.Config{Cores: 2})
		for i := range files { // They overlap, and so make one slice.
			n.MustLoad(t, fmt.Sprintf("m,s=%d f=1 0\nm,s=%[1]d f=1 %d", i, time.Hour))
		}
		n.Queries = New(n, n)
		busy, stop := context.WithCancel(t.Context())
		var others sync.WaitGroup
		for range short {
			others.Go(func() {
				for busy.Err() == nil {
					_, _ = cores.Do(busy, n.Queries.cores, func() (bool, error) { return machine.Sleep(busy, turn), nil })
				}
			})
		}
		synctest.Wait()
		began := time.Now()
		selector := Selector{Table: "m", Span: model.AllTime(), Fields: []string{"f"}, Match: func(context.Context, points.Series) bool { return true }}
		groups := aggregated(t, n.Queries, selector, Aggregation{Needs: Sums})
		if rounds := time.Since(began) / (short / 2 * turn); groups[0].Fields.Of("f")[0].Count != 2*files || rounds > files/5 {
			t.Errorf("it waited for all others %d times", rounds)
		}
		stop()
		others.Wait()
	})
}
