package executor

import (
	"context"
	"flag"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

var foldGateways = flag.Int("fold-gateways", turbines.FullGateways, "how many gateways feed the benchmarks of folds; 500 make 7 million series of C")

// BenchmarkFold takes a chain of two rollups through three windows, as a leader does, with the bucket in memory. For
// each stage of the last window it reports the milliseconds of the clock and of all cores. A profile has the stages as labels.
func BenchmarkFold(b *testing.B) {
	const windows, width = 3, 2 * time.Second
	for _, shape := range turbines.Shapes() {
		b.Run(shape.Name, func(b *testing.B) {
			feed := turbines.Feed{Shape: shape, Table: "m", Gateways: *foldGateways, Start: 1.8e18, Smooth: true}
			n := flushedNode(b, feed, windows*int(width.Seconds()), postsPerFlush*feed.Gateways/turbines.FullGateways)
			n.AtLevel = host.SquaresLevel
			for b.Loop() {
				wide := beginTimedFold(b, n, "narrow", "wide", feed.Start, windows*width)
				for i := range time.Duration(windows) {
					start := feed.Start + int64(i*width)
					narrow := beginTimedFold(b, n, "m", "narrow", start, width)
					narrow.add("open", model.Span{Min: start, Max: start + int64(time.Second) - 1})
					narrow.add("add", narrow.task.Span)
					narrow.finish("finish")
					wide.add("add2", narrow.task.Span)
					narrow.fold.Close()
				}
				wide.finish("finish2")
				wide.fold.Close()
				if count, want := n.Total(b, "wide", shape.Fields[0]).Count, n.Total(b, "narrow", shape.Fields[0]).Count; count != want {
					b.Errorf("%d points of %d", count, want)
				}
				n.Files = n.FilesOf("m", model.AllTime())
			}
		})
	}
}

type timedFold struct {
	*testing.B
	node *fakeNode
	task model.RollupTask
	fold model.StripedFold
}

func beginTimedFold(b *testing.B, n *fakeNode, table, into string, start int64, width time.Duration) timedFold {
	task := model.RollupTask{
		Table: table, Into: into, Window: width, Span: model.Span{Min: start, Max: start + int64(width) - 1},
		StripeTag: turbines.TurbineTag, Budget: model.Budget{Memory: 8 << 30, Files: 16},
	}
	return timedFold{b, n, task, n.Executor.BeginFold(task).(model.StripedFold)}
}

func (f timedFold) time(stage string, do func(context.Context) error) {
	began, used := time.Now(), machine.CPUTime()
	pprof.Do(f.Context(), pprof.Labels("stage", stage), func(ctx context.Context) {
		if err := do(ctx); err != nil {
			f.Fatal(err)
		}
	})
	f.ReportMetric(time.Since(began).Seconds()*1000, stage+"-ms")
	f.ReportMetric((machine.CPUTime()-used).Seconds()*1000, stage+"-cpu-ms")
}

func (f timedFold) add(stage string, span model.Span) {
	f.time(stage, func(ctx context.Context) error { return f.fold.Add(ctx, f.node, f.node.FilesOf(f.task.Table, span)...) })
}

func (f timedFold) finish(stage string) {
	var stored int
	f.time(stage, func(context.Context) error {
		stored = f.land()
		return nil
	})
	f.ReportMetric(float64(stored)/1e6, stage+"-stored-MB")
	f.ReportMetric(float64(f.fold.Size())/1e6, stage+"-held-MB")
}

// land makes the window, and returns its size.
func (f timedFold) land() (stored int) {
	var sink model.Outputs
	task := f.task
	task.Inputs = f.node.FilesOf(task.Table, task.Span)
	if err := f.fold.Finish(f.Context(), f.node, task, &sink); err != nil {
		f.Fatal(err)
	}
	for _, output := range sink.All() {
		f.node.Land(task.Into, output, nil)
		stored += len(output.Body)
	}
	return stored
}
