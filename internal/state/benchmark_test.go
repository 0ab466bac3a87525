package state_test

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

var catalogFiles = flag.Int("files", 1_000_000, "the size of the catalog in BenchmarkCatalog")

// BenchmarkCatalog shares one large catalog between its parts, some of which add to it.
func BenchmarkCatalog(b *testing.B) {
	before := liveHeap()
	l := statetest.New(b)
	l.Fill(*catalogFiles)
	b.Logf("%d files take %.1f bytes each", *catalogFiles, float64(liveHeap()-before)/float64(*catalogFiles))

	b.Run("ListHour", func(b *testing.B) { benchmarkList(b, l) })
	b.Run("Load", func(b *testing.B) { benchmarkLoad(b, l) })
	b.Run("ApplyOneFile", func(b *testing.B) { benchmarkApply(b, l) })
	b.Run("Swap20000", func(b *testing.B) { benchmarkSwap(b, l) })
	b.Run("Add20000", func(b *testing.B) {
		measure(b, func() func() {
			data := l.Encode(model.Change{Add: l.Traffic(model.MaxChangeFiles)})
			return func() { mustSave(b, l.Apply(data)) }
		})
	})
	b.Run("SaveAfter10000", func(b *testing.B) { benchmarkSave(b, l) })
}

func liveHeap() uint64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

// measure times only the functions that prepare returns, and reports their distribution.
func measure(b *testing.B, prepare func() func()) {
	times := make([]time.Duration, b.N)
	b.ResetTimer()
	for i := range times {
		b.StopTimer()
		step := prepare()
		b.StartTimer()
		start := time.Now()
		step()
		times[i] = time.Since(start)
	}
	slices.Sort(times)
	b.ReportMetric(times[b.N/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(times[b.N*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(times[b.N-1].Seconds()*1e3, "max-ms")
}

// benchmarkApply takes a view after every 64 changes, as a busy replica does.
func benchmarkApply(b *testing.B, l *statetest.Log) {
	commands := make([][]byte, b.N)
	for i := range commands {
		commands[i] = l.Encode(model.Change{Add: l.Traffic(1)})
	}
	b.ReportAllocs()
	b.ResetTimer()
	for i, data := range commands {
		if mustSave(b, l.Apply(data)); i%64 == 0 {
			l.State.View()
		}
	}
}

// benchmarkSwap replaces 20,000 files of the largest table by 20, and puts as many back untimed.
func benchmarkSwap(b *testing.B, l *statetest.Log) {
	measure(b, func() func() {
		var inputs, again []model.File
		for f := range l.State.View().Files(model.Selection{Table: "table-000", Span: model.AllTime()}) {
			if inputs, again = append(inputs, f), append(again, l.File(f.Table, f.Shard, f.Span)); len(inputs) == model.MaxChangeFiles {
				break
			}
		}
		l.Commit(again, nil)
		l.State.View()
		data := l.Encode(model.Change{Add: l.Traffic(20), Remove: inputs})
		return func() { mustSave(b, l.Apply(data)) }
	})
}

func benchmarkList(b *testing.B, l *statetest.Log) {
	view := l.State.View()
	var files uint64
	for range view.Files(model.Selection{Table: "table-000", Span: model.AllTime()}) {
		files++
	}
	hours := max(1, files/(16*60))
	listed := 0
	measure(b, func() func() {
		start := statetest.TrafficStart + int64(rand.Uint64N(hours))*int64(time.Hour)
		hour := model.Selection{Table: "table-000", Span: model.Span{Min: start, Max: start + int64(time.Hour) - 1}}
		return func() {
			listed += len(slices.Collect(view.Files(hour)))
		}
	})
	b.ReportMetric(float64(listed)/float64(b.N), "files/op")
}

func benchmarkLoad(b *testing.B, l *statetest.Log) {
	dir := snapshot.Dir{FS: disk.OS{}, Path: b.TempDir()}
	if err := dir.Save(l.State.View()); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if _, err := dir.Load(); err != nil {
			b.Fatal(err)
		}
	}
}

// benchmarkSave reports what an incremental snapshot writes after 10,000 one-file changes.
func benchmarkSave(b *testing.B, l *statetest.Log) {
	base, _ := snapshot.Plan(l.State.View(), nil)
	written := 0
	measure(b, func() func() {
		for _, f := range l.Traffic(10_000) {
			l.Commit([]model.File{f}, nil)
		}
		return func() {
			var packs []*snapshot.Pack
			base, packs = snapshot.Plan(l.State.View(), base)
			manifest, _ := base.Encode()
			written += len(manifest)
			for _, pack := range packs {
				written += len(pack.Bytes())
			}
		}
	})
	b.ReportMetric(float64(written)/1e6/float64(b.N), "MB/op")
}

// BenchmarkForget lets the ids of a million one-file changes pass the horizon at once.
func BenchmarkForget(b *testing.B) {
	var slowest time.Duration
	var idBytes uint64
	const changes = 1_000_000
	for range b.N {
		l := statetest.New(b)
		for range changes {
			l.Commit(l.Traffic(1), nil)
		}
		before := liveHeap()
		for l.State.View().RememberedIDs() > 0 {
			start := time.Now()
			l.Pass(time.Hour)
			slowest = max(slowest, time.Since(start))
		}
		idBytes = before - liveHeap()
		runtime.KeepAlive(l)
	}
	b.ReportMetric(slowest.Seconds()*1e3, "slowest-tick-ms")
	b.ReportMetric(float64(idBytes)/changes, "id-bytes/change")
}
