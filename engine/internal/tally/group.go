package tally

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// group is a row group whose runs have been cut at windows and given slots.
type group struct {
	*reading.Group
	// pieces are of rows, and prints has one for each.
	pieces  []Piece
	prints  []fingerprint
	cohorts Cohorts
	window  time.Duration

	// The rest is scratch.
	printer                   printer
	entries                   []fingerprint
	series                    []byte
	current                   Cells
	times                     []int64
	sparse, proven, unspoiled []Piece
}

var groups = sync.Pool{New: func() any { return new(group) }}

func (t *Tally) newGroup(decoded *reading.Group) *group {
	g := groups.Get().(*group)
	g.Group, g.window = decoded, t.Window
	g.printer.reset(t.secret)
	g.cutAtWindows()
	for i := range g.Tags {
		g.addPrints(&g.Tags[i])
	}
	if t.Share.slots.length > 0 {
		kept := 0
		for i, p := range g.prints {
			if t.Share.slots.matches(p.high) {
				g.pieces[kept], g.prints[kept] = g.pieces[i], p
				kept++
			}
		}
		g.pieces, g.prints = g.pieces[:kept], g.prints[:kept]
	}
	if t.Share.fields.length > 0 {
		g.Columns = slices.DeleteFunc(g.Columns, func(c points.Column) bool { return !t.Share.holdsField(c.Field) })
	}
	return g
}

func (g *group) windowOf(at int64) model.Span {
	if g.window == 0 {
		return model.AllTime()
	}
	return model.Span{Min: points.WindowStart(at, g.window), Max: points.WindowEnd(at, g.window)}
}

// cutAtWindows makes the pieces, and starts each one's fingerprint with that of its window.
func (g *group) cutAtWindows() {
	window := g.windowOf(g.Span.Min)
	start := g.printer.ofWindow(window.Min)
	pieces, prints := points.Resize(g.pieces, len(g.Runs)), points.Resize(g.prints, len(g.Runs))
	if window.Covers(g.Span) {
		for i, run := range g.Runs {
			pieces[i], prints[i] = Piece{From: run.From, To: run.To}, start
		}
		g.pieces, g.prints = pieces, prints
		return
	}
	pieces, prints = pieces[:0], prints[:0]
	for _, run := range g.Runs {
		for from, to := run.From, run.To; from < run.To; from, to = to, run.To {
			if !window.Holds(g.Times[from]) {
				window = g.windowOf(g.Times[from])
				start = g.printer.ofWindow(window.Min)
			}
			if g.Times[to-1] > window.Max {
				for to = from + 1; g.Times[to] <= window.Max; {
					to++
				}
			}
			pieces, prints = append(pieces, Piece{From: from, To: to}), append(prints, start)
		}
	}
	g.pieces, g.prints = pieces, prints
}

// addPrints draws for each entry of the dictionary once, unless fewer pieces are left than it has entries.
func (g *group) addPrints(tag *points.Tag) {
	prints, of := g.prints[:len(g.pieces)], tag.Of
	if len(prints) < len(tag.Values) {
		for i, p := range g.pieces {
			prints[i] = prints[i].plus(g.printer.ofEntry(tag, of[p.From]))
		}
		return
	}
	entries := points.Resize(g.entries, len(tag.Values))
	for i := range entries {
		entries[i] = g.printer.ofEntry(tag, int32(i))
	}
	for i, p := range g.pieces {
		prints[i] = prints[i].plus(entries[of[p.From]])
	}
	g.entries = entries
}

// labelOf returns a piece's series, which is valid until the next call, and the start of its window.
func (g *group) labelOf(piece int) ([]byte, int64) {
	row := g.pieces[piece].From
	g.series = g.AppendSeries(g.series[:0], row)
	return g.series, g.windowOf(g.Times[row]).Min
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
