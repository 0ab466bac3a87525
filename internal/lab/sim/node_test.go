package sim

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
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
