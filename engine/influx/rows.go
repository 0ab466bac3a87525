package influx

import (
	"slices"
	"strconv"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// rowCursor joins the fields of one series into rows, by their times.
type rowCursor struct {
	matcher
	ascending bool
	time      int64
	// columns has the input's field, if any, then its aux, and from selected on what its condition names.
	columns  []column
	selected int
	in       *input
	aux      []points.Point
}

// column is a field or a tag of a rowCursor.
type column struct {
	// value is of the row in hand. A tag's never changes.
	value points.Point
	field bool
	// tag, if it has a kind, stands in for the field in a row that lacks it.
	tag points.Point
	// list has the field's points, and next is the position of the one that the cursor reaches next.
	list *points.List
	next int
	// cast is the type that the statement gives them, if any.
	cast influxql.DataType
}

func (c *column) shown() points.Point {
	if c.value.Kind == 0 {
		return c.tag
	}
	return c.value
}

// pointTest is a condition whose names are positions in refs. One name may stand for both a tag and a field, or for several
// types of a field, and the library's lookup goes by the name alone.
type pointTest struct {
	matcher
	expr influxql.Expr
	refs []influxql.VarRef
}

// newPointTest returns an empty test for a condition that only names tags, since the read has applied that.
func newPointTest(condition influxql.Expr, m matcher) (t pointTest) {
	if len(fieldsIn(condition)) > 0 {
		t = numberedTest(condition)
		t.matcher = m
	}
	return t
}

func numberedTest(condition influxql.Expr) pointTest {
	t := pointTest{expr: withMatchesAsCalls(condition)}
	influxql.WalkFunc(t.expr, func(n influxql.Node) {
		if ref, ok := n.(*influxql.VarRef); ok {
			t.refs = append(t.refs, *ref)
			ref.Val = strconv.Itoa(len(t.refs) - 1)
		}
	})
	return t
}

func newRowCursor(table string, series points.Series, fields points.Lists, in *input) *rowCursor {
	c := &rowCursor{matcher: in.filter.test.matcher, ascending: in.ascending, in: in, columns: make([]column, 0, in.width())}
	shown := table
	if in.declared[tableTag].HasTag() { // Only in a condition does that name always stand for the table.
		shown = series.Tag(tableTag)
	}
	if in.field != nil {
		c.addColumns(shown, series, fields, *in.field)
	}
	c.addColumns(shown, series, fields, in.aux...)
	c.selected = len(c.columns)
	c.addColumns(table, series, fields, in.filter.test.refs...)
	return c
}

func (c *rowCursor) addColumns(table string, series points.Series, fields points.Lists, refs ...influxql.VarRef) {
	for _, ref := range refs {
		col := column{field: isField(&ref)}
		if !col.field {
			col.value = points.Point{Kind: points.Text, Text: seriesTags{table: table, series: series}.tag(ref.Val)}
		} else if col.list = fields[ref.Val]; isCast(ref.Type) {
			col.cast = ref.Type
		} else if ref.Type == fieldOrTag && (series.Tag(ref.Val) != "" || col.list.Len() == 0) {
			col.tag = points.Point{Kind: points.Text, Text: series.Tag(ref.Val)}
		}
		if !c.ascending {
			col.next = col.list.Len() - 1
		}
		c.columns = append(c.columns, col)
	}
}

// advance moves to the next time at which any of the fields has a point.
func (c *rowCursor) advance() (found bool) {
	for i := range c.columns {
		if at, more := c.columns[i].nextTime(); more && (!found || at < c.time == c.ascending) {
			c.time, found = at, true
		}
	}
	c.moveTo(c.time)
	return found
}

// moveTo goes to the next row, whose time must pass over no point. It reports whether any value differs from the one before.
func (c *rowCursor) moveTo(row int64) (changed bool) {
	for i := range c.columns {
		col := &c.columns[i]
		before := col.value
		switch at, more := col.nextTime(); {
		case !col.field:
		case !more || at != row:
			col.value.Kind = 0
		case c.ascending:
			col.take()
			col.next++
		default:
			col.take()
			col.next--
		}
		changed = changed || col.value.Kind != before.Kind || col.value.Bits != before.Bits || col.value.Text != before.Text
	}
	return changed
}

func (c *column) nextTime() (at int64, more bool) {
	if c.next < 0 || c.next >= c.list.Len() {
		return 0, false
	}
	return c.list.Times[c.next], true
}

// take makes the next point the value.
func (c *column) take() {
	if c.value = c.list.At(c.next); c.cast != influxql.Unknown {
		c.value = cast(c.value, c.cast)
	}
}

// passes reports whether the row in hand has a value that the input selects, and meets its condition.
func (c *rowCursor) passes() bool {
	var present bool
	if c.in.field != nil {
		present = c.columns[0].field && convertible(c.columns[0].value, c.in.valueType)
	} else {
		for i := 0; i < c.selected && !present; i++ {
			present = c.columns[i].field && c.columns[i].value.Kind != 0
		}
	}
	return present && holds(c.in.filter.test.expr, c)
}

// fullRows returns one field's times if every row has all of the fields, each of one kind that needs no change, and passes.
// That is usual, and its samples then differ only in their times and values.
func (c *rowCursor) fullRows() (times []int64) {
	if c.selected < len(c.columns) || c.in.field != nil && c.columns[0].list == nil {
		return nil
	}
	for i := range c.columns {
		switch col := &c.columns[i]; {
		case col.list == nil:
		case col.cast != influxql.Unknown, len(col.list.Kinds) > 0, col.list.Kind == 0, times != nil && !slices.Equal(times, col.list.Times):
			return nil
		case i == 0 && c.in.field != nil && c.in.valueType != dataTypes[col.list.Kind] && c.in.valueType != influxql.String:
			return nil
		default:
			times = col.list.Times
		}
	}
	return times
}

// samplesOfFullRows makes the first sample as any other, and then changes only what differs.
func (c *rowCursor) samplesOfFullRows(times []int64) samples {
	row, stride := 0, 1
	if !c.ascending {
		row, stride = len(times)-1, -1
	}
	// Among thousands of series, each row costs a miss of the cache for each thing that it looks at.
	type cell struct {
		value *points.Point
		bits  []uint64
		texts []string
	}
	var cells []cell
	return func(next *sample) bool {
		if cells == nil {
			c.advance()
			*next = c.sample()
			for i, value := range next.values(len(c.columns)) {
				if l := c.columns[i].list; l != nil {
					cells = append(cells, cell{value, l.Bits, l.Texts})
				}
			}
			return true
		}
		if row += stride; row < 0 || row >= len(times) {
			return false
		}
		for _, each := range cells {
			if each.value.Bits = each.bits[row]; len(each.texts) > 0 {
				each.value.Text = each.texts[row]
			}
		}
		next.Time = times[row]
		return true
	}
}

// absent is the value of a field that a row lacks. No comparison with it holds, while the library would take nil for false.
type absent struct{}

// Value implements influxql.Valuer for a pointTest.
func (c *rowCursor) Value(position string) (any, bool) {
	i, _ := strconv.Atoi(position)
	if p := c.columns[c.selected+i].shown(); p.Kind != 0 {
		return native(p), true
	}
	return absent{}, true
}

// sample returns the row in hand. A tag that the series lacks is null.
func (c *rowCursor) sample() sample {
	if c.aux == nil {
		c.aux = make([]points.Point, len(c.in.aux))
	}
	s := sample{aux: c.aux}
	if c.in.field != nil {
		s = c.in.sampleOf(c.columns[0].value, s.aux, c.in.valueType)
	}
	s.Time = c.time
	for i := range s.aux {
		col := &c.columns[c.selected-len(s.aux)+i]
		if s.aux[i] = col.shown(); s.aux[i].Text == "" && (!col.field || col.value.Kind == 0) {
			s.aux[i] = points.Point{}
		}
	}
	return s
}
