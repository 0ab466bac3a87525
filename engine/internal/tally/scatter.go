package tally

import (
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// What some numbers add to a slot's squares depends on the count and the sum that it had before them, so those three must change together.
// If a tally keeps Squares, a summary's Count therefore brings its whole Scatter, and the columns that this is made of are passed over.
// A slot's squares are not a number once a summary has lacked them.

func comesWithCount(kind points.Kind) bool {
	return kind == points.Sum || kind == points.SumRest || kind == points.TextCount || kind == points.Squares
}

func (r *running) scatter() points.Scatter {
	return points.Scatter{Count: float64(r.count), Sum: r.sum, SumRest: r.rest, Squares: r.squares}
}

// addScatters is addParts for counts that have them.
func addScatters(slots []running, c *Cells, b block) int {
	for i := range slots {
		r, p := &slots[i], b.piece(uint32(i))
		all := r.scatter()
		for cell := p.From; cell < p.To; cell++ {
			if c.scatters[cell].Count != float64(c.Bits[cell]) || points.IsHuge(c.scatters[cell].Sum) {
				return i
			}
			all.Merge(c.scatters[cell])
		}
		if all.Count > mostCount {
			return i
		}
		r.count, r.sum, r.rest, r.squares = uint32(all.Count), all.Sum, all.SumRest, all.Squares
	}
	return len(slots)
}

// addInFull gives a piece to a slot that has a full summary, and returns its squares.
func addInFull(summary *points.Summary, squares float64, c *Cells, p Piece) float64 {
	all := summary.Scatter(squares)
	all.AddAll(c.Kind, c.Bits[p.From:p.To])
	summary.AddAll(c.Kind, c.Bits[p.From:p.To])
	for cell := p.From; c.scatters != nil && cell < p.To; cell++ {
		window := c.scatters[cell]
		all.Merge(window)
		summary.Add(points.TextCount, c.Bits[cell]-uint64(window.Count))
		summary.Add(points.Sum, math.Float64bits(window.Sum))
		summary.Add(points.SumRest, math.Float64bits(window.SumRest))
	}
	return all.Squares
}

// squaresCells follows the other cells of a page. It leaves out what is unknown or has overflowed, and what goes with a huge sum.
func (f *fieldSums) squaresCells(number uint32, c *pageCells) {
	page := f.running.peek(number)
	var known slotSet
	for i := range page.slots {
		squares, sum := page.slots[i].squares, math.Float64frombits(c.bits[points.Sum][i])
		c.bits[points.Squares][i], known = math.Float64bits(squares), known.with(i, squares <= math.MaxFloat64 && !points.IsHuge(sum))
	}
	c.slots[points.Squares] = known & c.slots[points.Sum]
}

// findScatters gives each column of counts its windows' Scatters.
func (g *group) findScatters() {
	if !slices.ContainsFunc(g.Columns, func(c points.Column) bool { return c.Kind == points.Count }) {
		return
	}
	byField := map[string][]*points.Column{}
	for i := range g.Columns {
		byField[g.Columns[i].Field] = append(byField[g.Columns[i].Field], &g.Columns[i])
	}
	g.scatters = points.Resize(g.scatters, len(g.Columns))
	for i := range g.Columns {
		if c := &g.Columns[i]; c.Kind == points.Count {
			g.scatters[i] = points.AppendScatters(g.scatters[i][:0], c, byField[c.Field])
		}
	}
}
