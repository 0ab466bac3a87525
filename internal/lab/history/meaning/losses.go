package meaning

import (
	"maps"
	"slices"
)

// This file holds every way in which a saved point may go uncounted. Each begins with an operator:
// a cleared rollup, a restore that names a lost file, or a cluster that is kept at an old level.

// excuse lets a table go without the points that it has yet to count, and keep those that it has yet
// to drop. A deleted point is never excused.
func (t *table) excuse(to duty, picks func(Point) bool) {
	t.change(func(p Point, s *standing) {
		switch {
		case !picks(p):
		case (s.duty == owed || s.duty == forgone) && !s.shown:
			s.duty = to
		case s.duty == outdated && s.cause != deleted:
			s.duty = free
		}
	})
}

// excuseCleared follows from what clearing is for: a cleared rollup holds back no retention and refuses
// no write. So what it has not counted where rows have gone, neither it nor those above it ever may.
func (m *Model) excuseCleared(t *table) {
	if t.raw() || t.filling != Cleared {
		return
	}
	forgettable := m.forgettable(t)
	for _, above := range m.upward(t) {
		above.excuse(excused, func(Point) bool { return forgettable })
		above.excuse(forgone, func(p Point) bool {
			here := t.points[p]
			return (!here.shown || here.duty == outdated || here.duty == free) && m.worn(t, p.instant())
		})
	}
}

// Lose takes in that a restore has named a lost file, given what the table shows without it. The rows
// that went with it may be any within its span, and values that they overrode may show again. Rollups
// above keep what they have. A rollup that lost the file itself counts again what it still can.
func (m *Model) Lose(name string, span Span, shows []Point) {
	t := m.table(name)
	t.change(func(p Point, s *standing) {
		switch shown := slices.Contains(shows, p); {
		case !span.overlaps(t.row(p.Time)) || shown == s.shown:
		case shown && t.raw() && s.cause == overwritten:
			*s = standing{duty: owed}
			for _, above := range m.upward(t)[1:] {
				if above.points[p].cause != deleted {
					above.points[p] = standing{duty: free}
				}
			}
		case shown:
		case t.raw():
			*s = standing{cause: lost}
		case s.duty == owed && m.worn(t, t.row(p.Time)):
			*s = standing{duty: forgone}
		default:
			s.shown = false
		}
	})
	t.lost = append(t.lost, span)
	for _, above := range m.upward(t)[1:] {
		above.excuse(forgone, func(p Point) bool { return above.row(p.Time).overlaps(span) })
		above.excuse(excused, func(p Point) bool { return t.points[p].cause == lost })
	}
}

// Keep is for a rollup in which a loss has frozen a window before a delete could be counted there. The
// product must say so, or the delete stays owed.
func (m *Model) Keep(name string) {
	t := m.table(name)
	t.change(func(p Point, s *standing) {
		lost := func(below *table) bool { return slices.ContainsFunc(below.lost, t.row(p.Time).overlaps) }
		if s.duty == outdated && s.cause == deleted && slices.ContainsFunc(m.downward(t), lost) {
			s.duty = free
		}
	})
}

// Forgo is for a rollup that a restore says it has cleared while that still counted deleted points. Their series
// leave those rows at once.
func (m *Model) Forgo(name string) {
	t := m.table(name)
	for q, s := range maps.Clone(t.points) {
		if s.duty != outdated || s.cause != deleted {
			continue
		}
		row := t.row(q.Time)
		for _, above := range m.upward(t) {
			above.change(func(p Point, s *standing) {
				picked := func(d deletion) bool { return d.span.overlaps(row) && d.picks(p.Series) }
				if row.holds(p.Time) && s.cause != deleted && s.duty != barred && slices.ContainsFunc(m.deletes, picked) {
					s.duty = free
				}
			})
		}
		t.points[q] = standing{cause: deleted}
	}
}

// Seal comes before a delete that a restore repeats. If that names a rollup whose source has its rows back,
// the windows may freeze as if those had gone.
func (m *Model) Seal(name string, span Span) {
	t := m.table(name)
	for _, below := range m.downward(t)[1:] {
		for p, s := range below.points {
			if s.shown && t.row(p.Time).overlaps(span) {
				t.sealed = append(t.sealed, span)
				return
			}
		}
	}
}

func (m *Model) isSealed(t *table, p Point) bool {
	return slices.ContainsFunc(m.downward(t), func(below *table) bool { return slices.ContainsFunc(below.sealed, t.row(p.Time).overlaps) })
}

// Doubt is for a delete that a restore says it could not repeat in full. It may or may not hold.
func (m *Model) Doubt(name string, span Span, picks func(series string) bool) {
	for _, t := range m.upward(m.table(name)) {
		t.change(func(p Point, s *standing) {
			if s.duty != barred && span.overlaps(t.row(p.Time)) && picks(p.Series) {
				s.duty = free
			}
		})
	}
}

// Tolerate makes the model take whatever the rollups show as the truth, until Raise. The rules of
// levels 1 to 3 are known to be wrong, and are fixed for ever.
func (m *Model) Tolerate() { m.lenient = true }

// Raise ends Tolerate. What the old rules may have put out of reach stays so. All else is owed in full. They
// kept no record of when a restore was, so after one, any time until now may be in doubt.
func (m *Model) Raise(now Time) {
	if !m.lenient {
		return
	}
	if m.lenient = false; len(m.doubted) > 0 {
		m.doubted = append(m.doubted, Span{Always, now + 1})
	}
	for _, t := range m.tables {
		worn := func(p Point) bool { return !t.raw() && m.worn(t, p.instant()) }
		t.excuse(excused, worn)
		t.interrupted = true
		t.change(func(p Point, s *standing) {
			if s.duty == outdated && worn(p) {
				s.duty = free
			}
			if s.duty == outdated && s.cause == deleted && m.halted(t, Cleared) {
				s.cause = deletedEarly
			}
			if s.duty == excused {
				s.cause = "" // The old rules may have made its row from a part.
			}
		})
	}
}
