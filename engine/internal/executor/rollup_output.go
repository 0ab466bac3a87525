package executor

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
	"github.com/tidewell-grid/keelson/engine/internal/tasks"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// A part of so many cells takes about 4 MB, and is uploaded in about as long as one round trip.
	cellsPerPart  = 1 << 20
	cellsPerGroup = 1 << 19
	// A footer has about 60 bytes for each column of each row group. So a wide output has fewer
	// parts and larger groups, in which a column has about cellsPerChunk.
	cellsPerChunk     = 1 << 10
	mostCellsPerGroup = 1 << 22
	// The footer of a large file takes less than this fraction of it.
	footerFraction = 64
)

// rollupOutput writes a rollup's rows in as many parts as is quickest, and the task allows.
type rollupOutput struct {
	executor *Executor
	task     model.RollupTask
	sink     model.Sink
	draft    *draft

	schema parquetfile.Schema
	parts  []*output
	// groupCells is about how many cells a row group takes.
	groupCells uint64
}

func (e *Executor) newRollupOutput(task model.RollupTask, sink model.Sink, d *draft) *rollupOutput {
	return &rollupOutput{executor: e, task: task, sink: sink, draft: d}
}

// writeAll puts out all of a task's results. It encodes only as many parts at once as there are cores, so that the first
// are uploaded while the others wait.
func (o *rollupOutput) writeAll(ctx context.Context, results []*tally.Result) error {
	if len(results) == 0 {
		return nil
	}
	if err := o.openParts(o.layOut(results, nil, 1)); err != nil {
		return err
	}
	writes, ctx := tasks.WithContext(ctx)
	encoding := make(chan struct{}, o.executor.resources.Cores(model.RollupWork).Size())
	for i, rows := range o.shareOut(results) {
		encoding <- struct{}{}
		writes.Go(func() error {
			err := tasks.Call(func() error { return o.writePart(ctx, o.parts[i], o.rowGroups(rows)) })
			<-encoding
			if err != nil {
				return err
			}
			return o.parts[i].finish()
		})
	}
	return writes.Wait()
}

// layOut fixes the columns, which include any further ones, and the size of the row groups. It takes so many passes to be
// like the first, and returns how many parts that one could fill.
func (o *rollupOutput) layOut(first []*tally.Result, further parquetfile.Schema, passes uint64) (parts int) {
	var rows, cells uint64
	schema := parquetfile.NewSchema()
	maps.Copy(schema, further)
	for _, r := range first {
		rows, cells = rows+uint64(len(r.Slots)), cells+r.Cells
		maps.Copy(schema, r.Schema)
	}
	o.schema = schema.Fit(rows*passes, cells*passes)
	worthwhile := min(cellsPerChunk*uint64(len(o.schema)), mostCellsPerGroup)
	o.groupCells = max(worthwhile, cellsPerGroup)
	if o.task.StripeTag != "" { // Rows in order of stripe let a query skip no row group, and each costs it a request.
		o.groupCells = max(o.groupCells, cellsPerPart)
	}
	return min(int(1+cells/cellsPerPart), int(max(1, cells/worthwhile)), o.schema.MostAtOnce())
}

func (o *rollupOutput) newPart() (*output, error) {
	file, err := parquetfile.NewWriter(o.task.Into, o.schema)
	if err != nil {
		return nil, err
	}
	file.Hasten() // A dashboard waits for it.
	return &output{file: file, stripes: o.task.Stripes, turn: new(cores.Turn), sink: o.sink}, nil
}

func (o *rollupOutput) openParts(wanted int) error {
	all := stripesOfTask(o.task)
	count := min(wanted, max(o.task.Budget.Files, 1), all.Len())
	for left := count; left > 0; left-- {
		part, err := o.newPart()
		if err != nil {
			return err
		}
		if count > 1 && o.task.StripeTag != "" {
			own := all.First(all.Len() / left)
			part.stripes, all = model.Stripes(own), all&^own
		}
		o.parts = append(o.parts, part)
	}
	return nil
}

