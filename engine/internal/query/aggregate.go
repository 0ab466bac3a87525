package query

import (
	"cmp"
	"iter"
	"slices"
	"sort"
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
	// notesSpans asks for the times of each series.
	notesSpans bool
	// timelineBytes, if set, asks for runs in place of rows, and is about what they should take.
	timelineBytes int64
}

// appendTags appends the spelling of a series' group.
func (a *Aggregation) appendTags(tags []byte, series points.Series) []byte {
	for _, name := range a.GroupBy {
		tags = (&points.Tag{Name: name}).AppendSpelling(tags, series.Tag(name))
	}
	return tags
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
	// seriesOf returns one that is valid until its next call.
	seriesOf func(slot uint32) points.Series
	// lines has those that were made from files. The lines of partial results are found by their order instead.
	lines map[lineKey]*line
	// order holds the lines as they were made, until they are sorted.
	order []*line
	// spare is room for the next order.
	spare []*line
	// bySlot is by field. It holds nil for the slots that have yet to be seen.
	bySlot      map[string][]*line
	rows, slots int
	lineSlab    slab[line]
	rowSlab     slab[Row]
	// spans and runs are filled if the shape asks for them.
	runs  []run
	spans []seriesSpan
	// spelling is scratch for the tags of a group.
	spelling []byte
	answerSize
}

type lineKey struct {
	tags  points.Series
	field string
}

// line holds the rows of one field of a group.
type line struct {
	lineKey
	// rows are in order of time, and recent is the position of the last one that was used.
	rows   []*Row
	recent int
	// one backs rows at first, since many answers have thousands of lines of one row.
	one [1]*Row
	// tagBytes is what each of its rows takes in the answer for its tags.
	tagBytes int
}

// slab allocates values in batches that grow.
type slab[T any] []T

func (s *slab[T]) next() *T {
	const largestBatch = 128
	if len(*s) == cap(*s) {
		*s = make([]T, 0, min(2*cap(*s)+1, largestBatch))
	}
	*s = (*s)[:len(*s)+1]
	return &(*s)[len(*s)-1]
}

// ends returns those of its first and last values that are needed.
func (r *Row) ends(needs Needs) (ends [2]Point) {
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
	if a.SkipsTexts && c.Kind == points.Text {
		return nil
	}
	lines, add := a.bySlot[c.Field], a.addCells
	if a.timelineBytes > 0 {
		add = a.keepRun
	}
	for p := range c.Pieces() {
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
			a.spelling = a.appendTags(a.spelling[:0], series)
			lines[slot] = a.spelledLine(c.Field)
		}
		if err := add(lines[slot], c.Kind, c.Times[p.From:p.To], c.Bits[p.From:p.To]); err != nil {
			return err
		}
		if a.Detail == 0 {
			continue
		}
		if err := a.addDetails(lines[slot], c, p); err != nil {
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
		if a.Needs&Instants != 0 {
			a.noteCells(row, kind, bits[from:to], func(cell int) int64 { return times[from+cell] })
		}
		if a.Needs&Sums != 0 {
			row.AddAll(kind, bits[from:to])
		}
		if a.Needs&scatter != 0 {
			row.Scatter.AddAll(kind, bits[from:to])
		}
	}
	return nil
}

// addWindows notes that a row counts the windows from one start to another. Those between are as sound as the two ends.
func (a *aggregate) addWindows(row *Row, first, last int64) error {
	row.Start, row.old = min(row.Start, first), row.old || a.roundedUntil != 0 && first < a.roundedUntil
	if first >= a.span.Min && uint64(min(row.step.Max, a.span.Max)-last) >= uint64(a.grain-1) {
		return nil
	}
	return cmp.Or(a.checkUncut(first, row.step), a.checkUncut(last, row.step))
}

// Size implements tally.Totals. It leaves out the rows, which answerSize charges.
func (a *aggregate) Size() int64 { return int64(a.slots * 8) }

// spelledLine returns a line of the group in the spelling. It copies that only for a new line.
func (a *aggregate) spelledLine(field string) *line {
	if l := a.lines[lineKey{points.Series(a.spelling), field}]; l != nil {
		return l
	}
	l := a.newLine(lineKey{points.Series(a.spelling), field})
	a.lines[l.lineKey] = l
	return l
}

