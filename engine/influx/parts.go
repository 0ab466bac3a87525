package influx

import (
	"context"
	"slices"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// A statement with too many points or steps for the memory is answered in parts: one stretch of its time after another is planned,
// read, computed and sent. That needs rows that do not depend on each other.

// isDivisible reports whether a plan's rows are those of its parts.
func (p *plan) isDivisible(ascending bool) bool {
	testsRows := slices.ContainsFunc(p.sources, func(from *source) bool { return len(from.filter.fields) > 0 })
	if p.nested || testsRows || p.rows != (page{}) || p.series != (page{}) {
		return false
	}
	return p.hasRowsOfTheirOwnTime() && (ascending || len(p.calls) == 0)
}

// needsRegrouping reports whether the parts of a plan would give its series in turns, though the answer cannot have them so.
func (s *selection) needsRegrouping(p *plan) bool {
	return !s.out.takesTurns() && (len(p.sources) > 1 || len(p.tags) > 0)
}

func (p *plan) fillsFromNeighbours() bool {
	return p.fill == influxql.PreviousFill || p.fill == influxql.LinearFill
}

// answerInParts gives the rows of a plan that has proved too large to read at once.
func (s *selection) answerInParts(ctx context.Context, whole *plan, l layout) error {
	if err := s.findCut(ctx, whole); err != nil {
		return err
	}
	parts := query.Parts{Span: whole.own.span, Descending: !s.ascending}
	parts.Extent = func(span model.Span) (model.Span, error) { return s.extentOfReads(ctx, whole, span) }
	if len(whole.calls) > 0 {
		parts.Step = whole.step
	}
	if len(whole.calls) > 0 && whole.fill != influxql.NoFill {
		s.presence = newPresence(whole, s.out.body.held)
	}
	pass := func(out rowSink) error {
		return parts.Divide(func(span model.Span, divisible bool) (load float64, err error) {
			defer s.scratch()()
			p, err := s.readPart(ctx, whole, span, divisible)
			if err != nil {
				return 0, err
			}
			s.presence.addSilent(p)
			return s.load, query.Final(s.giveRows(p, out))
		})
	}
	if s.needsRegrouping(whole) {
		return s.giveUniformly(whole, l, whole.names, func(out rowSink) error { return s.regrouped(out, pass) })
	}
	return s.giveUniformly(whole, l, whole.names, pass)
}

// readPart plans and reads one stretch of a plan's time.
func (s *selection) readPart(ctx context.Context, whole *plan, span model.Span, divisible bool) (*plan, error) {
	s.divisible, s.load, s.demand = divisible, 0, demand{steps: map[*plan]steps{}}
	p, err := s.planOf(whole.level, scope{span: span})
	if err != nil {
		return nil, err
	}
	return p, s.readAll(ctx, p, showsTimes)
}

// findCut reads the steps that a plan's range cuts, since only those can cut an expired window. The warning of that must
// precede the first row, and the read of the whole plan may have given up before it came to such a window.
func (s *selection) findCut(ctx context.Context, whole *plan) error {
	if s.cut != nil || !slices.ContainsFunc(whole.reads, func(r *read) bool { return r.inputs[0].aggregated }) {
		return nil
	}
	span := whole.own.span
	for _, end := range []int64{span.Min, span.Max} {
		step := whole.step.Of(end)
		if overlap(step, span) == step {
			continue
		}
		release := s.scratch()
		_, err := s.readPart(ctx, whole, overlap(step, span), false)
		release()
		if err != nil {
			return err
		}
	}
	return nil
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
