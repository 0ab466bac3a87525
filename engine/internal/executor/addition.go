package executor

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// Add implements model.Adder. Of the counted files it reads only the tags and times of the row groups that the late points
// may lie in, and the cells of those that have one of their rows.
func (e *Executor) Add(ctx context.Context, objects model.Objects, task model.AdditionTask, sink model.Sink) error {
	task.RollupTask = e.withMemory(task.RollupTask)
	if mayMixTexts(e.catalog.Policy(task.Table).Schema, task.Span) {
		return fmt.Errorf("%w: a field may have both strings and numbers", model.ErrNoAddition)
	}
	tails := newTails(objects, task.Inputs, task.Budget.Memory/4)
	late, err := e.findNew(ctx, tails, task)
	if err != nil || len(late.Times) == 0 || len(late.Columns) == 0 {
		return err
	}
	objects, task.Stripes = tails, late.stripes
	if late.resent {
		if objects, task.Inputs, err = late.asFile(task.Table); err != nil {
			return err
		}
	}
	return e.StreamRollup(ctx, objects, task.RollupTask, sink)
}

// findNew returns the late points that no other file has. It gives its memory back, since the rollup reserves its own.
func (e *Executor) findNew(ctx context.Context, objects *tails, task model.AdditionTask) (*latePoints, error) {
	reader, affords := e.readerFor(objects, task.RollupTask), func(int64) bool { return true }
	if task.Budget.AsUsed {
		used, err := e.reserveAsUsed(ctx, task.Table, &reader, min(leastAhead, int64(bytesOf(task.Inputs)+bytesOf(task.Counted))))
		if err != nil {
			return nil, err
		}
		defer used.end()
		affords = func(bytes int64) bool { return used.affords(bytes + int64(objects.bytes)) }
	} else {
		held, err := e.resources.Memory(model.RollupMemory).Reserve(ctx, task.Table, task.Budget.Memory)
		if err != nil {
			return nil, err
		}
		defer held.Release()
	}
	late, err := e.readLate(ctx, reader, task.RollupTask, affords)
	if err != nil || len(late.Times) == 0 {
		return late, err
	}
	return late, late.dropCopies(ctx, reader, task)
}

// mayMixTexts reports whether some field may have both strings and numbers within a span. A row records no first or last
// string, so two rows of such a field could not tell which of them has the window's.
func mayMixTexts(schema *model.Schema, span model.Span) bool {
	if unknown, some := schema.Unknown(); some && unknown.Overlaps(span) {
		return true
	}
	texts := map[string]bool{}
	for column := range (schema.Columns + schema.Leaving).All() {
		field, kind, _ := points.ParseColumnName(column)
		if kind == 0 {
			continue
		}
		if text, seen := texts[field]; seen && text != (kind == points.Text) {
			return true
		}
		texts[field] = kind == points.Text
	}
	return false
}

// readLate fails with model.ErrTooLarge unless there is memory for the points and a sorted copy.
func (e *Executor) readLate(ctx context.Context, reader reading.Reader, task model.RollupTask, affords func(bytes int64) bool) (*latePoints, error) {
	pile, request := points.Pile{Versioned: true}, everyRowOf(task.Inputs)
	request.Span = task.Span
	err := reader.Each(ctx, request, func(g *reading.Group) error {
		if err := g.AwaitTurn(); err != nil {
			return err
		}
		var runs []points.Run
		for _, run := range g.Runs {
			runs = points.AppendRun(runs, points.Run(run))
		}
		pile.Add(&g.Vectors, runs, task.Inputs[g.File].Index)
		if bytes := 2 * int64(pile.Size()); bytes > task.Budget.Memory {
			return fmt.Errorf("%w: %w", model.ErrNoAddition, model.ErrTooLarge)
		} else if !affords(bytes) {
			return model.ErrTooLarge
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return cores.Do(ctx, e.resources.Cores(model.RollupWork), func() (*latePoints, error) {
		return newLatePoints(pile.Sort(points.Order{Within: task.Span, StripeTag: task.StripeTag})), nil
	})
}

// dropCopies takes out the points that the counted files have too. It fails if one has another value there.
func (l *latePoints) dropCopies(ctx context.Context, reader reading.Reader, task model.AdditionTask) error {
	if !slices.ContainsFunc(l.Columns, func(c points.Column) bool { return !c.Kind.Summarises() }) { // Nothing overwrites a summary.
		return nil
	}
	request := everyRowOf(slices.Concat(task.Counted, task.Merged))
	request.Span, request.Striping = model.Span{Min: slices.Min(l.Times), Max: slices.Max(l.Times)}, model.Striping{Tag: task.StripeTag, Stripes: l.stripes}
	request.NoVersions, request.NoCells, request.Sparing = true, true, true
	var footer *parquetfile.Reader
	request.Opened = func(opened *parquetfile.Reader) { footer = opened }
	request.Wants = func(_, group int) bool { return footer.MayCarry(group, l.tags) }
	sharing := map[[2]int]bool{}
	err := reader.Each(ctx, request, func(g *reading.Group) error {
		shared := l.sharedRows(g)
		if err := g.AwaitTurn(); err != nil || len(shared) == 0 {
			return err
		}
		sharing[[2]int{g.File, g.Number}] = true
		return nil
	})
	if err != nil || len(sharing) == 0 {
		return err
	}
	request.NoCells, request.Wants = false, func(file, group int) bool { return sharing[[2]int{file, group}] }
	err = reader.Each(ctx, request, func(g *reading.Group) error {
		shared := l.sharedRows(g)
		if err := g.AwaitTurn(); err != nil {
			return err
		}
		found, same := l.markCopies(g, shared)
		if found && (!same || g.File >= len(task.Counted)) {
			return fmt.Errorf("%w: one replaces a point of %s", model.ErrNoAddition, model.ObjectKey(request.Files[g.File].Key))
		}
		return nil
	})
	l.dropMarked()
	return err
}

// asFile returns the points as the one file of a bucket in memory.
func (l *latePoints) asFile(table string) (model.Objects, []model.File, error) {
	schema, cells := parquetfile.RewriteSchema(), 0
	schema.Add(&l.Vectors)
	for i := range l.Columns {
		cells += len(l.Columns[i].Bits)
	}
	file, err := parquetfile.NewWriter(table, schema.Fit(uint64(len(l.Times)), uint64(cells)))
	if err != nil {
		return nil, nil, err
	}
	for portion := range file.Portions(&l.Vectors) {
		if err := file.Write(portion); err != nil {
			return nil, nil, err
		}
	}
	output, err := file.Finish()
	const key = "the late points"
	return fetched{key: key, data: output.Body}, []model.File{output.File(model.ID{}, key, table)}, err
}
