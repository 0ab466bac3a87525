package server

import "sync/atomic"

// budget is the memory that all requests, or all replies, may hold together.
type budget struct {
	limit int64
	// small is what each may hold even when the budget is spent, so that a node that is full can
	// still be asked why.
	small int64
	held  atomic.Int64
}

// tight reports whether over half of the budget is spent.
func (b *budget) tight() bool { return b.held.Load() > b.limit/2 }

// share is one request's part of a budget. It has one user at a time.
type share struct {
	*budget
	taken int64
}

// take adds to the share, unless the budget has no room.
func (s *share) take(bytes int64) bool {
	if s.force(bytes); s.held.Load() > s.limit && s.taken > s.small {
		s.force(-bytes)
		return false
	}
	return true
}

// force counts memory that is in use whether there is room or not.
func (s *share) force(bytes int64) {
	s.taken += bytes
	s.held.Add(bytes)
}

func (s *share) release() { s.force(-s.taken) }
