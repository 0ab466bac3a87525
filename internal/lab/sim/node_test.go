package sim

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// These scripts test package node where it meets maintenance, so they need the simulator's tables.

func TestAHungExecutorCallHoldsUpNoLaterTermAndNoStop(t *testing.T) {
	s := Start(t, Config{Writers: 3})
	leader, followers := s.Writers()
	save := func(change *Change) { s.Send(leader, change).Succeeds(time.Second) }
	save(s.setPolicy(keptTable, &logpb.Policy{Kind: jobs.Rollup, Into: sumsOf(keptTable), Window: int64(window)}))
	save(s.setPolicy(briefTable, &logpb.Policy{Kind: jobs.Retention, Keep: int64(briefKeep)}))
	leader.ExecutorHangs = true
	save(s.write(keptTable, 2*window, 0))
	s.Await("a rollup hangs", 5*time.Second, func() bool { return s.Reached["an executor call hangs"] > 0 })
	leader.ExecutorHangs = false

	s.Ask(leader, Transfer(followers[0].Name)).Succeeds(time.Second)
	s.Run(time.Second)
	s.Ask(leader, Transfer(leader.Name)).Succeeds(time.Second)
	save(s.write(briefTable, 0, 0))
	s.Await("the file expires", 2*briefKeep, func() bool { return len(filesOf(s.View(), briefTable)) == 0 })
	if s.Leader() != leader {
		t.Error("another writer did the work")
	}

	leader.Terminate()
	s.Await("it stops", 3*time.Second, func() bool { return !leader.Up() })
}

// A compactor replaces the files, and they are collected, while the followers try the leader's rollup.
func TestATrialPassesThoughItsFirstInputsAreCollected(t *testing.T) {
	need.Long(t)
	for delay := time.Duration(0); delay < time.Second; delay += 200 * time.Millisecond {
		s := Start(t, Config{Writers: 3, Compactors: 1, Settings: roster.Settings{Grace: 100 * time.Millisecond}})
		leader, closed := s.Leader(), s.trueTime().Add(-2*window)
		for _, n := range s.Nodes {
			n.BucketLatency = 50 * time.Millisecond
		}
		var write func()
		write = func() {
			s.Send(leader, s.write(keptTable, s.trueTime().Sub(closed), 0))
			s.After(150*time.Millisecond, write)
		}
		write()
		s.Run(time.Second + delay)

		leader.ReadsFail = true
		s.Send(leader, s.setPolicy(keptTable, &logpb.Policy{Kind: jobs.Rollup, Into: sumsOf(keptTable), Window: int64(window)}))
		s.AwaitSuccessor(leader, 5*time.Second)
	}
}
