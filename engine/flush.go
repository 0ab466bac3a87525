package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// flushTimeout ends a flush before InfluxDB's clients give up on it, which is after 20 s.
	flushTimeout = 15 * time.Second
	retryPause   = 50 * time.Millisecond

	uploadAttempts  = 3
	parallelUploads = 32

	// filesPerFlush is shared among a flush's tables, each of which may have minFilesPerTable.
	filesPerFlush    = 2048
	minFilesPerTable = 4
	// maxFileSlots bounds rows times columns, which is what encoding costs however few are filled.
	maxFileSlots = 1 << 27
)

// flusher saves writes: it uploads their points, then commits all of the files as one change.
// It never deletes an object. One that was not committed is left to Keelson's orphan sweep.
type flusher struct {
	catalog catalog
	objects uploader
	cores   cores
}

// errAbandoned answers a write whose client has left. That client has probably sent the points
// elsewhere, and perhaps newer values since, which a late commit here would overwrite.
var errAbandoned = errors.New("nothing was written: the client left")

func (f *flusher) flush(writes []write) {
	var wanted []write
	for _, w := range writes {
		if w.wanted() {
			wanted = append(wanted, w)
		} else {
			w.done <- errAbandoned
		}
	}
	if len(wanted) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	f.saveApart(ctx, wanted)
}

// saveApart answers the writes. If they are refused for what they hold, it halves them until the
// ones at fault stand alone.
func (f *flusher) saveApart(ctx context.Context, writes []write) {
	err := f.save(ctx, writes)
	refusal, refused := errors.AsType[*model.Refusal](err)
	if refused && len(writes) > 1 && (refusal.Reason == model.Invalid || refusal.Reason == model.Precondition) {
		var first sync.WaitGroup
		first.Go(func() { f.saveApart(ctx, writes[:len(writes)/2]) })
		f.saveApart(ctx, writes[len(writes)/2:])
		first.Wait()
		return
	}
	for _, w := range writes {
		w.done <- err
	}
}

// save returns a *model.Refusal only if none of the points can ever appear.
func (f *flusher) save(ctx context.Context, writes []write) error {
	objects, err := onCore(ctx, f.cores, func() ([]tableObject, error) { return f.encode(writes) })
	if err != nil {
		return fmt.Errorf("nothing was written: %w", err)
	}
	files := make([]model.File, len(objects))
	uploads, uploading := errgroup.WithContext(ctx)
	uploads.SetLimit(parallelUploads)
	for i, object := range objects {
		uploads.Go(func() (err error) {
			files[i], err = f.upload(uploading, object)
			return err
		})
	}
	if err := uploads.Wait(); err != nil {
		return fmt.Errorf("nothing was written: uploading to the bucket: %w", err)
	}
	if !slices.ContainsFunc(writes, write.wanted) {
		return errAbandoned
	}
	return f.commit(ctx, model.Change{ID: model.NewID(), Add: files})
}

type tableObject struct {
	table string
	model.Output
}

// encode returns files that share no point, as files that will have one log index must.
func (f *flusher) encode(writes []write) (objects []tableObject, err error) {
	tables := map[string][]*points.Frame{}
	for _, w := range writes {
		for table, frame := range w.tables {
			tables[table] = append(tables[table], frame)
		}
	}
	limit := max(minFilesPerTable, filesPerFlush/len(tables))
	for table, frames := range tables {
		for _, frame := range cut(frames, f.catalog.Policy(table).Window, limit) {
			object, err := encodeFresh(frame)
			if err != nil {
				return nil, fmt.Errorf("table %q: %w", table, err)
			}
			objects = append(objects, tableObject{table, object})
		}
	}
	return objects, nil
}

func encodeFresh(frame *points.Frame) (model.Output, error) {
	defer frame.Reset()
	frame.DropOverwritten()
	schema := parquetfile.SchemaOf(frame)
	if columns := len(schema) - 1; columns > points.MaxColumns || columns*len(frame.Rows) > maxFileSlots {
		return model.Output{}, model.Refuse(model.Invalid,
			"%d lines with %d tags and fields are over the limit of %d tags and fields, or of %d times the lines",
			len(frame.Rows), columns, points.MaxColumns, maxFileSlots)
	}
	return parquetfile.Encode(schema, frame)
}

// upload takes a fresh key for each attempt, since a failed one may still land and keys are written once.
func (f *flusher) upload(ctx context.Context, object tableObject) (model.File, error) {
	for attempt := 1; ; attempt++ {
		id := model.NewID()
		file := object.File(id, objectKey(object.table, id), object.table)
		err := f.objects.Upload(ctx, file.Key, object.Body)
		if err == nil || attempt == uploadAttempts || !pause(ctx, time.Duration(attempt)*retryPause) {
			return file, err
		}
	}
}

// errCommitRefused marks a refusal that is not the client's fault, whatever its reason: the cluster
// may be halted, or this writer's clock wrong. InfluxDB's clients drop the points after a 400 or 422.
var errCommitRefused = errors.New("nothing was written")

// commit relies on the node to repeat the change, with its id, while the outcome is in doubt.
func (f *flusher) commit(ctx context.Context, change model.Change) error {
	_, err := f.catalog.Commit(ctx, change)
	if err == nil {
		return nil
	}
	if _, refused := errors.AsType[*model.Refusal](err); !refused {
		return fmt.Errorf("the points may or may not have been saved, and writing them again is safe: %w", err)
	}
	for _, file := range change.Add {
		if file.Span.Max < f.catalog.Policy(file.Table).Cutoff {
			return fmt.Errorf("nothing was written: a point of table %q %w: %w", file.Table, points.ErrExpired, err)
		}
	}
	return fmt.Errorf("%w: %w", errCommitRefused, err)
}

// pause reports whether it waited the whole time.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
