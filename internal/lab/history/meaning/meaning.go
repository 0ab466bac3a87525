// Package meaning says what retention, rollups and deletes mean, as a map of points. It knows nothing
// of files, jobs or logs, and imports nothing of the product's, so it cannot share the product's bugs.
//
// A raw table shows each point that was saved and has not been overwritten or deleted. A rollup counts
// those same points, by window, however long ago its source dropped them. Retention alone may take a
// point from a table, and only from that table. What the product cannot keep to, it must refuse.
//
// A Model is told each order that was accepted, and shown every table after each step. It returns an
// error when the product has accepted what it cannot honour, or shows what it must not.
package meaning

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// Time counts from the start of a history, which is on the boundary of every window.
type Time = time.Duration

// The ends of time.
const (
	Always Time = math.MinInt64
	Never  Time = math.MaxInt64
)

// Span holds the times from From up to, but not including, To.
type Span struct{ From, To Time }

func (s Span) holds(t Time) bool    { return s.From <= t && t < s.To }
func (s Span) covers(o Span) bool   { return s.From <= o.From && o.To <= s.To }
func (s Span) overlaps(o Span) bool { return s.From < o.To && o.From < s.To }

// WindowOf returns the window of a width that holds an instant.
func WindowOf(t Time, width time.Duration) Span {
	from := t - (t%width+width)%width
	return Span{from, from + width}
}

// Point is one write of one value.
type Point struct {
	// Series is empty for the one row of a foreign file, which no rollup can read.
	Series string
	Time   Time
	// Serial tells apart the writes to one series and time.
	Serial int
}

func (p Point) foreign() bool  { return p.Series == "" }
func (p Point) String() string { return fmt.Sprintf("%s@%v#%d", p.Series, p.Time, p.Serial) }

// A duty is what one table must do about one point.
type duty int

const (
	// barred points must not show. That goes for any point of which a table has not been told.
	barred duty = iota
	// owed points must show wherever the table claims to be whole, and must not go once they have shown.
	owed
	// forgone points need never show, but a window that lacks one is not whole. They must not go once they have shown.
	forgone
	// excused points are forgone ones that are no longer missed, since retention or a restore has taken them.
	excused
	// outdated points have been overwritten or deleted below. They must not show where the table claims to be whole.
	outdated
	// stale points were outdated under Lenient rules, in a window that may have been frozen. They may stay for good, but
	// under Full rules not where the table claims to be whole.
	stale
	// free points may come and go, since an operator has given them up.
	free
)

// standing is a point's place in one table.
type standing struct {
	duty  duty
	shown bool
	// cause says why the point is barred or outdated.
	cause string
	// widening numbers the delete that may have been widened to the point in this table, if one was.
	widening int
}

// loose reports whether the point may come and go.
func (s standing) loose() bool { return s.duty == free || s.duty == stale }

// Status is what an operator has last said of a policy.
type Status int

// A table that never had a policy counts as Cleared.
const (
	Cleared Status = iota
	Active
	Paused
)

// Rollup defines a target.
type Rollup struct {
	Source        string
	Window, Delay time.Duration
	// From is where it starts, or Always.
	From Time
}

type table struct {
	name   string
	points map[Point]standing
	// took holds the points that it showed until its own retention took them.
	took []Point
	// remade holds those that it showed before an undo, and has not shown since.
	remade []Point

	// The zero Rollup is a raw table's.
	Rollup
	filling Status
	// ordered counts the orders that have set or paused the rollup.
	ordered int
	// interrupted is set once the rollup has been cleared, or has run under Lenient rules.
	interrupted bool
	// missed is the time before which rows of its family may have expired when the rollup began.
	missed Time
	// unsure is when its chain was last set, if that was at level 3 and after a retention below. The raise
	// cannot tell what had expired by then.
	unsure Time
	// adrift is set if its source may have been forgotten, and so be a raw table, when it was set or at a raise.
	adrift bool
	// cuts holds its windows that deletes have cut, until each is next called whole.
	cuts []cut

	keep     time.Duration
	expiring Status
	// retentions holds what each order has made of those two.
	retentions []retention
	// reached is the latest cutoff that retention has ever had here.
	reached Time
	// lost holds the spans of the files that restores have lost.
	lost []Span
	// dropped is set from a drop at level 3, which freezes all of time, until the raise.
	dropped bool
	// redacted holds the spans in which a restore has frozen the rollup, to repeat a delete.
	redacted []Span
	// spared holds the spans that were deleted below it, in all series and under Lenient rules, since it was cleared.
	spared []Span
}

