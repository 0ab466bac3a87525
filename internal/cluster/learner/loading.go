package learner

import (
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// loading tracks the whole state, which a learner needs at start and whenever it falls off the log.
type loading struct {
	// held is set while the replica has a state that the log is believed to continue.
	held, busy bool
	// attempts counts the loads since the log last continued. They alternate between the bucket and a
	// writer, so that neither a dead bucket nor an old checkpoint can trap a learner.
	attempts int
	retryAt  time.Duration
}

func (l *loading) bucketsTurn() bool { return l.attempts%2 == 0 }

func (c *Core) load() {
	l := &c.loading
	switch {
	case l.held || l.busy || c.awake < l.retryAt:
	case l.bucketsTurn():
		l.busy, l.attempts = true, l.attempts+1
		c.World.LoadCheckpoint()
	case c.sources.feed == nil || c.news == nil:
		if c.awake-l.retryAt > timers.AwaitFeed {
			l.attempts++ // No writer answers, so the bucket is the only hope.
		}
	case c.sources.current == c.bestSource(): // which is not the leader, if there is any other
		l.busy, l.attempts = true, l.attempts+1
		c.World.LoadSnapshot(c.sources.current.Member)
	}
}

// Loaded answers a load. A state older than the one being served is of no use, unless the one being served
// is of a history that was lost.
func (c *Core) Loaded(s *state.State, err error) {
	l := &c.loading
	if err == nil && s.Position().Index < c.Replica.Position().Index && !c.forkedFrom(s.Position()) {
		err = fmt.Errorf("it ends at index %d, which this node has passed", s.Position().Index)
	}
	if err == nil && s.Level().NeedsConversion() {
		err = fmt.Errorf("it is at level %d, and has yet to be converted", s.Level())
	}
	l.busy, l.held = false, err == nil
	if err != nil {
		c.Logger.Info("could not load the catalog", "error", err)
		c.SuspectBucket()
		l.retryAt = c.awake
		if l.bucketsTurn() {
			l.retryAt += timers.Reload
		}
		c.load()
		return
	}
	s.Follow()
	c.Replica.Restore(s)
	c.checkRoster()
	c.subscribe()
	c.ask() // Only an answer can make this node ready.
}
