package maintenance

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// topWindow is that of the last of three tiers, which all fall due at its end.
const topWindow = 16 * time.Second

var threeTiers = []string{"low", "middle", "top"}

// chainRun is one window of the top tier, with a point of value 1 in each second.
type chainRun struct {
	// uploads is how long each tier's outputs take, once the window has closed.
	uploads [3]time.Duration
	// changes happen so long after the lowest tier's last upload has begun.
	changes []lateChange
}

// lateChange writes a point of another turbine in a second of the window, or deletes that second's own.
type lateChange struct {
	after   time.Duration
	second  int
	deletes bool
}

// play demands that every tier ends with the sum of the raw table.
func (r chainRun) play(c *cluster) {
	c.keepsTags = true
	for i, into := range threeTiers {
		c.rollUp(append([]string{"raw"}, threeTiers...)[i], into, topWindow>>(2-i))
	}
	begun := make(chan struct{})
	begin := sync.OnceFunc(func() { close(begun) })
	c.elect(using(draftingToy{drafts: new(atomic.Int64)}), func(n *node) {
		atRealisticSpeed(n)
		usual := n.around
		n.foldsAll, n.around = true, func(ctx context.Context, op, key string, call func() error) error {
			for i, tier := range threeTiers {
				if op == "create" && strings.HasPrefix(key, "data/"+tier) && time.Since(epoch) >= topWindow {
					begin()
					n.c.sleep(r.uploads[i])
				}
			}
			return usual(ctx, op, key, call)
		}
	})
	c.feed(topWindow)
	<-begun
	for _, change := range r.changes {
		time.Sleep(change.after)
		if when := time.Duration(change.second) * time.Second; change.deletes {
			c.delete("raw", model.Span{Min: at(when), Max: at(when+time.Second) - 1}, "a")
		} else {
			c.write("raw", point(when, "late", 1000))
		}
	}
	time.Sleep(time.Minute)
	for _, tier := range threeTiers {
		c.equal(fmt.Sprintf("the sum of %s after %+v", tier, r), total(c.values(tier)), total(c.values("raw")))
	}
}

func TestTheTopTierLandsNoSumsOfAJobThatWasThrownAway(t *testing.T) {
	t.Parallel()
	for name, deletes := range map[string]bool{"a late point": false, "a delete": true} {
		t.Run(name, func(t *testing.T) {
			run := chainRun{[3]time.Duration{400 * time.Millisecond, 0, 2 * time.Second}, []lateChange{{300 * time.Millisecond, 15, deletes}}}
			scenario(t, run.play)
		})
	}
}

func TestTiersThatAreMadeAheadEndWithTheSumOfTheRawTable(t *testing.T) {
	need.Long(t)
	t.Parallel()
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		// Short and long waits are as likely as each other.
		upTo := func(most time.Duration) time.Duration {
			return time.Duration(random.Int64N(int64(most))) >> random.IntN(3)
		}
		run := chainRun{uploads: [3]time.Duration{upTo(time.Second), upTo(time.Second), upTo(4 * time.Second)}}
		for range 1 + random.IntN(3) {
			run.changes = append(run.changes, lateChange{upTo(time.Second), 15 - random.IntN(16)>>random.IntN(3), random.IntN(2) == 0})
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { scenario(t, run.play) })
	}
}

// Points come for windows that have landed, while the lead moves. Those of a new turbine are added, and the others revise.
func TestTiersWhosePointsComeLateEndWithTheSumOfTheRawTable(t *testing.T) {
	need.Long(t)
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			scenario(t, func(c *cluster) {
				random := rand.New(rand.NewPCG(seed, 0))
				c.keepsTags = true
				for i, into := range threeTiers {
					c.rollUp(append([]string{"raw"}, threeTiers...)[i], into, 4*time.Second<<(2*i))
				}
				executor := using(addingToy{foldingToy{size: 32 << 20}})
				writers := []*node{c.elect(adding, executor, atRealisticSpeed), c.writer("heir", adding, executor, atRealisticSpeed)}
				// Each turbine has one point, since the toy does not add up two rows of a series.
				var times []time.Duration
				for i := 0; time.Since(epoch) < 70*time.Second; i++ {
					times = append(times, max(time.Since(epoch)-time.Duration(random.Int64N(int64(30*time.Second)))>>random.IntN(4), 0))
					earlier := max(i-random.IntN(20), 0)
					switch random.IntN(30) {
					case 0:
						writers[0].stop()
						<-writers[0].done
						writers[0], writers[1] = writers[1].lead(), writers[0]
					case 1:
						c.delete("raw", model.AllTime(), fmt.Sprint(earlier))
					case 2, 3, 4, 5, 6, 7, 8, 9:
						c.write("raw", point(times[earlier], fmt.Sprint(earlier), i))
					default:
						c.write("raw", point(times[i], fmt.Sprint(i), i))
					}
					time.Sleep(time.Duration(random.Int64N(int64(5*time.Second))) >> random.IntN(5))
				}
				sleepUntil(140 * time.Second)
				for _, tier := range threeTiers {
					c.equal("the sum of "+tier, total(c.values(tier)), total(c.values("raw")))
				}
			})
		})
	}
}
