package meaning

import (
	"fmt"
	"slices"
	"time"
)

// Spread is what a delete that names a rollup takes from the raw table below, and so from every other rollup of that.
type Spread struct {
	Raw string
	// Sure holds the points that it takes. It is empty if the rollup may have been forgotten.
	Sure Span
	// Unsure holds what it takes only if the rollup has a file in a window that it cuts, or only if that has none.
	Unsure []Span
}

// SpreadOf comes before a Delete that names a rollup. The choice is as in the API.
func (m *Model) SpreadOf(name string, span Span, choice string) (Spread, error) {
	t := m.table(name)
	spread, touched := Spread{Raw: m.root(t).name}, Span{t.row(span.From).From, t.row(span.To - 1).To}
	if slices.ContainsFunc(m.downward(t), m.forgettable) {
		spread.Unsure = []Span{touched}
		return spread, nil
	}
	for _, below := range m.downward(t)[1:] {
		if below.surelyShows(touched) {
			return spread, fmt.Errorf("a delete from %s was accepted, though %s has points there", name, below.name)
		}
	}
	spread.Sure = span
	for _, row := range t.cutRows(span) {
		shows := t.shows(row)
		if choice == "keep" {
			spread.Sure = spread.Sure.without(row)
		} else if choice == "widen" && shows {
			spread.Sure = Span{min(spread.Sure.From, row.From), max(spread.Sure.To, row.To)}
		}
		if choice != "" && !shows {
			spread.Unsure = append(spread.Unsure, row)
		}
	}
	return spread, nil
}

// Keeping comes before a Delete that keeps the windows which cannot be made again. It returns, with its window, each rollup
// of the family in which all that the delete cuts are sure to be such.
func (m *Model) Keeping(name string, span Span) map[string]time.Duration {
	keeping := map[string]time.Duration{}
	for _, t := range m.upward(m.table(name)) {
		mayBeRemade := func(row Span) bool { return !m.isFixed(t, row) }
		if !t.raw() && !slices.ContainsFunc(t.cutRows(span), mayBeRemade) {
			keeping[t.name] = t.Window
		}
	}
	return keeping
}

// isFixed reports whether a window counts a point, and is cleared or is the last record of that.
func (m *Model) isFixed(t *table, row Span) bool {
	for p, s := range t.points {
		if below := m.source(t).points[p]; s.shown && s.duty == owed && row.holds(p.Time) && (t.filling == Cleared || !below.shown && below.cause == expired) {
			return true
		}
	}
	return false
}

// cutRows returns the windows of which a span holds a part.
func (t *table) cutRows(span Span) []Span {
	if span.From == span.To {
		return nil
	}
	return slices.DeleteFunc(slices.Compact([]Span{t.row(span.From), t.row(span.To - 1)}), span.covers)
}

// without returns a span without a window that holds one of its ends.
func (s Span) without(end Span) Span {
	if end.holds(s.From) {
		return Span{min(end.To, s.To), s.To}
	}
	return Span{s.From, max(end.From, s.From)}
}

// Resume sets a cleared rollup again as it was, as a restore may before it repeats a delete.
func (m *Model) Resume(name string) error { return m.SetRollup(name, m.table(name).Rollup) }

// Widen follows a delete that a restore says it has widened in a rollup, unasked. The other points of its series may be
// gone from the windows that it cuts, which are then not whole.
func (m *Model) Widen(name string, span Span, picks func(series string) bool) {
	t := m.table(name)
	for _, row := range t.cutRows(span) {
		m.doubted, t.redacted = append(m.doubted, row), append(t.redacted, row)
		for _, above := range m.upward(t) {
			above.change(func(p Point, s *standing) {
				switch {
				case !picks(p.Series) || !row.overlaps(above.row(p.Time)) || s.duty == barred || s.cause == deleted:
				case above == t && s.duty == owed:
					*s = standing{duty: forgone}
				default:
					s.duty = free
				}
			})
		}
	}
}
