package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// Rewrite is StreamRewrite into memory.
func (e *Executor) Rewrite(ctx context.Context, objects model.Objects, inputs []model.File) (model.Output, error) {
	var sink model.Outputs
	account, err := e.StreamRewrite(ctx, objects, model.RewriteTask{Inputs: inputs}, &sink)
	if err == nil {
		err = account.Check(inputs, sink.All())
	}
	return append(sink.All(), model.Output{})[0], err
}

// StreamRewrite stores each row's version, so an output ranks among other files as its inputs did.
// The hidden rows are counted apart from the copy, so that the account is a check on it.
func (e *Executor) StreamRewrite(ctx context.Context, objects model.Objects, task model.RewriteTask, sink model.Sink) (model.Rewritten, error) {
	memory := e.resources.Memory(model.RewriteMemory)
	r := e.newRewrite(newTails(objects, task.Inputs, memory.Size()/4), task.Inputs, task.Budget)
	found, err := surveyOf(ctx, r.reader, task.Inputs)
	account := found.account
	if account.Unchanged = task.OnlyIfHidden && len(account.Deleted) == 0 && account.Expired == 0; account.Unchanged || err != nil {
		return account, err
	}
	if r.addsUp {
		found.schema.AddRests()
	}
	schema := found.schema.Fit(found.rows, found.cells)
	if r.reader.Objects, err = fetchIfSmall(ctx, r.reader.Objects, task.Inputs); err != nil {
		return account, err
	}
	_, inTurn := shapeOf(task)
	stored := storedCopies * bytesOf(task.Inputs) / uint64(inTurn)
	bounded := boundOutputs(sink, memory, stored)
	held, err := r.reserve(ctx, memory, found.extent, stored)
	if err != nil {
		return account, err
	}
	defer held.Release()
	if !schema.Packed() {
		r.expected = int(min(found.rows, uint64(r.memory/(rowBytes+8*len(schema)))))
	}
	newFile, err := e.chooseFormat(ctx, r.reader, task.Inputs, schema)
	if err != nil {
		return account, err
	}
	parts := newParts(task, found.points, schema, newFile, &r.turn, bounded)
	parts.fullBytes = bounded.most / 2
	t := r.newTransposition(task, found, schema, parts, held, memory.Size())
	if err := t.writeAll(ctx, found.outlines); err != nil {
		return account, err
	}
	if account.Merged = r.merged; task.StripeTag == "" {
		account.StripeTag = parts.tag
	}
	if err := r.turn.Begin(ctx); err != nil {
		return account, err
	}
	defer r.turn.End()
	return account, parts.finish()
}

func (e *Executor) newRewrite(objects model.Objects, inputs []model.File, budget model.Budget) *rewrite {
	r := &rewrite{memory: int(cmp.Or(budget.Memory, e.pileBytes)), turn: cores.Turn{Cores: e.resources.Cores(model.RewriteWork)}}
	r.mostMemory = max(r.memory, mostPileBytes)
	// A visit may wait for the bucket, so its row group is part of the rewrite's own memory.
	r.reader = reading.Reader{
		Objects: objects, Cores: cores.Serial(&r.turn), Ahead: min(int64(r.memory/2), leastPileBytes), Footers: e.resources.Memory(model.FooterMemory),
		PartBytes: e.partBytes,
	}
	for i := range inputs {
		r.files = append(r.files, &inputs[i])
	}
	slices.SortFunc(r.files, func(a, b *model.File) int { return cmp.Compare(a.Span.Min, b.Span.Min) })
	r.addsUp = shareWindows(r.files)
	return r
}

// shareWindows reports whether two jobs may have put rows of one series and window in some files, which are in order of their first time.
func shareWindows(files []*model.File) bool {
	for i, file := range files {
		for _, later := range files[i+1:] {
			if file.Shard != model.RollupShard || later.Span.Min > file.Span.Max {
				break
			}
			if later.Index != file.Index && later.Striping.Overlaps(file.Striping) {
				return true
			}
		}
	}
	return false
}

// destination takes a rewrite's rows, in which each point is once.
type destination interface {
	orderOf(pile *points.Pile, within model.Span) points.Order
	write(context.Context, *points.Sorted) error
}

func (r *rewrite) copyWithin(ctx context.Context, span model.Span, to destination) error {
	for r.to, r.passes = to, []pass{{span: span}}; len(r.passes) > 0; {
		if err := r.makePass(ctx); err != nil && !errors.Is(err, errNarrowed) {
			return err
		}
	}
	return nil
}

