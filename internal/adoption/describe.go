package adoption

import (
	"context"
	"errors"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// The reads that are under way hold about readingBytes between them, and each counts for at most a large object's share.
const readingBytes, largeObjectBytes = 128 << 20, 8 << 20

// describe reads an object. It returns an error only if that is not the object's fault.
func (r *run) describe(ctx context.Context, c *candidate) error {
	reader := r.readerOf(c.listed)
	for _, step := range []func(context.Context, *candidate, *objectReader) error{r.readValues, r.checkReadsVersions, r.refuseOwnRepeats, r.digest, r.storeCompanion} {
		if err := step(ctx, c, reader); err != nil || c.outcome != adoptable {
			return err
		}
	}
	return nil
}

func (r *run) readValues(ctx context.Context, c *candidate, reader *objectReader) error {
	task := reader.task
	task.Erased = r.known.erasedFrom(c.Key)
	task.NullIsValue = r.nullIsValue
	err := r.read(ctx, c.listed, c.Size, func() (err error) {
		c.original, err = r.Executor.DescribeOriginal(ctx, reader, task)
		return err
	})
	c.versionID = reader.versionID
	switch {
	case err != nil || c.outcome != adoptable:
	case c.original.Rows == 0:
		c.outcome = skipped
	case len(task.Erased) > 0 && !c.original.LacksErased:
		c.verdict = refusal("rows may have been deleted from it since it was first adopted, and would return: " + copyAndRepeat)
	default:
		c.verdict = r.validate(c)
	}
	return err
}

// read does some work on an object within the run's memory, and refuses the object for an error that is its own.
func (r *run) read(ctx context.Context, o *listed, bytes int64, work func() error) error {
	bytes = min(bytes, largeObjectBytes)
	if err := r.reading.Acquire(ctx, bytes); err != nil {
		return err
	}
	defer r.reading.Release(bytes)
	err := guard.Call(work)
	switch reason, isRefusal := errors.AsType[*model.Refusal](err); {
	case isRefusal && reason.Reason == model.Invalid:
		o.verdict = refusal(reason.Message)
	case errors.Is(err, bucket.ErrNotFound), errors.Is(err, bucket.ErrRange):
		o.verdict = refusal("it was changed or deleted while it was being read")
	case errors.Is(err, bucket.ErrDenied), errors.Is(err, bucket.ErrBadRequest), errors.Is(err, bucket.ErrEncoded):
		o.verdict = refusal("the store refuses to read it, as it does if an object is archived, encoded or encrypted with another key: " + err.Error())
	case err != nil:
		return bucketFailure(err)
	}
	return nil
}

// checkReadsVersions keeps a missing right from failing every later query of the table.
func (r *run) checkReadsVersions(ctx context.Context, c *candidate, _ *objectReader) error {
	if c.versionID == "" || r.readsVersions.Load() {
		return nil
	}
	switch _, err := r.Store.GetRange(ctx, r.fileOf(c, 0).Key, 0, 1); {
	case errors.Is(err, bucket.ErrDenied):
		return model.Refuse(model.Precondition, "%q has versions, so every node needs the right s3:GetObjectVersion to it, as in deploy/iam/read-originals.json: %v", c.Key, err)
	case err != nil:
		return bucketFailure(err)
	}
	r.readsVersions.Store(true)
	return nil
}

// digest works out what a copy of the object will be recognized by.
func (r *run) digest(ctx context.Context, c *candidate, reader *objectReader) error {
	if r.DryRun {
		return nil
	}
	return r.read(ctx, c.listed, c.Size, func() (err error) {
		c.digest, err = bucket.NeededDigest(ctx, reader, reader.task.Key, c.Size)
		return err
	})
}

func (r *run) storeCompanion(ctx context.Context, c *candidate, _ *objectReader) error {
	companion := c.original.Companion
	c.original.Companion = model.Companion{} // A page would hold a thousand.
	if r.DryRun || companion.Key == "" {
		return nil
	}
	_, err := r.Store.Create(ctx, companion.Key, companion.Body)
	if err != nil && !errors.Is(err, bucket.ErrPrecondition) {
		return bucketFailure(err)
	}
	return nil
}

// validate refuses an object whose key, or whose mapping, no catalog could hold.
func (r *run) validate(c *candidate) verdict {
	const longestRank = 1 << 63
	if err := r.fileOf(c, longestRank).Validate(); err != nil {
		return refusal("the catalog cannot hold it: " + err.Error())
	}
	return verdict{}
}

// fileOf gives the file a new id.
func (r *run) fileOf(c *candidate, rank uint64) model.File {
	alias := model.Alias{Object: c.Key, ID: r.known.mappings.stamp.on(model.NewIDAt(r.Node.Now())), ETag: c.ETag, VersionID: c.versionID, Rank: rank, Again: c.again, Owned: r.Owned}
	return model.File{ID: alias.ID, Key: alias.Key(), Table: r.Table, Span: c.original.Span, Rows: c.original.Rows, Bytes: uint64(c.Size), Meta: c.original.Meta}
}
