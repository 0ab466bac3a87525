package query

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/machine"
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

// No two reports share a result, and each takes a core for as long as its file's rows suggest.
func TestReportsThatAreLetInEndAndHoldUpNoRule(t *testing.T) {
	need.Long(t)
	const seconds, rulesPerSecond, patience = 40, 20, 5 * time.Second
	for _, each := range []time.Duration{5 * time.Millisecond, 50 * time.Millisecond, 500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			n := newFakeNode()
			n.Budget = budget.New(budget.Config{Role: model.Reader, Cores: 2})
			n.MustLoad(t, "report f=1 1", "rule f=1 1")
			for i := range n.Files {
				if n.Files[i].Table == "report" {
					n.Files[i].Rows = uint64(each / pointCost)
				}
			}
			n.Queries = New(n, n)
			var all sync.WaitGroup
			var reports, lateRules atomic.Int64
			offer := func(table string, gap, work time.Duration, note func(took time.Duration, err error)) {
				for range seconds * time.Second / gap {
					time.Sleep(gap)
					all.Go(func() { note(askSlowly(n.Queries, table, work, patience)) })
				}
			}
			all.Go(func() { // That is four times what two cores can do.
				offer("report", each/8, each, func(_ time.Duration, err error) { reports.Add(count(err == nil)) })
			})
			offer("rule", time.Second/rulesPerSecond, time.Millisecond, func(took time.Duration, err error) { lateRules.Add(count(err != nil || took > time.Second)) })
			if all.Wait(); lateRules.Load() > 0 || time.Duration(reports.Load())*each < 2*seconds*time.Second*8/10 {
				t.Errorf("beside %d answers of %v each, %d rules were late or refused", reports.Load(), each, lateRules.Load())
			}
		})
	}
}

func TestReportsThatWaitForOneTablesObjectsHoldUpNoOther(t *testing.T) {
	if err := askBesideStalledReports(t, 0); err != nil {
		t.Error(err)
	}
}

func TestReportsThatWaitForOneTablesObjectsLeaveMemoryForAnother(t *testing.T) {
	known.Bug(t, askBesideStalledReports(t, 64<<20), "too busy to start")
}

func askBesideStalledReports(t *testing.T, heap int64) (wrong error) {
	const stalled, patience = 8, 25 * time.Second
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		n.Budget = budget.New(budget.Config{Role: model.Reader, Cores: 2, Heap: heap})
		n.MustLoad(t, "sick f=1 1", "sound f=1 1")
		for i := range n.Files {
			n.Files[i].Rows = uint64(2 * time.Second / pointCost)
		}
		sick := n.FilesOf("sick", model.AllTime())[0].Key
		s := New(n, enginetest.ObjectsFunc(func(ctx context.Context, key string, offset, length int64) ([]byte, error) {
			if key == sick {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return n.GetRange(ctx, key, offset, length)
		}))
		var all sync.WaitGroup
		for range stalled {
			all.Go(func() { _, _ = askSlowly(s, "sick", 0, patience) })
		}
		time.Sleep(3 * time.Second)
		if took, err := askSlowly(s, "sound", 0, patience); err != nil || took > time.Second {
			wrong = errors.Join(fmt.Errorf("the sound table's report failed or was late, after %v", took), err)
		}
		all.Wait()
	})
	return wrong
}

func count(holds bool) int64 { return map[bool]int64{true: 1}[holds] }

// askSlowly works on a table's one series for some time, in turns of a millisecond.
func askSlowly(s *Service, table string, work, patience time.Duration) (took time.Duration, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	began := time.Now()
	snapshot, err := s.Snapshot(ctx, model.Freshness{})
	if err != nil {
		return 0, err
	}
	defer snapshot.Close()
	selector := Selector{Table: table, Span: model.AllTime(), Fields: []string{"f"}, Match: func(context.Context, points.Series) bool { return true }}
	_, err = snapshot.Aggregate(ctx, selector, Aggregation{Needs: Totals})
	for ; work > 0 && err == nil; work -= time.Millisecond {
		_, err = cores.Do(ctx, snapshot.Cores(), func() (bool, error) { return machine.Sleep(ctx, time.Millisecond), ctx.Err() })
	}
	return time.Since(began), err
}

func TestAFlushIsHeldOnceAndOnlyWhileItIsListed(t *testing.T) {
	const fields = 10
	n := newFakeNode()
	n.MustLoad(t, noisyLines(fields, 2000))
	s, held := New(n, n), n.Budget.Part(model.CacheMemory).Held
	for field := range fields {
		snapshot, err := s.Snapshot(t.Context(), model.Freshness{})
		if err != nil {
			t.Fatal(err)
		}
		snapshot.cache.KeepNoPages()
		selector := Selector{Table: "m", Span: model.AllTime(), Fields: []string{fmt.Sprint("f", field)}, Tags: map[string][]string{"meter": {"1"}}}
		if _, err := snapshot.Points(t.Context(), selector); err != nil {
			t.Fatal(err)
		}
		snapshot.Close()
	}
	tidied := func() int64 {
		state, _ := n.State(t.Context(), model.Freshness{}) // It cannot fail.
		if err := s.cache.ForgetReplaced(t.Context(), state, time.Now().Add(time.Second)); err != nil {
			t.Fatal(err)
		}
		return held()
	}
	if size, kept := int64(n.Files[0].Bytes), tidied(); kept < size || kept > size*3/2 {
		t.Errorf("a flush of %d bytes takes %d", size, kept)
	}
	if n.Files = nil; tidied() > 0 {
		t.Errorf("it takes %d bytes once it is replaced", held())
	}
}

func TestASmallFileIsTakenWholeAtItsSecondMiss(t *testing.T) {
	const fields = 30
	n := newFakeNode()
	n.MustLoad(t, noisyLines(fields, 3000))
	n.Files[0].ID = model.NewIDAt(time.Now().Add(-2 * time.Minute)) // A new file is fetched whole at once.
	var reads atomic.Int64
	s := New(n, enginetest.Counting(n, &reads))
	for field := range fields {
		selector := Selector{Table: "m", Span: model.AllTime(), Fields: []string{fmt.Sprint("f", field)}, Tags: map[string][]string{"meter": {"1"}}}
		got, want := aggregated(t, s, selector, Aggregation{Needs: Sums}), aggregated(t, New(n, n), selector, Aggregation{Needs: Sums})
		if !sameTotals(got[0].Fields[0], want[0].Fields[0]) {
			t.Errorf("field %d has other values", field)
		}
	}
	if reads.Load() > 6 {
		t.Errorf("%d fields took %d requests", fields, reads.Load())
	}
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
