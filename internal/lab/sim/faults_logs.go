package sim

import (
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// These faults pull apart what a writer has in memory, on its disk and in its state.

// longestTail bounds the changes that a stranded leader is given.
const longestTail = 200

// strand cuts the leader off with a long tail that will never commit. A copy of that disk may come
// back after the tail has been overwritten.
func strand(s *scenario, _ *Node) {
	leader := s.Leader()
	if leader == nil {
		return
	}
	s.note(leader.Name, "a leader is stranded")
	isolate(s, leader)
	for range 1 + s.dice.IntN(longestTail) {
		leader.Attempt(s.NewChange(), func(model.Position, error) {})
	}
	if s.chance(0.5) {
		s.later(10*s.sync, func() { s.restoreSoon(leader, s.between(500*time.Millisecond, 4*time.Second)) })
	}
}

// crawl slows a writer's loop, so that entries are committed faster than it applies them. It may be
// left behind with that backlog.
func crawl(s *scenario, n *Node) {
	s.note(n.Name, "a loop crawls")
	n.Lag = s.between(5*time.Millisecond, 60*time.Millisecond)
	s.later(s.around(s.longestFault), func() { n.Lag = 0 })
	if s.chance(0.5) {
		s.later(s.between(100*time.Millisecond, time.Second), func() { isolate(s, n) })
	}
}

// blink cuts a machine's power for a moment.
func blink(s *scenario, n *Node) {
	n.PowerOff()
	s.later(s.between(time.Millisecond, 100*time.Millisecond), n.Start)
}
