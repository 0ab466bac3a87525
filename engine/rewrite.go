package engine

import (
	"context"
	"math/bits"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// Rewrite is StreamRewrite into memory.
func (e *executor) Rewrite(ctx context.Context, objects model.Objects, inputs []model.File) (model.Output, error) {
	var sink model.Outputs
	account, err := e.StreamRewrite(ctx, objects, model.RewriteTask{Inputs: inputs}, &sink)
	if err == nil {
		err = account.Check(inputs, sink.All())
	}
	return append(sink.All(), model.Output{})[0], err
}

// StreamRewrite stores each row's version, so an output ranks among other files as its inputs did.
// The hidden rows are counted apart from the copy, so that the account is a check on it.
func (e *executor) StreamRewrite(ctx context.Context, objects model.Objects, task model.RewriteTask, sink model.Sink) (model.Rewritten, error) {
	job := rewriteJob{task: task, sink: sink, turn: turn{cores: e.cores}, outputs: make([]*output, min(max(task.Budget.Files, 1), model.StripeCount))}
	if err := job.turn.begin(ctx); err != nil {
		return model.Rewritten{}, err
	}
	defer job.turn.end()
	readers, err := openAll(ctx, objects, task.Inputs)
	if err != nil {
		return model.Rewritten{}, err
	}
	account, err := countHidden(ctx, task.Inputs, readers)
	if account.Unchanged = task.OnlyIfHidden && len(account.Deleted) == 0 && account.Expired == 0; account.Unchanged || err != nil {
		return account, err
	}
	job.schema = e.schemaOfRewrite(readers)
	s := scan{files: task.Inputs, span: model.AllTime(), memory: e.rewrite, emptyRows: true}
	s.open = func(_ context.Context, file model.File) (*parquetfile.Reader, error) { return readers[file.ID], nil }
	s.visit = func(frame *points.Frame) error {
		account.Merged += uint64(len(frame.Rows))
		return job.write(ctx, frame)
	}
	if err := s.run(ctx); err != nil {
		return account, err
	}
	written, err := job.finish()
	account.Merged -= written
	return account, err
}

func openAll(ctx context.Context, objects model.Objects, files []model.File) (map[model.ID]*parquetfile.Reader, error) {
	readers := map[model.ID]*parquetfile.Reader{}
	return readers, eachFile(ctx, openerOf(objects), files, func(file *model.File, reader *parquetfile.Reader) error {
		readers[file.ID] = reader
		return nil
	})
}

func countHidden(ctx context.Context, files []model.File, readers map[model.ID]*parquetfile.Reader) (model.Rewritten, error) {
	account := model.Rewritten{Deleted: map[uint64]uint64{}}
	for i := range files {
		file := &files[i]
		if len(file.PendingDeletes)+len(file.Expired) == 0 {
			continue
		}
		err := eachRow(ctx, file, readers[file.ID], model.AllTime(), func(row points.Row) {
			if !file.Hides(row.Time, row.Series.Tag) {
				return
			}
			for i := range file.PendingDeletes {
				if d := &file.PendingDeletes[i]; d.Hides(row.Time, row.Series.Tag) {
					account.Deleted[d.Index]++
					return
				}
			}
			account.Expired++
		})
		if err != nil {
			return account, err
		}
	}
	return account, nil
}

func (e *executor) schemaOfRewrite(readers map[model.ID]*parquetfile.Reader) parquetfile.Schema {
	schema := parquetfile.RewriteSchema()
	var rows, slots uint64
	for _, reader := range readers {
		schema.Include(reader)
		rows, slots = rows+reader.Rows(), slots+reader.Slots()
	}
	return e.fit(schema, rows, slots)
}

// rewriteJob shares rows out among outputs, each of which takes a run of stripes.
type rewriteJob struct {
	task   model.RewriteTask
	schema parquetfile.Schema
	turn   turn
	sink   model.Sink
	// outputs holds nil for those that have no row yet.
	outputs []*output
}

func (j *rewriteJob) write(ctx context.Context, frame *points.Frame) error {
	if j.task.StripeTag == "" {
		return j.writeTo(ctx, 0, frame, 0)
	}
	parts, stripes := make([]points.Frame, len(j.outputs)), make([]model.Stripes, len(j.outputs))
	frame.Scatter(func(row points.Row) *points.Frame {
		stripe := model.StripeOf(row.Series.Tag(j.task.StripeTag))
		i := bits.TrailingZeros64(stripe.Bits()) * len(parts) / model.StripeCount
		stripes[i] |= stripe
		return &parts[i]
	})
	for i := range parts {
		if err := j.writeTo(ctx, i, &parts[i], stripes[i]); err != nil {
			return err
		}
		parts[i].Reset()
	}
	return nil
}

func (j *rewriteJob) writeTo(ctx context.Context, i int, frame *points.Frame, stripes model.Stripes) error {
	if len(frame.Rows) == 0 {
		return nil
	}
	if j.outputs[i] == nil {
		file, err := parquetfile.NewWriter(j.task.Inputs[0].Table, j.schema)
		if err != nil {
			return err
		}
		j.outputs[i] = &output{file: file, turn: &j.turn, sink: j.sink}
	}
	j.outputs[i].stripes |= stripes
	return j.outputs[i].write(ctx, frame)
}

func (j *rewriteJob) finish() (written uint64, err error) {
	for _, out := range j.outputs {
		if out != nil {
			rows, err := out.finish()
			if err != nil {
				return 0, err
			}
			written += rows
		}
	}
	return written, nil
}
