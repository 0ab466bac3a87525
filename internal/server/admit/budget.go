package admit

import "sync/atomic"

// Budget is the memory that all requests, or all replies, may hold together.
type Budget struct {
	limit int64
	// small is what each may hold even when the budget is spent, so that a node that is full can
	// still be asked why.
	small int64
	held  atomic.Int64
}

// tight reports whether over half of the budget is spent.
func (b *Budget) tight() bool { return b.held.Load() > b.limit/2 }

// share is one request's part of a budget. It has one user at a time.
type share struct {
	*Budget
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

// Add counts memory that belongs to no request, or gives it back if bytes is negative.
func (b *Budget) Add(bytes int64) { b.held.Add(bytes) }

// Held returns the bytes that are counted now.
func (b *Budget) Held() int64 { return b.held.Load() }

// Limit returns the bytes past which the budget refuses.
func (b *Budget) Limit() int64 { return b.limit }
