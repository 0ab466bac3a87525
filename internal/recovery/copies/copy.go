// Package copies copies a table out of a backup into a running cluster, without the rows of later deletes.
package copies

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/oklog/ulid/v2"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// copyWidth is the files that are copied at once. A part of each is in memory meanwhile.
const copyWidth = 4

// mostCopyParts keeps the copies of one call within one change.
const mostCopyParts = 64

// Copier copies files of a backup into another table, by the rewrite that a delete would use.
type Copier struct {
	Runtime  machine.Runtime
	Executor model.Executor
	Objects  model.Objects
	Store    bucket.Store
	// Now is the cluster's time, for new ids.
	Now func() time.Time
	// PartBytes, if set, is about the size of the parts in which a larger file is copied.
	PartBytes uint64
}

// Copy uploads the rows that some files show within a span, and returns the new files for the caller to commit. Each
// row keeps its rank, so a value that was overwritten stays so, in whatever order the copies are committed.
func (c Copier) Copy(ctx context.Context, files []model.File, span model.Span, into string) ([]model.File, error) {
	copies := make([][]model.File, len(files))
	err := machine.EachAtMost(c.Runtime, files, copyWidth, func(i int, file model.File) (err error) {
		copies[i], err = c.copy(ctx, file, span, into)
		if errors.Is(err, model.ErrNoObject) {
			copies[i], err = c.copyMoved(ctx, file, span, into)
		}
		return err
	})
	return slices.Concat(copies...), err
}

// copyMoved is copy for a file whose key leads nowhere. It may be an original to which a move has given another ETag.
func (c Copier) copyMoved(ctx context.Context, file model.File, span model.Span, into string) ([]model.File, error) {
	key, err := bucket.FindCopy(ctx, c.Store, file)
	if err != nil {
		return nil, err
	}
	if key == "" {
		return nil, model.Refuse(model.NotFound, "the object %q is gone: a backup keeps its objects only while `keelson backups` lists it", file.Key)
	}
	file.Key = key
	return c.copy(ctx, file, span, into)
}

func (c Copier) copy(ctx context.Context, file model.File, span model.Span, into string) ([]model.File, error) {
	if c.Executor == nil || !c.Executor.Owns(file) {
		return nil, model.Refuse(model.Precondition, "this node cannot read the file %q, so it cannot copy it", file.Key)
	}
	file.Table = into // An executor may store the name in its output.
	if file.Span.Min < span.Min {
		file.Expired = append(slices.Clip(file.Expired), model.Span{Min: math.MinInt64, Max: span.Min - 1})
	}
	if file.Span.Max > span.Max {
		file.Expired = append(slices.Clip(file.Expired), model.Span{Min: span.Max + 1, Max: math.MaxInt64})
	}
	sink := copySink{upload: func(output model.Output) (model.File, error) { return c.upload(ctx, output, into, file.Shard) }}
	task := model.RewriteTask{Inputs: []model.File{file}, Consecutive: true}
	if c.PartBytes > 0 {
		task.Budget.Files = int(min(file.Bytes/c.PartBytes+1, mostCopyParts))
	}
	err := guard.Call(func() error {
		account, err := model.StreamerOf(c.Executor).StreamRewrite(ctx, c.Objects, task, &sink)
		if err == nil && account.Unchanged {
			err = errors.New("the executor made no copy")
		}
		if err != nil {
			return err
		}
		return account.Check(task.Inputs, sink.outputs)
	})
	if err := cmp.Or(sink.failure, err); err != nil {
		return nil, fmt.Errorf("copy %q: %w", file.Key, err)
	}
	return sink.copies, nil
}

func (c Copier) upload(ctx context.Context, output model.Output, table, shard string) (model.File, error) {
	id := ulid.MustNew(ulid.Timestamp(c.Now()), c.Runtime)
	added := output.File(id, c.Executor.Key(table, shard, id), table)
	added.Shard = shard
	if _, err := c.Store.Create(ctx, added.Key, output.Body); err != nil {
		return added, fmt.Errorf("write %q: %w", added.Key, err)
	}
	return added, nil
}
