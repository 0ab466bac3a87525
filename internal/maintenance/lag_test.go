package maintenance

import (
	"context"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// worstLags looks at a node for a time, as its writer does.
func (n *node) worstLags(lasting time.Duration) (ofFolds, ofJobs time.Duration) {
	for range lasting / timers.Clock {
		time.Sleep(timers.Clock)
		folds, jobs := n.runner.CoreLags()
		ofFolds, ofJobs = max(ofFolds, folds), max(ofJobs, jobs)
	}
	return ofFolds, ofJobs
}

func TestALeaderThatIngestBuriesLagsOnceItsWindowIsLate(t *testing.T) {
	scenario(t, func(c *cluster) {
		leader := c.elect(func(n *node) { n.executor = computingOn(n, 50) })
		for range 80 {
			go func() {
				for leader.compute(c.ctx, model.IngestWork, time.Second) == nil {
					continue
				}
			}()
		}
		c.rollUp("raw", "sums", time.Second)
		c.write("raw", point(0, "a", 1))
		_, lag := leader.worstLags(3 * time.Second)
		c.equal("it lags", lag >= timers.Buried, true)
	})
}

func TestARevisionLagsOnlyIfItsWindowIsRecent(t *testing.T) {
	for age, lags := range map[time.Duration]bool{90 * time.Second: true, time.Hour: false} {
		t.Run(age.String(), func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.rollUp("raw", "sums", time.Second)
				leader := c.elect(func(n *node) { n.executor = computingOn(n, 300) })
				c.write("raw", point(-age, "a", 1))
				_, lag := leader.worstLags(3 * time.Second)
				c.equal("it lags", lag >= timers.Buried, lags)
			})
		})
	}
}

// costlyToy's folds take a core for so long over each file.
type costlyToy struct {
	foldingToy
	n       *node
	perFile time.Duration
}

type costlyFold struct {
	model.Fold
	costlyToy
}

func (x costlyToy) BeginFold(task model.RollupTask) model.Fold {
	return costlyFold{x.foldingToy.BeginFold(task), x}
}

func (f costlyFold) Add(ctx context.Context, objects model.Objects, files ...model.File) error {
	if err := f.n.compute(ctx, model.RollupWork, f.perFile*time.Duration(len(files))); err != nil {
		return err
	}
	return f.Fold.Add(ctx, objects, files...)
}

func TestAFoldLagsOnlyIfItLosesGroundAtTheCores(t *testing.T) {
	for name, test := range map[string]struct {
		// It has a file for each second, and begins so late.
		cold, perFile, perRead time.Duration
		lags                   bool
	}{
		"it keeps up":               {perFile: 700 * time.Millisecond},
		"it cannot":                 {perFile: 1500 * time.Millisecond, lags: true},
		"it begins cold, and gains": {cold: 40 * time.Second, perFile: 700 * time.Millisecond},
		"it begins cold, and loses": {cold: 10 * time.Second, perFile: 1500 * time.Millisecond, lags: true},
		"it waits for the bucket":   {perFile: time.Millisecond, perRead: 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.rollUp("raw", "sums", time.Hour)
				c.feed(test.cold)
				leader := c.elect(func(n *node) { n.executor, n.foldsAll = costlyToy{n: n, perFile: test.perFile}, true },
					on("range", func(_ context.Context, call func() error) error {
						c.sleep(test.perRead)
						return call()
					}))
				var worst time.Duration
				for range 60 {
					c.write("raw", point(time.Since(epoch), "a", 1))
					lag, _ := leader.worstLags(time.Second)
					worst = max(worst, lag)
				}
				c.equal("it lags", worst >= timers.FoldsBehind, test.lags)
				c.equal("it is warm", leader.runner.Warm(), true)
			})
		})
	}
}
