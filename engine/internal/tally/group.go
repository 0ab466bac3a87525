package tally

import (
	"math"
	"sync"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// group is a row group whose runs have been cut at windows and given slots.
type group struct {
	*reading.Group
	// pieces are of rows.
	pieces  []Piece
	cohorts Cohorts

	// The rest is scratch.
	keys        []key
	series      []byte
	speller     points.Speller
	current     Cells
	times       []int64
	sparse, new []Piece
}

var groups = sync.Pool{New: func() any { return new(group) }}

func (t *Tally) newGroup(decoded *reading.Group) *group {
	g := groups.Get().(*group)
	g.Group, g.pieces, g.keys, g.series = decoded, g.pieces[:0], g.keys[:0], g.series[:0]
	g.speller.Reset(&g.Vectors)
	window := model.AllTime()
	if t.Window > 0 {
		window = model.Span{Min: math.MaxInt64, Max: math.MinInt64}
	}
	for _, run := range g.Runs {
		for from, to := run.From, run.To; from < run.To; from, to = to, run.To {
			if at := g.Times[from]; !window.Holds(at) {
				window = model.Span{Min: points.WindowStart(at, t.Window), Max: points.WindowEnd(at, t.Window)}
			}
			if g.Times[to-1] > window.Max {
				for to = from + 1; g.Times[to] <= window.Max; {
					to++
				}
			}
			start := len(g.series)
			if g.series = g.speller.Append(g.series, from); t.Share.holds(g.series[start:], window.Min) {
				g.pieces, g.keys = append(g.pieces, Piece{From: from, To: to}), append(g.keys, key{window.Min, len(g.series)})
			} else {
				g.series = g.series[:start]
			}
		}
	}
	g.cohorts = t.index.lookUp(g.pieces, g.keys, g.series)
	return g
}

func (g *group) release() {
	g.Group, g.current = nil, Cells{}
	groups.Put(g)
}

// cells returns a column's, which are valid until the next call.
func (g *group) cells(column int) *Cells {
	c := &g.Columns[column]
	g.current = Cells{c.Field, c.Kind, g.Times, c.Bits, g.pieces}
	if len(c.Rows) == 0 {
		return &g.current
	}
	g.times, g.sparse = g.times[:0], g.sparse[:0]
	pieces := g.pieces
	for i, row := range c.Rows {
		g.times = append(g.times, g.Times[row])
		pieces = skipTo(pieces, row)
		switch last := len(g.sparse) - 1; {
		case len(pieces) == 0 || row < pieces[0].From:
		case i > 0 && c.Rows[i-1] >= pieces[0].From:
			g.sparse[last].To++
		default:
			g.sparse = append(g.sparse, Piece{pieces[0].Slot, uint32(i), uint32(i + 1)})
		}
	}
	g.current.Times, g.current.Pieces = g.times, g.sparse
	return &g.current
}

// skipTo drops the pieces that end before a row. It gallops, so that a sparse column costs by its cells.
func skipTo(pieces []Piece, row uint32) []Piece {
	for step := 1; len(pieces) > 0 && pieces[0].To <= row; step *= 2 {
		if step > len(pieces) || pieces[step-1].To > row {
			step = 1
		}
		pieces = pieces[step:]
	}
	return pieces
}
