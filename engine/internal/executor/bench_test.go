package executor

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/model"
)

// postsPerFlush is what each of five writers gathers in a quarter of a second.
const postsPerFlush = turbines.FullGateways / 5 / 4

func eachFeed(b *testing.B, gateways int, run func(*testing.B, turbines.Feed)) {
	for _, shape := range turbines.Shapes() {
		for _, values := range []string{"random", "smooth"} {
			feed := turbines.Feed{Shape: shape, Table: "m", Gateways: gateways, Start: 1.8e18, Smooth: values == "smooth"}
			b.Run(shape.Name+"/"+values, func(b *testing.B) { run(b, feed) })
		}
	}
}

func textsOf(feed turbines.Feed, posts []turbines.Post) (texts []string) {
	for _, post := range posts {
		texts = append(texts, string(feed.AppendPost(nil, post)))
	}
	return texts
}

// flushedNode has so many seconds of a feed, in files of so many posts.
func flushedNode(b *testing.B, feed turbines.Feed, seconds, postsPerFile int) *fakeNode {
	n := newFakeNode()
	n.AtLevel, n.Rules.StripeTag, n.Rules.Window = 5, turbines.TurbineTag, time.Hour
	var posts []turbines.Post
	for second := range seconds {
		posts = append(posts, feed.Posts(second)...)
	}
	for flush := range slices.Chunk(posts, postsPerFile) {
		n.MustLoad(b, textsOf(feed, flush)...)
	}
	return n
}

func timeRewrite(b *testing.B, n *fakeNode, posts int, task model.RewriteTask) {
	var sink *model.Outputs
	points := float64(posts * turbines.PointsPerPost)
	enginetest.TimePerPoint(b, points, syscall.RUSAGE_SELF, func() error {
		sink = new(model.Outputs)
		account, err := n.Executor.StreamRewrite(b.Context(), n, task, sink)
		if err != nil {
			return err
		}
		return account.Check(task.Inputs, sink.All())
	})
	var read, written int
	for _, file := range task.Inputs {
		read += int(file.Bytes)
	}
	for _, output := range sink.All() {
		written += len(output.Body)
	}
	b.ReportMetric(float64(read)/points, "read-B/point")
	b.ReportMetric(float64(written)/points, "stored-B/point")
}

// BenchmarkMergeWhole merges two seconds of the full feed into one file.
func BenchmarkMergeWhole(b *testing.B) {
	eachFeed(b, turbines.FullGateways, func(b *testing.B, feed turbines.Feed) {
		n := flushedNode(b, feed, 2, postsPerFlush)
		timeRewrite(b, n, 2*feed.Gateways, model.RewriteTask{Inputs: n.Files})
	})
}

// BenchmarkCompareFirst is a writer's part in BenchmarkMergeFirst.
func BenchmarkCompareFirst(b *testing.B) { timeComparison(b, 0) }

// BenchmarkCompareRetried is the same with a post that was saved twice.
func BenchmarkCompareRetried(b *testing.B) { timeComparison(b, 1) }

func timeComparison(b *testing.B, retried int) {
	eachFeed(b, turbines.FullGateways, func(b *testing.B, feed turbines.Feed) {
		n := flushedNode(b, feed, 10, postsPerFlush)
		for _, text := range textsOf(feed, feed.Posts(5)[:retried]) {
			n.MustLoad(b, text)
		}
		inputs := slices.Clone(n.Files)
		n.MustMerge(b, model.Merge{Inputs: inputs, Files: model.StripeCount}, turbines.TurbineTag)
		enginetest.TimePerPoint(b, float64(10*feed.Gateways*turbines.PointsPerPost), syscall.RUSAGE_SELF, func() error {
			return n.Executor.Compare(b.Context(), n, inputs, n.Files)
		})
	})
}

