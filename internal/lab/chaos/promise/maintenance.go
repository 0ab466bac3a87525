package promise

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// checkOnce expects one rollup for each window and inputs, and no answer at any time to count
// more points in a window than were written to it.
func checkOnce(e evidence, v *Verdict) {
	type window struct {
		table  string
		start  int64
		inputs uint64
	}
	landed := map[window]Run{}
	for _, r := range e.Runs {
		if r.Kind == "rollup" {
			w := window{r.Table, r.Window, r.InputIndex}
			first, twice := landed[w]
			v.expect(!twice, "the rollup of %+v landed at %v and at %v", w, first.Position, r.Position)
			landed[w] = r
		}
	}
	for _, q := range e.Queries {
		if source := e.source(q.Table); source != "" {
			for start, row := range q.rowsByTime() {
				_, most := e.aggregate(source, start, Interval{End: q.End})
				v.expect(row.Count <= most.Count && row.Sum <= most.Sum, "%s has %+v, and at most %+v was written", q.describe(), row, most)
			}
		}
	}
}

// aggregate returns the least and the most that a window's rollup may hold, if it was computed at
// some moment of the interval. Expiry takes nothing from a rollup.
func (e evidence) aggregate(table string, start int64, during Interval) (least, most Row) {
	least.Time, most.Time = start, start
	add := func(r *Row, value float64) {
		if r.Sum += value; value != absent {
			r.Count++
		}
	}
	for _, p := range within(e.points[table], model.Span{Min: start, Max: start + int64(e.Window) - 1}) {
		values := p.values(during, false)
		add(&least, slices.Min(values))
		add(&most, slices.Max(values))
	}
	return least, most
}

// checkCaughtUp expects, at the end, that each window is rolled up from its final points, and
// that whatever had expired, been deleted or left the catalog when the load stopped is gone.
func checkCaughtUp(e evidence, v *Verdict) {
	for _, q := range e.Final.Rollups {
		source, rows, checked := e.source(q.Table), q.rowsByTime(), int64(0)
		for _, p := range e.points[source] {
			if start := p.Time - p.Time%int64(e.Window); start != checked {
				checked = start
				got := rows[start]
				least, most := e.aggregate(source, start, Interval{q.Start, q.End})
				v.expect(least.Count <= got.Count && got.Count <= most.Count && least.Sum <= got.Sum && got.Sum <= most.Sum,
					"%s has %+v, and should have from %+v to %+v", q.describe(), got, least, most)
			}
		}
	}
	keep := map[string]time.Duration{}
	for _, r := range e.Retentions {
		keep[r.Table] = r.Keep
	}
	for _, f := range e.Final.Live {
		expired := keep[f.Table] > 0 && f.Span.Max < e.Load.End.Add(-keep[f.Table]-e.Window).UnixNano()
		v.expect(!expired, "%s has expired and is still live", f.Key)
		v.expect(len(f.PendingDeletes) == 0 || e.source(f.Table) != "", "%s still has a pending delete", f.Key)
	}
	lastLive := e.lastLive()
	for key, size := range e.Final.Objects {
		// A seal that was held on its way may take a key that has been collected. It holds no data.
		if seen, listed := lastLive[idOf(key)]; listed && (size > 0 || !e.sealedLate(key)) {
			v.expect(seen.After(e.Load.End), "%s left the catalog after %s and is still in the bucket", key, stamp(seen))
		}
	}
}

// sealedLate reports whether a seal was sent before the key's deletion and arrived after it.
func (h *History) sealedLate(key string) bool {
	deletion := slices.IndexFunc(h.Calls, func(c Call) bool { return slices.Contains(c.Deletes, key) })
	return deletion >= 0 && slices.ContainsFunc(h.Calls[deletion:], func(c Call) bool {
		return c.Key == key && c.Size == 0 && c.succeeded() && c.Sent.Before(h.Calls[deletion].End)
	})
}
