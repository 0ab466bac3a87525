package learner

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// TestTimeout is how long the World may wait for the answer to a test of the bucket.
	TestTimeout = 3 * time.Second
	// A learner lacks the bucket once all of its tests have failed for lackingAfter, and lackingTests at least,
	// since one may have been lost.
	lackingAfter = 3 * time.Second
	lackingTests = 2
	// suspiciousPause follows a test while this node suspects the bucket, and witnessPause while only a peer does.
	suspiciousPause = 500 * time.Millisecond
	witnessPause    = 3 * time.Second
	// passLife is how long a test that passed counts.
	passLife = 2 * witnessPause
)

// reach finds out whether this node can read the bucket, and on a compactor also write to it.
//
// A node leaves the balancer only if a peer is known to do better, and a peer that is asked nothing would never
// notice a fault. So all learners of a role make the same small read while any of them lacks the bucket. Otherwise a
// reader makes none, until a read of its own fails: hundreds of idle readers must cost no requests.
type reach struct {
	suspected, testing bool
	// began and tested are when the last test began and ended, and passed is set if it did pass.
	began, tested time.Duration
	passed        bool
	// failures counts the tests that have failed in a row, the first of which began at failingSince.
	failures     int
	failingSince time.Duration
}

// due reports whether a test should begin. A witness tests without a suspicion of its own.
func (r *reach) due(now time.Duration, witness bool) bool {
	switch rested := now - r.tested; {
	case r.testing:
		return false
	case r.suspected || r.failures > 0:
		return rested >= suspiciousPause
	default:
		return witness && rested >= witnessPause
	}
}

func (r *reach) record(now time.Duration, passed bool) {
	if r.failures == 0 {
		r.failingSince = r.began
	}
	if r.testing, r.tested, r.passed, r.failures = false, now, passed, r.failures+1; passed {
		r.failures = 0
	}
}

func (r *reach) verdict(now time.Duration) roster.Reach {
	switch {
	case r.failures >= lackingTests && r.tested-r.failingSince >= lackingAfter:
		return roster.Lacking
	case r.passed && now-r.tested < passLife:
		return roster.Reading
	}
	return roster.Untested
}

// SuspectBucket says that a read of the bucket has failed.
func (c *Core) SuspectBucket() { c.reach.suspected = true }

// BucketTested answers World.TestBucket.
func (c *Core) BucketTested(err error) {
	before := c.reach.verdict(c.awake)
	c.reach.record(c.awake, err == nil)
	if after := c.reach.verdict(c.awake); after == roster.Lacking && before != after {
		c.Logger.Error("cannot use the bucket", "error", err)
	}
}

// testBucket has a compactor test all the time. They are few, and no caller tells them of a failure.
func (c *Core) testBucket() {
	if c.reach.due(c.awake, c.Self.Role == model.Compactor || c.peers().Lacking > 0) {
		c.reach.testing, c.reach.suspected, c.reach.began = true, false, c.awake
		c.World.TestBucket()
	}
}

// peers is the census of this node's role. It is empty while no writer is heard.
func (c *Core) peers() roster.Census {
	if !c.hasNews() {
		return roster.Census{}
	}
	return roster.Census{Reading: c.news.GetReadingBucket(), Lacking: c.news.GetLackingBucket()}
}
