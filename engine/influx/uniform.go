package influx

import (
	"cmp"
	"fmt"
	"slices"

	eval "github.com/influxdata/influxdb/query"

	"github.com/tidewell-grid/keelson/engine/internal/names"
	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// InfluxDB gives each column one JSON type, and its clients rely on that. Grafana takes the type of the first value, and shows
// every value of another as null. So where a field has several types, the rows are held until it is known which one a column has.

// mixedColumns returns the positions of the columns whose fields were found to have values of several JSON types.
func (p *plan) mixedColumns() (positions []int) {
	found := names.Schema{}
	for _, r := range p.reads {
		for name, kinds := range r.found {
			found[name] |= kinds
			if r.declared[name].HasTag() && len(p.refs) > 0 { // The tag is shown in a row that lacks the field.
				found[name] = found[name].With(points.Text)
			}
		}
	}
	for i, column := range p.written {
		if slices.ContainsFunc(namesIn(column), func(name string) bool { return isMixed(found[name]) }) {
			positions = append(positions, i)
		}
	}
	return positions
}

func isMixed(kinds names.Kinds) bool {
	if isNumber(widest(kinds)) {
		return kinds.Has(points.Boolean) || kinds.Has(points.Text)
	}
	return kinds.Has(points.Boolean) && kinds.Has(points.Text)
}

// census counts the values of one table in one column, by their JSON types.
type census struct{ numbers, booleans, texts int }

func (c *census) add(value any) {
	switch value.(type) {
	case nil:
	case bool:
		c.booleans++
	case string:
		c.texts++
	default:
		c.numbers++
	}
}

// dropsTexts reports whether the column has strings, and they are the fewer. Otherwise no value is lost.
func (c census) dropsTexts() bool { return c.texts > 0 && c.texts < c.numbers+c.booleans }

// conform returns a value in the column's one type.
func (c census) conform(value any) any {
	truth, isBoolean := value.(bool)
	_, isText := value.(string)
	switch {
	case value == nil, isText && c.dropsTexts():
		return nil
	case !isText && c.texts > 0 && !c.dropsTexts():
		return spelled(value)
	case isBoolean && c.numbers > 0:
		return pointOf(truth).Bits
	}
	return value
}

// spelled returns the text of a number or a boolean, as the answer would have it.
func spelled(value any) string {
	if number, isFloat := value.(float64); isFloat {
		return string(appendFloat(nil, number))
	}
	return fmt.Sprint(value)
}

// uniformSink holds the rows of the outermost statement, and counts the values of its mixed columns.
type uniformSink struct {
	meter    *meter
	mixed    []int
	series   []heldSeries
	censuses map[string][]census
}

type heldSeries struct {
	table string
	tags  eval.Tags
	rows  []heldRow
}

type heldRow struct {
	at     int64
	values []any
}

func (u *uniformSink) beginSeries(table string, tags eval.Tags) {
	u.series = append(u.series, heldSeries{table: table, tags: tags})
	if u.censuses[table] == nil {
		u.censuses[table] = make([]census, len(u.mixed))
	}
}

func (u *uniformSink) addRow(at int64, values []any) error {
	series := &u.series[len(u.series)-1]
	series.rows = append(series.rows, heldRow{at, slices.Clone(values)})
	for i, position := range u.mixed {
		u.censuses[series.table][i].add(values[position])
	}
	return u.meter.hold((2 + len(values)) * valueBytes)
}

// evaluateUniformly is evaluate for the outermost statement.
func (s *selection) evaluateUniformly(p *plan, mixed []int, out sink) error {
	if len(mixed) == 0 {
		_, err := s.evaluate(p, out)
		return err
	}
	held := uniformSink{meter: &s.meter, mixed: mixed, censuses: map[string][]census{}}
	if _, err := s.evaluate(p, &held); err != nil {
		return err
	}
	for _, series := range held.series {
		censuses := held.censuses[series.table]
		for i, position := range mixed {
			if censuses[i].dropsTexts() {
				s.out.warn(fmt.Sprintf("the column %.255q has strings among its values, which are shown as null: select its field with ::string to see them", p.columnNames[position]))
			}
		}
		out.beginSeries(series.table, series.tags)
		for _, row := range series.rows {
			for i, position := range mixed {
				row.values[position] = censuses[i].conform(row.values[position])
			}
			if err := cmp.Or(out.addRow(row.at, row.values), s.meter.work(len(row.values))); err != nil {
				return err
			}
		}
	}
	return nil
}
