package promise

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// absent is the value of a point that was never written, or was deleted.
const absent = 0

// point is a register: writes, deletes and expiry each set its value.
type point struct {
	Point
	updates []update
}

// update sets a point's value at some moment of its interval, or perhaps never.
type update struct {
	Interval
	value           float64
	certain, expiry bool
}

// newPoints returns each table's points, in order of time.
func newPoints(h *History) map[string][]*point {
	byTime := map[string]map[int64]*point{}
	for _, w := range h.Writes {
		if byTime[w.Table] == nil {
			byTime[w.Table] = map[int64]*point{}
		}
		for _, p := range w.Points {
			if byTime[w.Table][p.Time] == nil {
				byTime[w.Table][p.Time] = &point{p, []update{{value: absent, certain: true}}}
			}
			byTime[w.Table][p.Time].set(p.Value, Attempts{w.Attempt})
		}
	}
	tables := map[string][]*point{}
	for table, points := range byTime {
		tables[table] = slices.SortedFunc(maps.Values(points), func(a, b *point) int { return cmp.Compare(a.Time, b.Time) })
	}
	for _, d := range h.Deletes {
		for _, p := range within(tables[d.Table], d.Span) {
			if p.Series == d.Series {
				p.set(absent, d.Attempts)
			}
		}
	}
	for i, r := range h.Retentions {
		for _, p := range tables[r.Table] {
			p.expire(r, h.Retentions[i+1:])
		}
	}
	return tables
}

func (p *point) set(value float64, attempts Attempts) {
	if !attempts.Refused() {
		during, certain := attempts.effect()
		p.updates = append(p.updates, update{Interval: during, value: value, certain: certain})
	}
}

// expire lets the point vanish from when the policy's cutoff passes it until the policy is replaced.
func (p *point) expire(policy Retention, later []Retention) {
	during := Interval{time.Unix(0, p.Time).Add(policy.Keep), forever}
	if i := slices.IndexFunc(later, func(r Retention) bool { return r.Table == policy.Table }); i >= 0 {
		replaced, _ := later[i].Attempts.effect()
		during.End = replaced.End
	}
	if during.Start.Before(during.End) {
		p.updates = append(p.updates, update{Interval: during, value: absent, expiry: true})
	}
}

// values returns what the point may hold at some moment of an interval: the value of each update
// that had begun by its end, and that no other had certainly replaced before its start.
func (p *point) values(during Interval, expiring bool) []float64 {
	var values []float64
	for _, u := range p.updates {
		replaced := slices.ContainsFunc(p.updates, func(later update) bool {
			return later.certain && u.End.Before(later.Start) && later.End.Before(during.Start)
		})
		if u.Start.Before(during.End) && !replaced && (expiring || !u.expiry) {
			values = append(values, u.value)
		}
	}
	return values
}

func within(points []*point, span model.Span) []*point {
	points = points[sort.Search(len(points), func(i int) bool { return points[i].Time >= span.Min }):]
	return points[:sort.Search(len(points), func(i int) bool { return points[i].Time > span.Max })]
}

func (q Query) rowsByTime() map[int64]Row {
	rows := map[int64]Row{}
	for _, r := range q.Rows {
		rows[r.Time] = Row{r.Time, rows[r.Time].Count + r.Count, rows[r.Time].Sum + r.Sum}
	}
	return rows
}

// checkQueries expects each point of a raw table to show at most once, with a value that it may
// have held within the answer's staleness.
func checkQueries(e evidence, v *Verdict) {
	for _, q := range e.Queries {
		if q.Error != "" || e.source(q.Table) != "" {
			continue
		}
		rows := q.rowsByTime()
		for _, p := range within(e.points[q.Table], q.Span) {
			got, want := rows[p.Time], p.values(Interval{q.floor(), q.End}, true)
			if got.Count <= 1 && slices.Contains(want, got.Sum) {
				v.Checked++ // without describing millions of right answers
			} else {
				v.expect(false, "%s has %+v for the point at %d, which may hold %v (0 is absent)", q.describe(), got, p.Time, want)
			}
			delete(rows, p.Time)
		}
		v.expect(len(rows) == 0, "%s has %d points that nobody wrote", q.describe(), len(rows))
	}
}

// source returns the table that is rolled up into the given one, or "".
func (s Setup) source(into string) string {
	for table, target := range s.Rollups {
		if target == into {
			return table
		}
	}
	return ""
}
