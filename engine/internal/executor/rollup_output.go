package executor

import (
	"context"
	"maps"
	"math/bits"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// A part of so many cells takes about 4 MB, and is uploaded in about as long as one round trip.
	cellsPerPart  = 1 << 20
	cellsPerGroup = 1 << 18
	// An output holds about 600 bytes for each column of each row group until it ends. So a wide one has fewer
	// parts and larger groups, in which a column has about cellsPerChunk.
	cellsPerChunk     = 1 << 10
	mostCellsPerGroup = 1 << 22
)

// rollupOutput writes a rollup's rows in as many parts as is quickest, and the task allows.
type rollupOutput struct {
	executor *Executor
	task     model.RollupTask
	sink     model.Sink

	parts []*output
	// groupCells is about how many cells a row group takes.
	groupCells uint64
	// partOf is by stripe. It is used if there are several parts and a stripe tag.
	partOf [model.StripeCount]int
}

func (e *Executor) newRollupOutput(task model.RollupTask, sink model.Sink) *rollupOutput {
	return &rollupOutput{executor: e, task: task, sink: sink}
}

// write adds the result of a share. The other shares may need further columns.
func (o *rollupOutput) write(ctx context.Context, result *tally.Result, further parquetfile.Schema, share tally.Share) error {
	if len(result.Slots) == 0 {
		return nil
	}
	if o.parts == nil {
		maps.Copy(result.Schema, further)
		if err := o.begin(result, share); err != nil {
			return err
		}
	}
	writes, ctx := errgroup.WithContext(ctx)
	for i, slots := range o.shareOut(result) {
		writes.Go(func() error { return o.writePart(ctx, o.parts[i], result, slots) })
	}
	return writes.Wait()
}

// begin takes the first share to be like the others.
func (o *rollupOutput) begin(first *tally.Result, share tally.Share) error {
	slots, fields := share.Splits()
	cells := first.Cells << (slots + fields)
	schema := first.Schema.Fit(uint64(len(first.Slots))<<slots, cells)
	worthwhile := min(cellsPerChunk*uint64(len(schema)), mostCellsPerGroup)
	o.groupCells = max(worthwhile, cellsPerGroup)
	stripes := o.task.Stripes.Bits()
	count := min(max(o.task.Budget.Files, 1), bits.OnesCount64(stripes), int(1+cells/cellsPerPart), int(max(1, first.Cells/worthwhile)), schema.MostAtOnce())
	for range count {
		file, err := parquetfile.NewWriter(o.task.Into, schema)
		if err != nil {
			return err
		}
		o.parts = append(o.parts, &output{file: file, stripes: o.task.Stripes, turn: new(cores.Turn), sink: o.sink})
	}
	if count == 1 || o.task.StripeTag == "" {
		return nil
	}
	for _, part := range o.parts {
		part.stripes = 0
	}
	for rank, rest := 0, stripes; rest != 0; rank, rest = rank+1, rest&(rest-1) {
		stripe, part := bits.TrailingZeros64(rest), rank*count/bits.OnesCount64(stripes)
		o.partOf[stripe] = part
		o.parts[part].stripes |= 1 << stripe
	}
	return nil
}

// shareOut returns the slots of each part.
func (o *rollupOutput) shareOut(result *tally.Result) [][]uint32 {
	if len(o.parts) == 1 || o.task.StripeTag == "" {
		return slices.Collect(slices.Chunk(result.Slots, 1+len(result.Slots)/len(o.parts)))
	}
	parts := make([][]uint32, len(o.parts))
	for _, slot := range result.Slots {
		i := o.partOf[bits.TrailingZeros64(model.StripeOf(result.Series(slot).Tag(o.task.StripeTag)).Bits())]
		parts[i] = append(parts[i], slot)
	}
	return parts
}

// writePart encodes a row group on each core at a time.
func (o *rollupOutput) writePart(ctx context.Context, part *output, result *tally.Result, slots []uint32) error {
	rows := max(1, int(o.groupCells*uint64(len(result.Slots))/result.Cells))
	summing := o.executor.resources.Cores(model.RollupWork)
	for wave := range slices.Chunk(slices.Collect(slices.Chunk(slots, rows)), summing.Size()) {
		var encodings errgroup.Group
		groups := make([][]parquetfile.Encoded, len(wave))
		for i, slots := range wave {
			encodings.Go(func() (err error) {
				groups[i], err = cores.Do(ctx, summing, func() ([]parquetfile.Encoded, error) { return encodeSlots(part.file, result, slots) })
				return err
			})
		}
		if err := encodings.Wait(); err != nil {
			return err
		}
		for _, group := range slices.Concat(groups...) {
			part.file.Append(group)
		}
		if err := part.spill(); err != nil {
			return err
		}
	}
	return nil
}

func encodeSlots(file *parquetfile.Writer, result *tally.Result, slots []uint32) (groups []parquetfile.Encoded, err error) {
	vectors := spareVectors.Get().(*points.Vectors)
	defer spareVectors.Put(vectors)
	result.Fill(vectors, slots)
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

func (o *rollupOutput) finish() error {
	var finishes errgroup.Group
	for _, part := range o.parts {
		finishes.Go(part.finish)
	}
	return finishes.Wait()
}
