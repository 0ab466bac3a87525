package tally

import (
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
)

// scattered judges by the first runs whether the series of a device lie apart, as in a file from before its table had a
// stripe tag. Each would be a block by itself, and those that are new would get slots that no later file has in a row.
func (g *group) scattered() bool {
	const sample, mostReturns = 128, 4
	returns := 0
	for i := 1; i < min(len(g.Runs), sample); i++ {
		last, entry := g.lead.Of[g.Runs[i-1].From], g.lead.Of[g.Runs[i].From]
		if entry < last || g.stripes[entry] < g.stripes[last] {
			returns++
		}
	}
	return returns > mostReturns
}

// regroup copies the visible rows of a group so that those with one value of the lead are together.
func regroup(to, from *reading.Decoded, lead points.Tag) {
	// The runs of entry i begin at starts[i].
	starts := make([]int, len(lead.Values)+1)
	for _, run := range from.Runs {
		starts[lead.Of[run.From]+1]++
	}
	for i := range lead.Values {
		starts[i+1] += starts[i]
	}
	to.Runs = points.Resize(to.Runs, len(from.Runs))
	for _, run := range from.Runs {
		next := &starts[lead.Of[run.From]]
		to.Runs[*next], *next = run, *next+1
	}
	// order has the old row of each new one, and rows the reverse plus one.
	order, rows := make([]uint32, 0, len(from.Times)), make([]uint32, len(from.Times))
	for i, run := range to.Runs {
		to.Runs[i] = reading.Run{From: uint32(len(order)), To: uint32(len(order)) + run.To - run.From}
		for row := run.From; row < run.To; row++ {
			order = append(order, row)
			rows[row] = uint32(len(order))
		}
	}
	to.Reset()
	if to.Times = gather(to.Times, from.Times, order); len(from.Versions) > 0 {
		to.Versions = gather(to.Versions, from.Versions, order)
	}
	for _, tag := range from.Tags {
		copied := to.AddTag(tag.Name)
		copied.Values, copied.Of = append(copied.Values, tag.Values...), gather(copied.Of, tag.Of, order)
	}
	for i := range from.Columns {
		c := &from.Columns[i]
		if copied := to.AddColumn(c.Field, c.Kind); len(c.Rows) == 0 {
			copied.Bits = gather(copied.Bits, c.Bits, order)
			if len(c.Texts) > 0 {
				copied.Texts = gather(copied.Texts, c.Texts, order)
			}
		} else if gatherSparse(copied, c, rows); len(copied.Bits) == 0 {
			to.Columns = to.Columns[:len(to.Columns)-1]
		}
	}
}

func gather[T any](to, from []T, order []uint32) []T {
	to = points.Resize(to, len(order))
	for i, row := range order {
		to[i] = from[row]
	}
	return to
}

func gatherSparse(to, from *points.Column, rows []uint32) {
	cells := make([]uint64, 0, len(from.Rows)) // Each has its new row above its old position.
	for cell, row := range from.Rows {
		if rows[row] > 0 {
			cells = append(cells, uint64(rows[row]-1)<<32|uint64(cell))
		}
	}
	slices.Sort(cells)
	for _, cell := range cells {
		to.Add(uint32(cell>>32), from.Bits[uint32(cell)])
		if len(from.Texts) > 0 {
			to.Texts = append(to.Texts, from.Texts[uint32(cell)])
		}
	}
}
