package query

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
	"github.com/tidewell-grid/keelson/model"
)

// shape is how points are gathered into the rows of an answer.
type shape struct {
	span model.Span
	// every is zero for one step in all.
	every time.Duration
	// grain is the window that a summary stands for. It is 1 ns in a table that is no rollup's.
	grain time.Duration
	// groupBy is in order, with no name twice.
	groupBy []string
	// roundedUntil is as in model.Policy.
	roundedUntil int64
}

func (s *shape) stepOf(at int64) model.Span {
	if s.every == 0 {
		return model.AllTime()
	}
	return model.Span{Min: points.WindowStart(at, s.every), Max: points.WindowEnd(at, s.every)}
}

// checkUncut refuses a query that would take part of a summary, whose points cannot be told apart.
func (s *shape) checkUncut(at int64, step model.Span) error {
	window := model.Span{Min: at, Max: points.WindowEnd(at, s.grain)}
	switch {
	case !step.Covers(window):
		return model.Refuse(model.Invalid, "every is %v, which cuts this rollup's windows of %v: use a multiple of them, or query the table below", s.every, s.grain)
	case !s.span.Covers(window):
		return model.Refuse(model.Invalid, "the time range cuts this rollup's window from %s to %s: take all of it or none (minTime and maxTime are both included), or query the table below",
			points.FormatTime(window.Min), points.FormatTime(window.Max))
	}
	return nil
}

// aggregate is the tally.Totals of a query: the rows of its answer.
type aggregate struct {
	shape
	seriesOf func(slot uint32) points.Series
	groups   map[points.Series]*answerGroup
	// bySlot holds nil for the slots that have yet to be seen.
	bySlot []*answerGroup
	// groupTagBytes is that of the groups' own tags.
	rows, groupTagBytes int
	answerSize
}

// answerGroup holds the rows of the series that agree in the tags to group by.
type answerGroup struct {
	steps map[int64]*answerRow
	last  *answerRow
	// tagBytes is what each of its rows takes in the answer for its tags.
	tagBytes int
}

type answerRow struct {
	step     model.Span
	earliest int64
	// old is set if it counts a window that may have rounded its integers, and counted strings as numbers.
	old bool
	points.Summary
	// next followed it last time, and is tried before the map.
	next *answerRow
}

func newAggregate(s shape, held model.Reservation) *aggregate {
	return &aggregate{shape: s, groups: map[points.Series]*answerGroup{}, answerSize: answerSize{held: held}}
}

// Add implements tally.Totals.
func (a *aggregate) Add(c *tally.Cells) error {
	for _, p := range c.Pieces {
		group := a.groupOf(p.Slot)
		var to uint32
		for from := p.From; from < p.To; from = to {
			at := c.Times[from]
			if to = from + 1; at < a.span.Min && c.Kind != points.Count {
				continue
			}
			row, err := a.rowOf(group, at)
			if err != nil {
				return err
			}
			if c.Times[p.To-1] <= row.step.Max {
				to = p.To
			}
			for to < p.To && c.Times[to] <= row.step.Max {
				to++
			}
			if c.Kind == points.Count { // Those between them are as sound as the two ends.
				if err := cmp.Or(a.checkUncut(at, row.step), a.checkUncut(c.Times[to-1], row.step)); err != nil {
					return err
				}
				row.old = row.old || a.roundedUntil != 0 && at < a.roundedUntil
			}
			row.earliest = min(row.earliest, at)
			row.AddAll(c.Kind, c.Bits[from:to])
		}
	}
	return nil
}

// Size implements tally.Totals.
func (a *aggregate) Size() int64 {
	const rowBytes, groupBytes = 128, 256
	return int64(a.rows*rowBytes + len(a.groups)*groupBytes + a.groupTagBytes + len(a.bySlot)*8)
}

func (a *aggregate) groupOf(slot uint32) *answerGroup {
	if len(a.groupBy) == 0 {
		slot = 0
	}
	if int(slot) >= len(a.bySlot) {
		a.bySlot = points.Resize(a.bySlot, int(slot)+1)
	}
	if a.bySlot[slot] == nil {
		var tags []byte
		for _, name := range a.groupBy {
			tags = (&points.Tag{Name: name}).AppendSpelling(tags, a.seriesOf(slot).Tag(name))
		}
		a.bySlot[slot] = a.group(points.Series(tags))
	}
	return a.bySlot[slot]
}

