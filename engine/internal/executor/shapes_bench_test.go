package executor

import (
	"context"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// BenchmarkShapes folds a window of each shape, ten flushes at a time, and then the tier above it. An earlier fold has numbered
// the series. It reports processor time and live memory, and a profile has the stages as labels.
func BenchmarkShapes(b *testing.B) {
	for _, shape := range shapes {
		b.Run(shape, func(b *testing.B) {
			n, count := shapedNode(b, shape, *foldGateways, *shapeSeconds)
			n.Executor.stripedBytes, n.Rules.StripeTag = 1, turbines.TurbineTag
			raw := slices.Clone(n.Files)
			stage := func(name string, do func()) (ns, bytes float64) {
				held, used := liveBytes(), machine.CPUTime()
				pprof.Do(b.Context(), pprof.Labels("stage", name), func(context.Context) { do() })
				return float64(machine.CPUTime() - used), liveBytes() - held
			}
			add := func(f timedFold, files []model.File) func() {
				return func() {
					for some := range slices.Chunk(files, 10) {
						if err := f.fold.Add(b.Context(), n, some...); err != nil {
							b.Fatal(err)
						}
					}
				}
			}
			first := beginTimedFold(b, n, "m", "narrow", shapeStart, time.Minute)
			wide := beginTimedFold(b, n, "narrow", "wide", shapeStart, time.Hour)
			cold, firstBytes := stage("cold", add(first, raw))
			next := beginTimedFold(b, n, "m", "narrow", shapeStart, time.Minute)
			warm, nextBytes := stage("warm", add(next, raw))
			made, _ := stage("finish", func() { next.land() })
			minute := n.FilesOf("narrow", model.AllTime())
			added, wideBytes := stage("tier", add(wide, minute))
			var rows float64
			for _, file := range minute {
				rows += float64(file.Rows)
			}
			for unit, figure := range map[string]float64{
				"ns/op": 0, "cold-ns/point": cold / count, "ns/point": warm / count, "finish-ns/series": made / rows, "tier-ns/series": added / rows,
				"first-B/series": firstBytes / rows, "next-B/series": nextBytes / rows, "tier-B/series": wideBytes / rows,
			} {
				b.ReportMetric(figure, unit)
			}
			for _, f := range []timedFold{first, next, wide} {
				f.fold.Close()
			}
		})
	}
}

func liveBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}