// rowBytes is about what a row takes in a pile besides its columns.
const rowBytes = 8

// rewrite piles rows up until its memory is full. Only rows of the same time can overwrite each other, so
// it then sorts and writes those before any that are still to come, and keeps the others.
type rewrite struct {
	reader reading.Reader
	// files are in order of their first time.
	files []*model.File
	// memory is the size of its pile, and mostMemory that of one which cannot be divided.
	memory, mostMemory, expected int
	turn                         cores.Turn
	to                           destination
	// passes holds what is left to read, with the next at the end.
	passes []pass
	pile   *points.Pile
	runs   []points.Run
	merged uint64
	// spelled is set once sparse tags have made a pile hold whole series. All later ones do so from their start.
	spelled bool
	// addsUp is set if summaries may have twins. Those must meet in one pile, so that a comparison adds them up alike.
	addsUp bool
}

// pass is the rows within a span whose series have a hash that ends in so many bits.
type pass struct {
	span   model.Span
	splits uint
	bits   uint64
}

var seriesSeed = maphash.MakeSeed()

// errNarrowed ends a pass in which too many rows overlap to hold. Narrower ones have taken its place.
var errNarrowed = errors.New("the pass was narrowed")

// passing is a pass that is under way. Its span begins at the first row that has not been written.
type passing struct {
	*rewrite
	pass
	oneFile bool
	// limit is the size at which the pile is next relieved.
	limit int
	// ahead is set once rows were written whatever their time.
	ahead    bool
	spelling []byte
}

func (r *rewrite) requestFor(span model.Span) reading.Request {
	request := reading.Request{Selection: reading.Selection{Span: span}}
	request.Files = slices.DeleteFunc(slices.Clone(r.files), func(f *model.File) bool { return !request.MayPick(f) })
	return request
}

func (r *rewrite) makePass(ctx context.Context) error {
	p := passing{rewrite: r, pass: r.passes[len(r.passes)-1], limit: r.memory}
	r.passes, r.pile = r.passes[:len(r.passes)-1], r.newPile()
	request := r.requestFor(p.span)
	p.oneFile = len(request.Files) == 1
	err := r.reader.Each(ctx, request, func(g *reading.Group) error {
		if err := g.AwaitTurn(); err != nil {
			return err
		}
		return p.add(ctx, g, request.Files[g.File].Index)
	})
	if err != nil {
		return err
	}
	defer r.turn.End()
	return r.write(ctx, model.AllTime())
}

// add piles up a group. Series that are spelled out may take far more than the group, so those come in steps.
// So do the texts of a dictionary, which the group holds once and the pile for each row.
func (p *passing) add(ctx context.Context, g *reading.Group, version uint64) error {
	rest, repeatsTexts := g.Runs, g.TextBytes() > max(g.EstimatedBytes(), p.stepBytes())
	if repeatsTexts {
		rest = cutByText(g, p.stepBytes())
	}
	for len(rest) > 0 {
		left := p.pickStep(g, rest, repeatsTexts)
		if p.spelled {
			p.pile.Spell()
		} else if p.pile.WouldSpell(&g.Vectors, p.runs) {
			if err := p.beginSpelling(ctx, g); err != nil {
				return err
			}
			continue
		}
		rest = left
		if p.pile.Add(&g.Vectors, p.runs, version); p.pile.Size() < p.limit {
			continue
		}
		horizon := g.Horizon
		if len(rest) > 0 {
			horizon = min(horizon, g.Span.Min)
		}
		if err := p.relieve(ctx, horizon); err != nil {
			return err
		}
	}
	return nil
}

func (r *rewrite) stepBytes() int { return r.memory / 8 }

// cutByText returns a group's runs, cut wherever they have come to so much text.
func cutByText(g *reading.Group, most int) (runs []reading.Run) {
	for _, run := range g.Runs {
		text := 0
		for row := run.From; row < run.To; row++ {
			text += g.FieldTextBytes(points.Run{From: row, To: row + 1})
			if text >= most || row+1 == run.To {
				runs = append(runs, reading.Run{From: run.From, To: row + 1})
				run.From, text = row+1, 0
			}
		}
	}
	return runs
}

