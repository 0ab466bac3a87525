package influx

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/names"
	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// InfluxDB gives each column one JSON type, and its clients rely on that. Grafana takes the type of the first value, and shows
// every value of another as null. A table's columns need one kind each. So where a column may have several, the rows are computed
// twice: first for a census of their values, and then for the answer.

// foundNames returns the kinds of the values that a plan's reads have found.
func (p *plan) foundNames() names.Schema {
	found := names.Schema{}
	for _, r := range p.reads {
		for name, kinds := range r.found {
			found[name] |= kinds
			if r.declared[name].HasTag() && len(p.refs) > 0 { // The tag is shown in a row that lacks the field.
				found[name] = found[name].With(0)
			}
		}
	}
	return found
}

// mayMix reports whether a column may have values of several JSON types, if its fields have some kinds.
func (p *plan) mayMix(schema names.Schema) bool {
	return slices.ContainsFunc(p.written, func(column influxql.Expr) bool {
		return slices.ContainsFunc(namesIn(column), func(name string) bool { return isMixed(schema[name]) })
	})
}

func isMixed(kinds names.Kinds) bool {
	texts := kinds.Has(points.Text) || kinds.HasTag()
	if isNumber(widest(kinds)) {
		return texts || kinds.Has(points.Boolean)
	}
	return texts && kinds.Has(points.Boolean)
}

// declaredKinds returns those that a table's columns should have, and whether all of their values are sure to fit.
func (p *plan) declaredKinds() (kinds []points.Kind, sure bool) {
	sure = !p.nested && p.fill != influxql.NumberFill
	for _, column := range p.written {
		t, _ := typeOf(column, p.names) // The values that are found may still suit the column.
		kind := points.Text
		if i := slices.Index(dataTypes[:], t); i > 0 {
			kind = points.Kind(i)
		}
		kinds = append(kinds, kind)
		_, bare := column.(*influxql.VarRef) // Any other integer may outgrow its type.
		sure = sure && (bare || kind == points.Float) && !slices.ContainsFunc(namesIn(column), func(name string) bool {
			return p.names[name] != kindsOf(widest(p.names[name]))
		})
	}
	return kinds, sure
}

// census counts the values of one column.
type census struct {
	numbers, booleans, texts int
	// These say what is among the numbers. A long integer is one that a float may not hold, and a huge one passes 64 bits.
	floats, negative, beyondSigned, long, huge bool
}

func (c *census) add(p points.Point) {
	switch p.Kind {
	case 0:
		return
	case points.Boolean:
		c.booleans++
		return
	case points.Text:
		c.texts++
		return
	case points.Float:
		c.floats, c.huge = true, c.huge || digitsOf(p) != ""
	case points.Integer:
		c.negative, c.long = c.negative || int64(p.Bits) < 0, c.long || !fitsFloat(p)
	default:
		c.beyondSigned, c.long = c.beyondSigned || int64(p.Bits) < 0, c.long || !fitsFloat(p)
	}
	c.numbers++
}

// dropsTexts reports whether the column has strings, and they are the fewer. Otherwise no value is lost.
func (c *census) dropsTexts() bool { return c.texts > 0 && c.texts < c.numbers+c.booleans }

// outgrowsNumbers reports whether no one kind of number holds all of the column's.
func (c *census) outgrowsNumbers() bool {
	return c.huge || c.floats && c.long || c.negative && c.beyondSigned
}

// kind returns the one that the column has, given the one that it should have.
func (c *census) kind(declared points.Kind) points.Kind {
	switch {
	case c.texts > 0 && !c.dropsTexts():
		return points.Text
	case c.numbers == 0 && c.booleans > 0:
		return points.Boolean
	case c.numbers == 0:
		return declared
	case c.floats, declared == points.Float && !c.long:
		return points.Float
	case c.beyondSigned, declared == points.Unsigned && !c.negative:
		return points.Unsigned
	}
	return points.Integer
}

