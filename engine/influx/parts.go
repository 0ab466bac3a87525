package influx

import (
	"context"
	"math"
	"slices"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// A statement with too many points or steps for the memory is answered in parts: one stretch of its time after another is planned,
// read, computed and sent. That needs rows that do not depend on each other, and an answer in which several series may take turns.

// isDivisible reports whether a plan's rows are those of its parts.
func (p *plan) isDivisible(ascending, takesTurns bool) bool {
	oneSeries := len(p.sources) == 1 && len(p.tags) == 0
	testsRows := slices.ContainsFunc(p.sources, func(from *source) bool { return len(from.filter.fields) > 0 })
	if p.nested || testsRows || p.rows != (page{}) || p.series != (page{}) || !oneSeries && !takesTurns {
		return false
	}
	return p.hasRowsOfTheirOwnTime() && (ascending || len(p.calls) == 0)
}

func (p *plan) fillsFromNeighbours() bool {
	return p.fill == influxql.PreviousFill || p.fill == influxql.LinearFill
}

// answerInParts gives the rows of a plan that has proved too large to read at once.
func (s *selection) answerInParts(ctx context.Context, whole *plan, l layout) error {
	parts := query.Parts{Span: whole.own.span, Descending: !s.ascending}
	parts.Extent = func(span model.Span) (model.Span, error) { return s.extentOfReads(ctx, whole, span) }
	if len(whole.calls) > 0 {
		parts.Step = whole.step
	}
	if len(whole.calls) > 0 && whole.fill != influxql.NoFill {
		s.presence = &presence{held: s.out.body.held, hasStart: whole.own.span.Min > math.MinInt64, series: map[seriesKey]*presentSeries{}}
	}
	return s.giveUniformly(whole, l, whole.names, func(out rowSink) error {
		return parts.Divide(func(span model.Span, divisible bool) (load float64, err error) {
			defer s.scratch()()
			s.divisible, s.load, s.demand = divisible, 0, demand{steps: map[*plan]steps{}}
			p, err := s.planOf(whole.level, scope{span: span})
			if err != nil {
				return 0, err
			}
			if err := s.readAll(ctx, p, showsTimes); err != nil {
				return 0, err
			}
			s.presence.addSilent(p)
			return s.load, query.Final(s.giveRows(p, out))
		})
	})
}

// extentOfReads returns the part of a span outside which a plan finds no point.
func (s *selection) extentOfReads(ctx context.Context, p *plan, span model.Span) (model.Span, error) {
	s.meter.rest()
	all := never
	for _, r := range p.reads {
		for tables := []string{r.table}; len(tables) > 0; tables = tables[1:] {
			extent, err := s.extent(ctx, tables[0], span)
			if err != nil {
				return never, err
			}
			if extent.Min <= extent.Max {
				all = model.Span{Min: min(all.Min, extent.Min), Max: max(all.Max, extent.Max)}
			}
			if r.inputs[0].aggregated {
				tables = append(tables, s.snapshot.State().Lineage(tables[0]).Rollups...)
			}
		}
	}
	return all, s.meter.resume()
}

// presence holds which series have a value for which calls. All steps of those are filled, also in a part in which they are silent.
// One pass over the parts finds them, and the next uses them. Its methods do nothing for nil, which stands for a plan in one piece.
type presence struct {
	held     model.Reservation
	hasStart bool
	series   map[seriesKey]*presentSeries
	ended    bool
}

type seriesKey struct{ table, tags string }

type presentSeries struct {
	// read and member are the position of one of its reads, and a series that this has found.
	read   int
	member points.Series
	// firsts has the time of each call's first value.
	firsts map[*influxql.Call]int64
}

func (p *presence) end() {
	if p != nil {
		p.ended = true
	}
}

// note is told that a call has a value for the group in hand.
func (p *presence) note(e *evaluation, c *influxql.Call, at int64) error {
	if p == nil || p.ended {
		return nil
	}
	key, bytes := seriesKey{e.group.table, e.group.tags.ID()}, 0
	if p.series[key] == nil {
		m := e.group.members[0]
		p.series[key] = &presentSeries{read: slices.Index(e.plan.reads, m.read), member: points.Series([]byte(m.series)), firsts: map[*influxql.Call]int64{}}
		bytes += seriesBytes + len(key.tags) + len(m.series)
	}
	if _, known := p.series[key].firsts[c]; !known {
		p.series[key].firsts[c] = at
		bytes += valueBytes
	}
	if bytes > 0 && !p.held.Grow(int64(bytes)) {
		return errNoMemory
	}
	return nil
}

// filledPart returns the part of a span whose steps must be filled for a call of a group, though it may have no value there.
func (p *presence) filledPart(g group, c *influxql.Call, span model.Span) (_ model.Span, found bool) {
	if p == nil || !p.ended {
		return span, false
	}
	series := p.series[seriesKey{g.table, g.tags.ID()}]
	if series == nil {
		return span, false
	}
	first, found := series.firsts[c]
	if found && !p.hasStart {
		span.Min = max(span.Min, first)
	}
	return span, found && span.Min <= span.Max
}

// addSilent gives each series a member with no point, so that it has a group in a part that has been read.
func (p *presence) addSilent(part *plan) {
	if p == nil || !p.ended {
		return
	}
	for _, series := range p.series {
		part.reads[series.read].addMember(series.member)
	}
}
