package ingest

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

const (
	// The pauses between uploads double, and together outlast a second in which the bucket throttles.
	retryPause     = 50 * time.Millisecond
	uploadAttempts = 6
)

// flusher saves writes: it uploads their points, then commits all of the files as one change.
// It never deletes an object. One that was not committed is left to Keelson's orphan sweep.
type flusher struct {
	catalog host.Catalog
	objects host.Uploader
	rounds  rounds
	turns   uploadTurns
}

func newFlusher(c host.Catalog, objects host.Uploader) *flusher {
	return &flusher{catalog: c, objects: objects, turns: make(uploadTurns, keelson.UploadsAtOnce())}
}

// flush gives each write its outcome.
func (f *flusher) flush(writes []write) {
	var begun []*txn.Write
	for _, w := range writes {
		begun = append(begun, w.Write)
	}
	txn.CommitAll(begun, func(ctx context.Context, draft txn.Draft) (model.Change, error) {
		var wanted []write
		for _, i := range draft.Writes {
			wanted = append(wanted, writes[i])
		}
		return f.build(ctx, draft, wanted)
	})
}

// build uploads the points of some writes that no delete has taken, unless their last upload holds just those.
func (f *flusher) build(ctx context.Context, draft txn.Draft, writes []write) (change model.Change, err error) {
	if change.Origins, err = f.origins(writes); err != nil {
		return change, err
	}
	tables, rows := standing(draft, writes)
	content := uploadContent{draft.Version, len(writes), rows}
	if last := writes[0].uploads.last(); last != nil && last.content == content {
		change.Add = last.files
		return change, nil
	}
	var tried []model.File // An upload that has failed may have been stored all the same.
	if rows > 0 {
		change.Add, tried, err = f.store(ctx, tables, draft.Version, change.Origins)
	}
	made := &upload{content: content, files: change.Add, markRefused: sync.OnceValue(func() error { return f.markRefused(tried) })}
	for _, w := range writes {
		*w.uploads = append(*w.uploads, made)
	}
	return change, err
}

func (f *flusher) store(ctx context.Context, tables map[string][]*points.Pile, version uint64, origins map[string]string) (files, tried []model.File, _ error) {
	objects, err := cores.Do(ctx, f.catalog.Resources().Cores(model.FlushWork), func() ([]tableObject, error) {
		return encode(ctx, tables, version, origins, f.rounds.files(), f.catalog)
	})
	if err != nil {
		return nil, nil, fmt.Errorf("nothing was written: %w", err)
	}
	if files, tried, err = f.uploadAll(ctx, objects); err != nil {
		return nil, tried, fmt.Errorf("nothing was written: uploading to the bucket: %w", err)
	}
	return files, tried, nil
}

// origins returns those that the writes name. The log is asked even where this node knows the answer, since
// the table may be dropped, and taken by another, before the change lands.
func (f *flusher) origins(writes []write) (map[string]string, error) {
	origins := map[string]string{}
	for _, w := range writes {
		for table := range w.tables {
			if w.origin == "" {
				break
			}
			named := w.origin
			if first := origin(f.catalog.Policy(table).Origin); first.agrees(named) && len(named) < len(first) {
				named = first
			}
			if other := origins[table]; other != "" && other != string(named) {
				return nil, txn.ErrNotTogether
			}
			origins[table] = string(named)
		}
	}
	return origins, nil
}

func (f *flusher) uploadAll(ctx context.Context, objects []tableObject) (files, tried []model.File, _ error) {
	attempts := make([][]model.File, len(objects))
	err := f.turns.each(ctx, len(objects), f.rounds.parallel(len(objects)), func(ctx context.Context, i int) (err error) {
		attempts[i], err = f.upload(ctx, objects[i])
		return err
	})
	if err != nil {
		return nil, slices.Concat(attempts...), err
	}
	for _, made := range attempts {
		files = append(files, made[len(made)-1])
	}
	return files, slices.Concat(attempts...), nil
}

// upload takes a fresh key for each attempt, since a failed one may still land and keys are written once.
// It returns the file of each.
func (f *flusher) upload(ctx context.Context, object tableObject) (attempts []model.File, _ error) {
	for attempt := 1; ; attempt++ {
		id := model.NewIDAt(f.catalog.Now())
		file := object.File(id, host.ObjectKey(f.catalog, object.table, id), object.table)
		file.Striping, file.Gaps = model.Striping{Tag: object.stripeTag, Stripes: object.Stripes}, object.gaps
		attempts = append(attempts, file)
		began := time.Now()
		err := f.objects.Upload(ctx, file.Key, object.Body)
		if err == nil {
			f.rounds.last.Store(int64(time.Since(began)))
			return attempts, nil
		}
		if attempt == uploadAttempts || !pause(ctx, retryPause<<(attempt-1)) {
			return attempts, err
		}
	}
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
