package ingest

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/tasks"
	"github.com/tidewell-grid/keelson/model"
)

// archiveLevel is where a restore replays the archive, and so needs no marks. This file goes with the level before it.
const archiveLevel = 5

// markPatience bounds how long the bucket may hold up the answer to a write that was not saved, beyond what the last upload took.
const markPatience = 500 * time.Millisecond

// markRefused marks and forgets the uploads of a write that has its outcome, so that they are not taken back after a
// restore. It reports whether all marks were stored.
func (own *uploads) markRefused(keepCurrent bool) (marked bool) {
	outdated, current, u := own.outdated, slices.Collect(maps.Values(own.current)), own.by
	if *own = (uploads{}); keepCurrent {
		current = nil
	}
	if len(outdated)+len(current) == 0 || u.catalog.Level() >= archiveLevel {
		return true
	}
	ctx, cancel := context.WithTimeout(context.Background(), markPatience+time.Duration(u.rounds.last.Load()))
	defer cancel()
	mark := func(one *upload) error {
		one.marking.Do(func() { // Its other writes wait for these marks.
			one.unmarked = each(one.files, func(file model.File) error { return u.objects.Upload(ctx, file.Key+model.RefusedSuffix, nil) })
		})
		return one.unmarked
	}
	return errors.Join(each(outdated, mark), each(current, mark)) == nil
}

// each returns the first error, once it has done all.
func each[T any](items []T, do func(T) error) error {
	var group tasks.Group
	group.SetLimit(parallelUploads)
	for _, item := range items {
		group.Go(func() error { return do(item) })
	}
	return group.Wait()
}
