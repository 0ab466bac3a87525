package learner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

func unready(n *sim.Node) bool { return n.Status().Waiting != "" }

func TestAReaderWithoutTheBucketIsUnreadyWhileAPeerHasIt(t *testing.T) {
	need.Long(t)
	t.Parallel()
	s := sim.Start(t, sim.Config{Writers: 3, Readers: 3})
	readers := s.Nodes[3:]
	broken := readers[0]
	broken.BucketDown = true
	broken.SuspectBucket()
	s.Await("it is unready", 10*time.Second, func() bool { return unready(broken) })
	s.Hold("only it is", time.Minute, func() bool { return unready(broken) && !slices.ContainsFunc(readers[1:], unready) })
	if got := s.Leader().Status().Fleet[broken.ID()].Condition.Bucket; got != roster.Lacking {
		t.Errorf("the leader has the report %v", got)
	}

	for _, r := range readers {
		r.BucketDown = true
	}
	s.Run(10 * time.Second)
	s.Hold("a fault that all share leaves them ready", time.Minute, func() bool { return !slices.ContainsFunc(readers, unready) })

	readers[1].BucketDown = false
	s.Await("the one that recovers gets the load", 10*time.Second, func() bool { return unready(broken) && !unready(readers[1]) && unready(readers[2]) })
	broken.BucketDown, readers[2].BucketDown = false, false
	s.Await("all are ready, though nobody asks them anything", 5*time.Second, func() bool { return !slices.ContainsFunc(readers, unready) })
}

func TestAnOutageOfTheBucketTakesNoReaderOut(t *testing.T) {
	need.Long(t)
	t.Parallel()
	s := sim.Start(t, sim.Config{Writers: 3, Readers: 3})
	s.Run(10 * time.Second)
	readers := s.Nodes[3:]
	for _, r := range readers {
		r.BucketDown = true
	}
	readers[0].SuspectBucket() // The others are idle, and must not pass for sound.
	s.Hold("all are ready", time.Minute, func() bool { return !slices.ContainsFunc(readers, unready) })
}

func TestAnIdleReaderMakesNoTests(t *testing.T) {
	need.Long(t)
	t.Parallel()
	s := sim.Start(t, sim.Config{Writers: 3, Readers: 2})
	s.Run(10 * time.Second)
	reader := s.Nodes[3]
	reader.SuspectBucket()
	s.Await("a test passes", 2*time.Second, func() bool { return reader.Status().Near[reader.ID()].Condition.Bucket == roster.Reading })
	s.Run(10 * time.Second)
	s.Hold("none follows", time.Minute, func() bool {
		return !slices.ContainsFunc(s.Nodes[3:], func(r *sim.Node) bool { return r.Status().Near[r.ID()].Condition.Bucket != roster.Untested })
	})
}

func TestACompactorWithoutTheBucketIsUnreadyWhileAPeerHasIt(t *testing.T) {
	t.Parallel()
	s := sim.Start(t, sim.Config{Writers: 3, Compactors: 2})
	s.Nodes[3].BucketDown = true
	s.Await("it is unready", 15*time.Second, func() bool { return unready(s.Nodes[3]) && !unready(s.Nodes[4]) })
}

func TestACompactorThatCannotWriteIsReported(t *testing.T) {
	t.Parallel()
	s := sim.Start(t, sim.Config{Writers: 3, Compactors: 1})
	compactor := s.Nodes[3]
	reported := func() bool { return s.Leader().Status().Fleet[compactor.ID()].Condition.Bucket == roster.Lacking }
	compactor.Deny("/")
	s.Await("the leader knows", 15*time.Second, reported)
	compactor.Deny()
	s.Await("the report ends", 5*time.Second, func() bool { return !reported() })
}

func TestAReaderThatAloneIsThrottledOrGetsNoAnswerGivesWay(t *testing.T) {
	need.Long(t)
	for name, strike := range map[string]func(*sim.Node){
		"throttled": func(n *sim.Node) { n.BucketThrottle = 1 },
		"silent":    func(n *sim.Node) { n.BucketLatency = time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := sim.Start(t, sim.Config{Writers: 3, Readers: 2})
			s.Run(10 * time.Second)
			strike(s.Nodes[3])
			s.Nodes[3].SuspectBucket()
			s.Await("it is unready", 10*time.Second, func() bool { return unready(s.Nodes[3]) })
			s.Hold("it stays so", 30*time.Second, func() bool { return unready(s.Nodes[3]) && !unready(s.Nodes[4]) })
		})
	}
}

// The writers last heard that both compactors had the bucket, and their clocks leave the pause out.
func TestWritersThatWakeTakeNoCompactorOutForAnOutageThatAllShare(t *testing.T) {
	sim.InSeeds(t, 8, func(t *testing.T, seed uint64) {
		s := sim.Start(t, sim.Config{Writers: 3, Compactors: 2, Seed: seed})
		s.Run(5 * time.Second)
		writers, compactors := s.Nodes[:3], s.Nodes[3:]
		for _, n := range writers {
			[]func(){n.Pause, n.Suspend}[seed%2]()
			s.After(15*time.Second, n.Resume)
		}
		compactors[0].BucketDown, compactors[1].BucketDown = true, true
		s.Hold("both are ready", 21*time.Second, func() bool { return compactors[0].Status().Waiting+compactors[1].Status().Waiting == "" })
	})
}
