package check

import (
	"net/http"
	"slices"
	"sort"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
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
	// Line protocol has no id, so each attempt of a write may be applied. A delete is applied once.
	var ops []*record.Op
	for _, op := range h.ops[record.Write] {
		ops = append(ops, savedParts(op)...)
	}
	for _, d := range h.deletes {
		op := *d.Op
		if d.saved != nil {
			op.Fail, op.Got, op.Index = nil, d.saved.Got, d.index
		} else if !d.refused() {
			op.Fail = &record.Failure{}
		}
		ops = append(ops, &op)
	}
	for _, op := range ops {
		for at := op.Block.From; at <= op.Block.To && !op.Refused(); at += record.Slot {
			h.points[slot{op.Table, at}] = append(h.points[slot{op.Table, at}], op)
		}
	}
}

// savedParts returns a write, or if it was saved in part, a saved write for each line that was not refused.
func savedParts(op *record.Op) (parts []*record.Op) {
	if !op.SavedInPart() {
		return []*record.Op{op}
	}
	for series := op.Block.First; series <= op.Block.Last; series++ {
		for at := op.Block.From; at <= op.Block.To; at += record.Slot {
			if part := *op; !slices.Contains(op.Fail.RefusedLines, op.Block.Line(series, at)) {
				part.Fail, part.Block = nil, record.Block{First: series, Last: series, From: at, To: at}
				parts = append(parts, &part)
			}
		}
	}
	return parts
}

// sight is what a query must and may have seen.
type sight struct {
	index  uint64
	from   record.Time    // everything saved before this
	to     record.Time    // nothing sent after this
	shown  map[int64]bool // writes that it shows a part of, and so must hold whole
	undoOf map[uint64]*change
	now    record.Time // retention may have acted until this; it takes nothing from a rollup
}

// sights returns a function that bounds what a query saw. A write is answered with no index, so
// it is placed in the log by the changes that were sent and saved around it.
func (h *history) sights() func(*record.Op) sight {
	applied := sortedBy(slices.DeleteFunc(slices.Clone(h.changes), func(c *change) bool { return c.index == 0 }), func(c *change) uint64 { return c.index })
	return func(query *record.Op) sight {
		label := query.Labels[0]
		s := sight{label.Index, currentAsOf(query), min(query.Got, h.frontier.reached(label.Index)), map[int64]bool{}, h.undoOf, always}
		if i := sort.Search(len(applied), func(i int) bool { return applied[i].index > label.Index }); i > 0 {
			s.from = max(s.from, applied[i-1].Sent)
		}
		if slices.Contains(h.RawTables(), query.Table) {
			s.now = query.Got
			for _, row := range query.Rows {
				s.shown[row.Sum] = row.Count == 1
			}
		}
		return s
	}
}

func (s sight) must(op *record.Op) bool {
	if op.Kind == record.Delete && op.OK() {
		_, undone := s.undone(op)
		return op.Index <= s.index && !undone
	}
	return op.OK() && op.Got < s.from || s.shown[op.Value] && !op.Again
}

func (s sight) may(op *record.Op) bool {
	if op.Kind == record.Delete && op.OK() {
		undone, _ := s.undone(op)
		return op.Index <= s.index && !undone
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
		// A write that got no answer may have been saved without its expired lines.
		if s.must(op) && (op.OK() || !slices.ContainsFunc(h.expiries(at), func(during Span) bool { return during.From <= op.Got })) {
			latest = max(latest, op.Sent)
		}
	}
	expired := func(during Span) bool { return during.From <= s.now && during.To >= latest }
	if latest == always || slices.ContainsFunc(h.expiries(at), expired) {
		values = append(values, none)
	}
	for _, op := range ops {
		if s.may(op) && (!op.OK() || op.Got >= latest) {
			values = append(values, op.Value)
		}
	}
	return values
}

// expiries returns the times at which retention may drop a slot: from when a policy's cutoff
// passes it until that policy has been replaced.
func (h *history) expiries(at slot) (spans []Span) {
	until := never
	for _, policy := range slices.Backward(h.retentions) {
		if policy.Table == at.table && !policy.refused() {
			if from := max(policy.Sent, at.at+policy.Keep-h.Skew); from < until {
				spans = append(spans, Span{from, until})
			}
			until = min(until, policy.settled())
		}
	}
	return spans
}