// beginSpelling gets rid of the rows in the pile, which would all be spelled out at once.
func (p *passing) beginSpelling(ctx context.Context, g *reading.Group) error {
	p.spelled = true
	switch {
	case len(p.pile.Times) == 0:
		return nil
	case p.ahead:
		return p.relieve(ctx, min(g.Horizon, g.Span.Min))
	}
	p.passes = append(p.passes, p.pass)
	return errNarrowed
}

// pickStep sets the runs to add next, and returns those that are left.
func (p *passing) pickStep(g *reading.Group, runs []reading.Run, repeatsTexts bool) []reading.Run {
	p.runs = p.runs[:0]
	for text := 0; len(runs) > 0 && text <= p.stepBytes(); runs = runs[1:] {
		if p.spelled || p.splits > 0 {
			p.spelling = g.AppendSeries(p.spelling[:0], runs[0].From)
		}
		if p.splits > 0 && maphash.Bytes(seriesSeed, p.spelling)&(1<<p.splits-1) != p.bits {
			continue
		}
		if p.runs = points.AppendRun(p.runs, points.Run(runs[0])); p.spelled {
			text += len(p.spelling)
		}
		if repeatsTexts {
			text += g.FieldTextBytes(points.Run(runs[0]))
		}
	}
	return runs
}

// relieve writes what it can of the pile. No row that is still to come is before the horizon.
func (p *passing) relieve(ctx context.Context, horizon int64) error {
	if p.oneFile || p.pile.OnlySummaries() && !p.addsUp { // A file holds each point once, and nothing overwrites a summary.
		p.ahead = true
		return p.write(ctx, model.AllTime())
	}
	if p.ahead { // A narrower pass would write those summaries again.
		return errors.New("the files cannot be merged: they hold both summaries and raw points")
	}
	if err := p.settle(ctx, horizon); err != nil {
		return err
	}
	p.span.Min, p.limit = max(horizon, p.span.Min), max(p.memory, 2*p.pile.Size())
	if p.pile.Size() <= p.memory*3/4 {
		return nil
	}
	return p.narrow(p.pass)
}

func (r *rewrite) newPile() *points.Pile { return &points.Pile{Versioned: true, Expected: r.expected} }

// settle writes the rows before a time.
func (r *rewrite) settle(ctx context.Context, horizon int64) error {
	kept, later := r.newPile(), r.runs[:0]
	for row, time := range r.pile.Times {
		if time >= horizon {
			later = points.AppendRun(later, points.Run{From: uint32(row), To: uint32(row + 1)})
		}
	}
	kept.Add(&r.pile.Vectors, later, 0)
	if len(kept.Times) < len(r.pile.Times) {
		if err := r.write(ctx, model.Span{Min: math.MinInt64, Max: horizon - 1}); err != nil {
			return err
		}
	}
	r.pile = kept
	return nil
}

// narrow puts smaller passes in the place of one whose rows fill the pile, unless they have to fit.
func (r *rewrite) narrow(p pass) error {
	within := func(least, most int64) pass { return pass{model.Span{Min: least, Max: most}, p.splits, p.bits} }
	first, last, size := slices.Min(r.pile.Times), slices.Max(r.pile.Times), r.pile.Size()
	switch {
	case first < last:
		middle := first + int64(uint64(last-first)/2)
		r.passes = append(r.passes, within(middle+1, p.span.Max), within(p.span.Min, middle))
	case size <= r.memory*3/2: // Only the series can divide them, which makes smaller row groups.
		return nil
	case last < p.span.Max:
		r.passes = append(r.passes, within(last+1, p.span.Max), within(p.span.Min, last))
	case !r.pile.OneSeries():
		r.passes = append(r.passes, pass{p.span, p.splits + 1, p.bits}, pass{p.span, p.splits + 1, p.bits | 1<<p.splits})
	case size <= r.mostMemory*3/2:
		return nil
	default:
		return fmt.Errorf("the files cannot be merged: one series has over %d MiB of points at %s", size>>20, points.FormatTime(first))
	}
	return errNarrowed
}

// write empties the pile. It returns with the core, unless it fails.
func (r *rewrite) write(ctx context.Context, within model.Span) error {
	if err := r.turn.Begin(ctx); err != nil {
		return err
	}
	sorted := r.pile.Sort(r.to.orderOf(r.pile, within))
	r.pile, r.merged = r.newPile(), r.merged+uint64(sorted.Merged)
	return r.to.write(ctx, sorted)
}
