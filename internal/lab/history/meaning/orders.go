package meaning

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// The causes for which a point is barred or outdated.
const (
	overwritten = "overwritten"
	deleted     = "deleted"
	expired     = "expired"
	lost        = "lost"
	dropped     = "dropped"
	reopened    = "given up by a reopen"
	// An old level's delete does not reach a cleared rollup, which drops the point only if it counts the window again.
	deletedEarly = "deleted at an old level"
	// If it was of all series, it was a way to free raw rows and keep their rollup. So the point must stay there.
	spared = "deleted below a cleared rollup at an old level"
)

// Write saves a point. Every rollup above owes it from then on, whatever its status.
func (m *Model) Write(name string, p Point) error {
	if err := m.begin(name); err != nil {
		return err
	}
	t := m.table(name)
	if m.forgettable(t) {
		m.redefine(t, Rollup{})
	}
	if !t.raw() {
		return fmt.Errorf("%s is a rollup, and took the raw point %v", name, p)
	}
	m.withdraw(t, overwritten, func(old Point) bool { return old.Series == p.Series && old.Time == p.Time }, Span{})
	t.points[p] = standing{duty: owed}
	for _, above := range m.upward(t)[1:] {
		above.inherit(p, m.source(above).points[p])
	}
	return nil
}

// inherit takes a point on, as it stands in the source.
func (t *table) inherit(p Point, below standing) {
	switch early := t.row(p.Time).To <= t.From; {
	case below.duty == barred, early && below.duty != owed && !below.shown, early && below.duty == outdated:
	case below.duty != owed && (!below.shown || below.duty == outdated || below.loose()):
		t.points[p] = standing{duty: below.duty, cause: below.cause}
	case early:
		t.points[p] = standing{duty: forgone}
	default:
		t.points[p] = standing{duty: owed}
	}
}

// redefine gives a vacant table another source or none. It and those above owe what the source has left.
func (m *Model) redefine(t *table, r Rollup) {
	t.Rollup, t.filling = r, Cleared
	for _, member := range m.upward(t) {
		clear(member.points)
		member.took = nil
		member.missed = m.reached(member)
		if source := m.source(member); source != nil {
			for p, below := range source.points {
				member.inherit(p, below)
			}
		}
	}
}

// reached returns the latest cutoff that retention has ever had in a family.
func (m *Model) reached(t *table) Time {
	return slices.MaxFunc(m.family(t), func(a, b *table) int { return cmp.Compare(a.reached, b.reached) }).reached
}

// restart makes a vacant rollup, and those above, owe what the source has where no row has ever gone.
// Elsewhere they may go without it, but are not whole then.
func (m *Model) restart(t *table) {
	for _, member := range m.upward(t) {
		member.excuse(excused, func(Point) bool { return true })
		for p, below := range m.source(member).points {
			if !m.worn(t, p.instant()) || below.loose() {
				member.inherit(p, below)
			} else if s := member.points[p]; s.duty == excused && member.row(p.Time).To > member.reached && (below.duty == forgone || below.duty == owed && below.shown) {
				member.points[p] = standing{duty: forgone, shown: s.shown}
			}
		}
	}
}

// Delete takes the points of some series in a span from a table and from every rollup above it. It
// takes effect at once, but for the windows that it cuts, which have to be counted again.
func (m *Model) Delete(name string, span Span, picks func(series string) bool) {
	t := m.table(name)
	if slices.ContainsFunc(m.downward(t), m.forgettable) {
		return // It has nothing to delete.
	}
	for _, above := range m.upward(t)[1:] {
		for _, row := range []Span{above.row(span.From), above.row(span.To - 1)} {
			if !span.covers(row) {
				above.cuts = append(above.cuts, cut{row, picks})
			}
		}
	}
	m.withdraw(t, deleted, func(p Point) bool { return span.holds(p.Time) && picks(p.Series) }, span)
}

// Choose comes after a Delete whose caller has said what becomes of a cut window that cannot be counted
// again. To widen gives up the series' other points there, and to keep gives up deleting any.
func (m *Model) Choose(name string, span Span, picks func(series string) bool, widen bool) {
	from := m.table(name)
	if widen {
		m.widenings++
	}
	for _, t := range m.upward(from) {
		t.change(func(p Point, s *standing) {
			row := t.row(p.Time)
			below := m.source(t)
			cut := row.overlaps(span) && !span.covers(row) && (t == from || m.halted(t, Cleared) || m.worn(t, row))
			// Only a restore repeats such a delete on a rollup that has yet to count the rows below it.
			coming := t == from && slices.ContainsFunc(m.downward(t)[1:], func(source *table) bool { return source.points[p].shown })
			if picks(p.Series) && cut && widen && s.duty == owed && (t == from || !below.points[p].loose()) {
				s.widening = m.widenings
			}
			if picks(p.Series) && (cut && widen != span.holds(p.Time) && (s.duty != barred || s.shown || coming && !widen) || t != from && s.duty != barred && below.points[p].loose()) {
				s.duty = free
			}
		})
	}
}

