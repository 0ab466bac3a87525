package executor

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
	"github.com/tidewell-grid/keelson/engine/internal/tasks"
	"github.com/tidewell-grid/keelson/model"
)

// A rollup reads ahead by half as much as its sums may take, within these bounds.
const leastAhead, mostAhead = 8 << 20, 128 << 20

// Rollup is StreamRollup into memory.
func (e *Executor) Rollup(ctx context.Context, objects model.Objects, task model.RollupTask) (model.Output, error) {
	var sink model.Outputs
	task.Budget.Files = 1
	err := e.StreamRollup(ctx, objects, task, &sink)
	return append(sink.All(), model.Output{})[0], err
}

// StreamRollup summarises each series apart, so that a query by tags finds the same in either table.
func (e *Executor) StreamRollup(ctx context.Context, objects model.Objects, task model.RollupTask, sink model.Sink) error {
	task = e.withMemory(task)
	r := rollup{executor: e, objects: objects, task: task, out: e.newRollupOutput(task, sink, new(draft)), parts: e.partsOf(task)}
	return r.run(ctx, stripesOfTask(task))
}

// rollup puts out the rows of one task. What does not fit in its memory at once is summed in several passes.
type rollup struct {
	executor *Executor
	objects  model.Objects
	task     model.RollupTask
	out      *rollupOutput
	// parts are fixed, since the passes must agree even if the level is raised between them.
	parts tally.Parts
	// ready holds the results that have yet to be written.
	ready  []*tally.Result
	passes []rollupPass
	// held is the memory of the passes. inTurn is nil until one that is not the last has results.
	held   model.Reservation
	inTurn *outputsInTurn
	reader reading.Reader
	// affords is nil unless the task takes memory as it uses it.
	affords func(bytes int64) bool
}

// rollupPass is the series for which the inputs are read once.
type rollupPass struct {
	stripes tally.StripeSet
	share   tally.Share
}

// run writes what is ready, and the missing stripes. With none missing it takes no memory, and so waits for no backlog.
func (r *rollup) run(ctx context.Context, missing tally.StripeSet) error {
	if missing != 0 {
		release, err := r.reserve(ctx)
		if err != nil {
			return err
		}
		defer release()
		r.passes = []rollupPass{{stripes: missing}}
	}
	for len(r.passes) > 0 {
		if err := r.nextPass(ctx); err != nil {
			return err
		}
	}
	if r.inTurn != nil {
		return r.inTurn.finish(ctx, r.ready)
	}
	return r.out.writeAll(ctx, r.ready)
}

// reserve waits for the memory of the passes, or with AsUsed only for that of their first reads.
func (r *rollup) reserve(ctx context.Context) (release func(), err error) {
	r.reader = r.executor.readerFor(r.objects, r.task)
	inputs := min(r.reader.Ahead, int64(bytesOf(r.task.Inputs)))
	if !r.task.Budget.AsUsed {
		r.held, err = r.executor.resources.Memory(model.RollupMemory).Reserve(ctx, r.task.Table, r.task.Budget.Memory+inputs+outputMemory(r.task))
		return func() { r.held.Release() }, err
	}
	used, err := r.executor.reserveAsUsed(ctx, r.task.Table, &r.reader, inputs)
	if err != nil {
		return nil, err
	}
	r.held, r.affords = used.held, used.affords
	return used.end, nil
}

// nextPass leaves to later passes whatever proves not to fit.
func (r *rollup) nextPass(ctx context.Context) error {
	p := r.passes[0]
	r.passes = r.passes[1:]
	config := tallyConfig(r.task)
	config.Striping.Stripes, config.Share, config.Parts = model.Stripes(p.stripes), p.share, r.parts
	config.Lease, config.Affords = r.executor.indexes.Lease(r.task), r.affords
	defer config.Lease.Close()
	s := newSumming(config, r.executor.stripedBytes)
	err := s.complete(ctx, sumsReader{Reader: r.reader}, r.task.Inputs, p.stripes)
	kept := p.stripes & s.tally().Kept()
	if kept != p.stripes {
		r.passes = append(r.passes, rollupPass{p.stripes &^ kept, p.share})
	}
	if large, ok := errors.AsType[*tally.TooLarge](err); ok && config.Sheds {
		r.passes = append(r.passes, rollupPass{kept, large.Halves[0]}, rollupPass{kept, large.Halves[1]})
		return nil
	}
	if err != nil {
		return err
	}
	results, err := r.executor.resultsOf(ctx, s.tally(), kept)
	if r.ready = append(r.ready, results...); err != nil || len(r.passes) == 0 {
		return err
	}
	results, r.ready = r.ready, nil
	if len(results) == 0 {
		return nil
	}
	if r.inTurn == nil {
		r.inTurn, err = r.beginInTurn(ctx, results, p.share)
		if err != nil {
			return err
		}
	}
	return r.inTurn.write(ctx, results)
}

// resultsOf returns those that have rows.
func (e *Executor) resultsOf(ctx context.Context, t *tally.Tally, stripes tally.StripeSet) ([]*tally.Result, error) {
	results, err := onCores(ctx, e.resources.Cores(model.RollupWork), t.Results(stripes), func(get func() *tally.Result) (*tally.Result, error) { return get(), nil })
	return slices.DeleteFunc(results, func(r *tally.Result) bool { return r == nil || len(r.Slots) == 0 }), err
}

// onCores maps the items side by side, each on a core.
func onCores[T, R any](ctx context.Context, c model.Cores, items []T, do func(T) (R, error)) ([]R, error) {
	var group tasks.Group
	results := make([]R, len(items))
	group.SetLimit(c.Size()) // Other rollups get their turn in between.
	for i, item := range items {
		group.Go(func() (err error) {
			results[i], err = cores.Do(ctx, c, func() (R, error) { return do(item) })
			return err
		})
	}
	return results, group.Wait()
}

func stripesOfTask(task model.RollupTask) tally.StripeSet {
	return tally.StripesOf(model.Striping{Tag: task.StripeTag, Stripes: task.Stripes}, task.StripeTag)
}

// partsOf returns those of a rollup that begins now.
func (e *Executor) partsOf(task model.RollupTask) tally.Parts {
	level := e.catalog.Level()
	if level < host.EndsLevel {
		return tally.Parts{}
	}
	return tally.Parts{EndsOf: task.Window, Squares: level >= host.SquaresLevel, Details: task.Details}
}

// withMemory gives a task that names no memory a third of the rollups' part.
func (e *Executor) withMemory(task model.RollupTask) model.RollupTask {
	task.Budget.Memory = cmp.Or(task.Budget.Memory, e.resources.Memory(model.RollupMemory).Size()/3)
	return task
}

func tallyConfig(task model.RollupTask) tally.Config {
	memory := task.Budget.Memory
	// A task of several windows reads less in halves than in passes.
	provisional, long := task.Budget.Provisional, uint64(task.Span.Max-task.Span.Min) >= uint64(task.Window)
	return tally.Config{
		Selection: reading.Selection{Span: task.Span, Striping: model.Striping{Tag: task.StripeTag, Stripes: task.Stripes}},
		Window:    task.Window, Memory: memory, Provisional: provisional, Sheds: !task.Budget.Splittable || !provisional && !long,
	}
}

func (e *Executor) readerFor(objects model.Objects, task model.RollupTask) reading.Reader {
	return e.summingReader(objects, min(max(tallyConfig(task).Memory/2, leastAhead), mostAhead))
}
