package engine

import (
	"context"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/turbines"
)

// The benchmarks use one writer's flush of one table, at a tenth of 2 million points/s.
const (
	linesPerFlush = 1600
	flushes       = 300
)

func flushText(flush int) string {
	fleet := turbines.Fleet{Turbines: 14_000, Tables: 1}
	var text []byte
	for n := flush * linesPerFlush; n < (flush+1)*linesPerFlush; n++ {
		text = fleet.Reading(uint64(n), int64(n)*int64(50*time.Microsecond)).AppendLine(text)
	}
	return string(text)
}

func loadedNode(b *testing.B) *fakeNode {
	n := newFakeNode()
	for flush := range flushes {
		(&flusher{n, n, quarterOfCores()}).flush([]write{parsed(b, flushText(flush))})
	}
	return n
}

// perPoint runs the work, which handles the given number of lines, and reports its cost.
func perPoint(b *testing.B, lines int, work func() (bytes int, err error)) {
	b.ReportAllocs()
	points, size := float64(lines*len(turbines.Fields)), 0
	for b.Loop() {
		var err error
		if size, err = work(); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/points, "ns/point")
	b.ReportMetric(float64(size)/points, "stored-B/point")
}

func BenchmarkIngest(b *testing.B) {
	text, n := flushText(0), newFakeNode()
	perPoint(b, linesPerFlush, func() (int, error) {
		w := parsed(b, text)
		defer w.tables[turbines.Table(0)].Reset()
		objects, err := encode([]write{w}, n.Policy)
		return len(objects[0].Body), err
	})
}

func BenchmarkRewrite(b *testing.B) {
	n := loadedNode(b)
	perPoint(b, flushes*linesPerFlush, func() (int, error) {
		output, err := n.executor.Rewrite(context.Background(), n, n.files)
		return len(output.Body), err
	})
}

// BenchmarkQuery reads one field, so it handles a tenth of the points.
func BenchmarkQuery(b *testing.B) {
	n := loadedNode(b)
	perPoint(b, flushes*linesPerFlush/len(turbines.Fields), func() (int, error) {
		n.total(b, turbines.Table(0), "power")
		return 0, nil
	})
}
