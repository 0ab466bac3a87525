package query

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/model"
)

func TestBroadQueriesLeaveRoomForNarrowOnes(t *testing.T) {
	const viewers, rules, reportTime = 400, 40, 5 * time.Second
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		n.MustLoad(t, "report f=1 1", "rule f=1 1")
		report := n.FilesOf("report", model.AllTime())[0].Key
		slow := enginetest.ObjectsFunc(func(ctx context.Context, key string, offset, length int64) ([]byte, error) {
			if key == report {
				time.Sleep(reportTime)
			}
			return n.GetRange(ctx, key, offset, length)
		})
		n.Queries = New(n, slow)
		var all sync.WaitGroup
		for range viewers {
			all.Go(func() { _, _ = n.Query(&api.QueryRequest{Table: "report", Field: "f"}) }) // Some may be refused.
		}
		var inTime atomic.Int64
		for range rules {
			time.Sleep(50 * time.Millisecond)
			all.Go(func() {
				began := time.Now()
				if _, err := n.Query(&api.QueryRequest{Table: "rule", Field: "f"}); err == nil && time.Since(began) <= 2*time.Second {
					inTime.Add(1)
				}
			})
		}
		if all.Wait(); inTime.Load() < rules {
			t.Errorf("%d of %d rules were answered in time", inTime.Load(), rules)
		}
	})
}

// The cache has room for the table's files three times over. Each question is about one of them.
func TestFilesThatFitTheCacheAreFetchedOnce(t *testing.T) {
	const files, fields, meters, times = 6, 12, 4, 2000
	n := newFakeNode()
	for file := range files {
		var lines strings.Builder
		for i := range meters * times {
			var values []string
			for field := range fields {
				values = append(values, fmt.Sprintf("f%d=%di", field, (i*i+field)%97))
			}
			fmt.Fprintf(&lines, "m,meter=%d %s %d\n", i%meters, strings.Join(values, ","), int64(file*times+i/meters)*second)
		}
		n.MustLoad(t, lines.String())
	}
	stored := n.FilesOf("m", model.AllTime())
	var reads atomic.Int64
	counted := enginetest.Counting(n, &reads)
	s := New(n, counted)
	s.cache = reading.NewCache(counted, budget.New(budget.Config{Heap: 10 * 3 * files * int64(stored[0].Bytes)})) // A writer caches a tenth.
	for round := range int64(3) {
		reads.Store(0)
		for i := range files * fields * meters {
			from := int64(i/(fields*meters)) * times * second
			selector := Selector{
				Table: "m", Span: model.Span{Min: from + round*second + 1, Max: from + (times-2)*second}, // No round can reuse another's results.
				Fields: []string{fmt.Sprint("f", i/meters%fields)}, Tags: map[string][]string{"meter": {fmt.Sprint(i % meters)}},
			}
			aggregated(t, s, selector, Aggregation{Needs: Sums})
		}
	}
	if reads.Load() > 0 {
		t.Errorf("the third round made %d requests", reads.Load())
	}
}
