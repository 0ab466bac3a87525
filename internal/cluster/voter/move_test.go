package voter_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// The writers crash, and come back at new addresses and on another bucket.
func TestWritersThatMoveToARatherSlowBucketSaveWithinTenCalls(t *testing.T) {
	const call = 1500 * ms
	sim.InSeeds(t, 4, func(t *testing.T, seed uint64) {
		s := sim.Start(t, sim.Config{Writers: 3, Seed: seed, Place: bucket.Place{Location: bucket.Location{Bucket: "old"}}})
		s.Commit(s.Nodes[0]).Succeeds(promptly)
		s.Run(2 * time.Second)
		all(s, (*sim.Node).Move)

		s.Place.Bucket, s.Manners.Even = "new", true
		all(s, func(n *sim.Node) { n.BucketLatency = call })
		all(s, (*sim.Node).Start)
		atMost(t, "time with no change saved", outage(s, 100*ms, time.Minute, s.Nodes[0]), 10*call)
	})
}
