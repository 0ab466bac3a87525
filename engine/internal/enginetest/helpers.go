package enginetest

import (
	"context"
	"embed"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

//go:embed released
var releasedData embed.FS

// Released returns a file that an earlier release wrote.
func Released(t *testing.T, name string) []byte {
	body, err := releasedData.ReadFile("released/" + name + ".parquet")
	if err != nil {
		t.Fatal(err)
	}
	return body
}

// ObjectsFunc is a bucket that a test has wrapped.
type ObjectsFunc func(ctx context.Context, key string, offset, length int64) ([]byte, error)

// GetRange implements model.Objects.
func (f ObjectsFunc) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	return f(ctx, key, offset, length)
}

// Counting counts the reads of a bucket.
func Counting(objects model.Objects, reads *atomic.Int64) model.Objects {
	return ObjectsFunc(func(ctx context.Context, key string, offset, length int64) ([]byte, error) {
		reads.Add(1)
		return objects.GetRange(ctx, key, offset, length)
	})
}

// LoadGateways fills a table in which each of 20 gateways has sent a file for each of 10 seconds.
func (n *Node[I, Q, E]) LoadGateways(t *testing.T) {
	for second := range 10 {
		for gateway := range 20 {
			n.MustLoad(t, GatewayPost(gateway, second, 1))
		}
	}
}

// GatewayPost is what a gateway sends in a second.
func GatewayPost(gateway, second, value int) (text string) {
	for i := range 20 {
		text += fmt.Sprintf("m,turbine=t%d-%d kw=%d %d\n", gateway, i%2, value, second*100+gateway+i*4)
	}
	return text
}

// Delayed makes each read take so long.
func Delayed(objects model.Objects, roundTrip time.Duration) model.Objects {
	return ObjectsFunc(func(ctx context.Context, key string, offset, length int64) ([]byte, error) {
		time.Sleep(roundTrip)
		return objects.GetRange(ctx, key, offset, length)
	})
}

// EachGroup visits the row groups of a table's files, as they decode.
func (n *Node[I, Q, E]) EachGroup(t Failer, table string, visit func(*points.Vectors)) {
	t.Helper()
	for _, listed := range n.FilesOf(table, model.AllTime()) {
		file, err := reading.Open(context.Background(), n, &listed)
		for group := 0; err == nil && group < len(file.Spans()); group++ {
			var rows points.Vectors
			if err = file.Group(group, parquetfile.Projection{}).Read(context.Background(), &rows); err == nil {
				visit(&rows)
			}
		}
		if err != nil {
			t.Fatalf("%v", err)
		}
	}
}

// Hourly is a rollup by the hour of all of a table.
func Hourly(table, into string, memory int64) model.RollupTask {
	return model.RollupTask{Table: table, Into: into, Window: time.Hour, Span: model.AllTime(), Budget: model.Budget{Memory: memory}}
}

// WriteSeconds writes one point for each second.
func (n *Node[I, Q, E]) WriteSeconds(t *testing.T, seconds int) {
	var lines strings.Builder
	for second := range seconds {
		fmt.Fprintf(&lines, "wind,turbine=t1 kw=1 %d\n", second*1e9)
	}
	n.MustWrite(t, lines.String())
}

// WriteFlags gives each device 200 booleans, which take next to nothing until they are decoded. The table "few" gets one point.
func (n *Node[I, Q, E]) WriteFlags(t *testing.T, devices int) {
	var lines strings.Builder
	fields, _, _ := strings.Cut(Names(0, "f"), ",n0_200=")
	for device := range devices {
		fmt.Fprintf(&lines, "flags,device=%d %s 5\n", device, fields)
	}
	n.MustWrite(t, lines.String()+"few f=1 1")
}

// WriteTimes writes one file, with a point of each series at each time that is wanted.
func (n *Node[I, Q, E]) WriteTimes(t *testing.T, series, times int, wanted func(at int) bool) {
	var text []byte
	for at := range times {
		for s := 0; s < series && wanted(at); s++ {
			text = fmt.Appendf(text, "m,s=%d f=1 %d\n", s, at)
		}
	}
	n.MustWrite(t, string(text))
}

// WriteSeries writes one file for each series, all over the same times.
func (n *Node[I, Q, E]) WriteSeries(t *testing.T, series, times int) {
	for s := range series {
		var text []byte
		for at := range times {
			noise := float64(at*series+s) * 1.1
			text = fmt.Appendf(text, "m,s=%d f=1,g=%g,h=%g,i=%g %d\n", s, noise, -noise, 1/(1+noise), at)
		}
		n.MustWrite(t, string(text))
	}
}

// TimePerPoint times the work, by the clock and in the CPU time of who.
func TimePerPoint(b *testing.B, points float64, who int, work func() error) {
	spent := func() float64 {
		var usage syscall.Rusage
		if err := syscall.Getrusage(who, &usage); err != nil {
			b.Fatal(err)
		}
		return float64(usage.Utime.Nano() + usage.Stime.Nano())
	}
	runtime.GC()
	before := spent()
	for b.Loop() {
		if err := work(); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/points, "ns/point")
	b.ReportMetric((spent()-before)/float64(b.N)/points, "cpu-ns/point")
}

// LongSeries are made of 40 values of 1 KB. They take next to nothing in dictionaries, and 16 MB spelled out.
const LongSeries = 20 * 20 * 20

// WriteLongSeries writes a point of each of the LongSeries.
func (n *Node[I, Q, E]) WriteLongSeries(t *testing.T, at func(series int) int) {
	var lines strings.Builder
	for i := range LongSeries {
		fmt.Fprintf(&lines, "m,a=%01000d,b=%01000d,c=%d f=1 %d\n", i%20, i/20%20, i/400, at(i))
	}
	n.MustWrite(t, lines.String())
}

// Names returns 900 tags or fields that no other write has.
func Names(write int, value string) string {
	pairs := make([]string, 900)
	for i := range pairs {
		pairs[i] = fmt.Sprintf("n%d_%d=%s", write, i, value)
	}
	return strings.Join(pairs, ",")
}
