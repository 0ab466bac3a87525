package meaning

import (
	"slices"
	"time"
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
			return (!here.shown || here.duty == outdated || here.loose()) && m.worn(t, p.instant())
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

// Forgo is for a rollup that a restore says it has cleared while windows had yet to be made again after deletes. Their
// series leave those rows at once.
func (m *Model) Forgo(name string) {
	t := m.table(name)
	for _, c := range t.cuts {
		for _, above := range m.upward(t) {
			above.change(func(p Point, s *standing) {
				switch {
				case !c.row.holds(p.Time) || !c.picks(p.Series) || s.duty == barred:
				case s.cause != deleted:
					s.duty = free
				case above == t && s.duty == outdated:
					*s = standing{cause: deleted}
				}
			})
		}
	}
}

// DeleteBelow comes before a delete on a rollup that a restore repeats by taking its windows' points from the tables
// below, the raw one last. Only the other rollups that the restore names may lose them too.
func (m *Model) DeleteBelow(name string, below, named []string, windows Span, picks func(series string) bool) {
	for _, t := range m.upward(m.table(below[len(below)-1])) {
		reached := slices.Contains(below, t.name) || slices.Contains(m.downward(t), m.table(name))
		if !reached {
			t.redacted = append(t.redacted, windows)
		}
		t.change(func(p Point, s *standing) {
			switch row := t.row(p.Time); {
			case !picks(p.Series) || !windows.overlaps(row):
			case reached && windows.covers(row):
				s.duty, s.cause = barred, deleted
			case s.duty != barred && (reached || slices.Contains(named, t.name)):
				s.duty = free
			}
		})
	}
}

// standingDelete keeps some series out of some windows of a rollup, whenever that is made from a raw table.
type standingDelete struct {
	rollup, root string
	window       time.Duration
	windows      Span
	picks        func(series string) bool
	// last is the serial of the last point that it takes.
	last int
	// reopened holds the spans in which an operator has given that up.
	reopened []Span
}

// Stand comes before a delete on a rollup that a restore repeats without taking any point from another table. The
// windows may take no more writes.
func (m *Model) Stand(name, root string, window time.Duration, windows Span, picks func(series string) bool) {
	var last int
	for p := range m.table(root).points {
		last = max(last, p.Serial)
	}
	m.standing = append(m.standing, standingDelete{name, root, window, windows, picks, last, nil})
	m.table(name).redacted = append(m.table(name).redacted, windows)
}

// obeyStanding follows the setting of a rollup.
func (m *Model) obeyStanding() {
	for _, d := range m.standing {
		t := m.table(d.rollup)
		if t.Window != d.window || m.root(t).name != d.root {
			continue
		}
		for _, above := range m.upward(t) {
			above.change(func(p Point, s *standing) {
				if d.windows.holds(p.Time) && d.picks(p.Series) && p.Serial <= d.last && !slices.ContainsFunc(d.reopened, t.row(p.Time).overlaps) {
					s.duty, s.cause = barred, deleted
				}
			})
		}
	}
}

// isStoodOn reports whether a standing delete could take a new point of a raw table.
func (m *Model) isStoodOn(root string, p Point) bool {
	return slices.ContainsFunc(m.standing, func(d standingDelete) bool {
		return d.root == root && d.windows.holds(p.Time) && !slices.ContainsFunc(d.reopened, func(s Span) bool { return s.holds(p.Time) })
	})
}

// Redact comes before a delete that a restore repeats. If that names a rollup whose source has its rows back,
// the windows may freeze as if those had gone.
func (m *Model) Redact(name string, span Span) {
	t := m.table(name)
	for _, below := range m.downward(t)[1:] {
		for p, s := range below.points {
			if s.shown && t.row(p.Time).overlaps(span) {
				t.redacted = append(t.redacted, span)
				return
			}
		}
	}
}

func (m *Model) isRedacted(t *table, p Point) bool {
	return slices.ContainsFunc(m.downward(t), func(below *table) bool { return slices.ContainsFunc(below.redacted, t.row(p.Time).overlaps) })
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

// Convert follows the conversion of an old cluster.
func (m *Model) Convert(now Time) {
	if m.rules == Full {
		return
	}
	if m.rules == Lenient {
		m.excuseLenient()
	}
	m.rules = Full
	if len(m.doubted) > 0 { // The old rules kept no record of when a restore was.
		m.doubted = append(m.doubted, Span{Always, now + max(0, m.skew) + 1})
	}
	for _, t := range m.tables {
		if t.dropped && len(m.upward(t)) > 1 { // It cannot tell the rollups' later gaps from those that the drop left.
			t.lost = append(t.lost, t.hull())
		}
		t.missed, t.dropped = max(t.missed, min(t.unsure, m.reached(t))), false
		t.change(func(p Point, s *standing) {
			if s.duty == stale && s.cause == deleted && slices.ContainsFunc(t.spared, p.instant().overlaps) {
				s.cause = spared
			}
		})
	}
}

// excuseLenient leaves out of reach what the rules of levels 1 and 2 may have put there. All else is owed in full.
func (m *Model) excuseLenient() {
	for _, t := range m.tables {
		worn := func(p Point) bool { return !t.raw() && m.worn(t, p.instant()) }
		t.interrupted, t.adrift = true, t.adrift || !t.raw() && m.forgettable(m.source(t))
		t.change(func(p Point, s *standing) {
			if s.duty == outdated && worn(p) {
				s.duty = stale
			}
			if s.duty == outdated && s.cause == deleted && m.halted(t, Cleared) {
				s.cause = deletedEarly
			}
		})
		t.excuse(excused, worn)
		t.change(func(_ Point, s *standing) {
			if s.duty == excused {
				s.cause = "" // The old rules may have made its row from a part.
			}
		})
	}
}