func (t *table) raw() bool { return t.Window == 0 }

// row returns the times that share a row with an instant.
func (t *table) row(at Time) Span { return WindowOf(at, max(1, t.Window)) }

// cutoff is the time before which retention may take rows.
func (t *table) cutoff(now Time) Time {
	if t.expiring != Active {
		return Always
	}
	return now - t.keep
}

// empty reports whether the table shows no point.
func (t *table) empty() bool { return !t.shows(Span{Always, Never}) }

func (t *table) shows(span Span) bool {
	for p, s := range t.points {
		if s.shown && span.holds(p.Time) {
			return true
		}
	}
	return false
}

// surelyShows is shows without the points that retention may have taken while nobody looked.
func (t *table) surelyShows(span Span) bool {
	for p, s := range t.points {
		if s.shown && s.duty != barred && span.holds(p.Time) && (s.duty != free || s.cause != expired) { // No look may have followed its delete.
			return true
		}
	}
	return false
}

// change gives a new standing to each point that the table has been told of.
func (t *table) change(to func(Point, *standing)) {
	for p, s := range t.points {
		to(p, &s)
		t.points[p] = s
	}
}

// Model is what every table must hold.
type Model struct {
	// Lag is how far the cluster's time is behind, since that moves by ticks.
	Lag Time

	tables map[string]*table
	rules  Rules
	// patterns holds the policies for the tables that have yet to begin.
	patterns patterns
	// doubted holds the times that restores have gone back over.
	doubted []Span
	givenUp []givenUp
	// disowning holds the histories that restores have ended.
	disowning []*Model
	// standing holds the deletes that restores have repeated on rollups which had yet to count their points.
	standing []standingDelete
	// reprieves is by index. veils is set if an order could be undone at any time since the last look, and hadRevocable if one can now.
	reprieves           map[uint64]reprieve
	veils, hadRevocable bool
	// beforeDrops holds the model as it was before each drop that can be undone, by index.
	beforeDrops map[uint64]*Model
	// widenings counts the deletes that were allowed to widen.
	widenings int
	// now is the time of the last sight, and skew how far the writers' clocks are from it.
	now  Time
	skew time.Duration
	// latest is the furthest that those clocks have been. No window that ends after it has a row.
	latest Time
}

// Rules says what a cluster is held to. Only a model that the last release has handed over can be under any but Full,
// and Convert must then come before any other call.
type Rules int

const (
	// Full holds it to all of the model.
	Full Rules = iota
	// Trusting is for level 3, whose whole windows may lack the points that their source no longer had.
	Trusting
	// Lenient is for levels 1 and 2, and takes whatever the rollups show as the truth.
	Lenient
)

// A cut is a window that has to be made again, because a delete of some series took a part of it.
type cut struct {
	row   Span
	picks func(series string) bool
}

// New returns the model of an empty cluster.
func New() *Model { return &Model{tables: map[string]*table{}} }

// Skew sets how far ahead the writers' clocks are.
func (m *Model) Skew(skew time.Duration) { m.skew = skew }

// Clone returns a copy, as a backup holds one.
func (m *Model) Clone() *Model {
	clone := new(*m)
	clone.tables, clone.doubted = map[string]*table{}, slices.Clone(m.doubted)
	clone.standing = slices.Clone(m.standing)
	for name, t := range m.tables {
		copied := *t
		copied.points, copied.lost, copied.redacted, copied.cuts = maps.Clone(t.points), slices.Clone(t.lost), slices.Clone(t.redacted), slices.Clone(t.cuts)
		copied.took, copied.spared, copied.retentions = slices.Clone(t.took), slices.Clone(t.spared), slices.Clone(t.retentions)
		copied.remade = slices.Clone(t.remade)
		clone.tables[name] = &copied
	}
	return clone
}

