package executor

import (
	"context"
	"fmt"

	"github.com/tidewell-grid/keelson/engine/internal/foreign"
	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

var (
	_ model.Locator       = (*Executor)(nil)
	_ model.MappingKeeper = (*Executor)(nil)
)

// A delete must be able to copy an original within one job.
const mostOriginalBytes, mostOriginalRows = 4 << 30, 250_000_000

// DescribeOriginal reads all of the object but its ignored columns.
func (e *Executor) DescribeOriginal(ctx context.Context, objects model.Objects, task model.OriginalTask) (found model.Original, err error) {
	err = e.readOriginal(ctx, objects, fileOf(task), func(o *parquetfile.Original) (err error) {
		err = o.CheckNullFolders(task.NullIsValue)
		if err != nil {
			return err
		}
		found, err = o.Describe(ctx, task.NonFiniteAsNull)
		if err == nil && len(task.Erased) > 0 {
			found.LacksErased, err = o.LacksErased(ctx, task.Erased)
		}
		return err
	})
	return found, err
}

// OutlineOriginal reads the footer, and the times too if that does not bound them.
func (e *Executor) OutlineOriginal(ctx context.Context, objects model.Objects, task model.OriginalTask) (found model.Outline, err error) {
	err = e.readOriginal(ctx, objects, fileOf(task), func(o *parquetfile.Original) (err error) {
		found, err = o.Outline(ctx)
		return err
	})
	return found, err
}

// PlacesOfOriginal implements model.Locator.
func (e *Executor) PlacesOfOriginal(ctx context.Context, objects model.Objects, task model.OriginalTask, grain model.Grain, take func([]model.Place)) error {
	return e.readOriginal(ctx, objects, fileOf(task), func(o *parquetfile.Original) error { return o.Places(ctx, grain, take) })
}

// MappingOf implements model.MappingKeeper.
func (e *Executor) MappingOf(meta []byte) (model.Mapping, bool) { return foreign.MappingOf(meta) }

// DoubtsSpan implements model.SpanChecker.
func (e *Executor) DoubtsSpan(file *model.File) bool { return foreign.IsUnchecked(file.Meta) }

// CheckSpan reads the times of an adopted file.
func (e *Executor) CheckSpan(ctx context.Context, objects model.Objects, file *model.File) error {
	return reading.Blame(file, e.readOriginal(ctx, objects, file, func(o *parquetfile.Original) error { return o.CheckTimes(ctx) }))
}

// fileOf returns the file that an object would be, if its span were all time.
func fileOf(task model.OriginalTask) *model.File {
	return &model.File{Key: task.Key, Bytes: uint64(task.Size), Span: model.AllTime(), Meta: foreign.Meta(task.Mapping)}
}

func (e *Executor) readOriginal(ctx context.Context, objects model.Objects, file *model.File, read func(*parquetfile.Original) error) error {
	unlisted := reading.NewUnlisted(objects, e.resources.Memory(model.FooterMemory), file.Key)
	defer unlisted.Close()
	original := parquetfile.Original{
		FetchFooter: unlisted.Fetch, FetchRows: unlisted.FetchRows,
		Cores: e.resources.Cores(model.RewriteWork), Memory: e.resources.Memory(model.RowGroupMemory),
	}
	err := original.Open(ctx, file)
	switch {
	case err != nil:
	case file.Bytes > mostOriginalBytes || original.Rows() > mostOriginalRows:
		err = fmt.Errorf("it has %d MiB and %d rows, and the limits are %d MiB and %d rows: write it as smaller files", file.Bytes>>20, original.Rows(), mostOriginalBytes>>20, mostOriginalRows)
	default:
		err = read(&original)
	}
	return unlisted.Blame(ctx, err)
}