func allRows(results []*tally.Result) (rows []tally.Rows) {
	for _, r := range results {
		rows = append(rows, tally.Rows{Of: r, Slots: r.Slots})
	}
	return rows
}

// shareOut returns the rows of each part.
func (o *rollupOutput) shareOut(results []*tally.Result) [][]tally.Rows {
	if len(o.parts) == 1 {
		return [][]tally.Rows{allRows(results)}
	}
	partOf := func(stripes model.Stripes) int {
		return slices.IndexFunc(o.parts, func(part *output) bool { return part.stripes.Covers(stripes) })
	}
	parts := make([][]tally.Rows, len(o.parts))
	for _, r := range results {
		slots := make([][]uint32, len(o.parts))
		switch {
		case o.task.StripeTag == "":
			slots = slices.Collect(slices.Chunk(r.Slots, 1+len(r.Slots)/len(o.parts)))
		case r.Stripes.Len() == 1:
			slots[partOf(model.Stripes(r.Stripes))] = r.Slots
		default:
			for _, slot := range r.Slots {
				i := partOf(r.StripeOf(slot, o.task.StripeTag))
				slots[i] = append(slots[i], slot)
			}
		}
		for i := range slots {
			if len(slots[i]) > 0 {
				parts[i] = append(parts[i], tally.Rows{Of: r, Slots: slots[i]})
			}
		}
	}
	return parts
}

// rowGroup is the rows that are encoded together.
type rowGroup []tally.Rows

// rowGroups lets small stripes share a row group. A large one has its own, so that a query of one series reads no other stripe.
func (o *rollupOutput) rowGroups(all []tally.Rows) (groups []rowGroup) {
	const leastShare = 8
	room := uint64(0) // in the last group
	for _, rows := range all {
		slots := uint64(len(rows.Of.Slots))
		switch cells := rows.Of.Cells * uint64(len(rows.Slots)) / slots; {
		case cells >= o.groupCells/leastShare:
			for some := range slices.Chunk(rows.Slots, max(1, int(o.groupCells*slots/rows.Of.Cells))) {
				groups, room = append(groups, rowGroup{{Of: rows.Of, Slots: some}}), 0
			}
		case cells < room:
			groups[len(groups)-1], room = append(groups[len(groups)-1], rows), room-cells
		default:
			groups, room = append(groups, rowGroup{rows}), o.groupCells-cells
		}
	}
	return groups
}

// writePart encodes a row group on each core at a time. It leaves the last of them to finish, since a spill is copied.
func (o *rollupOutput) writePart(ctx context.Context, part *output, groups []rowGroup) error {
	c := o.executor.resources.Cores(model.RollupWork)
	for wave := range slices.Chunk(groups, c.Size()) {
		if err := part.spill(); err != nil {
			return err
		}
		encoded, err := onCores(ctx, c, wave, func(g rowGroup) ([]parquetfile.Encoded, error) {
			if drafted := o.draft.find(g, o.schema); drafted != nil {
				return drafted, nil
			}
			return encodeRows(part.file, g)
		})
		if err != nil {
			return err
		}
		all, bytes := slices.Concat(encoded...), 0
		for _, group := range all {
			bytes += group.Len()
		}
		part.file.Grow(bytes + bytes/footerFraction)
		for _, group := range all {
			part.file.Append(group)
		}
	}
	return nil
}

func encodeRows(file *parquetfile.Writer, rows rowGroup) (groups []parquetfile.Encoded, err error) {
	vectors := spareVectors.Get().(*points.Vectors)
	defer spareVectors.Put(vectors)
	tally.Fill(vectors, rows)
	for portion := range file.Divided(vectors) {
		group, err := file.Encode(portion)
		if err != nil {
			return nil, err
		}
		groups = append(groups, group)
	}
	return groups, nil
}

var spareVectors = sync.Pool{New: func() any { return new(points.Vectors) }}