// rowsOf adds up rows of one time, so that a repeated row counts twice.
func rowsOf(query *record.Op) map[record.Time]record.Row {
	rows := map[record.Time]record.Row{}
	for _, row := range query.Rows {
		row.Count, row.Sum = row.Count+rows[row.Time].Count, row.Sum+rows[row.Time].Sum
		rows[row.Time] = row
	}
	return rows
}

// eachSlot calls visit for every slot that a query of raw data covered.
func (h *history) eachSlot(visit func(query *record.Op, at slot, row record.Row, s sight)) {
	sightOf := h.sights()
	for _, query := range h.succeeded(record.Query) {
		if slices.Contains(h.RawTables(), query.Table) {
			s, rows := sightOf(query), rowsOf(query)
			for t := query.Block.From; t <= query.Block.To; t += record.Slot {
				visit(query, slot{query.Table, t}, rows[t], s)
			}
		}
	}
}

// pointsAreLatest also shows that a point counts once, that the lines which a write saves show together,
// that a refused write never appears, and that retention is never early.
func pointsAreLatest(h *history, v *Verdict) {
	h.eachSlot(func(query *record.Op, at slot, row record.Row, s sight) {
		block := query.Block
		if block.First == block.Last {
			values := h.values(at, block.First, s)
			v.observe(row.Count == min(row.Sum, 1) && slices.Contains(values, row.Sum), query,
				"at index %d, series %d at %v is %+v, and may be only %v", s.index, block.First, at.at, row, values)
			return
		}
		var b bounds
		for series := block.First; series <= block.Last; series++ {
			b.include(h.values(at, series, s))
		}
		v.observe(b.hold(row), query, "at index %d, the points at %v are %+v, not within %+v", s.index, at.at, row, b)
	})
	for _, query := range h.succeeded(record.Query) {
		step := h.Step(query.Table)
		for _, row := range query.Rows {
			if row.Time%step != 0 || row.Time <= query.Block.From-step || row.Time > query.Block.To {
				v.observe(false, query, "%+v was never written, or not asked for", row)
			}
		}
	}
}

// deletesOf returns the deletes that cover a slot of a block, if that has one series.
func (h *history) deletesOf(at slot, block record.Block) []*record.Op {
	return slices.DeleteFunc(slices.Clone(h.points[at]), func(op *record.Op) bool {
		return op.Kind != record.Delete || block.First != block.Last || block.First < op.Block.First || block.First > op.Block.Last
	})
}

func deletesHide(h *history, v *Verdict) {
	h.eachSlot(func(query *record.Op, at slot, row record.Row, s sight) {
		series := query.Block.First
		for _, op := range h.deletesOf(at, query.Block) {
			if s.must(op) {
				v.observe(row.Count == 0 || slices.Contains(h.values(at, series, s), row.Sum), query,
					"series %d at %v outlived the delete at index %d", series, at.at, op.Index)
			}
		}
	})
}

// bounds is what some points may add up to.
type bounds struct{ least, most record.Row }

// include adds a point that holds one of the values.
func (b *bounds) include(values []int64) {
	if len(values) > 0 {
		include(&b.least, slices.Min(values))
		include(&b.most, slices.Max(values))
	}
}

func (b *bounds) hold(row record.Row) bool {
	if row.Time = 0; b.least == b.most {
		return row == b.most
	}
	return b.least.Count <= row.Count && row.Count <= b.most.Count && b.least.Sum <= row.Sum && row.Sum <= b.most.Sum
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
	const policiesAge = 10 * time.Second // how old a writer's copy of the policies may be
	for _, op := range h.ops[record.Write] {
		switch {
		case !op.OK() && op.Fail.HTTP == http.StatusUnprocessableEntity:
			expired := func(during Span) bool { return during.From <= op.Got && op.Sent <= during.To+policiesAge }
			v.observe(slices.ContainsFunc(h.expiries(slot{op.Table, op.Block.From.Truncate(record.Window)}), expired), op,
				"points from %v were refused: %s", op.Block.From, op.Fail.Message)
		case op.OK() && op.Table == h.Expiring:
			v.observe(op.Block.From > -time.Hour, op, "points from %v were saved", op.Block.From)
		}
	}
}
