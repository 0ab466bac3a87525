package node

import (
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// A store charges for each write, and most of an idle cluster's would only show that it could write. So a node that has
// nothing new to witness, and no trouble to look into, makes those rarely. The archive keeps its pace: it is by that that a
// restore sees a cluster which runs, and that a leader which cannot write is found out.

// rest follows for how long nothing has happened to a node. It is safe for concurrent use.
type rest struct {
	mu   sync.Mutex
	mark restMark
	// It has been calm, and at that mark, from since until seen.
	since, seen time.Time
	// rested is when it was last seen to rest.
	rested time.Time
}

// restMark changes with all that clients do to a state.
type restMark struct{ catalog, orders, term uint64 }

// observe takes the node's view, which may be nil, and whether all is well with it.
func (r *rest) observe(now time.Time, view *state.View, calm bool) {
	var mark restMark
	if view != nil {
		orders, _ := view.Jobs().OrderCount()
		mark = restMark{view.Catalog().Hash(), orders, view.Position().Term}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	paused := now.Sub(r.seen) >= timers.RestAfter
	if !calm || view == nil || mark != r.mark || paused {
		r.mark, r.since = mark, now
	}
	r.seen = now
	if now.Sub(r.since) >= timers.RestAfter {
		r.rested = now
	}
}

// isRecent reports whether the trials that follow a rest may not have shown yet what is wrong.
func (r *rest) isRecent(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.rested.IsZero() && now.Sub(r.rested) < timers.Waking
}

func (r *rest) lasts(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.seen.Sub(r.since) >= timers.RestAfter && now.Sub(r.seen) < timers.RestAfter
}

// Rests reports whether the writes that only try the bucket may be as rare as timers.RestingWrite.
func (n *Node) Rests() bool { return n.rest.lasts(n.cfg.Runtime.Now()) }

// Stir says that somebody has asked how the cluster is. That ends the rest of every writer, so that the answers which
// follow are fresh. It reports whether this one may not be.
func (n *Node) Stir() (rested bool) {
	n.stirred.Store(true)
	return n.writer.Load() != nil && n.rest.isRecent(n.cfg.Runtime.Now())
}
