package query

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// filesComputed returns how many files of one series a query has to look into.
func filesComputed(t *testing.T, n *fakeNode, fromMinute, toMinute int64, how Aggregation) int64 {
	t.Helper()
	var files atomic.Int64
	selector := Selector{
		Table: "m", Fields: []string{"f"}, Span: model.Span{Min: fromMinute * minute, Max: toMinute*minute - 1},
		MatchKey: "all", Match: func(context.Context, points.Series) bool { return files.Add(1) > 0 },
	}
	snapshot, err := n.Queries.Snapshot(t.Context(), model.Freshness{})
	if err != nil {
		t.Fatal(err)
	}
	defer snapshot.Close()
	if _, err := snapshot.Aggregate(t.Context(), selector, how); err != nil {
		t.Fatal(err)
	}
	return files.Load()
}

func TestAPanelComputesOnlyWhatItMust(t *testing.T) {
	t.Parallel()
	n := newFakeNode()
	for m := range int64(200) {
		n.MustLoad(t, fmt.Sprintf("m f=1 %d", m*minute))
	}
	sums := Aggregation{Step: Step{Every: 10 * time.Minute}, Needs: Sums}
	if cold, moved := filesComputed(t, n, 2, 182, sums), filesComputed(t, n, 3, 183, sums); cold != 180 || moved != 1 {
		t.Errorf("a panel computed %d files, and %d a minute later", cold, moved)
	}
	n.MustLoad(t, fmt.Sprintf("m f=1 %d", 95*minute+1))
	if late := filesComputed(t, n, 3, 183, sums); late != 11 {
		t.Errorf("after a late point it computed %d files, and not those of ten minutes", late)
	}
	if last := filesComputed(t, n, 0, 183, Aggregation{Needs: Last}); last != 1 {
		t.Errorf("the last value took %d files", last)
	}
}

func TestANewFlushCostsAPanelOnlyThatFile(t *testing.T) {
	t.Parallel()
	n := newFakeNode()
	for gateway := range 20 {
		n.MustLoad(t, fmt.Sprintf("m,gateway=g%d f=1 0\nm,gateway=g%[1]d f=1 %d", gateway, second))
		if files := filesComputed(t, n, 0, 1, Aggregation{Needs: Sums}); gateway >= fewestOpenFlushes && files != 1 {
			t.Fatalf("flush %d cost %d files", gateway, files)
		}
	}
}

func TestTheViewersOfAPanelShareItsFirstRead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		n.MustLoad(t, "m f=1 1")
		n.Queries = New(n, enginetest.ObjectsFunc(func(ctx context.Context, key string, offset, length int64) ([]byte, error) {
			time.Sleep(time.Second)
			return n.GetRange(ctx, key, offset, length)
		}))
		var viewers sync.WaitGroup
		for range 10 {
			viewers.Go(func() {
				if rows, err := n.Query(&api.QueryRequest{Table: "m", Field: "f"}); err != nil || len(rows) != 1 {
					t.Errorf("a viewer got %v, %v", rows, err)
				}
			})
		}
		if viewers.Wait(); n.Requests != 1 {
			t.Errorf("ten viewers made %d requests", n.Requests)
		}
	})
}

func TestARangeThatEndsWithinTheNewestFlushesReadsNoneOfThemAgain(t *testing.T) {
	t.Parallel()
	n := newFakeNode()
	for gateway := range 20 {
		n.MustLoad(t, fmt.Sprintf("m,gateway=g%d f=1 0\nm,gateway=g%[1]d f=1 %d", gateway, second))
	}
	var files atomic.Int64
	selector := Selector{Table: "m", Fields: []string{"f"}, MatchKey: "all", Match: func(context.Context, points.Series) bool { return files.Add(1) > 0 }}
	for _, end := range []int64{second / 4, second / 2} {
		files.Store(0)
		selector.Span = model.Span{Min: -minute, Max: end}
		if groups := aggregated(t, n.Queries, selector, Aggregation{Needs: Sums}); groups[0].Fields.Of("f")[0].Count != 20 {
			t.Fatalf("up to %d it counts %v", end, groups[0].Fields.Of("f")[0])
		}
	}
	if files.Load() > 0 {
		t.Errorf("the second range cost %d files", files.Load())
	}
}
