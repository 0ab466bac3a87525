package windows

import (
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// maxStretches is the count of dirty stretches from which a new one is joined to its neighbours.
const maxStretches = 16_384

// Joining says whether one dirty stretch may stand for a change and its neighbours.
type Joining int

const (
	// Apart keeps the change by itself, since a window between them has landed, and would land again.
	Apart Joining = iota
	// Join leaves each owed stretch as wide as it was, or a delete would wait for windows that it has no part in.
	Join
	// JoinOwed is level 3's, which joins those too.
	JoinOwed
)

// Written takes a change to whole windows. Once there are many dirty stretches, it asks about the span that this one
// would have with its neighbours.
func (r *Record) Written(change spans.Stretch, joining func(hull model.Span) Joining) {
	if change = r.classify(change); r.dirty.IsHot(change.Span) {
		r.dirty.Blend(change)
		return
	}
	changes := []spans.Stretch{change}
	if r.dirty.Len() >= maxStretches {
		hull := r.dirty.JoinNeighbours(change.Span)
		if how := joining(hull); how != Apart {
			changes = r.join(hull, change, how)
		}
	}
	for _, change := range changes {
		for change.Span = range r.frozen.Gaps(change.Span, r.size) {
			r.dirty.Blend(change)
		}
	}
}

// join takes a change's neighbours out of the dirty windows, and returns fewer stretches that stand for them all.
func (r *Record) join(hull model.Span, change spans.Stretch, how Joining) []spans.Stretch {
	joined := r.classify(spans.Stretch{Span: hull, Index: change.Index, Since: change.Since, Striping: change.Striping})
	var owed []spans.Stretch
	for _, old := range append(r.dirty.Cut(hull), change) {
		if old.IsOwed() && how == Join {
			owed = append(owed, old)
		} else {
			joined = joined.With(old)
		}
	}
	return append([]spans.Stretch{joined}, owed...)
}

// Landing is what a job has made.
type Landing struct {
	model.Span
	Striping model.Striping
	// Read is the index of the state that it read, and Began the time at which it was opened.
	Read  uint64
	Began int64
}

// Made takes a landing, and returns its windows as they were while they were dirty.
func (r *Record) Made(landing Landing) []spans.Stretch {
	made := r.dirty.Cut(landing.Span)
	for _, left := range made {
		rest, partly := left.Striping.Without(landing.Striping)
		left.Counted = r.countedAfter(left, landing)
		switch {
		case left.Index <= landing.Read && !partly:
			continue
		case left.Index <= landing.Read:
			left.Striping = rest
		case !partly:
			left.Since = max(left.Since, landing.Began)
			if left.Owed <= landing.Read {
				left.Owed = 0
			}
		}
		r.dirty.Put(left)
	}
	return made
}

// Forgiven takes an owed stretch whose wrong rows have been removed in another way.
func (r *Record) Forgiven(owed spans.Stretch) {
	owed.Owed = 0
	r.dirty.Put(owed)
}

// Restarted forgets all but the windows that may have to be made again.
func (r *Record) Restarted() { *r = Record{size: r.size, dirty: r.dirty, thinned: r.thinned} }
