package reading

import (
	"context"
	"math"
	"math/bits"
	"slices"
	"sort"
	"sync"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// Group is a row group of one of a request's files.
type Group struct {
	// File is a position in the request, and Number one in the file.
	File, Number int
	Span         model.Span
	// Only says that the file has no other.
	Only bool
	// Horizon is a time before which no later group has a row.
	Horizon int64
	// Decoded is valid until the visit returns.
	*Decoded

	stored *parquetfile.Group
	hider  *Hider
	// When it is done, held is given back to the pipeline's window, and the file of which it is the last is closed.
	held          int64
	last          *openFile
	fetched, done chan struct{}
	// ctx is that of its pipeline, and turn is closed once the group before it is done.
	ctx  context.Context
	turn <-chan struct{}
	core cores.Turn
	// inPieces is set if it is visited several times, and passed once done is closed.
	inPieces, passed bool
}

// Decoded is a group's rows, and those that are selected and visible. It may lack the series that a selection's Tags rule out.
type Decoded struct {
	points.Vectors
	Runs []Run

	hidden []model.Span
}

// Run is rows of one series, in rising order of time. It excludes To.
type Run struct{ From, To uint32 }

var scratch = sync.Pool{New: func() any { return new(Decoded) }}

// AwaitTurn returns once the visits of all earlier groups have. It holds no core while it waits.
func (g *Group) AwaitTurn() error {
	select {
	case <-g.turn:
	default:
		g.LeaveCore()
		if err := await(g.ctx, g.turn); err != nil {
			return err
		}
	}
	return g.core.Begin(g.ctx)
}

// EstimatedBytes returns the memory that its footer suggests, in which the text of a dictionary counts once.
func (g *Group) EstimatedBytes() int { return int(min(g.stored.DecodedBytes(), MostGroupBytes)) }

// LeaveCore is for a visit that has nothing left to do but wait.
func (g *Group) LeaveCore() { g.core.End() }

// PassTurn lets the next group have its turn while this visit goes on. It must follow AwaitTurn.
func (g *Group) PassTurn() {
	if !g.inPieces {
		g.pass()
	}
}

func (g *Group) pass() {
	if !g.passed {
		g.passed = true
		close(g.done)
	}
}

// visit returns once the earlier groups have had their turns.
func (g *Group) visit(selection *Selection, file *model.File, visit func(*Group) error) error {
	if err := g.visitRows(selection, file, visit); err != nil {
		return err
	}
	g.LeaveCore()
	return await(g.ctx, g.turn)
}

func (g *Group) visitRows(selection *Selection, file *model.File, visit func(*Group) error) error {
	g.Decoded = scratch.Get().(*Decoded)
	defer scratch.Put(g.Decoded)
	if selection.Rehearses {
		return Blame(file, g.stored.KeepDirectory(&g.Vectors))
	}
	if err := g.stored.DecodeRows(&g.Vectors); err != nil {
		return Blame(file, err)
	}
	g.findRuns(selection)
	if g.ctx.Err() != nil { // Some runs may be missing.
		return context.Cause(g.ctx)
	}
	if len(g.Runs) > 0 {
		if len(selection.Fields) > 0 { // Only a query names fields, and it looks at no cell outside its runs.
			g.stored.Wanted = g.anyRunIn
		}
		if err := g.visitCells(file, visit); err != nil {
			return err
		}
	}
	return nil
}

// visitCells visits a group that has too much text once for each piece of it.
func (g *Group) visitCells(file *model.File, visit func(*Group) error) error {
	if g.stored.SeeksEmptyRows() {
		visit = withoutEmptyRuns(visit)
	}
	pieces, err := g.stored.Pieces()
	if err != nil {
		return Blame(file, err)
	}
	if pieces == nil {
		if err := g.stored.DecodeCells(&g.Vectors); err != nil {
			return Blame(file, err)
		}
		return visit(g)
	}
	runs := slices.Clone(g.Runs)
	g.inPieces = true
	g.Horizon = min(g.Horizon, g.Span.Min) // A later piece may have any of its times.
	for _, piece := range pieces {
		g.Runs = g.Runs[:0]
		for _, r := range runs {
			if r = (Run{max(r.From, piece.From), min(r.To, piece.To)}); r.From < r.To {
				g.Runs = append(g.Runs, r)
			}
		}
		if len(g.Runs) == 0 {
			continue
		}
		if err := g.stored.DecodePiece(&g.Vectors, piece); err != nil {
			return Blame(file, err)
		}
		if err := visit(g); err != nil {
			return err
		}
	}
	return nil
}

func (g *Group) findRuns(selection *Selection) {
	g.Runs = g.Runs[:0]
	tests, possible := testsFor(g.ctx, selection, &g.Vectors)
	if !possible {
		return
	}
	g.cut()
	for _, t := range tests {
		g.Runs = slices.DeleteFunc(g.Runs, func(r Run) bool { return !t.passes(r.From) })
	}
	if selection.Match != nil {
		g.keepMatches(g.ctx, selection.Match)
	}
	hider := g.hider.in(&g.Vectors, g.Runs, g.Span)
	if hider == nil && selection.Span.Covers(g.Span) {
		return
	}
	whole := len(g.Runs)
	for _, r := range g.Runs {
		g.hidden = hider.appendSpans(g.hidden[:0], r.From, model.Span{Min: g.Times[r.From], Max: g.Times[r.To-1]})
		g.appendVisible(r, selection.Span)
	}
	g.Runs = slices.Delete(g.Runs, 0, whole)
}

// anyRunIn reports whether one of some rows is in a run.
func (d *Decoded) anyRunIn(rows points.Run) bool {
	i := sort.Search(len(d.Runs), func(i int) bool { return d.Runs[i].To > rows.From })
	return i < len(d.Runs) && d.Runs[i].From < rows.To
}

// keepMatches drops the runs whose series is not accepted. A match may be slow, so once the read is called off it drops all.
func (d *Decoded) keepMatches(ctx context.Context, match func(context.Context, points.Series) bool) {
	var series []byte
	d.Runs = slices.DeleteFunc(d.Runs, func(r Run) bool {
		series = d.AppendSeries(series[:0], r.From)
		return ctx.Err() != nil || !match(ctx, points.Series(series))
	})
}

// cut makes runs of all of the rows.
func (d *Decoded) cut() {
	runs, from := slices.Grow(d.Runs, len(d.Times)), uint32(0)
	for i, starts := range d.Changes {
		first := i * 64
		if starts != math.MaxUint64 {
			starts |= setbacks(d.Times[max(first-1, 0)], d.Times[first:min(first+64, len(d.Times))])
		}
		for ; starts != 0; starts &= starts - 1 {
			if to := uint32(first + bits.TrailingZeros64(starts)); to > 0 {
				runs, from = append(runs, Run{from, to}), to
			}
		}
	}
	if len(d.Times) > 0 {
		runs = append(runs, Run{from, uint32(len(d.Times))})
	}
	d.Runs = runs
}

// setbacks has a bit for each of up to 64 times that is no later than the one before it.
func setbacks(previous int64, times []int64) (marks uint64) {
	for _, time := range times { // The marks come in from the top.
		var mark uint64
		if time <= previous {
			mark = 1 << 63
		}
		marks, previous = marks>>1|mark, time
	}
	return marks >> (64 - len(times))
}

// appendVisible adds the parts of a run that are within the span and not hidden.
func (d *Decoded) appendVisible(r Run, within model.Span) {
	times := d.Times[r.From:r.To]
	if times[len(times)-1] > within.Max {
		r.To = r.From + uint32(sort.Search(len(times), func(i int) bool { return times[i] > within.Max }))
	}
	if times[0] < within.Min {
		before, _ := slices.BinarySearch(times, within.Min)
		r.From += uint32(before)
	}
	from, row := r.From, r.From
	if len(d.hidden) == 0 {
		row = r.To
	}
	for ; row <= r.To; row++ {
		if row < r.To && !slices.ContainsFunc(d.hidden, func(s model.Span) bool { return s.Holds(d.Times[row]) }) {
			continue
		}
		if from < row {
			d.Runs = append(d.Runs, Run{from, row})
		}
		from = row + 1
	}
}

// test judges rows by one tag. It judges an entry of the dictionary once, and only if a row has it.
type test struct {
	points.Tag
	accepts          func(value string) bool
	judged, accepted []bool
}

func (t *test) passes(row uint32) bool {
	entry := t.Of[row]
	if !t.judged[entry] {
		t.judged[entry], t.accepted[entry] = true, t.accepts(t.Values[entry])
	}
	return t.accepted[entry]
}

func testsFor(ctx context.Context, s *Selection, v *points.Vectors) (tests []test, possible bool) {
	add := func(name string, passes func(value string) bool) bool {
		tag, present := v.Tag(name)
		if !present {
			return passes("")
		}
		tests = append(tests, test{tag, passes, make([]bool, len(tag.Values)), make([]bool, len(tag.Values))})
		return slices.ContainsFunc(tag.Values, passes)
	}
	for name, wanted := range s.Tags {
		if !add(name, func(value string) bool { return slices.Contains(wanted, value) }) {
			return nil, false
		}
	}
	for _, t := range s.TagTests {
		if !add(t.Name, func(value string) bool { return t.Accepts(ctx, value) }) {
			return nil, false
		}
	}
	possible = s.Striping.All() || add(s.Striping.Tag, func(value string) bool { return s.Striping.Stripes.Covers(model.StripeOf(value)) })
	return tests, possible
}
