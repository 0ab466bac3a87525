package meaning

import (
	"fmt"
	"maps"
	"slices"
)

// While an order can be undone, retention may only veil the raw points that it takes. Such a point shows again as soon as
// the retention keeps it, or else never. It must do so if the order is a change of the retention, and the one before keeps it.

// reprieve is a change of a raw table's retention that can be undone.
type reprieve struct {
	table  string
	before retention
	// points are those that the table showed at the change.
	points map[Point]bool
}

// Reprieve comes just before the model is told of such a change, which was saved at an index.
func (m *Model) Reprieve(name string, index uint64) {
	t := m.table(name)
	r := reprieve{name, retention{t.keep, t.expiring}, map[Point]bool{}}
	for p, s := range t.points {
		r.points[p] = s.shown && s.duty == owed
	}
	m.reprieves = maps.Clone(m.reprieves)
	if m.reprieves == nil {
		m.reprieves = map[uint64]reprieve{}
	}
	m.reprieves[index] = r
}

// MayUndoDrop comes just before the model is told of a drop, which was saved at an index. Until that is final, a table may
// refuse the points that it could have refused without it.
func (m *Model) MayUndoDrop(index uint64) {
	before := m.Clone()
	before.beforeDrops = nil
	m.beforeDrops = maps.Clone(m.beforeDrops)
	if m.beforeDrops == nil {
		m.beforeDrops = map[uint64]*Model{}
	}
	m.beforeDrops[index] = before
}

// SetRevocable names the orders that can be undone now. It comes before the tables are observed.
func (m *Model) SetRevocable(indexes []uint64) {
	m.veils, m.hadRevocable = m.hadRevocable || len(indexes) > 0, len(indexes) > 0
	m.reprieves = maps.Clone(m.reprieves)
	maps.DeleteFunc(m.reprieves, func(index uint64, _ reprieve) bool { return !slices.Contains(indexes, index) })
	m.beforeDrops = maps.Clone(m.beforeDrops)
	maps.DeleteFunc(m.beforeDrops, func(index uint64, _ *Model) bool { return !slices.Contains(indexes, index) })
}

// MayVeil follows SetRevocable, while some table's retention is from a pattern and is younger than the undo window.
func (m *Model) MayVeil() { m.veils, m.hadRevocable = true, true }

// OverlookVeils follows a change of a table's retention at which nobody has looked. It may have lifted any veil.
func (m *Model) OverlookVeils(name string) {
	if t := m.table(name); t.raw() {
		t.change(func(_ Point, s *standing) { s.shown = s.shown || s.duty == free && s.cause == expired })
	}
}

// judgeVeiled is for a raw point that retention has taken from view, just now or earlier. A rollup may yet count one that is veiled.
func (m *Model) judgeVeiled(t *table, p Point, was, after standing, fault string) (standing, string) {
	switch isVeiled := was.duty == free && !was.shown; {
	case was.duty == barred:
	case was.duty != free:
		if m.veils {
			after.duty = free
		}
	case isVeiled && after.shown && !m.mayKeep(t, p, t.cutoff(m.now-m.Lag)):
		fault = fmt.Sprintf("shows %v again, which is past its retention", p)
	case after.shown:
		after = standing{duty: owed, shown: true}
	case p.Time < t.cutoff(m.now):
	case m.isReprieved(t, p):
		fault = fmt.Sprintf("does not show %v again, which an undo of its retention would have brought back", p)
	default:
		after.duty = barred
	}
	return after, fault
}

// mayKeep allows for the windows above a point, since retention cuts none.
func (m *Model) mayKeep(t *table, p Point, cutoff Time) bool {
	return slices.ContainsFunc(m.upward(t), func(above *table) bool { return above.row(p.Time).To > cutoff })
}

func (m *Model) isReprieved(t *table, p Point) bool {
	for _, r := range m.reprieves {
		if r.table == t.name && r.points[p] && (r.before.status != Active || m.now+max(m.skew, 0)-p.Time <= r.before.keep) {
			return true
		}
	}
	return false
}

// WasTaken reports whether a point has been deleted from a table, or overwritten.
func (m *Model) WasTaken(name string, p Point) bool {
	cause := m.table(name).points[p].cause
	return cause == deleted || cause == overwritten
}
