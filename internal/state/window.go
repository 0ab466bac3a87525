package state

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/spans"
)

// The undo window is measured by the cluster's age, which is the sum of its ticks' elapsed time. No clock enters into
// that, so no setting of one, and no confirmation, can make an order final early.

// countDownWindows follows each tick.
func (s *State) countDownWindows(tick *logpb.Tick) {
	if tick.ArchivedThrough == nil {
		return
	}
	if s.age == 0 {
		s.jobs.SetWindows(s.settings.UndoWindow)
	}
	s.age = time.Duration(spans.Plus(int64(s.age), max(1, tick.GetElapsed())))
	s.jobs.CountDown(s.age, tick.GetArchivedThrough(), s.env())
}

// untoldWindow is that of an order before the first tick of level 7. That brings the writers' setting, and gives it to the order.
const untoldWindow = time.Nanosecond

func undoWindow(settings roster.Settings, age time.Duration) time.Duration {
	if age == 0 {
		return untoldWindow
	}
	return settings.UndoWindow
}

// UndoWindow returns how long an order that is given now can be undone, from level 7.
func (v *View) UndoWindow() time.Duration { return undoWindow(v.settings, v.age) }

// WithUndoWindow is for the first state of an epoch. The orders that a function applies get at least some window.
func (s *State) WithUndoWindow(window time.Duration, apply func()) {
	own := s.settings.UndoWindow
	s.settings.UndoWindow = max(own, window)
	apply()
	s.settings.UndoWindow = own
}

// UndoUntil returns a time, by the writers' clocks, before which an order will not be final.
func (v *View) UndoUntil(order *logpb.Revocable) int64 {
	// The deadline that was first given stands while it is about right, so that it does not waver with each tick.
	const slack = int64(5 * time.Second)
	given := spans.Plus(order.At, order.Window)
	counted := spans.Plus(v.clock.Wall, max(0, order.Due-int64(v.age)))
	if order.Due == 0 || given-slack <= counted && counted <= spans.Plus(given, slack) {
		return given
	}
	return counted
}
