package influx

import (
	"context"
	"slices"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
)

// A total is a function of a whole range, with no step. If that range cuts an expired window, nothing tells which of the
// window's points are in it. The total is still known if it is the same with any of them, as when a higher maximum lies elsewhere.

// use says how much of a plan's totals reaches the answer.
type use int

const (
	// usesTimes is for a point whose time may decide which values are shown.
	usesTimes use = iota
	showsTimes
	usesValues
	// usesPresence is for values that are only counted.
	usesPresence
)

// useOfSubquery returns what a read takes from the rows of its subquery.
func (r *read) useOfSubquery() use {
	only := func(functions ...string) bool {
		return !slices.ContainsFunc(r.inputs, func(in *input) bool { return !slices.Contains(functions, in.function) })
	}
	switch {
	case r.step.Every > 0 || !only("count", "sum", "mean"):
		return usesTimes
	case only("count") && len(r.filter.fields) == 0:
		return usesPresence
	}
	return usesValues
}

// useOfReads returns what a plan takes from its reads, given what is taken from its rows.
func (p *plan) useOfReads(ofRows use) use {
	for _, c := range p.calls {
		_, computed := needsOf[c.Name]
		_, direct := c.Args[0].(*influxql.VarRef)
		if !computed || !direct || len(p.refs) > 0 {
			return usesTimes
		}
		if c.inArithmetic {
			ofRows = min(ofRows, usesValues)
		}
	}
	return ofRows
}

// totalBetweenCuts returns the totals of a selector that lies between the windows which a read's range cuts, or the cut if those could change them.
func (s *selection) totalBetweenCuts(ctx context.Context, r *read, selector query.Selector, how query.Aggregation, cut *query.Cut) ([]query.Group, error) {
	if selector.Span.Min > selector.Span.Max {
		return nil, cut
	}
	groups, err := s.snapshot.Aggregate(ctx, selector, how)
	if err != nil {
		return nil, err
	}
	sure := map[points.Series]query.Fields{}
	for _, g := range groups {
		sure[g.Tags] = g.Fields
	}
	bySeries := how // A series whose points in a window are all outside the range is no rival.
	bySeries.Optional |= query.First | query.Last
	bySeries.GroupBy = union(r.allTags(), how.GroupBy)
	for _, selector.Span = range cut.Windows {
		unsure, err := s.snapshot.Aggregate(ctx, selector, bySeries)
		if err != nil {
			return nil, err
		}
		for _, g := range unsure {
			rest := sure[how.GroupOf(g.Tags)]
			if slices.ContainsFunc(r.inputs, func(in *input) bool { return s.mayChange(in, rest, g.Fields) }) {
				return nil, cut
			}
		}
	}
	return groups, nil
}

// mayChange reports whether one group's points in a cut window could change the total that an input has without them.
func (s *selection) mayChange(in *input, sure, unsure query.Fields) bool {
	rest, windows := sure.Of(in.field.Val), unsure.Of(in.field.Val)
	if len(windows) == 0 || windows[0].Last.Time < in.span.Min || windows[0].First.Time > in.span.Max {
		return false
	}
	if len(rest) == 0 {
		return true
	}
	window, earlier := windows[0], windows[0].Start < rest[0].Start
	total, rival := valueOf(rest[0], in.function, in.declared[in.field.Val]), valueOf(window, in.function, in.declared[in.field.Val])
	switch {
	case in.read.use == usesPresence:
		return total.Kind == 0
	case in.function == "first":
		return earlier
	case in.function == "last":
		return !earlier
	case in.function != "min" && in.function != "max", total.Kind == 0, total.Kind != rival.Kind, window.Inexact(false) != nil:
		return true
	case compare(rival, total) != 0:
		return (compare(rival, total) > 0) == (in.function == "max")
	case !earlier || !in.timed || in.read.use == usesValues: // Of equal values the earliest is picked.
		return false
	case in.read.use == showsTimes:
		return s.allowInexactTime("a min or max may have been reached before the time that is shown, in the expired window that the range cuts") != nil
	}
	return true
}
