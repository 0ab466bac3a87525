package executor

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
	"github.com/tidewell-grid/keelson/model"
)

// draft holds row groups that a fold has encoded before its job asked for them. A partition gives the very same result
// only while its sums are unchanged, so a group of the same results and columns is the one that the job would encode.
// Like the outputs that it stands for, it is not counted among the sums. It is safe for concurrent use, and the zero value is empty.
type draft struct {
	mu     sync.Mutex
	groups []draftedGroup
}

type draftedGroup struct {
	rows    rowGroup
	schema  parquetfile.Schema
	encoded []parquetfile.Encoded
}

// find returns nil if it has no such group.
func (d *draft) find(rows rowGroup, schema parquetfile.Schema) []parquetfile.Encoded {
	same := func(a, b tally.Rows) bool {
		return a.Of == b.Of && len(a.Slots) == len(b.Slots) && (&a.Slots[0] == &b.Slots[0] || slices.Equal(a.Slots, b.Slots))
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, g := range d.groups {
		if slices.EqualFunc(g.rows, rows, same) && maps.Equal(g.schema, schema) {
			return g.encoded
		}
	}
	return nil
}

func (d *draft) add(g draftedGroup) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.groups = append(d.groups, g)
}

// keep drops the groups that have rows of another result than those that are held.
func (d *draft) keep(held func(*tally.Result) bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.groups = slices.DeleteFunc(d.groups, func(g draftedGroup) bool {
		return slices.ContainsFunc(g.rows, func(rows tally.Rows) bool { return !held(rows.Of) })
	})
}

func (d *draft) clear() { d.keep(func(*tally.Result) bool { return false }) }

// Draft implements model.DraftingFold. It encodes a row group on each core.
func (f *fold) Draft(ctx context.Context, files int) (done bool, err error) {
	err = f.use(ctx, func(s *summing) error {
		task := f.task
		task.Budget.Files = files
		results, err := f.executor.resultsOf(ctx, s.tally(), stripesOfTask(task))
		if done = len(results) == 0; done || err != nil {
			return err
		}
		done, err = f.executor.newRollupOutput(task, nil, &f.draft).draftSome(ctx, results)
		return err
	})
	return done, err
}

// draftSome encodes the next few of the row groups that writeAll would, and reports whether they were the last.
func (o *rollupOutput) draftSome(ctx context.Context, results []*tally.Result) (done bool, err error) {
	if err := o.openParts(o.layOut(results, nil, 1)); err != nil {
		return false, err
	}
	var missing []rowGroup
	for _, rows := range o.shareOut(results) {
		missing = append(missing, slices.DeleteFunc(o.rowGroups(rows), func(g rowGroup) bool { return o.draft.find(g, o.schema) != nil })...)
	}
	c := o.executor.resources.Cores(model.RollupWork)
	wave := missing[:min(len(missing), c.Size())]
	_, err = onCores(ctx, c, wave, func(g rowGroup) (none struct{}, _ error) {
		encoded, err := encodeRows(o.parts[0].file, g) // All parts have the same columns.
		if err == nil {
			o.draft.add(draftedGroup{g, o.schema, encoded})
		}
		return none, err
	})
	return len(wave) == len(missing), err
}
