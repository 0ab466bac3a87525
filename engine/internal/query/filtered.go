package query

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"strings"

	"github.com/tidewell-grid/keelson/engine/internal/planner"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// Filter is a condition on the fields of a row, which is the points of one series at one time. It is tested once
// overwrites are settled, since a value that was replaced must neither pass nor hide its successor.
type Filter struct {
	// Fields are those that it looks at, in order.
	Fields []string
	// Test clears the marks of the rows that fail, given the rows' times. It is called from several goroutines
	// at once, and may give any answer once its context has ended.
	Test func(ctx context.Context, one SeriesPoints, rows []int64, pass []bool)
	// ByValues is set if Test judges each row by nothing but its fields. It is then also given all rows of a row group at once,
	// with no series, and with their positions for times.
	ByValues bool
	// Key stands for Test in the cache, so two functions with one key must agree.
	Key string
}

// fieldsToRead returns the selected ones, and those that the filter looks at.
func (s *Selector) fieldsToRead() []string {
	if s.Filter == nil {
		return s.Fields
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Fields, s.Filter.Fields))))
}

func (s *Selector) filterKey() string {
	if s.Filter == nil {
		return ""
	}
	return s.Filter.Key
}

// sifter is the scratch for applying a filter.
type sifter struct {
	rows []int64
	pass []bool
}

// sift leaves in a series' lists only the selected points that pass. The selector's fields must be in order.
func (s *sifter) sift(ctx context.Context, selector *Selector, one SeriesPoints) {
	s.rows = append(s.rows[:0], one.Fields.Rows()...)
	s.pass = points.Resize(s.pass, len(s.rows))
	for i := range s.pass {
		s.pass[i] = true
	}
	selector.Filter.Test(ctx, one, s.rows, s.pass)
	for field, list := range one.Fields {
		if _, selected := slices.BinarySearch(selector.Fields, field); selected {
			list.Keep(s.rows, s.pass)
		} else {
			list.Reset()
		}
	}
}

// aggregateFiltered reads only the raw table, since a window cannot be tested.
func (s *Snapshot) aggregateFiltered(ctx context.Context, selector Selector, how Aggregation) ([]Group, error) {
	if err := s.CheckUnexpired(ctx, selector); err != nil {
		return nil, err
	}
	how.GroupBy = slices.Compact(slices.Sorted(slices.Values(how.GroupBy)))
	how.Needs |= how.Optional
	total, err := s.execute(ctx, selector, how, []Leg{{Table: selector.Table, Grain: 1, Span: selector.Span}})
	if err != nil {
		return nil, err
	}
	return total.result(), nil
}

// A run of rows is settled as it stands if no other run of its series has one of its times.
// That holds for nearly every series. So runs are tested and added as they are read, and memory does not grow with the points.
// A series that proves otherwise is mingled. The files are then read again, and only such series are gathered, for the time in doubt.

// passingPoints takes the points that pass a filter. Those of one series may come in several turns, and in any order of those.
type passingPoints interface {
	addSettled(SeriesPoints) error
	// addNumbers is addSettled for some of one kind and field. It does not keep the list.
	addNumbers(s *scannedSeries, field string, list *points.List) error
	// restart drops all that it has taken.
	restart()
}

// filteredScan gives the points of some files that pass a filter to whatever takes them.
type filteredScan struct {
	selector *Selector
	into     passingPoints
	sifter
	series map[points.Series]*scannedSeries
	memory answerSize
	// mingled has the series whose runs overlap, and doubted the times at which they do. Once those are known, their rows there are passed over.
	mingled map[points.Series]bool
	doubted model.Span
	known   bool

	// The rest is scratch for the run in hand. Its lists are kept in spare.
	fields, spare points.Lists
	spelled       []byte
	times         []int64
	last          *scannedSeries
	tested        testedGroup
}

type scannedSeries struct {
	series points.Series
	seen   sightings
	// next came behind it last time, and in most files does so again.
	next *scannedSeries
	// line is the one of an aggregate that it last added to.
	line *line
}

func (s *Snapshot) sift(ctx context.Context, l listed, selector *Selector, into passingPoints) error {
	l.files = byStart(l.files)
	f := filteredScan{
		selector: selector, into: into, series: map[points.Series]*scannedSeries{}, memory: answerSize{held: s.service.memory.Empty()},
		mingled: map[points.Series]bool{}, doubted: noTime, fields: points.Lists{}, spare: points.Lists{}, last: new(scannedSeries),
	}
	defer f.memory.held.Release()
	if err := f.addRuns(ctx, l); err != nil || len(f.mingled) == 0 {
		return err
	}
	f.known = true
	into.restart()
	for _, s := range f.series {
		s.line = nil
	}
	if err := f.addRuns(ctx, l); err != nil {
		return err
	}
	mingled := l.only(func(series points.Series) bool { return f.mingled[series] })
	mingled.selection.Span = f.doubted
	return s.eachSettled(ctx, mingled, nil, func(one SeriesPoints) error { return f.addPassing(ctx, one) })
}

// only narrows the listed points to those of some series.
func (l listed) only(wanted func(points.Series) bool) listed {
	wider := l.selection.Match
	l.selection.Match = func(ctx context.Context, series points.Series) bool {
		return wanted(series) && (wider == nil || wider(ctx, series))
	}
	return l
}

