package influx

import (
	"context"
	"slices"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// A statement with too many points or steps for the memory is answered in parts: one stretch of its time after another is planned,
// read, computed and sent. That needs rows that do not depend on each other.

// isDivisible reports whether a plan's rows are those of its parts.
func (p *plan) isDivisible() bool {
	testsRows := slices.ContainsFunc(p.sources, func(from *source) bool { return len(from.filter.fields) > 0 })
	if p.nested || testsRows || p.rows != (page{}) || p.series != (page{}) {
		return false
	}
	return p.hasRowsOfTheirOwnTime()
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
	if err := s.beginStream(ctx); err != nil {
		return err
	}
	if err := s.checkUnexpired(ctx, whole); err != nil {
		return err
	}
	if err := s.findCut(ctx, whole); err != nil {
		return err
	}
	if !whole.isDivisible() {
		return s.giveUniformly(whole, l, whole.names, func(out rowSink) error {
			_, err := s.eachShare(ctx, whole, part{span: model.AllTime()}, func(p *plan) error { return s.giveRows(p, out) })
			return query.WithoutFinal(err)
		})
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
			return s.eachShare(ctx, whole, part{span: span, divisible: divisible}, func(p *plan) error {
				s.presence.addSilent(p)
				return s.giveRows(p, out)
			})
		})
	}
	if s.needsRegrouping(whole) {
		return s.giveUniformly(whole, l, whole.names, func(out rowSink) error { return s.regrouped(out, pass) })
	}
	return s.giveUniformly(whole, l, whole.names, pass)
}

// beginStream has a table wait for its turn among the node's exports, and for the memory of its encoding. JSON is a panel's, which cannot wait.
func (s *selection) beginStream(ctx context.Context) error {
	if !s.out.takesTurns() || s.out.endStream != nil {
		return nil
	}
	bytes := int64(heldBytes + 4*pieceBytes)
	if s.out.media == api.Parquet {
		bytes += rowGroupCopies * rowGroupBytes
	}
	s.meter.rest()
	reserved, end, err := s.snapshot.BeginStream(ctx, bytes)
	if err != nil {
		return err
	}
	s.out.body.credit, s.out.endStream = int(reserved), end
	return s.meter.resume()
}

// checkUnexpired refuses a plan that needs expired points while its range can still be moved. The read of the whole plan may have
// given up before it came to their table.
func (s *selection) checkUnexpired(ctx context.Context, whole *plan) error {
	s.meter.rest()
	for _, r := range whole.reads {
		selector, err := s.selectorOf(ctx, r)
		if err == nil && !r.inputs[0].aggregated && len(selector.Fields) > 0 && r.span.Min <= r.span.Max {
			err = s.snapshot.CheckUnexpired(ctx, selector)
		}
		if err != nil {
			return err
		}
	}
	return s.meter.resume()
}

// findCut reads the steps that a plan's range cuts, since only those can cut an expired window. The warning of that must
// precede the first row, and the read of the whole plan may have given up before it came to such a window.
func (s *selection) findCut(ctx context.Context, whole *plan) error {
	if s.cut != nil || !slices.ContainsFunc(whole.reads, func(r *read) bool { return r.inputs[0].aggregated }) {
		return nil
	}
	for _, span := range whole.cutSpans() {
		if _, err := s.eachShare(ctx, whole, part{span: span}, func(*plan) error { return nil }); err != nil {
			return query.WithoutFinal(err)
		}
	}
	return nil
}

// cutSpans returns what must be read of a plan to meet the windows that its range cuts.
func (p *plan) cutSpans() (spans []model.Span) {
	if !p.isDivisible() {
		return []model.Span{model.AllTime()}
	}
	for _, end := range []int64{p.own.span.Min, p.own.span.Max} {
		if step := p.step.Of(end); overlap(step, p.own.span) != step {
			spans = append(spans, overlap(step, p.own.span))
		}
	}
	return spans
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