// uniformSink counts the values of each column in one pass over the rows, and gives them that column's kind in the next.
type uniformSink struct {
	layout
	// pooled is set if the series of all tables count together.
	pooled   bool
	censuses map[string][]census
	// Once the counting has ended, out is set and settled has each table's kinds.
	out     rowSink
	settled map[string][]points.Kind

	// table is that of the series in hand, unless they are pooled.
	table string
	row   []points.Point
}

func (u *uniformSink) beginSeries(head seriesHead) {
	if !u.pooled {
		u.table = head.name
	}
	if u.out != nil {
		u.out.beginSeries(head)
	} else if u.censuses[u.table] == nil {
		u.censuses[u.table] = make([]census, len(u.columns))
	}
}

func (u *uniformSink) addRow(at int64, values []points.Point) error {
	if u.out == nil {
		for i, censuses := 0, u.censuses[u.table]; i < len(values); i++ {
			censuses[i].add(values[i])
		}
		return nil
	}
	u.row = append(u.row[:0], values...)
	for i, kind := range u.settled[u.table] {
		u.row[i] = conform(u.row[i], kind)
	}
	return u.out.addRow(at, u.row)
}

// settle ends the counting. It returns the kinds of a table's columns.
func (u *uniformSink) settle(out *response) []points.Kind {
	u.out, u.settled = out, map[string][]points.Kind{}
	for table, censuses := range u.censuses {
		for i, c := range censuses {
			kind := c.kind(u.kinds[i])
			if c.dropsTexts() {
				out.warn(fmt.Sprintf("the column %.255q has strings among its values, which are shown as null: select its field with ::string to see them", u.columns[i]))
			}
			if u.pooled && kind != points.Text && c.outgrowsNumbers() {
				kind = points.Text
				out.warn(fmt.Sprintf("the column %.255q is text, since no one type of number holds all of its digits: multiply it by 1.0 to round them", u.columns[i]))
			}
			u.settled[table] = append(u.settled[table], kind)
		}
	}
	if kinds := u.settled[""]; kinds != nil {
		return kinds
	}
	return u.kinds
}

// conform returns a value in the JSON type of a column of some kind.
func conform(p points.Point, kind points.Kind) points.Point {
	switch {
	case p.Kind == kind, p.Kind == 0:
	case p.Kind == points.Text:
		return points.Point{}
	case kind == points.Text:
		return pointOf(string(appendValue(nil, &p)))
	case p.Kind == points.Boolean:
		p.Kind = points.Integer
	}
	return p
}

// giveUniformly gives the rows that a pass computes, and takes a census with one more pass if their columns need that.
// The fields have values of no kinds but those in the schema.
func (s *selection) giveUniformly(p *plan, l layout, schema names.Schema, pass func(rowSink) error) error {
	var out rowSink = s.out
	counts := p.mayMix(schema) || s.presence != nil
	if s.out.isTyped() || counts {
		var sure bool
		l.kinds, sure = p.declaredKinds()
		counts = counts || !sure
	}
	if counts {
		uniform := &uniformSink{layout: l, pooled: s.out.isTyped(), censuses: map[string][]census{}}
		if err := cmp.Or(s.meter.hold(len(p.sources)*len(l.columns)*valueBytes), pass(uniform)); err != nil {
			return err
		}
		s.presence.end()
		out, l.kinds = uniform, uniform.settle(s.out)
	}
	if s.cut != nil {
		s.out.warn("rows at an end of the range are left out, because " + s.cut.Error())
	}
	if s.described = true; !counts {
		s.blocks, _ = s.out.encoder.(blockSink)
	}
	if err := s.out.describe(l); err != nil {
		return err
	}
	answer := &answerSink{rowSink: out}
	switch err := pass(answer); {
	case err != nil || answer.hasRows:
		return err
	case s.cut != nil:
		return s.cut
	}
	return s.moved // No row would show what was left out.
}
