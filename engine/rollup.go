package engine

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// rollupBytes is the memory for summaries of a task that names none.
const rollupBytes = 256 << 20

// Rollup is StreamRollup into memory.
func (e *executor) Rollup(ctx context.Context, objects model.Objects, task model.RollupTask) (model.Output, error) {
	var sink model.Outputs
	err := e.StreamRollup(ctx, objects, task, &sink)
	return append(sink.All(), model.Output{})[0], err
}

// StreamRollup summarises each series apart, so that a query by tags finds the same in either table.
// If the summaries outgrow the budget, it reads the inputs again for each share of them that fits.
func (e *executor) StreamRollup(ctx context.Context, objects model.Objects, task model.RollupTask, sink model.Sink) error {
	job := rollupJob{
		executor: e, task: task, open: openerOf(objects), exact: e.catalog.Level() >= exactLevel, seed: maphash.MakeSeed(),
		out: output{stripes: task.Stripes, turn: &turn{cores: e.cores}, sink: sink},
	}
	if err := job.out.turn.begin(ctx); err != nil {
		return err
	}
	defer job.out.turn.end()
	if err := job.write(ctx, share{}); err != nil || job.out.file == nil {
		return err
	}
	_, err := job.out.finish()
	return err
}

type rollupJob struct {
	*executor
	task  model.RollupTask
	open  opener
	exact bool
	seed  maphash.Seed
	out   output
}

// write adds a share of the summaries to the output.
func (j *rollupJob) write(ctx context.Context, part share) error {
	rollup, possible, err := j.summarise(ctx, part)
	if errors.Is(err, model.ErrTooLarge) && !j.task.Budget.Splittable {
		first, second := part.halves()
		if err := j.write(ctx, first); err != nil {
			return err
		}
		return j.write(ctx, second)
	}
	if err != nil || rollup.Rows() == 0 {
		return err
	}
	if j.out.file == nil {
		if err := j.begin(rollup, part, possible); err != nil {
			return err
		}
	}
	for frame := range rollup.Frames(j.rewrite.frame, j.exact) {
		if err := j.out.write(ctx, frame); err != nil {
			return err
		}
	}
	return nil
}

// summarise also returns the columns that any share may need, unless this one is the whole.
func (j *rollupJob) summarise(ctx context.Context, part share) (*points.Rollup, parquetfile.Schema, error) {
	rollup, possible := points.NewRollup(j.task.Window), parquetfile.NewSchema()
	s := scan{open: j.open, files: j.task.Inputs, span: j.task.Span, memory: j.rollup}
	if part.splits > 0 {
		s.opened = func(file *parquetfile.Reader) { possible.IncludeRollup(file, j.exact) }
	}
	s.want = func(row points.Row) bool {
		return part.holds(j.seed, row.Series, points.WindowStart(row.Time, j.task.Window)) &&
			(j.task.Stripes.All() || j.task.Stripes.Covers(model.StripeOf(row.Series.Tag(j.task.StripeTag))))
	}
	s.visit = func(frame *points.Frame) error {
		rollup.Add(frame)
		if int64(rollup.Size()) > cmp.Or(j.task.Budget.Memory, rollupBytes) && rollup.Rows() > 1 && part.splits < maxSplits {
			return model.ErrTooLarge
		}
		return nil
	}
	return rollup, possible, s.run(ctx)
}

// begin fixes the output's columns, by its first share.
func (j *rollupJob) begin(first *points.Rollup, part share, schema parquetfile.Schema) (err error) {
	var cells uint64
	for frame := range first.Frames(j.rewrite.frame, j.exact) {
		schema.Add(frame)
		cells += uint64(frame.Cells())
	}
	j.out.file, err = parquetfile.NewWriter(j.task.Into, j.fit(schema, uint64(first.Rows())<<part.splits, cells<<part.splits))
	return err
}
