package executor

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
	"github.com/tidewell-grid/keelson/model"
)

// outputsInTurn writes the rows of a rollup that takes several passes. Together they may be far larger than its memory,
// so it has one output open at a time, and ends that when it is full.
type outputsInTurn struct {
	out *rollupOutput
	// open is nil between two outputs, and has rows of these stripes. So many others may follow it.
	open    *output
	stripes tally.StripeSet
	spare   int
	// held has the memory for an output of paid bytes.
	held model.Reservation
	paid int64
}

// fullOutputBytes returns the size at which one of a task's outputs in turn is ended.
func fullOutputBytes(task model.RollupTask) int64 {
	const leastFullBytes = 8 << 20
	return min(max(task.Budget.Memory/4, leastFullBytes), mergeBytes)
}

// outputMemory returns what a task reserves for outputs in turn.
func outputMemory(task model.RollupTask) int64 {
	if !tallyConfig(task).Sheds {
		return 0
	}
	return storedCopies * min(fullOutputBytes(task), task.Budget.Memory)
}

// beginInTurn is given the first results, which are those of a share.
func (r *rollup) beginInTurn(ctx context.Context, first []*tally.Result, share tally.Share) (*outputsInTurn, error) {
	possible, err := r.possibleColumns(ctx)
	if err != nil {
		return nil, err
	}
	var stripes tally.StripeSet
	for _, result := range first {
		stripes |= result.Stripes
	}
	slots, fields := share.Splits()
	r.out.layOut(first, possible, uint64(max(1, stripesOfTask(r.task).Len()/stripes.Len()))<<(slots+fields))
	return &outputsInTurn{out: r.out, spare: max(r.task.Budget.Files, 1), held: r.held, paid: fullOutputBytes(r.task)}, nil
}

// possibleColumns reads the footers of all inputs. The passes so far may have ended before they reached some.
func (r *rollup) possibleColumns(ctx context.Context) (parquetfile.Schema, error) {
	possible, request := parquetfile.NewSchema(), everyRowOf(r.task.Inputs)
	request.Selection = tallyConfig(r.task).Selection
	request.Wants = func(int, int) bool { return false }
	request.Opened = func(file *parquetfile.Reader) {
		if !possible.Packed() {
			possible.Grow(func() { possible.IncludeRollup(file, r.parts.Of) })
		}
	}
	return possible, r.executor.readerFor(r.objects, r.task).Each(ctx, request, nil)
}

// write adds the results of a pass.
func (o *outputsInTurn) write(ctx context.Context, results []*tally.Result) error {
	const groupBytes = 4 << 20 // See cellsPerPart.
	atOnce := min(o.out.executor.resources.Cores(model.RollupWork).Size(), int(fullOutputBytes(o.out.task)/groupBytes))
	for groups := range slices.Chunk(o.out.rowGroups(allRows(results)), atOnce) {
		if err := o.add(ctx, groups); err != nil {
			return err
		}
		if err := o.makeRoom(); err != nil {
			return err
		}
	}
	return nil
}

func (o *outputsInTurn) add(ctx context.Context, groups []rowGroup) error {
	if o.open == nil {
		next, err := o.out.newPart()
		if err != nil {
			return err
		}
		o.open, o.stripes, o.spare = next, 0, o.spare-1
	}
	for _, rows := range slices.Concat(groups...) {
		o.stripes |= rows.Of.Stripes
	}
	return o.out.writePart(ctx, o.open, groups)
}

// makeRoom ends an output that is full. The last that the task allows grows on, for as long as the node has the memory.
func (o *outputsInTurn) makeRoom() error {
	size := o.open.file.Len()
	switch {
	case size <= o.paid:
		return nil
	case o.spare > 0:
		return o.end()
	case o.held.Grow(storedCopies * (size - o.paid)):
		o.paid = size
		return nil
	case o.out.task.Budget.Splittable:
		return model.ErrTooLarge
	}
	return fmt.Errorf("the last of its %d outputs has reached %d MiB, and this node has no memory for more", max(o.out.task.Budget.Files, 1), size>>20)
}

func (o *outputsInTurn) end() error {
	full := o.open
	o.open = nil
	if o.out.task.StripeTag != "" && o.stripes != stripesOfTask(o.out.task) {
		full.stripes = model.Stripes(o.stripes)
	}
	return full.finish()
}

// finish adds the last results.
func (o *outputsInTurn) finish(ctx context.Context, results []*tally.Result) error {
	err := o.write(ctx, results)
	if err != nil || o.open == nil {
		return err
	}
	return o.end()
}
