package tables

import (
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// The rules by which level 3 tells where a rollup lacks points. They take a window for whole unless it has been marked
// short, and they miss histories. They must go on doing so, as those of level2.go must.

// lapse sets aside the short windows of a span that has expired in a rollup's target.
func (r *Tier) lapse(span model.Span) {
	for _, short := range r.windows.Old().Short.Cut(span) {
		r.windows.Old().Lapsed.Add(short.Span)
	}
}

// relapse makes short again the lapsed windows of a span that has got rows.
func (s *State) relapse(r *Tier, span model.Span) {
	if span = r.align(span); r.windows.Old().Lapsed.Overlaps(span) {
		for _, lapsed := range s.windowsOf(r).Old().Lapsed.Cut(span) {
			s.markShort(r, lapsed.Span)
		}
	}
}

func (s *State) startTrusting(r *Tier, env jobs.Env) {
	s.markData(r, model.AllTime(), env)
	s.inheritShort(r, model.AllTime())
	for expired := range s.Table(r.Source).expired.Within(model.AllTime()) {
		s.missExpired(r, expired.Span, env)
	}
}

func (s *State) reopenTrusting(r *Tier, span model.Span, env jobs.Env) {
	r.windows.Old().Frozen.Cut(r.align(span))
	if whole, _ := spans.Split(span, r.Window); whole.Min <= whole.Max {
		r.windows.Old().Short.Cut(whole)
		r.windows.Old().Lapsed.Cut(whole)
	}
	s.markData(r, r.align(span), env)
	s.inheritShort(r, r.align(span))
}

// missExpired marks the windows in which a new rollup would pass off a part as the whole, because its source
// has expired in a span: those that the span cuts, and those whose points a table further down still holds.
func (s *State) missExpired(r *Tier, span model.Span, env jobs.Env) {
	_, cuts := spans.Split(span, r.Window)
	for _, cut := range cuts {
		s.markShort(r, cut)
	}
	for below := range s.chain(r.Source) {
		if held, found := s.shows(env.Catalog, below.Source, span); found {
			s.markShort(r, model.Span{Min: held.Min, Max: span.Max})
		}
	}
}

// inheritShort marks the windows of a span that lack points because the source does.
func (s *State) inheritShort(r *Tier, span model.Span) {
	if below := s.Table(r.Source).Rollup; below != nil {
		for short := range below.windows.Old().Short.Within(span) {
			s.markShort(r, spans.Clip(short.Span, span))
		}
	}
}

// freezeAbove freezes the windows whose raw rows a table has lost. A window that reaches beyond the span
// and has no row yet stays open, or the present one could take no more writes.
func (s *State) freezeAbove(table string, span model.Span, env jobs.Env) {
	for r := range s.RollupsOf(table) {
		whole, cuts := spans.Split(span, r.Window)
		if whole.Min <= whole.Max {
			s.freeze(r, whole, env)
		}
		for _, cut := range cuts {
			if _, held := s.shows(env.Catalog, r.Into, cut); held {
				s.freeze(r, cut, env)
			} else {
				s.forfeit(r, cut)
			}
		}
	}
}

func (s *State) shedTrusting(table string, span model.Span, env jobs.Env) {
	s.freezeAbove(table, span, env)
	if r := s.Table(table).Rollup; r != nil {
		r.lapse(span)
	}
}

// extentTrusting covers a rollup's files. An extent may end well after the last of them.
func extentTrusting(r *Tier, env jobs.Env) model.Span {
	extent, found := env.Catalog.Extent(r.Into)
	if !found {
		return spans.Nowhere
	}
	if open := (model.Span{Min: spans.Window(env.Clock.Wall, r.Window).Min, Max: extent.Max}); open.Min <= open.Max && !hasFiles(env.Catalog, r.Into, open) {
		extent.Max = open.Min - 1
	}
	return extent
}
