package voter_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// Writers that doubt their epoch need several calls to the bucket, one after another, before they confirm a change.

// The first save waits for the records, two writes of the ledger, and a segment.
func TestAMajorityThatReturnsToASlowBucketSavesInTime(t *testing.T) {
	sim.InSeeds(t, 32, func(t *testing.T, seed uint64) {
		s := sim.Start(t, sim.Config{Writers: 3, Seed: seed})
		leader, f := s.Writers()
		all(s, func(n *sim.Node) { n.BucketLatency = 1500 * ms })
		leader.Crash()
		f[0].Crash()
		s.Run(timers.Standstill + 4*time.Second)
		leader.Start()
		atMost(t, "time with no change saved", outage(s, 100*ms, time.Minute, leader, f[1]), promised)
	})
}

// The chain can go on only from a new checkpoint, so each writer ends its doubt by an empty segment, one after another.
func TestWritersThatRestartAfterAnOutageThatTheLogDoesNotOutlastSaveInTime(t *testing.T) {
	sim.InSeeds(t, 20, func(t *testing.T, seed uint64) {
		s := crashAfterALongOutage(t, seed)
		all(s, func(n *sim.Node) { n.BucketDown, n.BucketLatency = false, 1500*ms })
		all(s, (*sim.Node).Start)
		atMost(t, "time with no change saved", outage(s, 100*ms, time.Minute, s.Nodes...), promised)
	})
}

// The others can add no segment, so the writer that has the bucket must take the lead and write a checkpoint.
func TestWritersThatRestartAfterSuchAnOutageNeedTheBucketOfOnlyOne(t *testing.T) {
	sim.InSeeds(t, 20, func(t *testing.T, seed uint64) {
		s := crashAfterALongOutage(t, seed)
		s.Nodes[0].BucketDown, s.Nodes[0].BucketLatency = false, 500*ms
		all(s, (*sim.Node).Start)
		atMost(t, "time with no change saved", outage(s, 100*ms, time.Minute, s.Nodes...), promised)
	})
}

func crashAfterALongOutage(t *testing.T, seed uint64) *sim.Script {
	s := sim.Start(t, sim.Config{Writers: 3, Seed: seed, Tail: voter.Tail{Entries: 8, Bytes: 1 << 20}})
	setBucket(false, s.Nodes...)
	confirmFor(s, s.Leader(), 5*time.Second)
	all(s, (*sim.Node).Crash)
	return s
}
