package check

import (
	"net/http"
	"slices"
	"sort"
	"time"

	"github.com/tidewell-grid/keelson/verify/record"
)

// none is the value of a point that is absent, and so the value that a delete writes.
const none = 0

// slot names the points of all series of a table at one time.
type slot struct {
	table string
	at    record.Time
}

func (h *history) tracePoints() {
	h.points = map[slot][]*record.Op{}
	for _, op := range slices.Concat(h.ops[record.Write], h.ops[record.Delete]) {
		for at := op.Block.From; at <= op.Block.To && !op.Refused(); at += record.Slot {
			h.points[slot{op.Table, at}] = append(h.points[slot{op.Table, at}], op)
		}
	}
}

// sight is what a query must and may have seen.
type sight struct {
	index uint64
	from  record.Time    // everything saved before this
	to    record.Time    // nothing sent after this
	shown map[int64]bool // writes that it shows a part of, and so must hold whole
}

// sights returns a function that bounds what a query saw. A write is answered with no index, so
// it is placed in the log by the changes that were sent and saved around it.
func (h *history) sights() func(*record.Op) sight {
	applied := sortedBy(slices.DeleteFunc(slices.Clone(h.changes), func(c *change) bool { return c.index == 0 }), func(c *change) uint64 { return c.index })
	return func(query *record.Op) sight {
		label := query.Labels[0]
		s := sight{label.Index, freshAsOf(label), min(query.Got, h.frontier.reached(label.Index)), map[int64]bool{}}
		if i := sort.Search(len(applied), func(i int) bool { return applied[i].index > label.Index }); i > 0 {
			s.from = max(s.from, applied[i-1].Sent)
		}
		if label.Linearizable {
			s.from = max(s.from, query.Sent)
		}
		for _, row := range query.Rows {
			s.shown[row.Sum] = query.Table == h.Lasting || query.Table == h.Expiring
		}
		return s
	}
}

func (s sight) must(op *record.Op) bool {
	if op.Kind == record.Delete && op.OK() {
		return op.Index <= s.index
	}
	return op.OK() && op.Got < s.from || s.shown[op.Value]
}

func (s sight) may(op *record.Op) bool {
	if op.Kind == record.Delete && op.OK() {
		return op.Index <= s.index
	}
	return op.Sent < s.to
}

// values returns what a point may hold. It is a register: a value is ruled out by a write or delete
// that was sent after that value was saved. One with an unknown outcome may land at any later time.
func (h *history) values(at slot, series int, s sight) (values []int64) {
	ops := slices.DeleteFunc(slices.Clone(h.points[at]), func(op *record.Op) bool {
		return series < op.Block.First || series > op.Block.Last
	})
	latest := always
	for _, op := range ops {
		if s.must(op) {
			latest = max(latest, op.Sent)
		}
	}
	if latest == always {
		values = append(values, none)
	}
	for _, op := range ops {
		if s.may(op) && (!op.OK() || op.Got >= latest) {
			values = append(values, op.Value)
		}
	}
	return values
}

func rowsOf(query *record.Op) map[record.Time]record.Row {
	rows := map[record.Time]record.Row{}
	for _, row := range query.Rows {
		rows[row.Time] = row
	}
	return rows
}

// eachPoint calls visit for every point that a query of raw data covered, with what it may hold.
func (h *history) eachPoint(visit func(query *record.Op, at slot, row record.Row, s sight, values []int64)) {
	sightOf := h.sights()
	for _, query := range h.succeeded(record.Query) {
		if query.Table != h.Lasting && query.Table != h.Expiring {
			continue
		}
		s, rows := sightOf(query), rowsOf(query)
		for t := query.Block.From; t <= query.Block.To; t += record.Slot {
			at := slot{query.Table, t}
			values := h.values(at, query.Block.First, s)
			if query.Table == h.Expiring && t <= query.Got+h.Skew-record.Keep {
				values = append(values, none)
			}
			visit(query, at, rows[t], s, values)
		}
	}
}

// pointsAreLatest also shows that a point counts once, that a write is saved whole or not at all,
// that a refused write never appears, and that retention is never early.
func pointsAreLatest(h *history, v *Verdict) {
	h.eachPoint(func(query *record.Op, at slot, row record.Row, s sight, values []int64) {
		v.observe(row.Count <= 1 && slices.Contains(values, row.Sum), query,
			"at index %d, series %d at %v is %+v, and may be only %v", s.index, query.Block.First, at.at, row, values)
	})
}

func deletesHide(h *history, v *Verdict) {
	h.eachPoint(func(query *record.Op, at slot, row record.Row, s sight, values []int64) {
		series := query.Block.First
		for _, op := range h.points[at] {
			if op.Kind == record.Delete && s.must(op) && op.Block.First <= series && series <= op.Block.Last {
				v.observe(row.Count == 0 || slices.Contains(values, row.Sum), query, "series %d at %v outlived the delete at index %d", series, at.at, op.Index)
			}
		}
	})
}

// rollupsAreRight compares the last rollups with the last raw data where that lasts, and with
// the writes where it has expired. Earlier rollups may lag, but never count a point twice.
func rollupsAreRight(h *history, v *Verdict) {
	raw := map[int]map[record.Time]record.Row{}
	for _, query := range h.succeeded(record.Query) {
		if query.Final && query.Table == h.Lasting {
			raw[query.Block.First] = rowsOf(query)
		}
	}
	sightOf := h.sights()
	for _, query := range h.succeeded(record.Query) {
		table, ok := map[string]string{record.RollupOf(h.Lasting): h.Lasting, record.RollupOf(h.Expiring): h.Expiring}[query.Table]
		if !ok {
			continue
		}
		s, rows, series := sightOf(query), rowsOf(query), query.Block.First
		if !query.Final {
			s.from, s.index = always, 0
		}
		for start := (query.Block.From + record.Window - 1).Truncate(record.Window); start <= query.Block.To; start += record.Window {
			var least, most record.Row
			for t := start; t < start+record.Window; t += record.Slot {
				values := h.values(slot{table, t}, series, s)
				if query.Final && table == h.Lasting {
					values = []int64{raw[series][t].Sum}
				}
				include(&least, slices.Min(values))
				include(&most, slices.Max(values))
			}
			got := rows[start]
			got.Time = 0
			within := least.Count <= got.Count && got.Count <= most.Count && least.Sum <= got.Sum && got.Sum <= most.Sum
			v.observe(within && (least != most || got == most), query, "series %d at %v is %+v, not from %+v to %+v", series, start, got, least, most)
		}
	}
}

func include(row *record.Row, value int64) {
	if value == none {
		return
	}
	if row.Count == 0 || value < row.Min {
		row.Min = value
	}
	row.Count, row.Sum, row.Max = row.Count+1, row.Sum+value, max(row.Max, value)
}

// expiredWritesAreRefused allows for a window that froze when its start expired, and for the
// clock of retention being behind after an outage.
func expiredWritesAreRefused(h *history, v *Verdict) {
	for _, op := range h.ops[record.Write] {
		switch {
		case !op.OK() && op.Fail.HTTP == http.StatusUnprocessableEntity:
			expired := op.Block.From.Truncate(record.Window) <= op.Got+h.Skew-record.Keep
			v.observe(op.Table == h.Expiring && expired, op, "points from %v were refused: %s", op.Block.From, op.Fail.Message)
		case op.OK() && op.Table == h.Expiring:
			v.observe(op.Block.From > -time.Hour, op, "points from %v were saved", op.Block.From)
		}
	}
}