// addRuns gives no more points once it finds a series mingled, unless those are known.
func (f *filteredScan) addRuns(ctx context.Context, l listed) error {
	return l.inTurn(ctx, func(g *reading.Group) error {
		f.tested.test(ctx, f.selector, g)
		for _, run := range g.Runs {
			if err := f.addRun(ctx, g, run); err != nil {
				return err
			}
		}
		return context.Cause(ctx)
	})
}

// seriesOf returns that of a run.
func (f *filteredScan) seriesOf(g *reading.Group, run reading.Run) (*scannedSeries, error) {
	f.spelled = g.AppendSeries(f.spelled[:0], run.From)
	s := f.last.next
	if s == nil || string(s.series) != string(f.spelled) {
		s = f.series[points.Series(f.spelled)]
	}
	if s == nil {
		s = &scannedSeries{series: points.Series(f.spelled)}
		f.series[s.series] = s
		const entryBytes = 144 + 16*mostSightings
		if f.memory.grow(entryBytes+len(s.series), 0, "") != nil {
			return nil, errNoRoom
		}
	}
	f.last.next, f.last = s, s
	return s, nil
}

func (f *filteredScan) addRun(ctx context.Context, g *reading.Group, run reading.Run) error {
	s, err := f.seriesOf(g, run)
	if err != nil {
		return err
	}
	times := g.Times[run.From:run.To]
	if !f.known {
		if again := s.seen.add(times); again.Min <= again.Max {
			f.mingled[s.series], f.doubted = true, planner.With(f.doubted, again)
		}
	}
	switch {
	case len(f.mingled) == 0, f.known && !f.mingled[s.series]:
		return f.addAsItStands(ctx, g, run, s)
	case !f.known:
		return nil
	}
	before := sort.Search(len(times), func(i int) bool { return times[i] >= f.doubted.Min })
	after := sort.Search(len(times), func(i int) bool { return times[i] > f.doubted.Max })
	return cmp.Or(
		f.addAsItStands(ctx, g, reading.Run{From: run.From, To: run.From + uint32(before)}, s),
		f.addAsItStands(ctx, g, reading.Run{From: run.From + uint32(after), To: run.To}, s))
}

func (f *filteredScan) addAsItStands(ctx context.Context, g *reading.Group, run reading.Run, s *scannedSeries) error {
	if f.tested.done {
		return f.tested.give(g, run, s, f.into)
	}
	f.copyRun(g, run)
	return f.addPassing(ctx, SeriesPoints{s.series, f.fields})
}

// copyRun puts a run's cells in the fields.
func (f *filteredScan) copyRun(g *reading.Group, run reading.Run) {
	clear(f.fields)
	for i := range g.Columns {
		column := &g.Columns[i]
		from, to := column.CellAt(run.From), column.CellAt(run.To)
		if from == to {
			continue
		}
		cells := cellsOf(g, column, from, to, &f.times)
		if otherKind := f.fields[column.Field]; otherKind != nil {
			otherKind.Append(&cells)
			all := copies{List: *otherKind, versions: []versionFrom{{}}, mingled: true}
			f.fields[column.Field] = all.settled()
			continue
		}
		list := f.spare[column.Field]
		if list == nil {
			list = &points.List{}
			f.spare[column.Field] = list
		}
		list.Reset()
		list.Append(&cells)
		f.fields[column.Field] = list
	}
}

func (f *filteredScan) addPassing(ctx context.Context, one SeriesPoints) error {
	f.sift(ctx, f.selector, one)
	return f.into.addSettled(one)
}

func (e *execution) scanFiltered(ctx context.Context, l listed, how shape) (*aggregate, error) {
	if hasWindows(l.files) {
		return nil, refuseWindows(e.Table)
	}
	rows := newAggregate(how, l.held)
	return rows, e.sift(ctx, l, &e.Selector, rows)
}

func (a *aggregate) restart() { *a = *newAggregate(a.shape, a.held) }

func (a *aggregate) addSettled(one SeriesPoints) error {
	a.spelling = a.appendTags(a.spelling[:0], one.Series)
	for field, list := range one.Fields {
		if err := a.addList(field, list); err != nil {
			return err
		}
	}
	return nil
}

func (a *aggregate) addNumbers(s *scannedSeries, field string, list *points.List) error {
	if s.line == nil || s.line.field != field {
		a.spelling = a.appendTags(a.spelling[:0], s.series)
		s.line = a.spelledLine(field)
	}
	return a.addCells(s.line, list.Kind, list.Times, list.Bits)
}

func (g *gatherer) addNumbers(s *scannedSeries, field string, list *points.List) error {
	g.spelling = append(g.spelling[:0], s.series...)
	return g.addList(field, list, func(c *copies, position int) { c.noteVersion(position, 0) })
}

// addList takes points of the group in the spelling.
func (a *aggregate) addList(field string, list *points.List) error {
	if list.Len() > 0 && list.Kind != points.Text && len(list.Kinds) == 0 {
		return a.addCells(a.spelledLine(field), list.Kind, list.Times, list.Bits)
	}
	for i := range list.Times {
		p := list.At(i)
		if p.Kind == points.Text && a.SkipsTexts {
			continue
		}
		l := a.spelledLine(field)
		if err := a.addCells(l, p.Kind, list.Times[i:i+1], list.Bits[i:i+1]); err != nil {
			return err
		}
		if p.Kind == points.Text && a.Needs&(First|Last) != 0 {
			p.Text = strings.Clone(p.Text)
			l.rows[l.recent].First.KeepFirst(p) // Any string is greater than the empty one that stood for it.
			l.rows[l.recent].Last.KeepLast(p)
		}
	}
	return nil
}
