package influx

import (
	"strconv"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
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

func (e *evaluation) giveCopiedRows() {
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
