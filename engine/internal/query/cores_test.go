package query

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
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
