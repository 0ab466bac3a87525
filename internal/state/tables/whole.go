package tables

import (
	"iter"
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// A window is whole only on evidence: it is made, in all of its series, from a source that lacks no point there.
// So grant is the one way in, and whatever nobody has thought of leaves a window out. The evidence rests on one
// rule, that a table which loses rows other than by a delete records where: in gone if it is raw, and else in whole.
//
// That record is coarse, so it only keeps windows out. One that is whole already is decided when the loss happens:
// if it waits for points it is withheld, if it has rows it freezes, and if neither, it had no point to lose.

// lacks yields the parts of a span in which a table may lack points that were saved for it.
func (t *Table) lacks(span model.Span) iter.Seq[model.Span] {
	if t.Rollup != nil {
		return t.Rollup.windows.Whole().Gaps(span, 1)
	}
	return t.gone.Spans(span)
}

// grant calls whole those windows of a span whose source lacks nothing. The caller has them made in all series.
func (s *State) grant(r *Tier, span model.Span) {
	s.windowsOf(r).Granted(span, s.Table(r.Source).lacks(span))
}

// withhold stops calling the windows of a span whole.
func (s *State) withhold(r *Tier, span model.Span) {
	if s.trusting {
		s.windowsOf(r).Old().Short.Add(r.align(span))
		return
	}
	s.windowsOf(r).Withheld(span)
}

// markShort records that a rollup lacks saved points for good, and so does every one above it.
func (s *State) markShort(r *Tier, span model.Span) {
	for _, r := range slices.AppendSeq([]*Tier{r}, s.above(r.Into)) {
		s.withhold(r, span)
	}
}

// HasLostRows reports whether a raw table has lost some within a span since its last drop, other than by a delete.
func (t *Table) HasLostRows(span model.Span) bool { return !t.dropped && t.gone.Overlaps(span) }

// LostRows returns the spans of which HasLostRows holds.
func (t *Table) LostRows() []model.Span {
	if t.dropped {
		return nil
	}
	return slices.Collect(t.gone.Spans(model.AllTime()))
}

// markGone records that a raw table lacks saved points for good.
func (s *State) markGone(table string, span model.Span) { s.edit(table).loseRows(span) }

func (t *Table) loseRows(span model.Span) {
	t.gone.Add(span)
	t.dropped = false
}

// rowsAt returns the part of a span in which a table has rows to lose, or nowhere.
func (v *View) rowsAt(files jobs.Lister, table string, span model.Span) model.Span {
	if _, found := v.shows(files, table, span); !found {
		return spans.Nowhere
	}
	return filed(files, table, span)
}

// shed records that a table has lost all of a span, in which it had some rows, and keeps its rollups from
// shrinking with it. Each loss is joined to the one before, so that a steady expiry leaves one stretch.
func (s *State) shed(table string, span, rows model.Span, env jobs.Env) {
	if s.trusting {
		s.shedTrusting(table, span, env)
		return
	}
	if t := s.Table(table); rows != spans.Nowhere {
		for earlier := range t.lacks(span) {
			rows.Min = min(rows.Min, earlier.Min)
			break
		}
		if t.Rollup == nil {
			s.markGone(table, rows)
		}
	}
	if r := s.edit(table).Rollup; r != nil {
		r.windows.Expired(span, rows)
	}
	for r := range s.RollupsOf(table) {
		if rows != spans.Nowhere {
			s.forfeit(r, r.align(rows))
		}
		s.keepRows(r, span, env)
	}
}

// keepRows is for a rollup whose source no longer has the rows of a span. It freezes only from the first of its
// own rows there to the last. Elsewhere there is nothing to protect, and a window takes writes as any other.
func (s *State) keepRows(r *Tier, span model.Span, env jobs.Env) {
	rows := s.shown(env.Catalog, r.Into, r.align(span))
	if rows == spans.Nowhere {
		return
	}
	if earlier, found := r.windows.Frozen().First(span); found {
		rows.Min = min(rows.Min, max(earlier.Min, span.Min))
	}
	s.freeze(r, rows, env)
}

// shortWithin yields the windows of a span that stop WholeUntil for good.
func (v *View) shortWithin(r *Tier, span model.Span) iter.Seq[model.Span] {
	if v.trusting {
		return r.windows.Old().Short.Spans(span)
	}
	return r.windows.Short(span)
}

// WholeFrom returns where a rollup's whole windows begin: at its start, and after any that lacked points
// from the first. If that would pass the present, none is whole yet, and it returns the first that is not.
func (v *View) WholeFrom(r *Tier, files jobs.Lister, wall int64) int64 {
	from := startOf(r.Policy)
	for short := range v.shortWithin(r, model.Span{Min: from, Max: math.MaxInt64}) {
		if short.Min > from && hasFiles(files, r.Into, model.Span{Min: from, Max: short.Min - 1}) {
			break
		}
		if short.Max >= wall {
			first := min(wall, filed(files, r.Into, model.AllTime()).Min)
			return max(startOf(r.Policy), spans.Window(first, r.Window).Min)
		}
		from = spans.Plus(short.Max, 1)
	}
	return from
}

// WholeUntil returns the time before which a span of a rollup's table counts every point that has been
// saved below it, through the whole chain. It is never inside the present window, which may get more.
// The result is false for a table of raw rows.
func (v *View) WholeUntil(table string, span model.Span, wall int64) (int64, bool) {
	r := v.Table(table).Rollup
	if r == nil {
		return span.Min, false
	}
	until := min(spans.Plus(span.Max, 1), spans.Window(wall, r.Window).Min)
	stopAt := func(lacking iter.Seq[model.Span]) {
		for first := range lacking {
			until = min(until, spans.Window(first.Min, r.Window).Min)
			break
		}
	}
	stopAt(v.shortWithin(r, r.align(span)))
	stopAt(v.Table(v.Root(table)).unchecked.Spans(r.align(span)))
	for below := range v.chain(table) {
		stopAt(v.unsettled(below, r.align(span)))
	}
	return max(until, span.Min), true
}
