package tally

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// A value of the stripe tag with deviceCells is taken for a device, whose series share their times. It has blocks of its own.
const deviceCells = 16

// group is a row group whose rows have been shared out among the kept partitions.
type group struct {
	*reading.Group
	tally *Tally
	// tags has the window too, if the tally has several. lead is the stripe tag, and has no rows if there is none.
	tags     []groupTag
	lead     points.Tag
	sections []section
	// offsets is by column, as in Cells.
	offsets [][]uint64
	// counted is set once it has had its turn.
	counted *countedGroup
	// doubtRoom is the tally's, as it was at the present section's first doubt.
	doubtRoom int64

	// The rest is scratch.
	lookUp  lookUp
	suspect suspectRows
	sorted  reading.Decoded
	absent  groupTag
	windows points.Tag
	runs    []reading.Run
	stripes []byte
	// rows and blocks are by partition.
	rows, blocks           [model.StripeCount][]block
	current                Cells
	times                  []int64
	sparse, behind, proven []block
	patches                []patch
	// scatters is by column, and means something only for counts.
	scatters [][]points.Scatter
}

// section is a group's rows in one partition.
type section struct {
	*partition
	// rows are blocks that have no slots yet. Both are in order of row.
	rows, blocks []block
}

var groups = sync.Pool{New: func() any { return new(group) }}

func (t *Tally) newGroup(decoded *reading.Group) *group {
	g := groups.Get().(*group)
	g.Group, g.tally, g.lookUp.group = decoded, t, g
	if g.findLead(t); g.scattered() {
		regroup(&g.sorted, g.Decoded, g.lead)
		g.Decoded = &g.sorted
		g.findLead(t)
	}
	g.tags = points.Resize(g.tags, len(g.Tags))
	for i, tag := range g.Tags {
		g.tags[i].reset(tag)
	}
	runs := g.Runs
	if t.WholeSeries {
		runs = g.within(t.Share, runs) // The window is not among its tags yet.
	}
	if width := t.slotWindow(); width > 0 {
		runs = g.cutAtWindows(runs, width)
	}
	if !t.WholeSeries {
		runs = g.within(t.Share, runs)
	}
	if t.Share.fields.length > 0 {
		g.Columns = slices.DeleteFunc(g.Columns, func(c points.Column) bool { return !t.Share.holdsField(c.Field) })
	}
	g.pairOffsets()
	g.divide(t, runs)
	if g.scatters = g.scatters[:0]; t.Squares {
		g.findScatters()
	}
	return g
}

// within keeps the runs of a share, by the tags that the group has so far.
func (g *group) within(share Share, runs []reading.Run) []reading.Run {
	if share.slots.length == 0 {
		return runs
	}
	return slices.DeleteFunc(runs, func(r reading.Run) bool { return !share.slots.matches(g.hash(r.From)) })
}

// findLead also works out the partition of each of its values.
func (g *group) findLead(t *Tally) {
	present := false
	if t.Striping.Tag != "" {
		g.lead, present = g.Tag(t.Striping.Tag)
	}
	if !present {
		g.lead = g.absentTag().Tag
	}
	g.stripes = points.Resize(g.stripes, len(g.lead.Values))
	clear(g.stripes)
	for i := 0; i < len(g.stripes) && t.Striped; i++ {
		g.stripes[i] = byte(bits.TrailingZeros64(uint64(model.StripeOf(g.lead.Values[i]))))
	}
}

// divide makes a section for each kept partition that has some of the runs.
func (g *group) divide(t *Tally, runs []reading.Run) {
	for i := range t.parts {
		g.rows[i] = g.rows[i][:0]
	}
	for len(runs) > 0 {
		first, count := runs[0], g.alike(runs)
		stripe := g.stripes[g.lead.Of[first.From]]
		g.rows[stripe] = append(g.rows[stripe], block{count: count, from: first.From, each: first.To - first.From})
		runs = runs[count:]
	}
	for i := range t.parts {
		if p := t.parts[i].Load(); p != nil && len(g.rows[i]) > 0 {
			g.sections = append(g.sections, section{p, g.rows[i], g.blocks[i]})
		}
	}
}

// alike returns how many of the first runs adjoin, and have one length and one stripe. It stops at the end of a device.
func (g *group) alike(runs []reading.Run) uint32 {
	next, lead := runs[0], g.lead.Of
	each, entry, since := next.To-next.From, lead[next.From], next.From
	for i, run := range runs {
		if run != next {
			return uint32(i)
		}
		if other := lead[run.From]; other != entry {
			if int(run.From-since)*len(g.Columns) >= deviceCells || g.stripes[other] != g.stripes[entry] {
				return uint32(i)
			}
			entry, since = other, run.From
		}
		next = reading.Run{From: run.To, To: run.To + each}
	}
	return uint32(len(runs))
}