// BenchmarkMergeFirst splits ten seconds of the full feed into its stripes.
func BenchmarkMergeFirst(b *testing.B) {
	eachFeed(b, turbines.FullGateways, func(b *testing.B, feed turbines.Feed) {
		n := flushedNode(b, feed, 10, postsPerFlush)
		timeRewrite(b, n, 10*feed.Gateways, model.RewriteTask{Inputs: n.Files, StripeTag: turbines.TurbineTag, Budget: model.Budget{Files: model.StripeCount}})
	})
}

// stripeGateways have as many turbines as a stripe of the full feed.
const stripeGateways = turbines.FullGateways / model.StripeCount

// BenchmarkMergeSecond merges ten minutes of one stripe.
func BenchmarkMergeSecond(b *testing.B) {
	eachFeed(b, stripeGateways, func(b *testing.B, feed turbines.Feed) {
		n := flushedNode(b, feed, 600, 10*stripeGateways)
		timeRewrite(b, n, 600*stripeGateways, model.RewriteTask{Inputs: n.Files, StripeTag: turbines.TurbineTag})
	})
}

// BenchmarkReadMerged decodes all of the file that BenchmarkMergeSecond makes.
func BenchmarkReadMerged(b *testing.B) {
	eachFeed(b, stripeGateways, func(b *testing.B, feed turbines.Feed) {
		n := flushedNode(b, feed, 600, 10*stripeGateways)
		n.MustMerge(b, model.Merge{Inputs: slices.Clone(n.Files)}, turbines.TurbineTag)
		reader := reading.NewReader(n.Resources(), model.RollupWork, n, scanAheadBytes)
		enginetest.TimePerPoint(b, 600*stripeGateways*turbines.PointsPerPost, syscall.RUSAGE_SELF, func() error {
			return reader.Each(b.Context(), everyRowOf(n.Files), func(*reading.Group) error { return nil })
		})
	})
}

// BenchmarkErase takes a turbine out of a minute of its stripe.
func BenchmarkErase(b *testing.B) {
	eachFeed(b, stripeGateways, func(b *testing.B, feed turbines.Feed) {
		n := flushedNode(b, feed, 60, 10*stripeGateways)
		n.MustRewrite(b, n.FilesOf("m", model.AllTime()))
		n.Files[0].PendingDeletes = []model.Delete{turbine(7, "t7")}
		timeRewrite(b, n, 60*stripeGateways, model.RewriteTask{Inputs: n.Files, OnlyIfHidden: true})
	})
}

// BenchmarkLayout asks about ten seconds of the full feed, merged into whole files of 48 MB or into stripes.
func BenchmarkLayout(b *testing.B) {
	eachFeed(b, turbines.FullGateways, func(b *testing.B, feed turbines.Feed) {
		whole, striped := flushedNode(b, feed, 10, postsPerFlush), flushedNode(b, feed, 10, postsPerFlush)
		for files := range slices.Chunk(whole.FilesOf("m", model.AllTime()), 92) {
			whole.MustRewrite(b, files)
		}
		striped.MustMerge(b, model.Merge{Inputs: striped.FilesOf("m", model.AllTime()), Files: model.StripeCount}, turbines.TurbineTag)
		for name, n := range map[string]*fakeNode{"whole": whole, "striped": striped} {
			for which, tags := range map[string]map[string]string{"all": nil, "turbine": {"turbine": "t7777"}, "site": {"site": "s77"}} {
				b.Run(name+"/"+which, func(b *testing.B) {
					n.Fetched, n.Requests = 0, 0
					enginetest.TimePerPoint(b, 10*turbines.FullGateways*turbines.PointsPerPost, syscall.RUSAGE_SELF, func() error {
						n.Queries = query.New(n, n) // with nothing cached
						_, err := n.Query(&api.QueryRequest{Table: "m", Field: feed.Fields[0], Tags: tags})
						return err
					})
					b.ReportMetric(float64(n.Fetched)/1e6/float64(b.N), "fetched-MB")
					b.ReportMetric(float64(n.Requests)/float64(b.N), "GETs")
				})
			}
		}
	})
}
