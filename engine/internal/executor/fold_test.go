package executor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// folding is a twin with folds that are open throughout, and are told about some of what happens.
type folding struct {
	twin
	folds map[model.Span]model.Fold
	// The task and the fold are those whose turn it is.
	task model.RollupTask
	fold model.Fold
	// earlier holds files as they were once listed.
	earlier []model.File
}

func TestAFoldAgreesWithAMapOfPointsWhateverItIsGiven(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := &folding{twin: twin{newFakeNode(), map[point]float64{}}, folds: map[model.Span]model.Fold{}}
		w.Rules.Window = rapid.SampledFrom([]time.Duration{0, 4}).Draw(t, "window")
		w.Executor.pileBytes = rapid.SampledFrom([]int64{200, mostPileBytes}).Draw(t, "row groups")
		w.task = model.RollupTask{Table: "raw", Into: "r", Window: 8}
		w.task.Budget.Memory = rapid.SampledFrom([]int64{0, 0, 0, 16_000}).Draw(t, "memory")
		w.task.StripeTag = rapid.SampledFrom([]string{"", "a", "a", "b"}).Draw(t, "stripe tag")
		w.Rules.StripeTag = rapid.SampledFrom([]string{"", "a", "a"}).Draw(t, "stripe tag of files")
		w.Executor.stripedBytes = rapid.SampledFrom([]int64{1, 1, 8000, stripedBytes}).Draw(t, "striped from")
		w.Grains["r"] = w.task.Window
		w.turn(t)
		t.Repeat(map[string]func(*rapid.T){
			"write": w.write, "write more": w.write, "delete": w.delete, "erase": w.erase, "expire": w.expire,
			"add": w.add, "add all": w.addAll, "merge": w.merge, "finish": w.finish, "finish again": w.finish,
			"update": w.update, "turn": w.turn, "limit": w.limit, "split": w.split, "draft": w.draft,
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
	return enginetest.ObjectsFunc(func(ctx context.Context, key string, offset, length int64) ([]byte, error) {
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
	_ = w.fold.Add(context.Background(), w.flaky(t), w.FilesOf("raw", model.AllTime())...)
}

func (w *folding) update(t *rapid.T) {
	_ = w.fold.(model.StripedFold).Update(context.Background(), w.flaky(t), w.FilesOf("raw", w.task.Span))
}

// draft may leave a part of the outputs, and of sums that lack files or deletes.
func (w *folding) draft(t *rapid.T) {
	_, _ = w.fold.(model.DraftingFold).Draft(context.Background(), rapid.IntRange(0, 2).Draw(t, "files"))
}

// turn changes to the fold of another span, with which this one may share its series.
func (w *folding) turn(t *rapid.T) {
	w.task.Span = rapid.SampledFrom([]model.Span{{Min: -8, Max: 7}, {Min: -8, Max: -1}, {Min: 0, Max: 7}}).Draw(t, "span")
	if w.folds[w.task.Span] == nil {
		w.folds[w.task.Span] = w.Executor.BeginFold(w.task)
	}
	w.fold = w.folds[w.task.Span]
}

func (w *folding) limit(t *rapid.T) {
	_ = w.fold.(model.StripedFold).Limit(context.Background(), rapid.SampledFrom([]int64{0, 12_000, 24_000, 1 << 30, 1 << 30}).Draw(t, "limit"))
}

// split merges files into one for each stripe.
func (w *folding) split(t *rapid.T) {
	inputs := w.someFiles(t)
	var sink model.Outputs
	task := model.RewriteTask{Inputs: inputs, StripeTag: w.Rules.StripeTag, Budget: model.Budget{Files: model.StripeCount}}
	if task.StripeTag == "" {
		t.Skip()
	}
	if _, err := w.Executor.StreamRewrite(context.Background(), w, task, &sink); err != nil || len(sink.All()) == 0 {
		t.Skip(err)
	}
	before := w.Index
	for _, output := range sink.All() {
		w.Land("raw", output, inputs)
		w.Files[len(w.Files)-1].Striping = model.Striping{Tag: task.StripeTag, Stripes: output.Stripes}
	}
	if rapid.IntRange(0, 3).Draw(t, "told") > 0 {
		w.fold.Replace(inputs, slices.DeleteFunc(slices.Clone(w.Files), func(f model.File) bool { return f.Index <= before }))
	}
}

func (w *folding) merge(t *rapid.T) {
	inputs := w.someFiles(t)
	w.MustRewrite(t, inputs)
	if rapid.IntRange(0, 5).Draw(t, "told") > 0 {
		w.fold.Replace(inputs, slices.DeleteFunc(slices.Clone(w.Files), func(f model.File) bool { return f.Index != w.Index }))
	}
	if rapid.IntRange(0, 3).Draw(t, "collected") == 0 {
		delete(w.Objects, inputs[0].Key)
	}
}

func (w *folding) finish(t *rapid.T) {
	task := w.task
	task.Inputs = w.FilesOf("raw", task.Span)
	halves := []model.Stripes{0}
	if task.StripeTag != "" && rapid.Bool().Draw(t, "in two jobs") {
		stripe := model.StripeOf(anyTag.Draw(t, "stripe"))
		halves = []model.Stripes{stripe, ^stripe}
	}
	var sink model.Outputs
	for _, task.Stripes = range halves {
		if err := w.fold.Finish(context.Background(), w.flaky(t), task, &sink); errors.Is(err, errFlaky) {
			return
		} else if err != nil {
			t.Fatal(err)
		}
	}
	w.Land("r", model.Output{}, w.FilesOf("r", model.AllTime()))
	for _, output := range sink.All() {
		output.Stripes = 0 // The node would take them for those of its own tag.
		w.Land("r", output, nil)
	}
	for _, field := range fieldNames {
		w.compareField(t, "r", field, nil, []string{"a", "b"}, task.Span, 8)
	}
}

var wholeTask = model.RollupTask{Window: time.Minute, Span: model.AllTime()}

func finishUnseen(t *testing.T, n *fakeNode, fold model.Fold) {
	task := wholeTask
	task.Inputs = n.Files
	if err := fold.Finish(t.Context(), n, task, new(model.Outputs)); err != nil {
		t.Fatal(err)
	}
}

func TestAFoldReadsOnlyWhatItMust(t *testing.T) {
	for name, c := range map[string]struct {
		happen     func(*fakeNode, model.Fold)
		count, sum float64
		reads      int64
	}{
		"nothing":      {func(*fakeNode, model.Fold) {}, 4000, 4000, 0},
		"a retry":      {func(n *fakeNode, _ model.Fold) { n.MustWrite(t, enginetest.GatewayPost(7, 3, 1)) }, 4000, 4000, 3},
		"a late point": {func(n *fakeNode, _ model.Fold) { n.MustWrite(t, "m,turbine=t7-0 kw=5 308") }, 4001, 4005, 3},
		"a correction": {func(n *fakeNode, _ model.Fold) { n.MustWrite(t, enginetest.GatewayPost(7, 3, 2)) }, 4000, 4020, 3 + 11},
		"an erasure": {func(n *fakeNode, _ model.Fold) {
			for i := range n.Files {
				n.Files[i].PendingDeletes = []model.Delete{turbine(500, "t7-0")}
			}
		}, 3900, 3900, 10},
		"a point that is erased and sent again": {func(n *fakeNode, fold model.Fold) {
			for i := range n.Files {
				n.Files[i].PendingDeletes = []model.Delete{turbine(500, "t7-0")}
			}
			finishUnseen(t, n, fold)
			n.MustWrite(t, "m,turbine=t7-0 kw=1 307")
		}, 3901, 3901, 1 + 11},
		"an erasure that is taken back": {func(n *fakeNode, fold model.Fold) {
			n.Files[7].PendingDeletes = []model.Delete{turbine(500, "t7-0")}
			finishUnseen(t, n, fold)
			n.Files[7].PendingDeletes = nil
		}, 4000, 4000, 200},
		"the loss of a merge's second output": {func(n *fakeNode, fold model.Fold) {
			inputs := n.FilesOf("m", model.Span{Max: 99})
			n.MustRewrite(t, inputs[:10])
			n.MustRewrite(t, inputs[10:])
			fold.Replace(inputs, n.Files[180:])
			n.Files = n.Files[:181]
		}, 3800, 3800, 181},
		"a merge": {func(n *fakeNode, fold model.Fold) {
			inputs := n.FilesOf("m", model.Span{Max: 400})
			n.MustRewrite(t, inputs)
			fold.Replace(inputs, n.Files[len(n.Files)-1:])
		}, 4000, 4000, 0},
	} {
		n, task := newFakeNode(), wholeTask
		n.LoadGateways(t)
		var reads atomic.Int64
		counted := enginetest.Counting(n, &reads)
		fold := n.Executor.BeginFold(task)
		if err := fold.Add(t.Context(), counted, n.Files...); err != nil || reads.Swap(0) != 200 {
			t.Fatal(err)
		}
		c.happen(n, fold)
		task.Inputs = n.FilesOf("m", model.AllTime())
		for range 2 { // The second time reads nothing.
			var sink model.Outputs
			if err := fold.Finish(t.Context(), counted, task, &sink); err != nil {
				t.Fatal(err)
			}
			n.Land("r", sink.All()[0], n.FilesOf("r", model.AllTime()))
			if row := n.Total(t, "r", "kw"); float64(row.Count) != c.count || row.Sum != c.sum || reads.Load() != c.reads {
				t.Errorf("after %s: %v, in %d reads", name, row, reads.Load())
			}
		}
	}
}

// The delete is so large that the fold drops its sums, and a job for one stripe makes it count again.
func TestReadingsThatAreDeletedAndSentAgainOutOfOrderAreNoRetries(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const turbines, points = 270, 30
	n, task := newFakeNode(), wholeTask
	task.StripeTag, n.Rules.StripeTag = "site", "site"
	readings := func(from, to, first, step int) string {
		var lines strings.Builder
		for turbine := from; turbine < to; turbine++ {
			for at := first; at < points; at += step {
				fmt.Fprintf(&lines, "m,site=north,turbine=t%d kw=5 %d\n", turbine, at)
			}
		}
		return lines.String()
	}
	fold := n.Executor.BeginFold(task)
	post := func(lines string) {
		before := len(n.Files)
		n.MustWrite(t, lines)
		if err := fold.Add(t.Context(), n, n.Files[before:]...); err != nil {
			t.Fatal(err)
		}
	}
	finish := func() []model.Output {
		var sink model.Outputs
		task.Inputs, task.Stripes = n.FilesOf("m", model.AllTime()), model.StripeOf("north")
		if err := fold.Finish(t.Context(), n, task, &sink); err != nil {
			t.Fatal(err)
		}
		return sink.All()
	}
	for turbine := range turbines {
		post(readings(turbine, turbine+1, 0, 1) + fmt.Sprintf("m,site=south,turbine=t%d other=1 1", turbine))
	}
	for i := range n.Files {
		n.Files[i].PendingDeletes = []model.Delete{{Index: 5000, Span: model.AllTime(), Tags: map[string]string{"site": "north"}}}
	}
	n.MustWrite(t, readings(0, turbines, 0, 2))
	finish()
	post(readings(0, turbines, 1, 2))
	for _, output := range finish() {
		output.Stripes = 0
		n.Land("r", output, nil)
	}
	if row := n.Total(t, "r", "kw"); row.Count != points*turbines {
		t.Errorf("the rollup counts %d of %d points", row.Count, points*turbines)
	}
}

func TestARollupThatWaitsForTheBucketHoldsNoCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 100 * time.Millisecond
		n := newFakeNode()
		n.LoadGateways(t)
		n.LeaveCores(t, 1)
		began := time.Now()
		_, err := n.Executor.Rollup(t.Context(), enginetest.Delayed(n, roundTrip), model.RollupTask{Window: time.Minute, Span: model.AllTime(), Inputs: n.Files})
		if err != nil || time.Since(began) != roundTrip {
			t.Errorf("a rollup of 200 files took %v: %v", time.Since(began), err)
		}
	})
}

func TestARowGroupThatWaitsForItsTurnHoldsNoCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		n.LoadGateways(t)
		var read errgroup.Group
		read.Go(func() error {
			return n.Executor.summingReader(n, mostAhead).Each(t.Context(), everyRowOf(n.Files), func(g *reading.Group) error {
				defer time.Sleep(time.Second)
				return g.AwaitTurn()
			})
		})
		synctest.Wait()
		began := time.Now()
		_, err := cores.Do(t.Context(), n.Budget.Cores(model.IngestWork), func() (any, error) { return began, nil })
		if waited := time.Since(began); errors.Join(err, read.Wait()) != nil || waited > 0 {
			t.Errorf("a write waited %v for a core: %v", waited, err)
		}
	})
}

