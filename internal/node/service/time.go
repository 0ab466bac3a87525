package service

import "time"

// Now returns the cluster's time, or this machine's until the node knows that.
func (s *Service) Now() time.Time {
	if view := s.replica.View(); view != nil && view.Started() {
		return view.Clock().Present()
	}
	return time.Now()
}