// Tables names the tables, each after its source.
func (m *Model) Tables() (names []string) {
	for _, name := range slices.Sorted(maps.Keys(m.tables)) {
		if t := m.tables[name]; m.source(t) == nil {
			for _, member := range m.upward(t) {
				names = append(names, member.name)
			}
		}
	}
	return names
}

// Window returns a target's window, or zero for any other table.
func (m *Model) Window(name string) time.Duration {
	if t := m.tables[name]; t != nil {
		return t.Window
	}
	return 0
}

// Saved returns the points of some series in a span that a table has been told of, whatever has become of
// them.
func (m *Model) Saved(name string, span Span, picks func(series string) bool) (points []Point) {
	for p := range m.table(name).points {
		if span.holds(p.Time) && picks(p.Series) {
			points = append(points, p)
		}
	}
	return points
}

// Rows returns, in order, the windows of a table in which a point was ever saved.
func (m *Model) Rows(name string) (rows []Span) {
	t := m.table(name)
	for p := range m.root(t).points {
		rows = append(rows, t.row(p.Time))
	}
	slices.SortFunc(rows, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	return slices.Compact(rows)
}

func (m *Model) table(name string) *table {
	if m.tables[name] == nil {
		m.tables[name] = &table{name: name, points: map[Point]standing{}, reached: Always, missed: Always, unsure: Always}
	}
	return m.tables[name]
}

func (m *Model) source(t *table) *table { return m.tables[t.Source] }

// upward returns a table and every rollup above it, each after its source.
func (m *Model) upward(t *table) []*table {
	tables := []*table{t}
	for _, name := range slices.Sorted(maps.Keys(m.tables)) {
		if above := m.tables[name]; above.Source == t.name {
			tables = append(tables, m.upward(above)...)
		}
	}
	return tables
}

// downward returns a table and those that it is made from, the raw one last.
func (m *Model) downward(t *table) (tables []*table) {
	for ; t != nil; t = m.source(t) {
		tables = append(tables, t)
	}
	return tables
}

// family returns a raw table and every rollup above it, given any one of them.
func (m *Model) family(t *table) []*table { return m.upward(m.root(t)) }

// root returns the raw table that a table is made from, or that it is.
func (m *Model) root(t *table) *table {
	below := m.downward(t)
	return below[len(below)-1]
}

// vacant reports whether no point shows in a table or above it, so that it can be given to another use.
func (m *Model) vacant(t *table) bool {
	return !slices.ContainsFunc(m.upward(t), func(t *table) bool { return !t.empty() })
}

// forgettable reports whether a rollup is cleared and vacant. The product need keep no record of such a one.
func (m *Model) forgettable(t *table) bool { return !t.raw() && t.filling == Cleared && m.vacant(t) }

// widest returns the widest window of some tables.
func widest(tables []*table) time.Duration {
	width := time.Duration(1)
	for _, t := range tables {
		width = max(width, t.Window)
	}
	return width
}

// worn reports whether retention or a restore may ever have taken a row near a span from any table of
// a family. Only there can a window be past recounting, so only there may the product refuse.
func (m *Model) worn(t *table, span Span) bool {
	family := m.family(t)
	for _, member := range family {
		near := Span{member.row(span.From).From, member.row(span.To - 1).To}
		if slices.ContainsFunc(family, func(other *table) bool {
			return near.From < other.reached || other.dropped || slices.ContainsFunc(other.lost, near.overlaps) || slices.ContainsFunc(other.redacted, near.overlaps)
		}) {
			return true
		}
	}
	return false
}

func (p Point) instant() Span { return Span{p.Time, p.Time + 1} }
