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
}

// column is a field or a tag of a rowCursor.
type column struct {
	// value is of the row in hand. A tag's never changes.
	value points.Point
	field bool
	// tag, if it has a kind, stands in for the field in a row that lacks it.
	tag points.Point
	// left holds the points that the cursor has yet to reach, and cast is the type that the statement gives them, if any.
	left []points.Point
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
	if len(fieldsIn(condition)) == 0 {
		return t
	}
	t.expr, t.matcher = withMatchesAsCalls(condition), m
	influxql.WalkFunc(t.expr, func(n influxql.Node) {
		if ref, ok := n.(*influxql.VarRef); ok {
			t.refs = append(t.refs, *ref)
			ref.Val = strconv.Itoa(len(t.refs) - 1)
		}
	})
	return t
}

func newRowCursor(table string, series points.Series, fields map[string][]points.Point, in *input) *rowCursor {
	c := &rowCursor{matcher: in.filter.test.matcher, ascending: in.ascending, in: in}
	add := func(refs ...influxql.VarRef) {
		for _, ref := range refs {
			col := column{field: isField(&ref)}
			if !col.field {
				col.value = points.Point{Kind: points.Text, Text: seriesTags{table: table, series: series}.tag(ref.Val)}
			} else if col.left = fields[ref.Val]; isCast(ref.Type) {
				col.cast = ref.Type
			} else if tag := series.Tag(ref.Val); ref.Type == fieldOrTag && (tag != "" || len(col.left) == 0) {
				col.tag = points.Point{Kind: points.Text, Text: tag}
			}
			c.columns = append(c.columns, col)
		}
	}
	if in.field != nil {
		add(*in.field)
	}
	add(in.aux...)
	c.selected = len(c.columns)
	add(in.filter.test.refs...)
	return c
}

// advance moves to the next time at which any of the fields has a point.
func (c *rowCursor) advance() (found bool) {
	for i := range c.columns {
		if p := c.head(i); p != nil && (!found || p.Time < c.time == c.ascending) {
			c.time, found = p.Time, true
		}
	}
	for i := range c.columns {
		switch col, p := &c.columns[i], c.head(i); {
		case !col.field:
		case p == nil || p.Time != c.time:
			col.value.Kind = 0
		default:
			if col.value = *p; col.cast != influxql.Unknown {
				col.value = cast(*p, col.cast)
			}
			if c.ascending {
				col.left = col.left[1:]
			} else {
				col.left = col.left[:len(col.left)-1]
			}
		}
	}
	return found
}

func (c *rowCursor) head(column int) *points.Point {
	switch left := c.columns[column].left; {
	case len(left) == 0:
		return nil
	case c.ascending:
		return &left[0]
	default:
		return &left[len(left)-1]
	}
}

// passes reports whether the row in hand has a value that the input selects, and meets its condition.
func (c *rowCursor) passes() bool {
	var present bool
	if c.in.field != nil {
		present = c.columns[0].field && convertible(c.columns[0].value, c.in.valueType)
	} else {
		present = slices.ContainsFunc(c.columns[:c.selected], func(col column) bool { return col.field && col.value.Kind != 0 })
	}
	return present && holds(c.in.filter.test.expr, c)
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
	s := sample{aux: make([]any, len(c.in.aux))}
	if c.in.field != nil {
		s = c.in.sampleOf(c.columns[0].value, s.aux, c.in.valueType)
	}
	s.Time = c.time
	for i, col := range c.columns[c.selected-len(s.aux) : c.selected] {
		if p := col.shown(); col.field && col.value.Kind != 0 || p.Text != "" {
			s.aux[i] = native(p)
		}
	}
	return s
}
