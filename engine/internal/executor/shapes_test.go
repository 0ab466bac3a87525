package executor

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/model"
)

var shapeSeconds = flag.Int("shape-seconds", 10, "for how long BenchmarkShapes is fed")

// shapes are feeds A and C, and forms of C that are unkind to blocks of series. The lines of every post are shuffled.
//
//   - sparse: each series skips half of its seconds. fields: a line has ten fields, of which half are left out.
//   - churn: each second, a twentieth of the turbines get all new series.
//   - flat: each series has its own random value of the stripe tag.
//   - jitter: each series has its own times.
//   - strings, integers: all values are those.
//   - late: a tenth of the posts come two seconds late. resent: one in fifty is saved twice. corrected: one is overwritten.
//   - unsorted: the files are from before the table had a stripe tag.
var shapes = []string{"A", "C", "sparse", "fields", "churn", "flat", "jitter", "strings", "integers", "late", "resent", "corrected", "unsorted"}

const shapeStart = 1.8e18

func appendShapedPost(text []byte, shape string, feed turbines.Feed, post turbines.Post) []byte {
	random := rand.New(rand.NewPCG(uint64(post.Due), 0))
	lines := slices.Collect(feed.Lines(post))
	random.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	number := func(name string, n int64) { text = strconv.AppendInt(append(text, name...), n, 10) }
	for _, l := range lines {
		if shape == "sparse" && random.IntN(2) == 0 {
			continue
		}
		if text = append(text, 'm'); shape == "churn" {
			number(",boot=b", int64(l.Turbine+post.Second)/20)
		}
		if shape == "flat" {
			number(",site=s", int64(post.Gateway))
			number(",turbine=", int64(uint64(l.Turbine*140+l.Sensor+1)*0x9e3779b97f4a7c15>>16))
		} else {
			if feed.Sensors > 1 {
				number(",sensor=n", int64(l.Sensor))
			}
			number(",site=s", int64(post.Gateway))
			number(",turbine=t", int64(l.Turbine))
		}
		separator := byte(' ')
		for i, field := range feed.Fields {
			if shape == "fields" && i > 0 && random.IntN(2) == 0 {
				continue
			}
			value := feed.Hundredths(l, i)
			switch text, separator = append(append(text, separator), field...), ','; shape {
			case "strings":
				number(`="state `, value%7)
				text = append(text, '"')
			case "integers":
				number("=", value)
				text = append(text, 'i')
			default:
				number("=", value/100)
				text = append(text, '.', byte('0'+value/10%10), byte('0'+value%10))
			}
		}
		if shape == "jitter" {
			l.Time += int64(l.Sensor)*1e3 + random.Int64N(1e3)
		}
		number(" ", l.Time)
		text = append(text, '\n')
	}
	return text
}

// shapedNode has flushes of four posts, as five writers make them at the peak, and ample memory. It returns the number of lines' values.
func shapedNode(b *testing.B, shape string, gateways, seconds int) (*fakeNode, float64) {
	n := newFakeNode()
	n.Budget = budget.New(budget.Config{Cores: n.Budget.Cores(model.FlushWork).Size(), Heap: 64 << 30})
	n.AtLevel, n.Rules.StripeTag, n.Rules.Window, n.Unversioned = 6, turbines.TurbineTag, time.Minute, false
	if n.Executor = New(n); shape == "unsorted" {
		n.Rules.StripeTag = ""
	}
	feed := turbines.Feed{Shape: turbines.Shapes()[2], Table: "m", Gateways: gateways, Start: shapeStart, Smooth: true}
	values := 1.0 // for each point of the feed
	switch shape {
	case "A":
		feed.Shape = turbines.Shapes()[0]
	case "sparse":
		values = 0.5
	case "fields":
		feed.Fields, values = turbines.Fields[:], 5.5
	}
	var posts []turbines.Post
	random := rand.New(rand.NewPCG(1, 2))
	for second := range seconds {
		posts = append(posts, feed.Posts(second)...)
	}
	// A load balancer deals the posts out, so a flush has other gateways each time.
	for some := range slices.Chunk(posts, min(20, gateways)) {
		random.Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
	}
	for i := len(posts) - 2*gateways - 1; i > 2*gateways; i-- {
		if post := posts[i]; shape == "late" && random.IntN(10) == 0 {
			posts = slices.Insert(slices.Delete(posts, i, i+1), i+2*gateways, post)
		} else if shape == "resent" && random.IntN(50) == 0 {
			posts = slices.Insert(posts, i+gateways, post)
		}
	}
	var loads sync.WaitGroup
	turn, ahead := make(chan struct{}), make(chan struct{}, 8)
	close(turn)
	for flush := range slices.Chunk(posts, 4) {
		mine, next := turn, make(chan struct{})
		turn = next
		ahead <- struct{}{}
		loads.Go(func() {
			defer func() { <-ahead }()
			var texts []string
			for _, post := range flush {
				texts = append(texts, string(appendShapedPost(make([]byte, 0, 1<<20), shape, feed, post)))
			}
			<-mine
			close(next)
			if err := n.Ingest.Load(texts...); err != nil {
				panic(fmt.Sprint(shape, err))
			}
		})
	}
	if loads.Wait(); shape == "corrected" {
		post := feed.Posts(seconds / 2)[0]
		var text []byte
		for l := range feed.Lines(post) {
			text = fmt.Appendf(text, "m,sensor=n%d,site=s%d,turbine=t%d value=1.25 %d\n", l.Sensor, post.Gateway, l.Turbine, l.Time)
		}
		n.MustLoad(b, string(text))
	}
	return n, values * float64(len(posts)*turbines.PointsPerPost)
}
