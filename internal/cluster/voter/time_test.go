package voter_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// The simulator fails any step at which destructive time is ahead of the true time.
func TestClocksThatAllJumpDestroyNothingAndStopNothing(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	for _, skew := range []time.Duration{1000 * time.Hour, 0, -1000 * time.Hour, 0} {
		for _, n := range s.Nodes {
			n.Skew = skew
		}
		s.Run(2 * time.Second)
		s.Commit(leader).Succeeds(promptly)
	}
	s.Run(2 * time.Second)
	atMost(t, "the lag of destructive time", s.View().Clock().Lag(), 10*ms)
}

func TestClocksThatJumpWithTheBucketsGainNoDestructiveTime(t *testing.T) {
	s, _, _ := start(t, writers(3))
	before := s.View().Clock().Now
	s.Leap(time.Hour)
	s.Run(10 * time.Second)
	atMost(t, "the destructive time that has passed", time.Duration(s.View().Clock().Now-before), 10*time.Second+timers.Clock)
}

// Rollups fall due by the cluster's time, so this is how long they pause.
func TestClocksThatAreSetBackWithTheBucketsCostOnlyThatTime(t *testing.T) {
	const setBack = 20 * time.Second
	s, _, _ := start(t, writers(3))
	before := s.View().Clock().Wall
	s.ExceedPromises() // The simulator takes the clocks that it has set back for the true time.
	s.Leap(-setBack)
	s.Run(time.Second)
	took := s.Await("the time is made up", setBack, func() bool { return s.View().Clock().Wall >= before })
	equal(t, "it took about that long", took > setBack-2*time.Second, true)
}

func TestAnOutageThatAWriterLivedThroughIsMadeUp(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	leader.Crash()
	followers[0].Crash()
	s.Run(10 * time.Second)
	leader.Start()
	followers[0].Start()
	s.Run(15 * time.Second)
	atMost(t, "the lag of destructive time", s.View().Clock().Lag(), timers.Clock)
}

func TestAnOutageThatTheMachineRanThroughIsMadeUp(t *testing.T) {
	const down = 10 * time.Second
	s := sim.Unformed(t, writers(1))
	s.Uptime = func() (string, time.Duration) { return "boot", s.Now() }
	s.AwaitReady(s.Nodes...)
	s.Run(2 * time.Second)
	s.Nodes[0].Crash()
	s.Run(down)
	s.Nodes[0].Start()
	s.AwaitReady(s.Nodes...)
	s.Await("the outage shows", time.Second, func() bool { return s.View().Clock().Lag() > down/2 })
	s.Run(15 * time.Second)
	atMost(t, "the lag of destructive time", s.View().Clock().Lag(), timers.Clock)
}

func TestSlowClocksDoNotStopTheClustersTime(t *testing.T) {
	need.Long(t)
	for name, fault := range map[string]func(leader, one, other *sim.Node){
		"one in a bare majority": func(_, slow, down *sim.Node) {
			slow.Skew = -time.Hour
			down.Crash()
		},
		"all": func(leader, one, other *sim.Node) {
			leader.Skew, one.Skew, other.Skew = -time.Hour, -time.Hour, -time.Hour
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, leader, followers := start(t, writers(3))
			before := s.View().Clock()
			fault(leader, followers[0], followers[1])
			s.Run(time.Minute)
			atMost(t, "what the writers' time has lost", time.Minute-time.Duration(s.View().Clock().Wall-before.Wall), time.Second)
			atMost(t, "what destructive time has lost", time.Minute-time.Duration(s.View().Clock().Now-before.Now), time.Second)
		})
	}
}
