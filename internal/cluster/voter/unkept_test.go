package voter_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/model"
)

// These show where the promises say less than the requirements. Other tests bound what happens instead.

// To save here would break P1 with P6: see journal/no-fix.md.
func TestABareMajoritySavesWithoutTheBucket(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	all(s, func(n *sim.Node) { n.BucketDown = true })
	followers[0].Crash()
	s.Run(10 * time.Second)
	known.Bug(t, s.Commit(leader).Wait().Err)
}

func TestWritersThatAllRestartSaveWithoutTheBucket(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	all(s, func(n *sim.Node) { n.BucketDown = true })
	all(s, (*sim.Node).Crash)
	all(s, (*sim.Node).Start)
	s.Run(20 * time.Second)
	known.Bug(t, s.Commit(leader).Wait().Err)
}

func TestAChangeJustAfterTheMajorityIsLostIsRefused(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	followers[0].Pause()
	followers[1].Pause()
	err := s.Commit(leader).Wait().Err
	equal(t, "it is saved", err == nil, false)
	if model.ReasonOf(err) == model.NoMajority {
		err = nil
	}
	known.Bug(t, err)
}

// The reader gives up its feed, and so never hears that writer's refusal.
func TestAChangeThroughAReaderIsRefusedThoughItsWriterPauses(t *testing.T) {
	s, _, followers := start(t, sim.Config{Writers: 3, Readers: 1})
	reader := s.Nodes[3]
	all(s, func(n *sim.Node) { n.BucketDown = true })
	followers[0].Crash()
	s.Run(10 * time.Second)
	equal(t, "the answer with no pause", model.ReasonOf(s.Commit(reader).Wait().Err), model.NoMajority)
	change := s.Commit(reader)
	s.Run(100 * ms)
	source := reader.Source()
	source.Pause()
	s.After(400*ms, source.Resume)
	err := change.Wait().Err
	equal(t, "it is saved", err == nil, false)
	if model.ReasonOf(err) == model.NoMajority {
		err = nil
	}
	known.Bug(t, err)
}

func TestAFirstShortPauseCostsNoTerm(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	term := leader.Status().Term
	leader.Pause()
	s.Run(60 * ms)
	leader.Resume()
	s.Run(time.Second)
	var wrong error
	if leader.Status().Term != term {
		wrong = errors.New("a pause of 60 ms cost an election")
	}
	known.Bug(t, wrong)
}

func TestAFailoverAmongDisksThatTakeSecondsKeepsThePromise(t *testing.T) {
	need.Long(t)
	s, _, _ := start(t, writers(5))
	all(s, func(n *sim.Node) { n.Sync = 2500 * ms })
	for ; s.Delay < 600*ms; s.Delay += 10 * ms {
		s.Run(100 * ms)
	}
	s.Run(10 * time.Second)
	leader, f := s.Writers()
	leader.Pause()
	f[0].Pause()
	var late error
	if took := outage(s, 100*ms, time.Minute, f[1:]...); took > promised {
		late = fmt.Errorf("no change was saved for %v", took)
	}
	known.Bug(t, late)
}
