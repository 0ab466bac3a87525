package influx

import (
	"math"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// presence holds which series of an answer have a value for which calls. All steps of those are filled, also in a part in which they are silent.
// One pass over the parts finds them, and the next uses them. Its methods do nothing for nil, which stands for a plan in one piece.
type presence struct {
	held     model.Reservation
	hasStart bool
	grouping *query.Aggregation
	series   map[seriesKey]*presentSeries
	ended    bool
}

type seriesKey struct {
	table string
	tags  points.Series
}

type presentSeries struct {
	// read is the position of one of its reads.
	read int
	// firsts has the time of each call's earliest value.
	firsts map[*influxql.Call]int64
}

func newPresence(whole *plan, held model.Reservation) *presence {
	return &presence{
		held: held, hasStart: whole.own.span.Min > math.MinInt64,
		grouping: groupingOf(whole),
		series:   map[seriesKey]*presentSeries{},
	}
}

func keyOfSeries(grouping *query.Aggregation, m *member) seriesKey {
	return seriesKey{m.table, grouping.GroupOf(m.series)}
}

// collects reports whether this is the pass that finds them.
func (p *presence) collects() bool { return p != nil && !p.ended }

func (p *presence) end() {
	if p != nil {
		p.ended = true
	}
}

// note is told that a call has a value for the series to which a member of a part belongs.
func (p *presence) note(m *member, c *influxql.Call, at int64) error {
	if !p.collects() {
		return nil
	}
	key, bytes := keyOfSeries(p.grouping, m), 0
	series := p.series[key]
	if series == nil {
		series = &presentSeries{read: m.read.place, firsts: map[*influxql.Call]int64{}}
		p.series[key], bytes = series, seriesBytes+len(key.tags)
	}
	first, known := series.firsts[c]
	if !known {
		first, bytes = at, bytes+valueBytes
	}
	series.firsts[c] = min(first, at)
	if bytes > 0 && !p.held.Grow(int64(bytes)) {
		return errNoMemory
	}
	return nil
}

// filledPart returns the part of a span whose steps must be filled for a call of a member's series, though it may have no value there.
func (p *presence) filledPart(m *member, c *influxql.Call, span model.Span) (_ model.Span, found bool) {
	if p == nil || !p.ended {
		return span, false
	}
	series := p.series[keyOfSeries(p.grouping, m)]
	if series == nil {
		return span, false
	}
	first, found := series.firsts[c]
	if found && !p.hasStart {
		span.Min = max(span.Min, first)
	}
	return span, found && span.Min <= span.Max
}

func (p *presence) addSilent(part *plan) {
	if p != nil && p.ended {
		addSilent(part, p.grouping, p.series, func(series *presentSeries) int { return series.read })
	}
}

// addSilent gives a member with no point to each of some series that a part has not found.
func addSilent[T any](part *plan, grouping *query.Aggregation, all map[seriesKey]T, readOf func(T) int) {
	found := make(map[seriesKey]bool, len(all))
	for _, r := range part.reads {
		for _, m := range r.members {
			found[keyOfSeries(grouping, m)] = true
		}
	}
	for key, series := range all {
		if !found[key] && part.own.share.holds(key.tags) {
			part.reads[readOf(series)].addMember(key.tags)
		}
	}
}
