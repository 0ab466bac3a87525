package influx

import (
	"slices"
	"strconv"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// The rows of an export only copy fields and tags. They need no arithmetic, and most need no cursor either.

// copiedRefs returns the position of each column among the refs, if raw rows only copy those.
func (p *plan) copiedRefs() (positions []int) {
	if len(p.calls) > 0 || p.fill > influxql.NoFill {
		return nil
	}
	for _, column := range p.computed {
		ref, alone := column.(*influxql.VarRef)
		if !alone {
			return nil
		}
		position, _ := strconv.Atoi(ref.Val)
		positions = append(positions, position)
	}
	return positions
}

func (e *evaluation) giveCopiedRows() {
	if len(e.group.members) == 1 && e.giveFullRows(e.group.members[0]) {
		return
	}
	var aux []points.Point
	copyAll := func() {
		for i, position := range e.copied {
			e.shown[i] = aux[position]
		}
	}
	for s := range e.merged(e.group.members, e.plan.inputs[0]) {
		if aux = s.aux; !e.giveComputed(s.Time, copyAll) {
			return
		}
	}
}

// copiedList is a field's points, and the value of a column that shows them.
type copiedList struct {
	*points.List
	shown *points.Point
}

// giveFullRows does nothing unless each row of a member has all of the fields, and each field has one kind.
func (e *evaluation) giveFullRows(m *member) (given bool) {
	in := e.plan.inputs[0][m.read.position]
	if in.inner != nil || len(in.filter.fields) > 0 {
		return false
	}
	c := newRowCursor(m.table, m.series, m.points, in)
	c.advance()
	first := c.sample().aux
	var lists []copiedList
	for i, position := range e.copied {
		e.shown[i] = first[position]
		switch col := &c.columns[position]; {
		case col.list == nil:
		case col.cast != influxql.Unknown, len(col.list.Kinds) > 0, lists != nil && !slices.Equal(col.list.Times, lists[0].Times):
			return false
		default:
			lists = append(lists, copiedList{col.list, &e.shown[i]})
		}
	}
	if lists == nil {
		return false
	}
	row, times := 0, lists[0].Times
	copyAll := func() {
		for _, l := range lists {
			if l.shown.Bits = l.Bits[row]; len(l.Texts) > 0 {
				l.shown.Text = l.Texts[row]
			}
		}
	}
	for i := range times {
		if row = i; !e.ascending {
			row = len(times) - 1 - i
		}
		if !e.giveComputed(times[row], copyAll) {
			break
		}
	}
	return true
}