// absentTag returns one that no row has.
func (g *group) absentTag() *groupTag {
	if len(g.absent.Of) < len(g.Times) {
		g.absent.reset(points.Tag{Values: []string{""}, Of: make([]int32, len(g.Times))})
	}
	return &g.absent
}

func windowOf(at int64, width time.Duration) model.Span {
	if width == 0 {
		return model.AllTime()
	}
	return model.Span{Min: points.WindowStart(at, width), Max: points.WindowEnd(at, width)}
}

// cutAtWindows returns runs that lie within one window each, and gives their first rows that window as a tag.
func (g *group) cutAtWindows(uncut []reading.Run, width time.Duration) []reading.Run {
	tag := points.Tag{Name: windowName, Values: g.windows.Values[:0], Of: points.Resize(g.windows.Of, len(g.Times))}
	entries, entry, window := map[int64]int32{}, int32(0), model.Span{Min: 1}
	runs := g.runs[:0]
	for _, run := range uncut {
		for from, to := run.From, run.To; from < run.To; from, to = to, run.To {
			if !window.Holds(g.Times[from]) {
				var known bool
				window = windowOf(g.Times[from], width)
				if entry, known = entries[window.Min]; !known {
					entry, tag.Values = int32(len(tag.Values)), append(tag.Values, windowValue(window.Min))
					entries[window.Min] = entry
				}
			}
			if g.Times[to-1] > window.Max {
				for to = from + 1; g.Times[to] <= window.Max; {
					to++
				}
			}
			runs, tag.Of[from] = append(runs, reading.Run{From: from, To: to}), entry
		}
	}
	g.runs, g.windows, g.tags = runs, tag, points.Resize(g.tags, len(g.tags)+1)
	g.tags[len(g.tags)-1].reset(tag)
	return runs
}

func (g *group) release() {
	for _, s := range g.sections {
		g.blocks[s.number] = s.blocks
	}
	for i := range g.tags {
		g.tags[i].Tag = points.Tag{}
	}
	clear(g.sections)
	clear(g.offsets)
	clear(g.absent.numbers)
	g.Group, g.tally, g.lead, g.counted, g.current, g.sections = nil, nil, points.Tag{}, nil, Cells{}, g.sections[:0]
	g.lookUp, g.suspect.groups = lookUp{tags: g.lookUp.tags[:0]}, nil
	groups.Put(g)
}

// cells returns a column's within a section, which are valid until the next call.
func (g *group) cells(s *section, column int) *Cells {
	c := &g.Columns[column]
	g.current = Cells{Field: c.Field, Kind: c.Kind, Times: g.Times, Bits: c.Bits, blocks: s.blocks, offsets: g.offsets[column]}
	if len(c.Rows) > 0 {
		g.current.Times, g.current.blocks = g.sparseCells(s, c)
	}
	switch {
	case c.Kind == points.Count && len(g.scatters) > 0:
		g.current.scatters = g.scatters[column]
	case c.Kind == points.Text:
		g.numberTexts(&g.current, c.Texts)
	case c.Kind.IsDetail():
		g.current.details = c.Texts
	}
	return &g.current
}

// sparseCells returns the times and the blocks of a column that lists its rows.
func (g *group) sparseCells(s *section, c *points.Column) ([]int64, []block) {
	g.times, g.sparse = points.Resize(g.times, len(c.Rows)), g.sparse[:0]
	for blocks, from := s.blocks, c.CellAt(s.blocks[0].from); from < len(c.Rows); {
		if blocks = skipTo(blocks, c.Rows[from]); len(blocks) == 0 {
			break
		}
		b, to := blocks[0], from
		if c.Rows[from] < b.from {
			skipped, _ := slices.BinarySearch(c.Rows[from:min(from+int(b.from-c.Rows[from]), len(c.Rows))], b.from)
			from += skipped
			continue
		}
		rows := b.piece((c.Rows[from] - b.from) / b.each)
		for ; to < len(c.Rows) && c.Rows[to] < rows.To; to++ {
			g.times[to] = g.Times[c.Rows[to]]
		}
		g.sparse, from = appendPiece(g.sparse, Piece{rows.Slot, uint32(from), uint32(to)}), to
	}
	return g.times, g.sparse
}

// skipTo drops the blocks that end before a row. It gallops, so that a sparse column costs by its cells.
func skipTo(blocks []block, row uint32) []block {
	for step := 1; len(blocks) > 0 && blocks[0].to() <= row; step *= 2 {
		if step > len(blocks) || blocks[step-1].to() > row {
			step = 1
		}
		blocks = blocks[step:]
	}
	return blocks
}
