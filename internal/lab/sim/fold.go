package sim

import (
	"context"
	"slices"

	"github.com/tidewell-grid/keelson/model"
)

// folder is the executor as a model.Folder.
type folder struct {
	model.Streamer
	executor executor
}

func (f folder) BeginFold(model.RollupTask) model.Fold { return newFold(f.executor) }

// fold keeps the rows that it has read, and takes Replace at its word. Only one task runs at a time, so it needs no lock.
type fold struct {
	executor executor
	rows     map[model.ID][]row
	// term is the one in which it first read a file.
	term uint64
}

func newFold(e executor) *fold { return &fold{executor: e, rows: map[model.ID][]row{}} }

func (f *fold) Size() int64 { return int64(1 + len(f.rows)) }

func (f *fold) Add(ctx context.Context, objects model.Objects, files ...model.File) error {
	for _, file := range files {
		if _, known := f.rows[file.ID]; known {
			continue
		}
		file.PendingDeletes, file.Expired = nil, nil
		rows, err := f.executor.read(ctx, objects, []model.File{file})
		if err != nil {
			return err
		}
		if f.rows[file.ID] = rows; f.term == 0 {
			f.term = f.executor.node.c.View().Position().Term
		}
	}
	return nil
}

func (f *fold) Replace(inputs, outputs []model.File) {
	unknown := func(file model.File) bool { return f.rows[file.ID] == nil }
	if len(outputs) == 1 && !slices.ContainsFunc(inputs, unknown) {
		f.rows[outputs[0].ID] = f.visible(inputs)
	}
}

func (f *fold) Finish(ctx context.Context, objects model.Objects, task model.RollupTask, sink model.Sink) error {
	if n := f.executor.node; f.term != 0 && f.term < n.c.View().Position().Term {
		n.c.note(n.Name, "a term finishes an earlier term's fold")
	}
	if n := f.executor.node; n.c.Tiers && slices.ContainsFunc(task.Inputs, n.c.isYetToLand) {
		n.c.note(n.Name, "a window is made ahead")
	}
	if err := f.Add(ctx, objects, task.Inputs...); err != nil {
		return err
	}
	output := f.executor.rollUp(f.visible(task.Inputs), task)
	if output.Rows == 0 {
		return nil
	}
	writer, err := sink.Create()
	if err != nil {
		return err
	}
	return writer.Finish(output)
}

func (f *fold) visible(files []model.File) (rows []row) {
	for _, file := range files {
		for _, r := range f.rows[file.ID] {
			if !file.Hides(r.Time, r.tag) {
				rows = append(rows, r)
			}
		}
	}
	return rows
}
