package query

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
	"github.com/tidewell-grid/keelson/model"
)

// shape is how the points of a leg are gathered into rows.
type shape struct {
	// Its GroupBy is in order, with no name twice.
	Aggregation
	span model.Span
	// grain is the window that a summary stands for. It is 1 ns in a table that is no rollup's.
	grain time.Duration
	// roundedUntil is as in model.Policy.
	roundedUntil int64
}

// tagsOf returns the tags of a series' group.
func (s *shape) tagsOf(series points.Series) points.Series {
	var tags []byte
	for _, name := range s.GroupBy {
		tags = (&points.Tag{Name: name}).AppendSpelling(tags, series.Tag(name))
	}
	return points.Series(tags)
}

// checkUncut refuses a query that would take part of a summary, whose points cannot be told apart.
func (s *shape) checkUncut(at int64, step model.Span) error {
	window := model.Span{Min: at, Max: points.WindowEnd(at, s.grain)}
	switch {
	case !step.Covers(window):
		return model.Refuse(model.Invalid, "every is %v, which cuts this rollup's windows of %v: use a multiple of them, or query the table below", s.Step.Every, s.grain)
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
	lines    map[lineKey]*line
	// order holds the lines as they were made, which is often sorted already.
	order []*line
	// bySlot is by field. It holds nil for the slots that have yet to be seen.
	bySlot map[string][]*line
	// lineTagBytes is that of the lines' own tags.
	rows, slots, lineTagBytes int
	answerSize
}

type lineKey struct {
	tags  points.Series
	field string
}

// line holds the rows of one field of a group.
type line struct {
	lineKey
	// steps is made for the second row, since many answers have thousands of lines of one.
	steps map[int64]*answerRow
	last  *answerRow
	// tagBytes is what each of its rows takes in the answer for its tags.
	tagBytes int
}

// appendRows appends them in no order.
func (l *line) appendRows(rows []*answerRow) []*answerRow {
	if l.steps == nil && l.last != nil {
		return append(rows, l.last)
	}
	return slices.AppendSeq(rows, maps.Values(l.steps))
}

type answerRow struct {
	// Its Start is that of its earliest point or window, until the answer is made.
	Row
	step model.Span
	// next followed it last time, and is tried before the map.
	next *answerRow
}

// ends returns those of its first and last values that are needed.
func (r *answerRow) ends(needs Needs) (ends [2]Point) {
	if needs&First != 0 {
		ends[0] = r.First
	}
	if needs&Last != 0 {
		ends[1] = r.Last
	}
	return ends
}

func newAggregate(s shape, held model.Reservation) *aggregate {
	return &aggregate{shape: s, lines: map[lineKey]*line{}, bySlot: map[string][]*line{}, answerSize: answerSize{held: held}}
}

// Add implements tally.Totals.
func (a *aggregate) Add(c *tally.Cells) error {
	lines := a.bySlot[c.Field]
	for _, p := range c.Pieces {
		slot := p.Slot
		if len(a.GroupBy) == 0 {
			slot = 0
		}
		if int(slot) >= len(lines) {
			a.slots += int(slot) + 1 - len(lines)
			lines = points.Resize(lines, int(slot)+1)
			a.bySlot[c.Field] = lines
		}
		if lines[slot] == nil {
			var series points.Series
			if len(a.GroupBy) > 0 {
				series = a.seriesOf(slot)
			}
			lines[slot] = a.line(lineKey{a.tagsOf(series), c.Field})
		}
		if err := a.addCells(lines[slot], c.Kind, c.Times[p.From:p.To], c.Bits[p.From:p.To]); err != nil {
			return err
		}
	}
	return nil
}

// addCells takes cells of one kind, which are in order of time.
func (a *aggregate) addCells(l *line, kind points.Kind, times []int64, bits []uint64) error {
	for from, to := 0, 0; from < len(times); from = to {
		at := times[from]
		if to = from + 1; at < a.span.Min && kind != points.Count {
			continue
		}
		row, err := a.rowOf(l, at)
		if err != nil {
			return err
		}
		if times[len(times)-1] <= row.step.Max {
			to = len(times)
		}
		for to < len(times) && times[to] <= row.step.Max {
			to++
		}
		switch {
		case kind == points.Count:
			if err := a.addWindows(row, at, times[to-1]); err != nil {
				return err
			}
			row.First.KeepFirst(Point{Time: at, Kind: points.Unrecorded})
			row.Last.KeepLast(Point{Time: points.WindowEnd(times[to-1], a.grain), Kind: points.Unrecorded})
		case !kind.Summarises() && a.Needs&(First|Last) != 0:
			row.First.KeepFirst(Point{Time: at, Kind: kind, Bits: bits[from]})
			row.Last.KeepLast(Point{Time: times[to-1], Kind: kind, Bits: bits[to-1]})
		}
		row.Start = min(row.Start, at)
		row.AddAll(kind, bits[from:to])
	}
	return nil
}

// addWindows notes that a row counts the windows from one start to another. Those between are as sound as the two ends.
func (a *aggregate) addWindows(row *answerRow, first, last int64) error {
	row.Start, row.old = min(row.Start, first), row.old || a.roundedUntil != 0 && first < a.roundedUntil
	if first >= a.span.Min && uint64(min(row.step.Max, a.span.Max)-last) >= uint64(a.grain-1) {
		return nil
	}
	return cmp.Or(a.checkUncut(first, row.step), a.checkUncut(last, row.step))
}

// Size implements tally.Totals.
func (a *aggregate) Size() int64 {
	const rowBytes, lineBytes = 256, 256
	return int64(a.rows*rowBytes + len(a.lines)*lineBytes + a.lineTagBytes + a.slots*8)
}

func (a *aggregate) line(key lineKey) *line {
	l := a.lines[key]
	if l == nil {
		l = &line{lineKey: key, tagBytes: len(key.tags)}
		for _, name := range a.GroupBy {
			l.tagBytes += len(name)
		}
		a.lines[key], a.order, a.lineTagBytes = l, append(a.order, l), a.lineTagBytes+len(key.tags)
	}
	return l
}

func (a *aggregate) rowOf(l *line, at int64) (*answerRow, error) {
	last := l.last
	switch {
	case last != nil && last.step.Holds(at):
	case last != nil && last.next != nil && last.next.step.Holds(at):
		l.last = last.next
	case last == nil:
		if err := a.addRow(l); err != nil {
			return nil, err
		}
		l.last = &answerRow{step: a.Step.Of(at), Row: Row{Start: at}}
	default:
		if l.steps == nil {
			l.steps = map[int64]*answerRow{last.step.Min: last}
		}
		step := a.Step.Of(at)
		if l.steps[step.Min] == nil {
			if err := a.addRow(l); err != nil {
				return nil, err
			}
			l.steps[step.Min] = &answerRow{step: step, Row: Row{Start: at}}
		}
		if l.last = l.steps[step.Min]; last != nil {
			last.next = l.last
		}
	}
	return l.last, nil
}

// addRow counts a row of a line, before it is made.
func (a *aggregate) addRow(l *line) error {
	const rowBytes, tagsBytes, advice = 640, 512, "narrow the time range, raise every, or group by less"
	if a.rows++; a.rows > maxQueryRows {
		return model.Refuse(model.Invalid, "the answer has over %d rows: %s", maxQueryRows, advice)
	}
	memory := rowBytes
	if l.last == nil {
		memory += tagsBytes + l.tagBytes
	}
	return a.grow(memory, l.tagBytes, advice)
}

// all yields the rows in no order.
func (a *aggregate) all() iter.Seq2[*line, *answerRow] {
	return func(yield func(*line, *answerRow) bool) {
		var rows []*answerRow
		for _, l := range a.order {
			rows = l.appendRows(rows[:0])
			for _, row := range rows {
				if !yield(l, row) {
					return
				}
			}
		}
	}
}

// unrecorded returns an instant in each window that holds a needed first or last point, and did not record it.
func (a *aggregate) unrecorded() map[int64]bool {
	instants := map[int64]bool{}
	if a.Needs&(First|Last) == 0 {
		return nil
	}
	for _, row := range a.all() {
		for _, p := range row.ends(a.Needs) {
			if p.Kind == points.Unrecorded {
				instants[p.Time] = true
			}
		}
	}
	return instants
}

// include adds rows that count other points.
func (a *aggregate) include(other partial) error {
	for position, part := range other {
		var l *line
		if position < len(a.order) && a.order[position].lineKey == part.lineKey { // Most slices have the same lines.
			l = a.order[position]
		} else {
			l = a.line(part.lineKey)
		}
		for i := range part.rows {
			row, err := a.rowOf(l, part.rows[i].Start)
			if err != nil {
				return err
			}
			row.include(&part.rows[i])
		}
	}
	return nil
}

func (r *Row) include(other *Row) {
	r.Start, r.old = min(r.Start, other.Start), r.old || other.old
	r.First.KeepFirst(other.First)
	r.Last.KeepLast(other.Last)
	if r.Count == 0 {
		r.Summary = other.Summary
	} else {
		other.Parts(r.Add)
	}
}

// partial returns a copy of its rows, with the lines in order of their tags.
func (a *aggregate) partial() partial {
	lines, rows := make(partial, 0, len(a.lines)), make([]Row, 0, a.rows)
	var steps []*answerRow
	slices.SortFunc(a.order, func(x, y *line) int { return a.compareGroups(x.tags, y.tags) })
	for _, l := range a.order {
		steps = l.appendRows(steps[:0])
		slices.SortFunc(steps, func(x, y *answerRow) int { return cmp.Compare(x.Start, y.Start) })
		for _, row := range steps {
			rows = append(rows, row.Row)
		}
		lines, rows = append(lines, partialLine{l.lineKey, slices.Clip(rows)}), rows[len(rows):]
	}
	return lines
}

// result returns the groups in order of their tags.
func (a *aggregate) result() (groups []Group) {
	for _, l := range a.partial() {
		if len(groups) == 0 || groups[len(groups)-1].Tags != l.tags {
			groups = append(groups, Group{l.tags, map[string][]Row{}})
		}
		for i := 0; i < len(l.rows) && a.Step.Every != 0; i++ {
			l.rows[i].Start = a.Step.Of(l.rows[i].Start).Min
		}
		groups[len(groups)-1].Fields[l.field] = l.rows
	}
	return groups
}

func (s *shape) compareGroups(x, y points.Series) int {
	if len(s.GroupBy) == 1 {
		return cmp.Compare(x, y)
	}
	for _, name := range s.GroupBy {
		if order := strings.Compare(x.Tag(name), y.Tag(name)); order != 0 {
			return order
		}
	}
	return 0
}
