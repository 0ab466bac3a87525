package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// objectsFunc is a bucket that a test has wrapped.
type objectsFunc func(ctx context.Context, key string, offset, length int64) ([]byte, error)

func (f objectsFunc) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	return f(ctx, key, offset, length)
}

func counting(objects model.Objects, reads *atomic.Int64) model.Objects {
	return objectsFunc(func(ctx context.Context, key string, offset, length int64) ([]byte, error) {
		reads.Add(1)
		return objects.GetRange(ctx, key, offset, length)
	})
}

// folding is a twin with a fold that is open throughout, and is told about some of what happens.
type folding struct {
	twin
	task model.RollupTask
	fold model.Fold
	// earlier holds files as they were once listed.
	earlier []model.File
}

func TestAFoldAgreesWithAMapOfPointsWhateverItIsGiven(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := &folding{twin: twin{newFakeNode(), map[point]float64{}}}
		w.policy.Window = rapid.SampledFrom([]time.Duration{0, 4}).Draw(t, "window")
		w.executor.rewriteBytes = rapid.SampledFrom([]int64{200, rewriteBytes}).Draw(t, "row groups")
		w.task = model.RollupTask{Table: "raw", Into: "r", Window: 8, Span: model.Span{Min: -8, Max: 7}}
		w.task.Budget.Memory = rapid.SampledFrom([]int64{0, 0, 0, 16_000}).Draw(t, "memory")
		w.fold, w.grains["r"] = w.executor.BeginFold(w.task), w.task.Window
		t.Repeat(map[string]func(*rapid.T){
			"write": w.write, "write more": w.write, "delete": w.delete, "erase": w.erase, "expire": w.expire,
			"add": w.add, "add all": w.addAll, "merge": w.merge, "finish": w.finish, "finish again": w.finish,
		})
	})
}

// erase touches so few slots that they are repaired.
func (w *folding) erase(t *rapid.T) {
	at := anyTime.Draw(t, "time")
	w.order(model.Delete{Span: model.Span{Min: at, Max: at + 2}, Tags: map[string]string{"a": anyTag.Draw(t, "a"), "b": anyTag.Draw(t, "b")}})
}

// flaky may fail after a few reads.
func (w *folding) flaky(t *rapid.T) model.Objects {
	var left atomic.Int64
	left.Store(rapid.SampledFrom([]int64{1 << 20, 1 << 20, 1 << 20, 0, 1, 2, 3, 5}).Draw(t, "reads"))
	return objectsFunc(func(ctx context.Context, key string, offset, length int64) ([]byte, error) {
		if left.Add(-1) < 0 {
			return nil, errFlaky
		}
		return w.GetRange(ctx, key, offset, length)
	})
}

var errFlaky = errors.New("the bucket is flaky")

func (w *folding) add(t *rapid.T) {
	files := w.someFiles(t)
	if len(w.earlier) > 0 && rapid.IntRange(0, 5).Draw(t, "stale") == 0 {
		files = append(files, rapid.SampledFrom(w.earlier).Draw(t, "file"))
	}
	w.earlier = append(w.earlier, files...)
	objects := w.flaky(t)
	var adds sync.WaitGroup
	for _, file := range files {
		adds.Go(func() { _ = w.fold.Add(context.Background(), objects, file) })
	}
	adds.Wait()
}

func (w *folding) addAll(t *rapid.T) {
	_ = w.fold.Add(context.Background(), w.flaky(t), w.filesOf("raw", model.AllTime())...)
}

func (w *folding) merge(t *rapid.T) {
	inputs := w.someFiles(t)
	w.mustRewrite(t, inputs)
	if rapid.IntRange(0, 5).Draw(t, "told") > 0 {
		w.fold.Replace(inputs, slices.DeleteFunc(slices.Clone(w.files), func(f model.File) bool { return f.Index != w.index }))
	}
	if rapid.IntRange(0, 3).Draw(t, "collected") == 0 {
		delete(w.objects, inputs[0].Key)
	}
}

func (w *folding) finish(t *rapid.T) {
	task := w.task
	task.Inputs = w.filesOf("raw", task.Span)
	var sink model.Outputs
	if err := w.fold.Finish(context.Background(), w.flaky(t), task, &sink); errors.Is(err, errFlaky) {
		return
	} else if err != nil {
		t.Fatal(err)
	}
	w.land("r", append(sink.All(), model.Output{})[0], w.filesOf("r", model.AllTime()))
	for _, field := range fieldNames {
		w.compareField(t, "r", field, nil, []string{"a", "b"}, task.Span, 8)
	}
}

// gateways is a table in which each of 20 gateways has sent a file for each of 10 seconds.
func gateways(t *testing.T) *fakeNode {
	n := newFakeNode()
	for second := range 10 {
		for gateway := range 20 {
			w := parsed(t, post(gateway, second, 1))
			n.ingest.queue.flush([]write{w})
		}
	}
	return n
}

func post(gateway, second, value int) (text string) {
	for i := range 20 {
		text += fmt.Sprintf("m,turbine=t%d-%d kw=%d %d\n", gateway, i%2, value, second*100+gateway+i*4)
	}
	return text
}

var wholeTask = model.RollupTask{Window: time.Minute, Span: model.AllTime()}