// Remove takes a foreign file out of its table.
func (m *Model) Remove(name string, file Point) {
	m.withdraw(m.table(name), deleted, func(p Point) bool { return p == file }, Span{})
}

// withdraw bars points from a table, and from the windows above that lie within atOnce.
func (m *Model) withdraw(from *table, cause string, picks func(Point) bool, atOnce Span) {
	for _, t := range m.upward(from) {
		t.change(func(p Point, s *standing) {
			switch {
			case !picks(p) || s.cause == deleted && s.duty == barred:
			case t == from || atOnce.covers(t.row(p.Time)) || s.duty == barred:
				s.duty, s.cause = barred, cause
			case s.cause != deleted:
				s.duty, s.cause = outdated, cause
			}
		})
	}
}

// SetRollup adds a rollup, or sets one again. Setting one again ends a clear, and not a pause.
func (m *Model) SetRollup(into string, r Rollup) error {
	source, t := m.table(r.Source), m.table(into)
	if m.forgettable(source) && r.Window%source.Window != 0 {
		m.redefine(source, Rollup{})
	}
	for _, link := range m.downward(source) {
		if m.forgettable(link) && slices.Contains(m.downward(link)[1:], t) && slices.Contains(m.downward(source), t) {
			m.redefine(link, Rollup{})
		}
	}
	for _, above := range m.upward(t)[1:] {
		if m.forgettable(above) && above.Window%r.Window != 0 {
			m.redefine(above, Rollup{})
		}
	}
	status, adrift := max(Active, t.filling), m.forgettable(source)
	same := t.Source == r.Source && t.Window == r.Window && (r.From == Always || r.From == t.From)
	if same && m.forgettable(t) {
		m.restart(t)
	} else if !same {
		if err := m.checkRollup(source, t, r.Window); err != nil {
			return fmt.Errorf("the rollup of %s into %s was accepted, though %w", r.Source, into, err)
		}
		m.redefine(t, r)
	}
	if t.filling == Cleared && m.vacant(t) {
		t.adrift = adrift
	}
	t.Delay, t.filling, t.ordered, t.spared = r.Delay, status, t.ordered+1, nil
	m.obeyStanding()
	return nil
}

// StartOf returns the start that a rollup of a source keeps if it is set with none.
func (m *Model) StartOf(into, source string) Time {
	if t := m.tables[into]; t != nil && t.Source == source && t.filling != Cleared {
		return t.From
	}
	return Always
}

func (m *Model) checkRollup(source, t *table, window time.Duration) error {
	switch {
	case slices.Contains(m.downward(source), t):
		return errors.New("that is a cycle")
	case !m.vacant(t):
		return errors.New("it holds other rows")
	case !t.raw() && t.Source != source.name && t.filling != Cleared:
		return fmt.Errorf("that ends the rollup of %s", t.Source)
	case !source.raw() && window%source.Window != 0,
		slices.ContainsFunc(m.upward(t)[1:], func(above *table) bool { return above.Window%window != 0 }):
		return errors.New("a window of the chain would be cut by the one above")
	}
	return nil
}

// SetRetention sets how long a table keeps its rows. It ends a clear, and not a pause.
func (m *Model) SetRetention(name string, keep time.Duration) {
	t := m.table(name)
	if t.keep = keep; t.expiring == Cleared {
		t.expiring = Active
	}
	t.noteRetention()
}

// SwitchRetention pauses, resumes or clears a table's retention.
func (m *Model) SwitchRetention(name string, to Status) {
	t := m.table(name)
	t.expiring = to
	t.noteRetention()
}

// SwitchRollup pauses, resumes or clears the rollup that fills a table.
func (m *Model) SwitchRollup(into string, to Status) {
	t := m.table(into)
	t.filling, t.interrupted = to, t.interrupted || to == Cleared
	if to == Paused {
		t.ordered++
	}
}

// Drop takes a table's points, its retention and the rollup that fills it. Cleared rollups above keep theirs.
func (m *Model) Drop(name string) error {
	t := m.table(name)
	for _, above := range m.upward(t)[1:] {
		if above.Source == name && (above.filling != Cleared || !t.raw() && !m.vacant(above)) {
			return fmt.Errorf("%s was dropped, though %s is made from it", name, above.name)
		}
	}
	t.change(func(_ Point, s *standing) { *s = standing{cause: dropped} })
	t.Rollup, t.filling, t.expiring, t.lost = Rollup{}, Cleared, Cleared, append(t.lost, t.hull())
	m.standing = slices.DeleteFunc(m.standing, func(d standingDelete) bool { return d.rollup == name || d.root == name })
	return nil
}

// ClearRollupsOf clears the rollups of a raw table, as a restore does before it repeats the table's drop.
func (m *Model) ClearRollupsOf(name string) {
	for _, above := range m.upward(m.table(name))[1:] {
		if above.Source == name && m.table(name).raw() {
			m.SwitchRollup(above.name, Cleared)
		}
	}
}

