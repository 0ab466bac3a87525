package sim

import (
	"slices"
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
	s.severFor(s.between(400*time.Millisecond, 2*time.Second), "isolation", func(from, to *Node) bool { return from == leader || to == leader })
	s.burst(leader, 1+s.dice.IntN(longestTail))
	if s.chance(0.3) {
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

// blinkAtSync does so as one of its next few syncs ends, which is between two writes that belong together.
func blinkAtSync(s *scenario, n *Node) {
	left := 1 + s.dice.IntN(2)
	n.disk.synced = func() {
		if left--; left == 0 {
			n.disk.synced = nil
			s.later(0, func() { blink(s, n) })
		}
	}
}

// swamp stalls a follower's disk while entries pile up, with a change of voters among them, and lets it
// miss some more. Its loop then crawls through that backlog, and may need a snapshot before the end.
func swamp(s *scenario, _ *Node) {
	leader, n := s.Leader(), pick(s.Cluster, s.writers()...)
	if leader == nil || n == leader {
		return
	}
	s.note(n.Name, "a follower is swamped")
	n.StallDisk(true)
	s.burst(leader, 20+s.dice.IntN(40))
	voters := len(s.history.voters.New)
	if voters > 3 { // Fewer could not go on without the stalled one.
		removeWriter(s, pick(s.Cluster, slices.DeleteFunc(s.writers(), func(other *Node) bool { return other == n || other == leader })...))
	} else {
		addWriter(s, n)
	}
	s.once(func() bool { return len(s.history.voters.New) != voters }, 1500*time.Millisecond, func() {
		gap := s.around(150 * time.Millisecond)
		s.severFor(gap, "a gap", func(from, to *Node) bool { return from == leader && to == n })
		s.link(leader, n).patient = false
		s.burst(leader, 50+s.dice.IntN(30))
		s.later(gap, func() {
			n.Lag = s.around(50 * time.Millisecond)
			n.StallDisk(false)
			s.later(s.around(3*time.Second), func() { n.Lag = 0 })
		})
	})
}

// once does something soon after a condition has come to hold, or after a limit.
func (s *scenario) once(holds func() bool, limit time.Duration, do func()) {
	const step = 100 * time.Millisecond
	if limit <= 0 || holds() {
		s.later(step, do)
	} else {
		s.later(step, func() { s.once(holds, limit-step, do) })
	}
}

// burst gives a node many changes at once.
func (s *scenario) burst(n *Node, changes int) {
	for range changes {
		n.Attempt(s.NewChange(), func(model.Position, error) {})
	}
}
