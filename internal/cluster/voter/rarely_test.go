package voter_test

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/lab/sim"
)

func TestMostStopsOfALeaderDelayNoChange(t *testing.T) {
	sim.Rarely(t, 0.18, func(t *testing.T, seed uint64) bool {
		s := sim.Start(t, sim.Config{Writers: 3, Seed: seed})
		all(s, func(n *sim.Node) { n.BucketLatency = 10 * ms })
		return stopTheLeader(t, s) > promptly
	})
}

func TestMostChangesAfterAStragglerArePrompt(t *testing.T) {
	sim.Rarely(t, 0.04, func(t *testing.T, seed uint64) bool {
		s := sim.Start(t, sim.Config{Writers: 3, Seed: seed})
		leader, followers := s.Writers()
		followers[0].Load = 2
		s.Drop(raftpb.MsgApp, leader, followers[1])
		change := s.Commit(leader)
		change.Succeeds(38 * ms)
		return change.Took > promptly
	})
}
