package query

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/model"
)

func TestExportsOnASmallNodeWaitForEachOtherAndLeaveRoomForQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytes, extra = 33 << 20, 3
		n := newFakeNode()
		n.Budget = budget.New(budget.Config{Role: model.Reader, Heap: 360 << 20})
		n.MustLoad(t, "m f=1 1")
		n.Queries = New(n, n)
		var all sync.WaitGroup
		var served, refused atomic.Int64
		for range mostStreams + extra {
			all.Go(func() {
				snapshot, err := n.Queries.Snapshot(t.Context(), model.Freshness{})
				if err != nil {
					t.Error(err)
					return
				}
				defer snapshot.Close()
				reserved, end, err := snapshot.BeginStream(t.Context(), bytes)
				if model.ReasonOf(err) == model.Overloaded {
					refused.Add(1)
				} else if err == nil && reserved == bytes {
					time.Sleep(time.Hour)
					served.Add(1)
					end()
				}
			})
		}
		synctest.Wait()
		if row := n.Total(t, "m", "f"); row.Count != 1 {
			t.Errorf("a query beside them got %v", row)
		}
		if all.Wait(); served.Load() != mostStreams || refused.Load() != extra {
			t.Errorf("%d were served and %d refused", served.Load(), refused.Load())
		}
	})
}

func TestAnExportDoesNotWaitForItsOwnMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		n.Budget = budget.New(budget.Config{Role: model.Writer, Heap: 360 << 20})
		n.MustLoad(t, "m f=1 1")
		n.Queries = New(n, n)
		snapshot, err := n.Queries.Snapshot(t.Context(), model.Freshness{})
		if err != nil {
			t.Fatal(err)
		}
		defer snapshot.Close()
		_, end, err := snapshot.BeginStream(t.Context(), 33<<20)
		if err != nil {
			t.Fatal(err)
		}
		defer end()
		readLarge := func() error {
			return snapshot.read(t.Context(), listed{memory: smallQueryBytes}, func(_ context.Context, l listed) error {
				if !l.large {
					return model.ErrTooLarge
				}
				return nil
			})
		}
		if err := readLarge(); err != nil {
			t.Errorf("beside its encoding: %v", err)
		}

		held, limit := n.Budget.Part(model.QueryMemory).Usage()
		if err := snapshot.Grow(limit - held); err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		if err := readLarge(); !IsTooLarge(err) || time.Since(began) >= queryPatience {
			t.Errorf("beside a part that fills the memory: %v after %v", err, time.Since(began))
		}
	})
}

func TestMemoryFromBeforeAMarkIsInItsOwnWayToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		n.Budget = budget.New(budget.Config{Role: model.Reader, Heap: 64 << 20})
		n.MustLoad(t, "m f=1 1")
		snapshot, err := New(n, n).Snapshot(t.Context(), model.Freshness{})
		if err != nil {
			t.Fatal(err)
		}
		defer snapshot.Close()
		for snapshot.Grow(answerStep) == nil {
			synctest.Wait()
		}
		defer snapshot.Mark()()
		began := time.Now()
		if _, err := snapshot.Points(t.Context(), Selector{Table: "m", Span: model.AllTime(), Fields: []string{"f"}}); !IsTooLarge(err) || time.Since(began) > time.Second {
			t.Errorf("it got %v after %v", err, time.Since(began))
		}
	})
}
