package influx

import (
	"context"
	"slices"

	eval "github.com/influxdata/influxdb/query"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// everyRow names a field that each row of a subquery has, so that one whose values are all null is passed on too.
// No column can have this name, since no statement may have that byte.
const everyRow = "\x00"

const longList = 4096

// readSubquery evaluates a subquery as if it stood alone, and keeps its rows as the points of a table.
func (s *selection) readSubquery(ctx context.Context, r *read) error {
	if err := s.readAll(ctx, r.subquery, r.useOfSubquery()); err != nil {
		return err
	}
	rows := &subquerySink{read: r, meter: &s.meter, fields: r.fields(), positions: map[string]int{}}
	for i, name := range r.subquery.columnNames {
		if _, repeated := rows.positions[name]; !repeated {
			rows.positions[name] = i
		}
	}
	var err error
	r.sure, err = s.evaluate(r.subquery, rows)
	if err != nil || s.ascending {
		return err
	}
	slices.Reverse(r.members)
	for _, m := range r.members { // A table's points are in order of time.
		for _, some := range m.points {
			some.Reverse()
		}
	}
	return nil
}

// subquerySink gives each row a point in every field, even a null one. So rows of the same instant stay apart.
type subquerySink struct {
	read  *read
	meter *meter
	// fields are the names that the outer statement uses, and positions those of the subquery's columns.
	fields    []string
	positions map[string]int
	member    *member
	// full is set once the member has a long list with no room left. The series then goes on in another, since growing would copy it.
	full bool
}

func (s *subquerySink) beginSeries(table string, tags eval.Tags) {
	s.member = &member{read: s.read, table: table, tags: tags, points: make(points.Lists, len(s.fields))}
	s.read.members, s.full = append(s.read.members, s.member), false
}

func (s *subquerySink) addRow(at int64, values []points.Point) error {
	if s.full {
		s.beginSeries(s.member.table, s.member.tags)
	}
	grown := 0
	for _, name := range s.fields {
		p := points.Point{Kind: points.Text, Text: s.member.tags.Value(name)}
		if i, isColumn := s.positions[name]; isColumn {
			p = values[i]
		}
		p.Time = at
		list := s.member.points[name]
		if list == nil {
			list = &points.List{}
			s.member.points[name] = list
		} else {
			grown -= list.Bytes()
		}
		list.Add(p)
		grown += list.Bytes()
		s.full = list.Len() >= longList && list.Len() == cap(list.Times)
	}
	return s.meter.hold(grown)
}