// Reopen gives up what the rollups above a table count in a span and could not count again. As of the time that
// retention goes by, each table on the way up must keep what is then loaded.
func (m *Model) Reopen(name string, span Span, now Time) error {
	if t := m.table(name); !t.raw() && !m.forgettable(t) {
		return fmt.Errorf("%s was reopened, though it is a rollup and nothing can be loaded into it", name)
	}
	for _, above := range m.upward(m.table(name))[1:] {
		if source := m.source(above); !m.halted(above, Cleared) && source.row(span.From).To <= source.cutoff(now) {
			return fmt.Errorf("%s was reopened, though %s would drop what is loaded", name, source.name)
		}
	}
	for i, d := range m.standing {
		if d.root == name {
			m.standing[i].reopened = append(slices.Clip(d.reopened), span)
		}
	}
	m.table(name).change(func(p Point, s *standing) {
		if (s.cause == expired || s.cause == lost) && span.holds(p.Time) {
			s.cause = reopened
		}
	})
	for _, t := range m.upward(m.table(name))[1:] {
		t.change(func(p Point, s *standing) {
			if m.halted(t, Cleared) && s.shown { // The order takes no row from it.
				return
			}
			// Only a restore leaves a point deleted from a rollup and not from its source.
			if s.cause == deleted && t.row(p.Time).overlaps(span) && m.source(t).points[p].duty != barred && m.isRedacted(t, p) {
				s.duty = free
			}
			if below := m.source(t).points[p]; s.duty != barred && t.row(p.Time).overlaps(span) && (below.loose() || below.duty == barred || !below.shown && below.duty != owed) {
				s.duty = free
			}
		})
	}
	return nil
}

// The product may refuse what it cannot honour, and nothing else. The next two say where it can.

// MustTakeWrite reports whether nothing could keep a rollup from counting a point.
func (m *Model) MustTakeWrite(name string, p Point, now Time) bool {
	if keep := m.firstKeep(name); keep > 0 && p.Time < now-keep {
		return false
	}
	for _, before := range m.beforeDrops {
		if !before.MustTakeWrite(name, p, now) {
			return false
		}
	}
	t := m.table(name)
	return t.raw() && p.Time >= now-m.keptFor(t) && m.isOpen(t, p, now) && !m.isStoodOn(name, p)
}

// isOpen reports whether no window of a point may be the only record of its rows.
func (m *Model) isOpen(t *table, p Point, now Time) bool {
	protects := func(above *table) bool {
		row := above.row(p.Time)
		return above.hull().overlaps(row) && row.To <= max(m.latest, now+max(0, m.skew)) || slices.ContainsFunc(above.redacted, row.overlaps)
	}
	return !m.worn(t, p.instant()) || !slices.ContainsFunc(m.upward(t)[1:], protects)
}

// keptFor counts a paused retention too, which may refuse what it would take on resuming.
func (m *Model) keptFor(t *table) time.Duration {
	keep := Never / 2
	for _, member := range m.family(t) {
		if member.expiring != Cleared {
			keep = min(keep, member.keep-widest(m.family(t)))
		}
	}
	return keep
}

// MustTakeDelete reports whether every window that a delete cuts can be counted again.
func (m *Model) MustTakeDelete(name string, span Span) bool {
	return m.table(name).raw() && !m.cutsFixed(m.table(name), span)
}

// cutsFixed reports whether a span cuts a window that may be past counting again.
func (m *Model) cutsFixed(t *table, span Span) bool {
	return slices.ContainsFunc(m.upward(t)[1:], func(above *table) bool { return m.MayWiden(above.name, span) })
}

// MayWiden is cutsFixed for one rollup. Only there may a restore refuse to repeat a delete as it was.
func (m *Model) MayWiden(name string, span Span) bool {
	t := m.table(name)
	return slices.ContainsFunc([]Time{span.From, span.To}, func(end Time) bool {
		return t.row(end).From != end && (m.halted(t, Cleared) || m.worn(t, t.row(end)))
	})
}

// halted reports whether a rollup, or one that it is made from, has a status.
func (m *Model) halted(t *table, status Status) bool {
	return slices.ContainsFunc(m.downward(t), func(below *table) bool { return !below.raw() && below.filling == status })
}

// Hide follows a Reopen that can still be undone. The rollups that it reaches may lack points in the span until
// they have been made again, and must not claim to be whole there meanwhile.
func (m *Model) Hide(name string, span Span) {
	for _, t := range m.upward(m.table(name))[1:] {
		if !m.halted(t, Cleared) {
			t.unshow(span)
		}
	}
}

// Undo is Hide for the undo of orders that have reached a table. A rollup above a cleared one may have made windows meanwhile too.
func (m *Model) Undo(name string) {
	for _, t := range m.upward(m.table(name))[1:] {
		if t.filling == Cleared {
			continue
		}
		for p, s := range t.points {
			if s.shown {
				t.remade = append(t.remade, p)
			}
		}
		t.unshow(Span{Always, Never})
	}
}

func (t *table) unshow(span Span) {
	t.change(func(p Point, s *standing) { s.shown = s.shown && !t.row(p.Time).overlaps(span) })
}
