package executor

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/model"
)

var (
	feedSeconds = flag.Int("feed-seconds", 10, "how much of the full feed BenchmarkRollup sums, up to 59")
	feedFolder  = flag.String("feed-folder", "", "where BenchmarkRollup keeps its files from run to run")
)

// BenchmarkRollup sums a window of the customer's feeds from memory, on all cores, and so does DuckDB
// if it is installed. Its ns/point are of the clock, and cpu-ns/point of all cores.
func BenchmarkRollup(b *testing.B) {
	for _, shape := range turbines.Shapes() {
		feed := turbines.Feed{Shape: shape, Table: "m", Gateways: turbines.FullGateways, Start: 1.8e18}
		points := float64(*feedSeconds * feed.Gateways * turbines.PointsPerPost)
		for _, layout := range []string{"flushed", "compacted"} {
			b.Run(shape.Name+"/"+layout+"/keelson", func(b *testing.B) {
				n, _ := storedFeed(b, feed, layout)
				n.AtLevel = host.SquaresLevel
				task := model.RollupTask{Table: "m", Window: time.Minute, Span: model.AllTime(), Inputs: n.Files, Budget: model.Budget{Files: 8}}
				defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2 * runtime.GOMAXPROCS(0))) // An executor takes half.
				e := New(n)
				runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) / 2)
				var sink *model.Outputs
				enginetest.TimePerPoint(b, points, syscall.RUSAGE_SELF, func() error {
					sink = new(model.Outputs)
					return e.StreamRollup(b.Context(), n, task, sink)
				})
				for _, output := range sink.All() {
					n.Land("r", output, nil)
				}
				if count := n.Total(b, "r", shape.Fields[0]).Count; float64(count) != points/float64(len(shape.Fields)) {
					b.Errorf("%d points", count)
				}
			})
			b.Run(shape.Name+"/"+layout+"/duckdb", func(b *testing.B) {
				if _, err := exec.LookPath("duckdb"); err != nil {
					b.Skip(err)
				}
				_, folder := storedFeed(b, feed, layout)
				query := "select columns('^(sensor|site|turbine)$'), epoch_ns(time) // 60000000000 as minute"
				for _, field := range shape.Fields {
					query += fmt.Sprintf(`, count(%[1]q), sum(%[1]q), min(%[1]q), max(%[1]q)`, field)
				}
				query = fmt.Sprintf("set threads = %d; copy (%s from '%s/*.parquet' group by all) to '%s/out.parquet'", runtime.GOMAXPROCS(0), query, folder, b.TempDir())
				enginetest.TimePerPoint(b, points, syscall.RUSAGE_CHILDREN, func() error { return exec.Command("duckdb", "-c", query).Run() })
			})
		}
	}
}

// BenchmarkQuery sums one field of all turbines over ten seconds, with and without pending erasures.
func BenchmarkQuery(b *testing.B) {
	eachFeed(b, turbines.FullGateways/10, func(b *testing.B, feed turbines.Feed) {
		n := flushedNode(b, feed, 10, postsPerFlush)
		for _, deletes := range []int{0, 300} {
			var pending []model.Delete
			for i := range deletes {
				pending = append(pending, turbine(uint64(i), turbines.Turbine(i*46)))
			}
			for i := range n.Files {
				n.Files[i].PendingDeletes = pending
			}
			b.Run(fmt.Sprint(deletes, " deletes"), func(b *testing.B) {
				enginetest.TimePerPoint(b, float64(10*feed.Gateways*turbines.PointsPerPost/len(feed.Fields)), syscall.RUSAGE_SELF, func() error {
					n.Total(b, "m", feed.Fields[0])
					return nil
				})
			})
		}
	})
}

// storedFeed returns a node that has the feed's files, which are also in the folder.
func storedFeed(b *testing.B, feed turbines.Feed, layout string) (n *fakeNode, folder string) {
	if *feedFolder == "" {
		*feedFolder = b.TempDir()
		defer func() { *feedFolder = "" }()
	}
	n, folder = newFakeNode(), filepath.Join(*feedFolder, fmt.Sprint(feed.Name, *feedSeconds, layout))
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	path := func(file model.File) string { return filepath.Join(folder, filepath.Base(file.Key)) }
	if listing, err := os.ReadFile(filepath.Join(folder, "files.json")); err == nil {
		must(json.Unmarshal(listing, &n.Files))
		for _, file := range n.Files {
			n.Objects[file.Key], err = os.ReadFile(path(file))
			must(err)
		}
		return n, folder
	}
	if layout == "flushed" {
		n = flushedNode(b, feed, *feedSeconds, postsPerFlush)
	} else {
		n, _ = storedFeed(b, feed, "flushed")
		must(compactFeed(b, n))
	}
	must(os.MkdirAll(folder, 0o700))
	for _, file := range n.Files {
		must(os.WriteFile(path(file), n.Objects[file.Key], 0o600))
	}
	var listing bytes.Buffer
	must(json.NewEncoder(&listing).Encode(n.Files))
	must(os.WriteFile(filepath.Join(folder, "files.json"), listing.Bytes(), 0o600))
	return n, folder
}

// compactFeed merges the files of each ten seconds into their stripes.
func compactFeed(b *testing.B, n *fakeNode) error {
	var merges errgroup.Group
	for inputs := range slices.Chunk(n.FilesOf("m", model.AllTime()), 10*turbines.FullGateways/postsPerFlush) {
		merges.Go(func() error {
			var sink model.Outputs
			_, err := New(n).StreamRewrite(b.Context(), n, model.RewriteTask{Inputs: inputs, StripeTag: turbines.TurbineTag, Budget: model.Budget{Files: model.StripeCount}}, &sink)
			for _, output := range sink.All() {
				n.Land("m", output, inputs)
			}
			return err
		})
	}
	return merges.Wait()
}
