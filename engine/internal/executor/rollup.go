package executor

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// A task with less than ampleBytes asks for more, rather than read its inputs many times. Its memory
	// follows their stored size, which says little of how many points overlap.
	ampleBytes = 64 << 20
	// A rollup reads ahead by half as much as its sums may take, within these bounds.
	leastAhead, mostAhead = 8 << 20, 128 << 20
)

// Rollup is StreamRollup into memory.
func (e *Executor) Rollup(ctx context.Context, objects model.Objects, task model.RollupTask) (model.Output, error) {
	var sink model.Outputs
	task.Budget.Files = 1
	err := e.StreamRollup(ctx, objects, task, &sink)
	return append(sink.All(), model.Output{})[0], err
}

// StreamRollup summarises each series apart, so that a query by tags finds the same in either table.
func (e *Executor) StreamRollup(ctx context.Context, objects model.Objects, task model.RollupTask, sink model.Sink) error {
	return e.BeginFold(task).Finish(ctx, objects, task, sink)
}

// rollUpInShares is for sums that outgrow the budget. It reads the inputs again for each share that fits.
func (e *Executor) rollUpInShares(ctx context.Context, objects model.Objects, task model.RollupTask, shares []tally.Share, sink model.Sink) error {
	out := e.newRollupOutput(task, sink)
	endsOf := e.endsOf(task.Window) // The shares must agree, even if the level is raised between them.
	for len(shares) > 0 {
		// The first share to be written fixes the columns, so they must be all that any share may need.
		config, possible := tallyConfig(task), parquetfile.NewSchema()
		config.Share, shares = shares[0], shares[1:]
		config.Opened = func(file *parquetfile.Reader) {
			if !possible.Packed() {
				possible.Grow(func() { possible.IncludeRollup(file, endsOf > 0) })
			}
		}
		s := e.newSumming(config)
		s.sums.EndsOf = endsOf
		err := s.complete(ctx, e.readerFor(objects, task), task.Inputs)
		if err == nil {
			err = out.write(ctx, s.tally.Result(s.sums), possible, config.Share)
		} else if large, ok := errors.AsType[*tally.TooLarge](err); ok {
			shares, err = append(shares, large.Halves[:]...), nil
		}
		if err != nil {
			return err
		}
	}
	return out.finish()
}

// endsOf returns the tally.Sums.EndsOf of a rollup that begins now.
func (e *Executor) endsOf(window time.Duration) time.Duration {
	if e.catalog.Level() < host.EndsLevel {
		return 0
	}
	return window
}

// withMemory gives a task that names no memory a third of the rollups' part.
func (e *Executor) withMemory(task model.RollupTask) model.RollupTask {
	task.Budget.Memory = cmp.Or(task.Budget.Memory, e.resources.Memory(model.RollupMemory).Size()/3)
	return task
}

func tallyConfig(task model.RollupTask) tally.Config {
	memory := task.Budget.Memory
	return tally.Config{
		Selection: reading.Selection{Span: task.Span, Striping: model.Striping{Tag: task.StripeTag, Stripes: task.Stripes}},
		Window:    task.Window, Memory: memory, Provisional: task.Budget.Splittable && memory < ampleBytes,
	}
}

func (e *Executor) readerFor(objects model.Objects, task model.RollupTask) reading.Reader {
	return e.summingReader(objects, min(max(tallyConfig(task).Memory/2, leastAhead), mostAhead))
}
