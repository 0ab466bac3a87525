// Package replica is one node's copy of the replicated state, with what reads need around it:
// waits, staleness labels and the recent changes. It is safe for concurrent use, starts no
// goroutines and reads no clock.
package replica

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// Replica holds the state. Reads never wait for Apply.
type Replica struct {
	// applying orders Apply, ApplyEffects and Restore, and guards state, received and fit.
	applying sync.Mutex
	state    *state.State
	received model.Position
	fit      func(s *state.State, editBytes int)

	// shown is all that a read needs. Reads take no lock, since consensus would wait in line behind thousands of them.
	shown atomic.Pointer[shown]

	mu   sync.Mutex
	view *state.View
	// lag also counts the confirmations that bound no staleness.
	freshness, lag freshness
	history        history
	watermarks     watermarks
	quiet          map[string]*Quiet
}

// shown is a view with the bounds that held when it was the newest.
type shown struct {
	view           *state.View
	freshness, lag *bound
	// changed is closed when there is a newer view.
	changed chan struct{}
}

// New returns a replica that has no state until Restore.
func New() *Replica {
	r := &Replica{history: history{room: historyBytes}, quiet: map[string]*Quiet{}, fit: func(*state.State, int) {}}
	r.show(make(chan struct{}))
	return r
}

// Restore replaces the state, which the caller must no longer use. Watches cannot reach back
// before it.
func (r *Replica) Restore(s *state.State) {
	r.applying.Lock()
	defer r.applying.Unlock()
	r.state, r.received = s, s.Position()
	view := s.View()

	r.mu.Lock()
	defer r.mu.Unlock()
	if r.view != nil && !continues(r.view, view) {
		r.freshness, r.lag = freshness{}, freshness{}
	}
	r.history, r.watermarks = history{floor: view.Position().Index, room: r.history.room, lastEdits: lastEditsSince(view.Position().Index)}, watermarks{view.Watermark()}
	r.wakeAll()
	r.publish(view)
}

// continues reports whether next holds everything that old did.
func continues(old, next *state.View) bool {
	a, b := old.Roster(), next.Roster()
	return a.Cluster == b.Cluster && a.Epoch == b.Epoch && old.Position().Index <= next.Position().Index
}

// Apply applies the entries that follow Position, and then makes them visible together. From an
// outcome with Halt set onward, nothing becomes visible, and the node must stop.
func (r *Replica) Apply(entries []state.Entry) []state.Outcome {
	r.applying.Lock()
	defer r.applying.Unlock()
	outcomes, view := r.apply(entries)
	if view != nil {
		r.Show(view)
	}
	return outcomes
}

// ApplyUnseen is Apply, but leaves it to its caller to Show the view. That is nil if there is none to show.
func (r *Replica) ApplyUnseen(entries []state.Entry) ([]state.Outcome, *state.View) {
	r.applying.Lock()
	defer r.applying.Unlock()
	return r.apply(entries)
}

func (r *Replica) apply(entries []state.Entry) ([]state.Outcome, *state.View) {
	if len(entries) == 0 {
		return nil, nil
	}
	outcomes := make([]state.Outcome, len(entries))
	for i, e := range entries {
		if at := r.state.Position().Index; e.Index != at+1 {
			panic(fmt.Sprintf("replica: entry %d does not follow index %d", e.Index, at))
		}
		r.received = model.Position{Index: e.Index, Term: e.Term}
		hashBefore := r.state.Catalog().Current().Hash()
		if outcomes[i] = r.state.Apply(e); outcomes[i].Halt != nil {
			for j := i; j < len(outcomes); j++ {
				outcomes[j] = outcomes[i]
			}
			return outcomes, nil
		}
		if edits, hidden := r.state.Edits(), r.state.Hidden(); len(edits)+len(hidden) > 0 {
			r.mu.Lock()
			r.history.add(e.Index, hashBefore, edits, hidden)
			r.mu.Unlock()
		}
	}
	return outcomes, r.state.View()
}

// Show makes visible what has been applied. It must be given the views in their order.
func (r *Replica) Show(view *state.View) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.watermarks = r.watermarks.note(view)
	r.breakQuiet()
	r.publish(view)
}

func (r *Replica) publish(view *state.View) {
	r.view = view
	r.freshness.advance(view.Position().Index)
	r.lag.advance(view.Position().Index)
	close(r.show(make(chan struct{})).changed)
}

// show needs the lock, and returns what was shown before.
func (r *Replica) show(changed chan struct{}) *shown {
	return r.shown.Swap(&shown{r.view, r.freshness.bound, r.lag.bound, changed})
}

// View returns the newest view, or nil before Restore.
func (r *Replica) View() *state.View { return r.shown.Load().view }

// Position returns the place of the newest view, or zero before Restore.
func (r *Replica) Position() model.Position {
	if view := r.View(); view != nil {
		return view.Position()
	}
	return model.Position{}
}

// Roster returns the roster of the newest view, or an empty one before Restore.
func (r *Replica) Roster() roster.Roster {
	if view := r.View(); view != nil {
		return view.Roster()
	}
	return roster.Roster{}
}

// Changed returns a channel that is closed when there is a newer view. Take it before looking at
// the present one.
func (r *Replica) Changed() <-chan struct{} { return r.shown.Load().changed }

// WaitApplied waits until there is a view at or past index.
func (r *Replica) WaitApplied(ctx context.Context, index uint64) error {
	for {
		changed := r.Changed()
		if view := r.View(); view != nil && view.Position().Index >= index {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Confirm records that every change saved before asked is at or below index. It counts towards
// the staleness bound once index is applied.
func (r *Replica) Confirm(index uint64, asked time.Time) {
	r.confirm(confirmation{index, asked}, &r.freshness, &r.lag)
}

// ConfirmLag is Confirm on the word of a leader whose cluster may have been ended. It counts only towards Lag.
func (r *Replica) ConfirmLag(index uint64, asked time.Time) {
	r.confirm(confirmation{index, asked}, &r.lag)
}

func (r *Replica) confirm(c confirmation, bounds ...*freshness) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, f := range bounds {
		if f.add(c); r.view != nil {
			f.advance(r.view.Position().Index)
		}
	}
	r.show(r.shown.Load().changed)
}

// Lag bounds how far the state is behind its leader's at the time now.
func (r *Replica) Lag(now time.Time) time.Duration { return r.shown.Load().lag.staleness(now) }

// Read returns the newest view and its label at the time now. The view is nil before Restore.
func (r *Replica) Read(now time.Time) (*state.View, model.Read) {
	s := r.shown.Load()
	label := model.Read{Staleness: s.freshness.staleness(now)}
	if s.view != nil {
		label.Position = s.view.Position()
	}
	if s.view != nil && s.view.Started() && label.Staleness != model.UnknownStaleness {
		label.FreshAt = time.Unix(0, s.view.Clock().Wall).UTC()
	}
	return s.view, label
}
