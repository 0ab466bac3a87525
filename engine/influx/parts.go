package influx

import (
	"context"
	"errors"
	"slices"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// A statement with too many points or steps for the memory is answered in parts: one stretch of its time after another is planned,
// read, computed and sent. That needs rows that depend on little in other parts.

// isDivisible reports whether a plan's rows are those of its parts. What a cut window leaves in doubt is not carried from one to the next.
func (s *selection) isDivisible(p *plan) bool {
	testsRows := slices.ContainsFunc(p.sources, func(from *source) bool { return len(from.filter.fields) > 0 })
	if p.nested || testsRows || p.series != (page{}) {
		return false
	}
	return !p.carriesOver() || s.cut == nil && p.canCarry(s.ascending)
}

var errPageIsFull = errors.New("the page has all of its rows")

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
	if !s.isDivisible(whole) {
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
	if len(whole.calls) > 0 && whole.fill != influxql.NoFill && !whole.awaitsLaterParts() {
		s.presence = newPresence(whole, s.out.body.held)
	}
	pass := func(out rowSink) error { return s.giveParts(ctx, whole, parts, out) }
	if s.needsRegrouping(whole) {
		return s.giveUniformly(whole, l, whole.names, func(out rowSink) error { return s.regrouped(out, pass) })
	}
	return s.giveUniformly(whole, l, whole.names, pass)
}

// giveParts makes one pass over the parts of a plan.
func (s *selection) giveParts(ctx context.Context, whole *plan, parts query.Parts, out rowSink) error {
	held := s.memory.Empty()
	defer held.Release()
	s.carry = newCarry(whole, held)
	defer func() { s.carry = nil }()
	err := parts.Divide(func(span model.Span, divisible bool) (load float64, err error) {
		if s.carry.isFull() {
			return 0, errPageIsFull
		}
		if err := s.carry.settle(); err != nil {
			return 0, err
		}
		return s.eachShare(ctx, whole, part{span: span, divisible: divisible}, func(p *plan) error {
			s.presence.addSilent(p)
			s.carry.begin(p, s.ascending)
			return s.giveRows(p, out)
		})
	})
	if errors.Is(err, errPageIsFull) {
		return nil
	}
	return err
}

// beginStream has a table wait for its turn among the node's exports, and for the memory of its encoding. JSON is a panel's, which cannot wait.
func (s *selection) beginStream(ctx context.Context) error {
	if !s.out.takesTurns() || s.out.endStream != nil {
		return nil
	}
	s.meter.rest()
	reserved, end, err := s.snapshot.BeginStream(ctx, s.out.encodingBytes())
	if err != nil {
		return err
	}
	s.out.body.reserved, s.out.body.credit, s.out.endStream = int(reserved), int(reserved), end
	return s.meter.resume()
}

// encodingBytes returns the most memory that the encoding of a table takes.
func (r *response) encodingBytes() int64 {
	if r.media == api.Parquet {
		return heldBytes + 4*pieceBytes + rowGroupCopies*rowGroupBytes
	}
	return heldBytes + 4*pieceBytes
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
	for _, span := range s.cutSpans(whole) {
		if _, err := s.eachShare(ctx, whole, part{span: span}, func(*plan) error { return nil }); err != nil {
			return query.WithoutFinal(err)
		}
	}
	return nil
}

// cutSpans returns what must be read of a plan to meet the windows that its range cuts.
func (s *selection) cutSpans(p *plan) (spans []model.Span) {
	if !s.isDivisible(p) {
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