func (a *aggregate) newLine(key lineKey) *line {
	l := a.lineSlab.next()
	l.lineKey, l.rows, l.tagBytes = key, l.one[:0], len(key.tags)
	for _, name := range a.GroupBy {
		l.tagBytes += len(name)
	}
	a.order = append(a.order, l)
	return l
}

// rowOf returns the row of a line that holds an instant. That is mostly the one that was last used, or the next.
func (a *aggregate) rowOf(l *line, at int64) (*Row, error) {
	for i := l.recent; i < min(l.recent+2, len(l.rows)); i++ {
		if l.rows[i].step.Holds(at) {
			l.recent = i
			return l.rows[i], nil
		}
	}
	if l.recent = len(l.rows); l.recent > 0 && at <= l.rows[l.recent-1].step.Max {
		l.recent = sort.Search(len(l.rows), func(i int) bool { return l.rows[i].step.Max >= at })
		if l.rows[l.recent].step.Holds(at) {
			return l.rows[l.recent], nil
		}
	}
	if err := a.addRow(l); err != nil {
		return nil, err
	}
	row := a.rowSlab.next()
	row.step, row.Start, l.rows = a.Step.Of(at), at, slices.Insert(l.rows, l.recent, row)
	return row, nil
}

// rowBytes is charged for each row of a slice, and again for each of the answer.
const rowBytes = 640

const fewerRows = "narrow the time range, raise every, or group by less"

var errTooManyRows = model.Refuse(model.Invalid, "the answer has over %d rows: %s", maxQueryRows, fewerRows)

// addRow counts a row of a line, before it is made.
func (a *aggregate) addRow(l *line) error {
	const tagsBytes = 512
	if a.rows++; a.rows > maxQueryRows {
		return errTooManyRows
	}
	memory := rowBytes
	if len(l.rows) == 0 {
		memory += tagsBytes + l.tagBytes
	}
	return a.grow(memory, l.tagBytes, fewerRows)
}

// all yields the rows in no order.
func (a *aggregate) all() iter.Seq2[*line, *Row] {
	return func(yield func(*line, *Row) bool) {
		for _, l := range a.order {
			for _, row := range l.rows {
				if !yield(l, row) {
					return
				}
			}
		}
	}
}

// dropLastsBefore removes the lines whose last value is before an instant.
func (a *aggregate) dropLastsBefore(start int64) {
	a.order = slices.DeleteFunc(a.order, func(l *line) bool { return l.rows[0].Last.Time < start })
}

func (s *shape) compareLines(x *line, y lineKey) int {
	if order := s.compareGroups(x.tags, y.tags); order != 0 {
		return order
	}
	return strings.Compare(x.field, y.field)
}

func (a *aggregate) sortLines() {
	slices.SortFunc(a.order, func(x, y *line) int { return a.compareLines(x, y.lineKey) })
}

// result returns the groups of sorted lines.
func (a *aggregate) result() []Group {
	groups, fields := make([]Group, 0, len(a.order)), make(Fields, 0, len(a.order))
	for i, l := range a.order {
		if a.Step.Every != 0 {
			for _, row := range l.rows {
				row.Start = row.step.Min
			}
		}
		fields = append(fields, FieldRows{l.field, l.rows})
		if i+1 == len(a.order) || a.order[i+1].tags != l.tags {
			groups, fields = append(groups, Group{l.tags, slices.Clip(fields)}), fields[len(fields):]
		}
	}
	return groups
}

func (s *shape) compareGroups(x, y points.Series) int {
	// Spellings that have the same names compare as their values do.
	if len(s.GroupBy) == 1 || x == y || x.Len() == len(s.GroupBy) && y.Len() == len(s.GroupBy) {
		return strings.Compare(string(x), string(y))
	}
	for _, name := range s.GroupBy {
		if order := strings.Compare(x.Tag(name), y.Tag(name)); order != 0 {
			return order
		}
	}
	return 0
}
