package tables

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// A restore may have to repeat a delete from below level 7 on a rollup that has yet to count the raw rows. The rollup may
// not freeze then, and the rows must stay, since nobody deleted those. So the delete stands: it takes its series from
// those windows whenever they land. It cannot tell a later point from the others, so the raw table takes none there.

// Stand obeys a delete on a rollup in that way, if there are rows below it. The rollup need not be set. It has some window,
// and is made through some tables, of which the last is the raw one.
func (s *State) Stand(order *logpb.Order, window time.Duration, through []string, env jobs.Env) (stands bool) {
	d, table, root := order.GetDelete(), order.Table, through[len(through)-1]
	windows := WholeWindows(spans.Of(d), window, d.Cut == logpb.RowDelete_CUT_WIDEN)
	if s.trusting || s.Table(root).Rollup != nil || windows.Min > windows.Max {
		return false
	}
	rows := spans.Nowhere
	for _, below := range through {
		rows = spans.Hull(rows, s.shown(env.Catalog, below, windows))
	}
	if rows == spans.Nowhere {
		return false
	}
	standing := &logpb.StandingDelete{Table: table, Root: root, Window: int64(window), Delete: proto.CloneOf(d)}
	standing.Delete.MinTime, standing.Delete.MaxTime = spans.Window(rows.Min, standing.Window).Min, spans.Window(rows.Max, standing.Window).Max
	if r := s.Table(table).Rollup; r != nil {
		plan := deletePlan{View: &s.View, files: env.Catalog, delete: d}
		if !s.standsOn(standing, r) || plan.reach(r, spans.Of(d), true) != nil {
			return false
		}
		s.eraseUnrecorded(d, plan.reaches, env)
	}
	s.standing = append(slices.Clip(s.standing), standing)
	if s.level >= level.Six { // A drop ends the standing delete, and a copy or an adoption must still know whose points it took.
		order.Below, order.Window = slices.Clone(through), int64(window)
	}
	s.jobs.RecordOrder(order, env)
	return true
}

// ShowsAny reports whether some tables may show a row within a span.
func (v *View) ShowsAny(files jobs.Lister, tables []string, span model.Span) bool {
	return span.Min <= span.Max && slices.ContainsFunc(tables, func(table string) bool {
		_, found := v.shows(files, table, span)
		return found
	})
}

func (v *View) standsOn(d *logpb.StandingDelete, r *Tier) bool {
	return d.Table == r.Into && d.Window == r.Window && d.Root == v.Root(r.Into)
}

// standingAt returns the deletes that the landing of some windows must obey.
func (v *View) standingAt(r *Tier, span model.Span) (deletes []*logpb.RowDelete) {
	for _, d := range v.standing {
		if v.standsOn(d, r) && spans.Of(d.Delete).Overlaps(span) {
			deletes = append(deletes, d.Delete)
		}
	}
	return deletes
}

// standingIn is model.Door for the standing deletes.
func (v *View) standingIn(table string, span model.Span) (model.Span, error) {
	for _, d := range v.standing {
		if windows := spans.Of(d.Delete); d.Root == table && windows.Overlaps(span) {
			return spans.Clip(windows, span), model.Refuse(model.Precondition,
				"rollup %q could not count it: its windows %s are frozen, since a restore has repeated a delete there; `keelson policy reopen` lets them be loaded again", d.Table, spans.Format(windows))
		}
	}
	return model.Span{}, nil
}

// reopenStanding ends the deletes that stand above a raw table, in the windows that a span touches.
func (s *State) reopenStanding(table string, span model.Span) {
	var left []*logpb.StandingDelete
	for _, d := range s.standing {
		var reopened spans.Timeline
		if d.Root == table {
			reopened.Add(span)
		}
		for rest := range reopened.Gaps(spans.Of(d.Delete), d.Window) {
			part := proto.CloneOf(d)
			part.Delete.MinTime, part.Delete.MaxTime = rest.Min, rest.Max
			left = append(left, part)
		}
	}
	s.standing = left
}

// dropStanding ends the deletes that stand on a table or above it.
func (s *State) dropStanding(table string) {
	s.standing = cow.Without(s.standing, func(d *logpb.StandingDelete) bool { return d.Table == table || d.Root == table })
}

// StandingDeletes returns them all. The caller must not change them.
func (v *View) StandingDeletes() []*logpb.StandingDelete { return v.standing }
