package meaning

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// checkWhole holds a rollup to what it claims: a whole window counts every point that was ever saved in it,
// however long ago its source lost that, and whenever the rollup began. Only a user's order takes a point out
// of that count. A window that the rollup's own retention has taken, and that has no row, claims nothing.
func (m *Model) checkWhole(t *table, sight Sight) error {
	if m.forgettable(t) || m.vacant(t) && slices.ContainsFunc(m.downward(t), func(below *table) bool { return below.adrift }) {
		return nil // It, or a table below it, may be a raw one by now.
	}
	for _, p := range m.root(t).sorted() {
		row := t.row(p.Time)
		taken := row.To <= t.reached && !slices.ContainsFunc(sight.Points, func(q Point) bool { return row.holds(q.Time) })
		if !t.points[p].shown && m.belongs(t, p) && sight.whole(row) && !taken {
			return fmt.Errorf("%s does not count %v, and claims to be whole there", t.name, p)
		}
		if s := t.points[p]; s.duty == stale && s.shown && sight.whole(row) {
			return fmt.Errorf("%s still counts %v, which was %s, and claims to be whole there", t.name, p, s.cause)
		}
		if t.points[p].shown && sight.whole(row) && m.isRemadeInPart(t, p) {
			return fmt.Errorf("%s counts %v and does not count the others that a delete was widened to, and claims to be whole there", t.name, p)
		}
	}
	return nil
}

// isRemadeInPart reports whether a delete may have been widened to a point, and its row lacks another such point that the raw
// table still shows. A widened delete takes all of a series' row, and a row that is made again counts all that is left.
func (m *Model) isRemadeInPart(t *table, p Point) bool {
	widening := t.points[p].widening
	for q, s := range t.points {
		if widening != 0 && s.widening == widening && s.duty == free && !s.shown && m.belongs(m.source(t), q) &&
			q.Series == p.Series && t.row(p.Time).holds(q.Time) && m.root(t).points[q].shown {
			return true
		}
	}
	return false
}

// belongs reports whether no user has taken a point from a table, or from one that it is made from.
func (m *Model) belongs(t *table, p Point) bool {
	return !slices.ContainsFunc(m.downward(t), func(below *table) bool {
		s := below.points[p]
		return s.loose() || s.duty == outdated || s.duty == barred && !slices.Contains([]string{"", expired, lost}, s.cause)
	})
}

// MayVouch reports whether an operator could truly say that the rollups of a table lack no point in a span. That is
// no claim about a window which a rollup's own retention has taken.
func (m *Model) MayVouch(name string, span Span) bool {
	root := m.table(name)
	for _, t := range m.upward(root) {
		for p, saved := range root.points {
			s, row := t.points[p], t.row(p.Time)
			taken := slices.Contains(t.took, p) && !t.shows(row)
			lacks := t != root && (m.belongs(t, p) || s.duty == forgone) && !s.shown && s.duty != owed && !taken
			if row.overlaps(span) && (saved.cause == lost || lacks || s.duty == stale && s.shown) {
				return false
			}
		}
	}
	return true
}

// mayLack reports whether a window may rightly never be called whole.
func (m *Model) mayLack(t *table, row Span) bool {
	return t.raw() || slices.ContainsFunc(m.downward(t), func(below *table) bool {
		remade := below != t && row.From < min(t.reached, below.reached) && below.hull().From < row.To // between expired rows
		return !below.raw() && row.From < max(below.From, below.missed) || (len(below.lost) > 0 || below.interrupted) && m.worn(t, row) ||
			remade || slices.ContainsFunc(m.doubted, row.overlaps)
	}) || m.disowned(t, row) || slices.ContainsFunc(m.givenUp, func(g givenUp) bool { return g.table == m.root(t).name && g.span.overlaps(row) })
}

// givenUp reaches from the first to the last point of a raw table that one restore has given up. A restore knows those
// points only by their files' spans, so it may doubt the windows between them too.
type givenUp struct {
	table string
	span  Span
}

// disowned reports whether a history that a restore has ended may have expired a row's points, along with any trace of a
// late one, or may not have called some window over them whole.
func (m *Model) disowned(t *table, row Span) bool {
	return slices.ContainsFunc(m.disowning, func(later *Model) bool {
		root := later.tables[m.root(t).name]
		return root != nil && (row.From < root.reached || slices.ContainsFunc(later.upward(root)[1:], func(u *table) bool {
			return later.mayLack(u, Span{u.row(row.From).From, u.row(row.To - 1).To})
		}))
	})
}

// hull returns the span of the rows that a table has been told of. No file of it reaches further.
func (t *table) hull() Span { return t.hullSince(nil) }

// hullSince is hull, without the points of which an earlier state of the table, if there is one, had been told.
func (t *table) hullSince(earlier *table) Span {
	hull, earlier := Span{Never, Always}, cmp.Or(earlier, new(table))
	for p := range t.points {
		if _, told := earlier.points[p]; told {
			continue
		}
		row := t.row(p.Time)
		hull = Span{min(hull.From, row.From), max(hull.To, row.To)}
	}
	return hull
}

// Forget follows a restore that went back to this model from a later one, and lost a span of time. The points
// that were saved in that span are lost, and so no window of theirs is whole, even one that is yet to come. Only below level 4 may a later point for an earlier
// time leave no trace. The doubt begins earlier by the lag of the backup's clocks.
func (m *Model) Forget(later *Model, span Span, lag time.Duration) {
	var delay time.Duration // Points may have been on their way for so long.
	for _, t := range m.tables {
		if !t.raw() && m.source(t).raw() {
			delay = max(delay, t.Delay)
		}
	}
	m.doubted = append(m.doubted, Span{span.From - lag - delay, span.To + 1})
	for name, t := range later.tables {
		if t.raw() {
			m.givenUp = append(slices.Clip(m.givenUp), givenUp{name, t.hullSince(m.tables[name])})
		}
	}
	m.disowning = slices.Concat(m.disowning, []*Model{later})
	m.Skew(later.skew)
	for name, t := range m.tables {
		if !t.raw() || t.empty() && len(m.upward(t)) == 1 {
			continue
		}
		for p, s := range later.table(name).points {
			traced := s.shown || s.cause == expired && p.Time < span.To
			if _, told := t.points[p]; !told && traced && later.table(name).raw() {
				t.points[p] = standing{cause: lost}
				for _, above := range m.upward(t)[1:] {
					if later.table(above.name).points[p].cause == deleted { // The repeat of that delete must find it.
						above.points[p] = standing{cause: lost}
					}
				}
			}
		}
	}
}
