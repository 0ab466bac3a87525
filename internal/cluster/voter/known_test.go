package voter_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
)

// P4 asks for this, and P1 with P6 rules it out: see journal/no-fix.md.
func TestABareMajoritySavesWithoutTheBucket(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	all(s, func(n *sim.Node) { n.BucketDown = true })
	followers[0].Crash()
	s.Run(10 * time.Second)
	known.Bug(t, s.Commit(leader).Wait().Err)
}
