package maintenance

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/model"
)

// greedyToy does for each heavy file what the engine does for a job of many small ones: it asks for all at once.
type greedyToy struct {
	foldingToy
	// reads counts the requests for a heavy file, which all go to one key.
	reads int
	key   string
}

func (greedyToy) Owns(model.File) bool { return true }

func (x greedyToy) StreamRollup(ctx context.Context, objects model.Objects, task model.RollupTask, sink model.Sink) error {
	if x.toy.Owns(task.Inputs[0]) {
		return x.foldingToy.StreamRollup(ctx, objects, task, sink)
	}
	return machine.Each(machine.System(), make([]int, x.reads), func(int, int) error {
		_, err := objects.GetRange(ctx, x.key, 0, 1)
		return err
	})
}

const smallStoreTrip = 300 * time.Millisecond

// smallStore serves 32 reads at a time, and queues the others.
func smallStore() option {
	serving := make(chan struct{}, 32)
	return on("range", func(ctx context.Context, call func() error) error {
		select {
		case serving <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		defer func() { <-serving }()
		if err := machine.System().Sleep(ctx, smallStoreTrip); err != nil {
			return err
		}
		return call()
	})
}

// backfill gives a table with a rollup a backlog that takes such a store minutes, and returns the executor for it.
func (c *cluster) backfill() greedyToy {
	for m := range 40 {
		c.add(heavy("raw", -time.Duration(10+m)*time.Minute))
	}
	return greedyToy{reads: 1024, key: c.write("other", point(0, "a", 1)).Key}
}

func TestALiveWindowsReadsWaitBehindNoneOfItsTablesBacklog(t *testing.T) {
	const limit = 4 * time.Second
	t.Run("after an outage", func(t *testing.T) {
		scenario(t, func(c *cluster) {
			c.rollUp("raw", "sums", 2*time.Second)
			executor := c.backfill()
			c.feed(8 * time.Second)
			c.elect(using(executor), smallStore())
			c.until("all four have landed", limit, func() bool { return len(c.values("sums")) == 4 })
		})
	})
	t.Run("from a fold", func(t *testing.T) {
		scenario(t, func(c *cluster) {
			c.rollUp("raw", "sums", time.Minute)
			executor := c.backfill()
			c.elect(using(executor), smallStore())
			c.feed(time.Minute)
			c.until("it has landed", limit, func() bool { return total(c.values("sums")) == 60 })
		})
	})
}

func TestABacklogAndOtherTablesGoOnWhileTheReadsOfLiveWindowsHang(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Minute)
		c.rollUp("other", "others", time.Minute)
		executor := c.backfill()
		c.feed(time.Minute)
		c.elect(using(executor), smallStore(), on("range data/raw", hang))
		c.await("others", 1)
		c.until("a job of the backlog has landed", time.Minute, func() bool { return len(c.runs(jobs.Rollup)) > 1 })
	})
}

// slowListener is a store that serves any number of reads at once, but accepts only ten connections a second.
// A read opens one if none is idle, and closes its own if it is given up.
type slowListener struct {
	mu   sync.Mutex
	idle int
	// accepted is when it will have got to the newest connection, and longest the most that any had to wait.
	accepted time.Time
	longest  time.Duration
}

func (s *slowListener) connect() (wait time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.idle > 0 {
		s.idle--
		return 0
	}
	wait = max(time.Until(s.accepted), 0) + 100*time.Millisecond
	s.accepted, s.longest = time.Now().Add(wait), max(s.longest, wait)
	return wait
}

func (s *slowListener) serve(ctx context.Context, call func() error) error {
	if err := machine.System().Sleep(ctx, s.connect()+smallStoreTrip); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idle++
	return call()
}

// The answers on the open connections are prompt, so the limit on the backlog's reads grows while the others wait.
// Any request that needs a new connection then waits behind them, be it a live window's or the gate's.
func TestABacklogLeavesNoLongQueueAtAStoreThatIsSlowToAcceptConnections(t *testing.T) {
	var store slowListener
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Minute)
		c.elect(using(c.backfill()), on("range", store.serve))
		time.Sleep(20 * time.Second)
	})
	var wrong error
	if store.longest > 10*time.Second {
		wrong = fmt.Errorf("a new connection has to wait for %v", store.longest)
	}
	known.Bug(t, wrong, "a new connection has to wait")
}
