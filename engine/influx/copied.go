package influx

import (
	"strconv"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// The rows of an export only copy fields and tags. They need no arithmetic.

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

// block is rows of one series, as vectors.
type block struct {
	times   []int64
	columns []blockColumn
}

// blockColumn has a list with a point for each row, or else one value for all.
type blockColumn struct {
	list  *points.List
	value points.Point
}

// blockSink is an encoder that can take many rows at once.
type blockSink interface {
	takes(block) bool
	// addRows adds those from one position up to another, as addRow would.
	addRows(b block, from, to int) error
}

// wholeBlock returns the rows of the group in hand, if those are just the points of one series, with every field in each.
func (e *evaluation) wholeBlock() (b block, found bool) {
	if e.blocks == nil || e.plan.depth > 0 || e.plan.nested || !e.ascending || e.plan.rows != (page{}) || e.sure != model.AllTime() || len(e.group.members) != 1 {
		return b, false
	}
	m := e.group.members[0]
	c := newRowCursor(m.table, m.series, m.points, e.plan.inputs[0][m.read.position])
	if b.times = c.fullRows(); len(b.times) == 0 {
		return b, false
	}
	c.advance()
	first := c.sample().aux
	for _, position := range e.copied {
		b.columns = append(b.columns, blockColumn{c.columns[position].list, first[position]})
	}
	return b, e.blocks.takes(b)
}

func (e *evaluation) giveBlock(b block) {
	e.out.beginSeries(e.group.table, e.group.tags)
	rows := max(batchCells/(1+len(b.columns)), 1)
	for from := 0; from < len(b.times); from += rows {
		to := min(from+rows, len(b.times))
		if e.meter.fail(e.blocks.addRows(b, from, to)) != nil || e.meter.work((to-from)*len(b.columns)) != nil {
			return
		}
	}
}

func (e *evaluation) giveCopiedRows() {
	if b, found := e.wholeBlock(); found {
		e.giveBlock(b)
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
