package service

import "time"

// BetweenTicks is more than the cluster's time stands still while it has a leader whose saves are quick.
const BetweenTicks = 500 * time.Millisecond

// Now returns the cluster's time, or this machine's until the node knows that. Between two ticks the
// machine's clock moves it on, so that ids tell the order of writes to whoever takes them back after a restore.
func (s *Service) Now() time.Time {
	now, view := time.Now(), s.replica.View()
	if view == nil || !view.Started() {
		return now
	}
	present := view.Clock().Present()
	return present.Add(min(max(now.Sub(present), 0), BetweenTicks))
}

// Wall returns the time by the node's own clock, which goes on while no tick is saved.
func (s *Service) Wall() time.Time {
	if s.wall != nil {
		if wall, corrected := s.wall(); corrected {
			return wall
		}
	}
	return time.Now()
}
