package voter_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

const checkpoints = model.OwnPrefix + "checkpoints/"

func TestNoChangeComesBeforeTheFirstCheckpoint(t *testing.T) {
	t.Parallel()
	s := sim.Unformed(t, writers(3))
	all(s, func(n *sim.Node) { n.Deny(checkpoints) })
	s.Run(8 * time.Second)
	for _, n := range s.Nodes {
		equal(t, "it says what it waits for", strings.Contains(n.Status().Waiting, "first checkpoint"), true)
		for _, change := range []*sim.Change{s.NewChange(), s.NewMistake()} {
			reply := s.Send(n, change)
			s.Run(timers.NoLeader + promptly)
			reply.IsRefused(model.NoMajority)
			equal(t, "where it took effect", change.Applied, model.Position{})
		}
	}
	all(s, func(n *sim.Node) { n.Deny() })
	s.Await("a checkpoint lands", time.Minute, func() bool { return s.View().Jobs().Checkpoint() != nil })
	s.AwaitReady(s.Nodes...)
	s.Send(s.Nodes[0], s.NewMistake()).Succeeds(time.Second)
}

func TestARestoredEpochThatHasLostItsCheckpointIsRestoredFromItsSeed(t *testing.T) {
	s, _, _ := start(t, writers(3))
	all(s, (*sim.Node).Wipe)
	restoreNow(t, s)
	all(s, (*sim.Node).Start)
	s.AwaitReady(s.Nodes...)
	at := s.Send(s.Nodes[0], s.NewWrite()).Succeeds(promised)
	all(s, (*sim.Node).Wipe)
	keys, err := checkpoint.Keys(t.Context(), s.Chain().Store, 2)
	equal(t, "the error of the listing", err, nil)
	s.Forget(keys...)
	plan, err := restore.Plan(t.Context(), restore.Config{Runtime: machine.System(), Store: s.Chain().Store}, restore.Request{})
	if err != nil {
		t.Fatal(err)
	}
	equal(t, "the write is restored", len(keys) > 0 && plan.Lossless && plan.Source.Index >= at.Index, true)
}
