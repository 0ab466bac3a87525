package executor

import (
	"context"
	"flag"
	"runtime/pprof"
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

var (
	mergeGateways = flag.Int("merge-gateways", 14, "how many gateways BenchmarkMerges is fed by")
	firstSeconds  = flag.Int("first-seconds", 60, "how many seconds of flushes BenchmarkMerges merges at once")
	firstFiles    = flag.Int("first-files", model.StripeCount, "into how many files; with 1, two gateways stand for a stripe of the full feed")
)

// BenchmarkMerges splits each shape into its stripes, and then merges each stripe. It reports the processor's ns a point for
// each merge and its check, and the bytes a point after it.
func BenchmarkMerges(b *testing.B) {
	for _, shape := range shapes {
		b.Run(shape, func(b *testing.B) {
			n, count := shapedNode(b, shape, *mergeGateways, *shapeSeconds)
			first, second := mergeStage{b: b, n: n, name: "first"}, mergeStage{b: b, n: n, name: "second"}
			for _, flushes := range bySeconds(n.Files, int64(*firstSeconds)) {
				first.merge(flushes, *firstFiles)
			}
			for place := range *firstFiles {
				isOther := func(f model.File) bool { return allStripes.share(firstOf(f.Striping.Stripes), *firstFiles) != place }
				if own := slices.DeleteFunc(slices.Clone(first.outputs), isOther); len(own) > 0 {
					second.merge(own, 1)
				}
			}
			first.report(count)
			second.report(count)
			b.ReportMetric(0, "ns/op")
		})
	}
}

// bySeconds groups files by the span of so many seconds in which they begin.
func bySeconds(files []model.File, seconds int64) (groups [][]model.File) {
	for _, file := range files {
		group := int(max(file.Span.Min-shapeStart, 0) / (seconds * 1e9))
		for len(groups) <= group {
			groups = append(groups, nil)
		}
		groups[group] = append(groups[group], file)
	}
	return slices.DeleteFunc(groups, func(group []model.File) bool { return len(group) == 0 })
}

// mergeStage adds up some merges.
type mergeStage struct {
	b                 *testing.B
	n                 *fakeNode
	name              string
	merging, checking float64
	outputs           []model.File
}

func (s *mergeStage) merge(inputs []model.File, files int) {
	var sink model.Outputs
	s.merging += s.time("merge", func(ctx context.Context) error {
		task := model.RewriteTask{Inputs: inputs, StripeTag: turbines.TurbineTag, Budget: model.Budget{Files: files}}
		account, err := s.n.Executor.StreamRewrite(ctx, s.n, task, &sink)
		if err != nil {
			return err
		}
		return account.Check(inputs, sink.All())
	})
	before := len(s.outputs)
	for _, output := range sink.All() {
		file := s.n.Stored("m", output)[0]
		file.Striping = model.Striping{Tag: turbines.TurbineTag, Stripes: output.Stripes}
		s.outputs = append(s.outputs, file)
	}
	s.checking += s.time("check", func(ctx context.Context) error { return s.n.Executor.Compare(ctx, s.n, inputs, s.outputs[before:]) })
}

// time labels the work for a profile too.
func (s *mergeStage) time(step string, work func(context.Context) error) float64 {
	began := machine.CPUTime()
	pprof.Do(s.b.Context(), pprof.Labels("stage", s.name+"-"+step), func(ctx context.Context) {
		if err := work(ctx); err != nil {
			s.b.Fatal(err)
		}
	})
	return float64(machine.CPUTime() - began)
}

func (s *mergeStage) report(points float64) {
	s.b.ReportMetric(s.merging/points, s.name+"-merge-ns")
	s.b.ReportMetric(s.checking/points, s.name+"-check-ns")
	s.b.ReportMetric(float64(bytesOf(s.outputs))/points, s.name+"-B")
}
