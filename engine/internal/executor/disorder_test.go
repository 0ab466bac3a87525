package executor

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/model"
)

// disorder is the shares of a feed's posts that are saved 1 to 3 s late, and that are saved again so much later.
type disorder struct{ late, resent float64 }

// load returns a node with so many seconds of a feed, and the task that rolls them up.
func (d disorder) load(t testing.TB, feed turbines.Feed, seconds, postsPerFile int) (*fakeNode, model.RollupTask) {
	n, random := newFakeNode(), rand.New(rand.NewPCG(1, 2))
	n.AtLevel, n.Rules.StripeTag, n.Rules.Window = 5, turbines.TurbineTag, time.Minute
	var posts []turbines.Post
	for second := range seconds {
		for _, post := range feed.Posts(second) {
			draw := random.Float64()
			if draw >= d.late {
				posts = append(posts, post)
			}
			if post.Due += int64(time.Second) + random.Int64N(int64(2*time.Second)); draw < d.late+d.resent {
				posts = append(posts, post)
			}
		}
	}
	slices.SortFunc(posts, func(a, b turbines.Post) int { return cmp.Compare(a.Due, b.Due) })
	for flush := range slices.Chunk(posts, postsPerFile) {
		n.MustLoad(t, textsOf(feed, flush)...)
	}
	span := model.Span{Min: feed.Start, Max: feed.Start + int64(time.Minute) - 1}
	return n, model.RollupTask{Table: "m", Into: "r", Window: time.Minute, Span: span, StripeTag: turbines.TurbineTag}
}

func TestPostsOutOfOrderAreReadOnce(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const seconds = 24
	for _, shape := range turbines.Shapes() {
		t.Run(shape.Name, func(t *testing.T) {
			feed := turbines.Feed{Shape: shape, Table: "m", Gateways: 2, Start: 1.8e18, Smooth: true}
			n, task := disorder{late: 0.3}.load(t, feed, seconds, 1)
			readsOnce := func(what string, read func() error) {
				n.Fetched = 0
				if err, stored := read(), bytesOf(n.FilesOf("m", task.Span)); err != nil || uint64(n.Fetched) > stored+stored/20 {
					t.Errorf("%s read %d bytes of %d: %v", what, n.Fetched, stored, err)
				}
			}
			readsOnce("a fold", func() error { return foldOneByOne(t, n, task) })

			// Each merge takes every third file of some, so its series have holes that the others fill.
			for files := range slices.Chunk(n.FilesOf("m", task.Span), 18) {
				for first := range 2 {
					var inputs []model.File
					for i := first; i < len(files); i += 3 {
						inputs = append(inputs, files[i])
					}
					n.MustMerge(t, model.Merge{Inputs: inputs, Files: 4}, task.StripeTag)
				}
			}
			readsOnce("a backlog that is partly merged", func() error { n.MustRollUp(t, task); return nil })
			if got, want := n.Total(t, "r", shape.Fields[0]).Count, seconds*feed.Gateways*turbines.PointsPerPost/len(shape.Fields); int(got) != want {
				t.Errorf("it counts %d points of %d", got, want)
			}
		})
	}
}

func TestABacklogWithMoreResentPointsThanFitIsNotRepaired(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const seconds = 58
	feed := turbines.Feed{Shape: turbines.Shapes()[0], Table: "m", Gateways: 2, Start: 1.8e18, Smooth: true}
	n, task := disorder{resent: 0.3}.load(t, feed, seconds, 1)
	task.Budget = model.Budget{Memory: 4 << 20, Provisional: true} // A repair would find that too little.
	n.MustRollUp(t, task)
	// Each file is read once, at most once more for its copies, and once ahead of the first stop.
	if stored := bytesOf(n.FilesOf("m", task.Span)); uint64(n.Fetched) > 3*stored {
		t.Errorf("it read %d bytes of %d", n.Fetched, stored)
	}
	if got, want := n.Total(t, "r", feed.Fields[0]).Count, seconds*feed.Gateways*turbines.PointsPerPost/len(feed.Fields); int(got) != want {
		t.Errorf("it counts %d points of %d", got, want)
	}
}

func TestAResentPostCostsAFoldOnlyTheTwoFilesThatHaveIt(t *testing.T) {
	t.Parallel()
	const seconds = 3
	feed := turbines.Feed{Shape: turbines.Shapes()[0], Table: "m", Gateways: 20, Start: 1.8e18, Smooth: true}
	n, task := disorder{}.load(t, feed, seconds, 7)
	n.MustLoad(t, textsOf(feed, feed.Posts(1)[9:10])...)
	if err := foldOneByOne(t, n, task); err != nil || int(n.Requests) != len(n.Files)+2 {
		t.Errorf("it made %d requests for %d files: %v", n.Requests, len(n.Files), err)
	}
}

func foldOneByOne(t testing.TB, n *fakeNode, task model.RollupTask) (err error) {
	fold := n.Executor.BeginFold(task)
	for _, file := range n.Files {
		err = cmp.Or(err, fold.Add(t.Context(), n, file))
	}
	return err
}

// BenchmarkDisorder folds each file as it is saved.
func BenchmarkDisorder(b *testing.B) {
	const seconds, gateways = 10, 70
	for _, shape := range turbines.Shapes() {
		for name, d := range map[string]disorder{"in order": {}, "late": {late: 0.3}, "resent": {resent: 0.03}} {
			b.Run(shape.Name+"/"+name, func(b *testing.B) {
				n, task := d.load(b, turbines.Feed{Shape: shape, Table: "m", Gateways: gateways, Start: 1.8e18, Smooth: true}, seconds, 9)
				enginetest.TimePerPoint(b, seconds*gateways*turbines.PointsPerPost, syscall.RUSAGE_SELF, func() error {
					n.Fetched = 0
					return foldOneByOne(b, n, task)
				})
				b.ReportMetric(float64(n.Fetched)/float64(bytesOf(n.Files)), "read/stored")
			})
		}
	}
}