func TestAFoldPaysOnlyForSeriesThatNoOlderOneHolds(t *testing.T) {
	n := newFakeNode()
	n.Executor.stripedBytes = 1
	// The names are so long that they make up most of a fold.
	foldOf := func(window int64, fleet string) model.StripedFold {
		var lines strings.Builder
		for i := range 2000 {
			fmt.Fprintf(&lines, "m,turbine=%s%0900d kw=1 %d\n", fleet, i, window)
		}
		n.MustLoad(t, lines.String())
		fold := n.Executor.BeginFold(model.RollupTask{Table: "m", Window: 1, Span: model.Span{Min: window, Max: window}, StripeTag: "turbine"})
		if err := fold.Add(t.Context(), n, n.Files...); err != nil {
			t.Fatal(err)
		}
		return fold.(model.StripedFold)
	}
	first, last := foldOf(0, "a"), foldOf(1, "a")
	alone := first.Size()
	if last.Size() > alone/4 {
		t.Errorf("the second fold takes %d bytes, and the first %d", last.Size(), alone)
	}
	if first.Close(); last.Size() != alone {
		t.Errorf("by itself it takes %d bytes, and the first took %d", last.Size(), alone)
	}
	for window := range int64(20) {
		next := foldOf(2+window, fmt.Sprint("b", window))
		if last.Close(); next.Size() > 5*alone {
			t.Fatalf("after %d windows of new series a fold takes %d bytes, and the first took %d", window, next.Size(), alone)
		}
		last = next
	}
}
