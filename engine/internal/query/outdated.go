package query

import (
	"context"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/detail"
	"github.com/tidewell-grid/keelson/engine/internal/planner"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// checkCurrent refuses a query that needs a window which is yet to be made again from veiled rows. What made it due may be of
// series outside the caller's scope, and must then not show. So such a caller is refused only where its own series differ from those rows.
func (s *Snapshot) checkCurrent(ctx context.Context, selector Selector, how Aggregation, q planner.Query, tiers []planner.Tier) (err error) {
	windows := planner.Outdated(q, tiers)
	if q.Discreet {
		windows, err = s.thoseThatDiffer(ctx, selector, how, windows)
	}
	if err != nil || len(windows) == 0 {
		return err
	}
	return planner.RefuseOutdated(windows)
}

// thoseThatDiffer returns the windows that would give a query other rows if they were made again.
func (s *Snapshot) thoseThatDiffer(ctx context.Context, selector Selector, how Aggregation, outdated []Leg) (differing []Leg, _ error) {
	veiled := selector
	veiled.unveiled = true
	how.Needs |= how.Optional | Sums
	for _, windows := range outdated {
		how.Step = Step{Every: windows.Grain}
		made, err := s.execute(ctx, selector, how, []Leg{windows})
		if err != nil {
			return nil, err
		}
		due, err := s.execute(ctx, veiled, how, []Leg{{Table: selector.Table, Grain: s.tier(selector.Table).Grain, Span: windows.Span}})
		if err != nil {
			return nil, err
		}
		for windows.Span = range made.stepsUnlike(due) {
			differing = append(differing, windows)
		}
	}
	return differing, nil
}

// stepsUnlike returns the steps in which the rows of some windows differ from those of their points.
func (a *aggregate) stepsUnlike(raw *aggregate) map[model.Span]bool {
	type place struct {
		lineKey
		step model.Span
	}
	unmatched, steps := map[place]*Row{}, map[model.Span]bool{}
	for l, row := range raw.all() {
		unmatched[place{l.lineKey, row.step}] = row
	}
	for l, row := range a.all() {
		if at := (place{l.lineKey, row.step}); unmatched[at] != nil && a.showsSame(row, unmatched[at]) {
			delete(unmatched, at)
		} else {
			steps[row.step] = true
		}
	}
	for at := range unmatched {
		steps[at.step] = true
	}
	return steps
}

// showsSame compares a window's row with that of its points. A part that the window has not recorded is never shown, and so cannot differ.
func (a *Aggregation) showsSame(window, raw *Row) bool {
	size := float64(raw.Count) * raw.magnitude()
	for i, end := range window.ends(a.Needs) {
		if end.Kind != points.Unrecorded && end != raw.ends(a.Needs)[i] {
			return false
		}
	}
	if a.Needs&scatter != 0 && window.Scatter.Covers(&window.Summary) && !isNear(window.Scatter.Squares, raw.Scatter.Squares, size*raw.magnitude()) {
		return false
	}
	if !sameSums(window, raw) || a.Detail == 0 || !window.Detail.Covers(a.Detail, window.Count, window.Texts) || raw.Detail == nil {
		return sameSums(window, raw)
	}
	if a.Detail == points.Sketch {
		return window.Detail.Cell(window.Count, window.Texts) == raw.Detail.Cell(raw.Count, raw.Texts)
	}
	x, _ := window.Detail.Stretch() // One that is not known is the zero value.
	y, _ := raw.Detail.Stretch()
	lastsOtherwise := func(state detail.State) bool { return y.TimeIn(state.Value) != state.Nanoseconds }
	return x.First == y.First && x.Last == y.Last && isNear(x.Area, y.Area, a.Step.Every.Seconds()*raw.magnitude()) && !slices.ContainsFunc(x.States, lastsOtherwise)
}