func finishUnseen(t *testing.T, n *fakeNode, fold model.Fold) {
	task := wholeTask
	task.Inputs = n.files
	if err := fold.Finish(t.Context(), n, task, new(model.Outputs)); err != nil {
		t.Fatal(err)
	}
}

func TestARepairWithLittleMemoryCountsEachPointOnce(t *testing.T) {
	for _, series := range []int{1, 5} {
		n := newFakeNode()
		for value := range 3 {
			for start := 0; start < 100; start += 10 + 20*value { // Each file ends where the next begins.
				var text string
				for i := range series * (11 + 20*value) {
					text += fmt.Sprintf("m,s=%d f=%d %d\n", i%series, value, min(start+i/series, 100))
				}
				n.ingest.queue.flush([]write{parsed(t, text)})
			}
		}
		for _, memory := range []int64{300, 3000, 10_000} {
			n.queries.small, n.queries.large = memory, memory
			if row := n.total(t, "m", "f"); row.Count != uint64(101*series) || row.Min != 2 {
				t.Errorf("%d series in %d bytes: %v", series, memory, row)
			}
		}
	}
}

func TestAFoldReadsOnlyWhatItMust(t *testing.T) {
	for name, c := range map[string]struct {
		happen     func(*fakeNode, model.Fold)
		count, sum float64
		reads      int64
	}{
		"nothing":      {func(*fakeNode, model.Fold) {}, 4000, 4000, 0},
		"a retry":      {func(n *fakeNode, _ model.Fold) { n.mustWrite(t, post(7, 3, 1)) }, 4000, 4000, 3},
		"a late point": {func(n *fakeNode, _ model.Fold) { n.mustWrite(t, "m,turbine=t7-0 kw=5 308") }, 4001, 4005, 3},
		"a correction": {func(n *fakeNode, _ model.Fold) { n.mustWrite(t, post(7, 3, 2)) }, 4000, 4020, 3 + 11},
		"an erasure": {func(n *fakeNode, _ model.Fold) {
			for i := range n.files {
				n.files[i].PendingDeletes = []model.Delete{turbine(500, "t7-0")}
			}
		}, 3900, 3900, 10},
		"a point that is erased and sent again": {func(n *fakeNode, fold model.Fold) {
			for i := range n.files {
				n.files[i].PendingDeletes = []model.Delete{turbine(500, "t7-0")}
			}
			finishUnseen(t, n, fold)
			n.mustWrite(t, "m,turbine=t7-0 kw=1 307")
		}, 3901, 3901, 1 + 11},
		"an erasure that is taken back": {func(n *fakeNode, fold model.Fold) {
			n.files[7].PendingDeletes = []model.Delete{turbine(500, "t7-0")}
			finishUnseen(t, n, fold)
			n.files[7].PendingDeletes = nil
		}, 4000, 4000, 200},
		"the loss of a merge's second output": {func(n *fakeNode, fold model.Fold) {
			inputs := n.filesOf("m", model.Span{Max: 99})
			n.mustRewrite(t, inputs[:10])
			n.mustRewrite(t, inputs[10:])
			fold.Replace(inputs, n.files[180:])
			n.files = n.files[:181]
		}, 3800, 3800, 181},
		"a merge": {func(n *fakeNode, fold model.Fold) {
			inputs := n.filesOf("m", model.Span{Max: 400})
			n.mustRewrite(t, inputs)
			fold.Replace(inputs, n.files[len(n.files)-1:])
		}, 4000, 4000, 0},
	} {
		n, task := gateways(t), wholeTask
		var reads atomic.Int64
		counted := counting(n, &reads)
		fold := n.executor.BeginFold(task)
		if err := fold.Add(t.Context(), counted, n.files...); err != nil || reads.Swap(0) != 200 {
			t.Fatal(err)
		}
		c.happen(n, fold)
		task.Inputs = n.filesOf("m", model.AllTime())
		for range 2 { // The second time reads nothing.
			var sink model.Outputs
			if err := fold.Finish(t.Context(), counted, task, &sink); err != nil {
				t.Fatal(err)
			}
			n.land("r", sink.All()[0], n.filesOf("r", model.AllTime()))
			if row := n.total(t, "r", "kw"); float64(row.Count) != c.count || row.Sum != c.sum || reads.Load() != c.reads {
				t.Errorf("after %s: %v, in %d reads", name, row, reads.Load())
			}
		}
	}
}

func TestWaitingForTheBucketHoldsNoCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 100 * time.Millisecond
		n := gateways(t)
		slow := objectsFunc(func(ctx context.Context, key string, offset, length int64) ([]byte, error) {
			time.Sleep(roundTrip)
			return n.GetRange(ctx, key, offset, length)
		})
		n.queries = newQueries(n, slow)
		n.queries.cores, n.executor.summing = make(cores, 1), make(cores, 1)
		began := time.Now()
		var all sync.WaitGroup
		for range 100 {
			all.Go(func() {
				if rows, err := n.query(&api.QueryRequest{Table: "m", Field: "kw", MaxTime: api.TimeOf(0)}); err != nil || len(rows) != 1 {
					t.Error(rows, err)
				}
			})
		}
		_, err := n.executor.Rollup(t.Context(), slow, model.RollupTask{Window: time.Minute, Span: model.AllTime(), Inputs: n.files})
		if all.Wait(); err != nil || time.Since(began) != roundTrip {
			t.Errorf("100 queries and a rollup of 200 files took %v: %v", time.Since(began), err)
		}
	})
}
