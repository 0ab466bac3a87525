package query

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/engine/internal/detail"
	"github.com/tidewell-grid/keelson/engine/internal/planner"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
	"github.com/tidewell-grid/keelson/model"
)

// Step divides time into the rows of an answer.
type Step = planner.Step

// Month stands for one of the calendar in a Step.
const Month = planner.Month

// Needs says which parts of a Row a query uses. The others may be incomplete.
type Needs uint16

// The parts of a Row.
const (
	Totals Needs = 1 << iota // The Summary's counts and its sum.
	bounds
	First
	Last
	scatter
	Instants // When the bounds are first Reached. It goes with Sums, and is always Optional.

	Sums      = Totals | bounds // The whole Summary.
	Deviation = Totals | scatter
)

// Aggregation says how points are gathered into rows.
type Aggregation struct {
	GroupBy []string
	Step    Step
	Needs   Needs
	// Optional holds ends that are read too, and are left Unrecorded where a window lacks them.
	Optional Needs
	// OptionalIn holds, by field, those of the Needs that are optional for it.
	OptionalIn map[string]Needs
	// Detail, if set, is the kind that each row needs too, with its Totals. There must be no Filter. For an area or for
	// states, GroupBy must keep all series apart.
	Detail points.Kind
	// SkipsTexts makes the first and last values those of the points that are no strings. Counts then mean nothing.
	SkipsTexts bool
}

// onlyLast reports whether it asks for nothing but the last value of each line.
func (a *Aggregation) onlyLast() bool { return a.Needs|a.Optional == Last && a.Step.Every == 0 }

// GroupOf returns the Tags of the group of a series. GroupBy must be in order.
func (a *Aggregation) GroupOf(series points.Series) points.Series {
	return points.Series(a.appendTags(nil, series))
}

// Group holds the rows of the series that agree in the tags to group by.
type Group struct {
	Tags   points.Series
	Fields Fields
}

// Fields holds those of a group that have a point, in order of name.
type Fields []FieldRows

// FieldRows holds a field's steps that have a point, in order.
type FieldRows struct {
	Name string
	Rows []*Row
}

// Of returns the rows of a field.
func (f Fields) Of(name string) []*Row {
	if i, found := slices.BinarySearchFunc(f, name, func(field FieldRows, name string) int { return strings.Compare(field.Name, name) }); found {
		return f[i].Rows
	}
	return nil
}

// Row aggregates one field of a group over one step.
type Row struct {
	// Start is that of the step. With one step for all time, and until the answer is made, it is that of the earliest point or window.
	Start int64
	step  model.Span
	points.Summary
	Scatter     points.Scatter
	First, Last Point
	reached     *reached
	// Detail is nil unless the aggregation asks for one. It may also be if the row has no point that its kind takes.
	Detail *detail.Record
	// old is set if it counts a window that may have rounded its integers, and counted strings as numbers.
	old bool
	// showsTexts is set if one such window proves to have done the latter.
	showsTexts bool
}

// ShowsTexts reports whether one of its windows from below level 3 proves to have counted a string as a number.
func (r *Row) ShowsTexts() bool { return r.showsTexts }

// MayCountTexts reports whether only an operator's word can say that it has counted no string as a number.
func (r *Row) MayCountTexts() bool { return r.old && r.MayHideTexts() }

// Inexact refuses a row whose sums are known to be imprecise, since it counts windows from below level 3.
// If textsMatter is set, it also refuses one that only may have counted strings as numbers.
func (r *Row) Inexact(textsMatter bool) error {
	switch {
	case r.old && r.MayBeRounded():
		return model.Refuse(Inexact, "the row at %s counts windows from before an upgrade, which may have rounded integers of 2^53 or more", points.FormatTime(r.Start))
	case r.old && (r.HidesTexts() || textsMatter && r.MayHideTexts()):
		return model.Refuse(Inexact, "the row at %s counts windows from before an upgrade, which did not record how many of their points are strings", points.FormatTime(r.Start))
	}
	return nil
}

// Aggregate returns the groups in order of their tags. It reads each part of the range from the widest rollup
// that can answer for it, and refuses the query unless that counts just its points.
func (s *Snapshot) Aggregate(ctx context.Context, selector Selector, how Aggregation) ([]Group, error) {
	if selector.Filter != nil {
		return s.aggregateFiltered(ctx, selector, how)
	}
	tiers, err := s.tiers(ctx, selector.Table, selector.Span)
	if err != nil {
		return nil, err
	}
	return s.aggregateAndNote(ctx, selector, how, tiers)
}

