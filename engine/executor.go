package engine

import (
	"context"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// executor is the engine's model.Executor.
type executor struct {
	catalog         catalog
	cores           cores
	rollup, rewrite scanMemory
}

func newExecutor(c catalog) *executor {
	return &executor{c, quarterOfCores(), readMemory, rewriteMemory}
}

func (*executor) Owns(file model.File) bool { return owns(file) }

// Inspect refuses every file. Only a writer makes one, from points that it has parsed, and no reading
// of a stranger's Parquet is both cheap and sure.
func (*executor) Inspect(_ context.Context, _ model.Objects, file model.File) error {
	return model.Refuse(model.Denied, "file %s has the meta %q of the built-in engine's files: send its points to /api/v2/write, or use the admin right", file.ID, file.Meta)
}

func (*executor) Key(table, _ string, id model.ID) string { return objectKey(table, id) }

func (e *executor) Pick(now time.Time, candidates []model.File) []model.File {
	if len(candidates) == 0 {
		return nil
	}
	return pickMerge(now, e.catalog.Policy(candidates[0].Table).Cutoff, candidates)
}

// Rollup summarises each series apart, so that a query by tags finds the same in either table.
func (e *executor) Rollup(ctx context.Context, objects model.Objects, task model.RollupTask) (model.Output, error) {
	return onCore(ctx, e.cores, func() (model.Output, error) {
		rollup := points.NewRollup(task.Window)
		s := scan{open: openerOf(objects), files: task.Inputs, span: task.Span, memory: e.rollup, visit: rollup.Add}
		if err := s.run(ctx); err != nil {
			return model.Output{}, err
		}
		frame := rollup.Finish()
		return parquetfile.Encode(e.fit(parquetfile.SchemaOf(frame)), frame)
	})
}

// Rewrite stores each row's version, so the output ranks among other files as its inputs did.
func (e *executor) Rewrite(ctx context.Context, objects model.Objects, inputs []model.File) (model.Output, error) {
	return onCore(ctx, e.cores, func() (model.Output, error) {
		schema, opened, err := openAll(ctx, objects, inputs)
		if err != nil {
			return model.Output{}, err
		}
		writer, err := parquetfile.NewWriter(e.fit(schema))
		if err != nil {
			return model.Output{}, err
		}
		s := scan{open: opened, files: inputs, span: model.AllTime(), memory: e.rewrite, visit: writer.Write}
		if err := s.run(ctx); err != nil {
			return model.Output{}, err
		}
		return writer.Finish()
	})
}

// fit packs a file that is too wide, once every node can read that. Until then its job fails and stays due.
func (e *executor) fit(schema parquetfile.Schema) parquetfile.Schema {
	if e.catalog.Level() < 2 {
		return schema
	}
	return schema.Fit()
}

// openAll returns the schema of a rewrite, and an opener that does not fetch the files again.
func openAll(ctx context.Context, objects model.Objects, files []model.File) (parquetfile.Schema, opener, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	schema, readers := parquetfile.RewriteSchema(), map[model.ID]*parquetfile.Reader{}
	next := openAhead(ctx, openerOf(objects), files)
	for _, file := range files {
		reader, err := next()
		if err != nil {
			return nil, nil, err
		}
		schema.Include(reader)
		readers[file.ID] = reader
	}
	return schema, func(_ context.Context, file model.File) (*parquetfile.Reader, error) { return readers[file.ID], nil }, nil
}
