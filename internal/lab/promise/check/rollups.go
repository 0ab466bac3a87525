package check

import "github.com/tidewell-grid/keelson/internal/lab/promise/record"

// window is one row that a query asked of a rollup.
type window struct {
	record.Tier
	query *record.Op
	start record.Time
	row   record.Row
}

// eachWindow calls visit for every window that a query of any tier covered.
func (h *history) eachWindow(visit func(window, sight)) {
	sightOf := h.sights()
	for _, query := range h.succeeded(record.Query) {
		if tier, ok := h.Tier(query.Table); ok {
			s, rows := sightOf(query), rowsOf(query)
			for start := record.Floor(query.Block.From, tier.Window); start <= query.Block.To; start += tier.Window {
				visit(window{tier, query, start, rows[start]}, s)
			}
		}
	}
}

// judge holds the row against the values that each of its points may have.
func (w window) judge(v *Verdict, values func(at slot, series int) []int64) {
	var b bounds
	block := w.query.Block
	for t := w.start; t < w.start+w.Window; t += record.Slot {
		for series := block.First; series <= block.Last; series++ {
			b.include(values(slot{w.Raw, t}, series))
		}
	}
	v.observe(b.hold(w.row), w.query, "series %d to %d at %v are %+v, not within %+v", block.First, block.Last, w.start, w.row, b)
}

// rollupsAreRight compares the last rollups of every tier with the last raw data where that lasts, and
// with the writes where it has expired. Earlier rollups may lag, but never count a point twice.
func rollupsAreRight(h *history, v *Verdict) {
	raw := map[int]map[record.Time]record.Row{}
	for _, query := range h.succeeded(record.Query) {
		if query.Final && query.Table == h.Lasting {
			raw[query.Block.First] = rowsOf(query)
		}
	}
	h.eachWindow(func(w window, s sight) {
		if !w.query.Final {
			s.from, s.index = always, 0
		}
		w.judge(v, func(at slot, series int) []int64 {
			if w.query.Final && w.Raw == h.Lasting {
				return []int64{raw[series][at.at].Sum}
			}
			return h.values(at, series, s)
		})
	})
}

// rollupsAreAsWholeAsLabeled allows no lag before an answer's wholeUntil.
func rollupsAreAsWholeAsLabeled(h *history, v *Verdict) {
	h.eachWindow(func(w window, s sight) {
		if until := w.query.WholeUntil; until != nil && w.start+w.Window <= *until {
			w.judge(v, func(at slot, series int) []int64 { return h.values(at, series, s) })
		}
	})
}