// aggregate plans again whenever windows prove to lack something that is needed, which only their files can tell.
func (s *Snapshot) aggregate(ctx context.Context, selector Selector, how Aggregation, tiers []planner.Tier) ([]Group, error) {
	how.GroupBy = slices.Compact(slices.Sorted(slices.Values(how.GroupBy)))
	if how.Needs&Totals != 0 && slices.ContainsFunc(tiers, func(t planner.Tier) bool {
		until := s.state.Lineage(t.Table).RoundedUntil
		return until != 0 && points.WindowStart(selector.Span.Min, t.Grain) < until
	}) {
		how.Needs |= bounds // Only the bounds can tell whether an old window is imprecise.
	}
	required := how
	how.Needs |= how.Optional
	for {
		q := planner.Query{Span: selector.Span, Step: how.Step}
		if how.onlyLast() { // A last value has its time, so one from before the range can be dropped afterwards.
			q.Span.Min = planner.RoundStart(q.Span, tiers)
		}
		legs, clipped, err := s.plan(ctx, selector, required, q, tiers)
		if err != nil {
			return nil, err
		}
		total, err := s.execute(ctx, selector, how, legs)
		if err != nil {
			return nil, err
		}
		for _, rows := range clipped {
			if err := total.include(rows, s.Grow); err != nil {
				return nil, err
			}
		}
		total.settleDetails()
		lacks := total.lacks(required)
		if len(lacks) == 0 {
			if how.onlyLast() {
				total.dropLastsBefore(selector.Span.Min)
			}
			return total.result(), nil
		}
		if err := s.avoid(ctx, selector, required, lacks, legs, tiers); err != nil {
			return nil, err
		}
		if err := s.substitute(ctx, selector, tiers); err != nil {
			return nil, err
		}
	}
}

// readTexts completes the first and last values that are strings, since a tally counts those without reading them.
func (s *Snapshot) readTexts(ctx context.Context, l listed, a *aggregate) error {
	type end struct {
		tags  points.Series
		field string
		at    int64
	}
	rows, times := map[end]*Row{}, map[int64]bool{}
	for line, row := range a.all() {
		for _, p := range row.ends(a.Needs) {
			if p.Kind == points.Text {
				rows[end{line.tags, line.field, p.Time}], times[p.Time] = row, true
			}
		}
	}
	if len(rows) == 0 {
		return nil
	}
	rowOf := func(series points.Series, field string, at int64) *Row {
		return rows[end{points.Series(a.appendTags(nil, series)), field, at}]
	}
	wants := func(series points.Series, field string, at int64) bool {
		return times[at] && rowOf(series, field, at) != nil
	}
	return s.eachSettled(ctx, l, wants, func(one SeriesPoints) error {
		for field, candidates := range one.Fields {
			for i := range candidates.Times {
				p := candidates.At(i)
				row := rowOf(one.Series, field, p.Time)
				row.First.KeepFirst(p) // Any string is greater than the empty one that stood for it.
				row.Last.KeepLast(p)
				if err := s.Grow(int64(len(p.Text))); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// aggregateOf returns model.ErrTooLarge only if the query can be given more memory.
func aggregateOf(ctx context.Context, l listed, s shape) (*aggregate, error) {
	if s.grain > 1 || hasWindows(l.files) {
		if result, err := scanRollup(ctx, l, s); !errors.Is(err, errRawRows) {
			return result, err
		}
	}
	var result *aggregate
	for shares := []tally.Share{{}}; len(shares) > 0; shares = shares[1:] {
		part, err := aggregateShare(ctx, l, s, shares[0])
		switch large, ok := errors.AsType[*tally.TooLarge](err); {
		case ok && l.large:
			shares, err = append(shares, large.Halves[:]...), nil
		case err != nil:
		case result == nil:
			result = part
			result.sortLines()
		default:
			result.runs = append(result.runs, part.runs...)
			result.spans, err = append(result.spans, part.spans...), result.include(part.partial(), chargedAlready)
		}
		if err != nil {
			return nil, err
		}
	}
	return result, nil
}

// chargedAlready serves an aggregate that has a reservation of its own.
func chargedAlready(int64) error { return nil }

// aggregateShare reads the files again if a series was overwritten, since its points cannot be taken out of the rows.
func aggregateShare(ctx context.Context, l listed, s shape, share tally.Share) (*aggregate, error) {
	config := tally.Config{Selection: l.selection, Share: share, WholeSeries: true, Memory: l.memory, Provisional: !l.large}
	if s.Detail == points.States {
		config.TextsOf = config.Fields
	}
	t := tally.New(config, nil)
	for spoiled := 0; ; spoiled = len(t.Spoiled()) {
		result, sources := newAggregate(s, l.held), make([]*tally.Source, len(l.files))
		result.seriesOf = t.Series
		for i, file := range l.files {
			sources[i] = &tally.Source{File: *file}
		}
		if s.notesSpans {
			t.Restart(&spanning{aggregate: result})
		} else {
			t.Restart(result)
		}
		if err := t.Add(ctx, l.reader, sources); err != nil {
			return nil, err
		}
		if len(t.Spoiled()) == spoiled {
			return result, t.Repair(ctx, l.reader, sources)
		}
		if config.Window = t.SparingWindow(l.files); config.Window != 0 {
			t = tally.New(config, nil)
		}
	}
}