func (a *aggregate) group(tags points.Series) *answerGroup {
	if a.groups[tags] == nil {
		g := &answerGroup{steps: map[int64]*answerRow{}, tagBytes: len(tags)}
		for _, name := range a.groupBy {
			g.tagBytes += len(name)
		}
		a.groups[tags], a.groupTagBytes = g, a.groupTagBytes+len(tags)
	}
	return a.groups[tags]
}

func (a *aggregate) rowOf(g *answerGroup, at int64) (*answerRow, error) {
	last := g.last
	switch {
	case last != nil && last.step.Holds(at):
	case last != nil && last.next != nil && last.next.step.Holds(at):
		g.last = last.next
	default:
		step := a.stepOf(at)
		if g.steps[step.Min] == nil {
			if err := a.addRow(g); err != nil {
				return nil, err
			}
			g.steps[step.Min] = &answerRow{step: step, earliest: at}
		}
		if g.last = g.steps[step.Min]; last != nil {
			last.next = g.last
		}
	}
	return g.last, nil
}

// addRow counts a row of a group, before it is made.
func (a *aggregate) addRow(g *answerGroup) error {
	const rowBytes, tagsBytes, advice = 512, 512, "narrow the time range, raise every, or group by less"
	if a.rows++; a.rows > maxQueryRows {
		return model.Refuse(model.Invalid, "the answer has over %d rows: %s", maxQueryRows, advice)
	}
	memory := rowBytes
	if len(g.steps) == 0 {
		memory += tagsBytes + g.tagBytes
	}
	return a.grow(memory, g.tagBytes, advice)
}

// include adds the rows of other series.
func (a *aggregate) include(other *aggregate) error {
	for tags, group := range other.groups {
		for _, from := range group.steps {
			row, err := a.rowOf(a.group(tags), from.earliest)
			if err != nil {
				return err
			}
			row.earliest, row.old = min(row.earliest, from.earliest), row.old || from.old
			from.Parts(row.Add)
		}
	}
	return nil
}

// answer returns the rows in order of their tags, and then of time.
func (a *aggregate) answer(exact, rounded bool) (rows []*api.Row, err error) {
	for _, series := range slices.SortedFunc(maps.Keys(a.groups), a.compareGroups) {
		var tags map[string]string
		if len(a.groupBy) > 0 {
			tags = map[string]string{}
		}
		for _, name := range a.groupBy {
			tags[name] = series.Tag(name)
		}
		steps := a.groups[series].steps
		for _, start := range slices.Sorted(maps.Keys(steps)) {
			s := steps[start]
			if a.every == 0 {
				start = s.earliest
			}
			sum, least, most := s.Exact()
			switch doubtful := s.old && s.MayBeRounded(); {
			case doubtful && !rounded:
				return nil, model.Refuse(Inexact, "the row at %s counts windows from before an upgrade, which may have rounded integers of 2^53 or more: "+
					"set rounded (--rounded) to take it as doubles", points.FormatTime(start))
			case s.old && s.HidesTexts() && !rounded:
				return nil, model.Refuse(Inexact, "the row at %s counts windows from before an upgrade, which did not record how many of their points are strings: "+
					"set rounded (--rounded) to take it with those as zeros in its mean", points.FormatTime(start))
			case doubtful:
				sum, least, most = nil, nil, nil
			case !exact && (sum != nil || least != nil || most != nil):
				return nil, model.Refuse(Inexact, "the row at %s has an integer that a double cannot hold: set exact, and read exactSum, exactMin and exactMax", points.FormatTime(start))
			}
			rows = append(rows, &api.Row{
				Time: api.TimeOf(start), Tags: tags, Count: s.Count, Strings: s.Strings(), Sum: s.Total(), Min: s.Min, Max: s.Max,
				ExactSum: digits(sum), ExactMin: digits(least), ExactMax: digits(most), StringsUnknown: s.old && s.MayHideTexts(),
			})
		}
	}
	return rows, nil
}

func (a *aggregate) compareGroups(x, y points.Series) int {
	for _, name := range a.groupBy {
		if order := strings.Compare(x.Tag(name), y.Tag(name)); order != 0 {
			return order
		}
	}
	return 0
}

func digits(number *big.Int) string {
	if number == nil {
		return ""
	}
	return number.String()
}
