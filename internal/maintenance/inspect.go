package maintenance

import (
	"bytes"
	"context"
	"errors"
	"math"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// Inspect refuses a file that the executor owns and the ingest right commits, unless its object is what it states.
func Inspect(ctx context.Context, executor model.Streamer, objects model.Objects, file model.File) error {
	if executor.Abilities().Private {
		return model.Refuse(model.Denied, "file %s has the meta %q of the database's own files: send its rows to the database (the built-in engine takes them at /api/v2/write), or use the admin right",
			file.ID, file.Meta)
	}
	if inspector, ok := guard.As[model.Inspector](executor); ok {
		return inspector.Inspect(ctx, objects, file)
	}
	if err := checkSize(ctx, objects, file); err != nil {
		return err
	}
	return checkDescription(ctx, executor, objects, file)
}

// checkDescription passes every file of an executor that cannot describe an object.
func checkDescription(ctx context.Context, executor model.Streamer, objects model.Objects, file model.File) error {
	describer, ok := guard.As[model.ObjectDescriber](executor)
	if !ok {
		return nil
	}
	if file.Bytes == 0 {
		return model.Refuse(model.Precondition, "file %s must state the bytes of its object", file.ID)
	}
	found, err := describer.DescribeObject(ctx, objects, file.Key, int64(file.Bytes))
	if err == nil && (found.Rows != file.Rows || found.Span != file.Span || !bytes.Equal(found.Meta, file.Meta)) {
		return model.Refuse(model.Precondition, "the object at %q has %d rows %s and the meta %.100q, which is not what file %s states",
			file.Key, found.Rows, spans.Format(found.Span), found.Meta, file.ID)
	}
	return err
}

// checkSize reads across the place where a file's object should end. A file that states no size need only exist.
func checkSize(ctx context.Context, objects model.Objects, file model.File) error {
	last := min(max(file.Bytes, 1)-1, math.MaxInt64-2)
	end, err := objects.GetRange(ctx, file.Key, int64(last), 2)
	switch {
	case err != nil && !errors.Is(err, bucket.ErrRange):
		return err
	case file.Bytes > 0 && len(end) != 1:
		return model.Refuse(model.Precondition, "the object at %q does not have the %d bytes that file %s states", file.Key, file.Bytes, file.ID)
	}
	return nil
}
