package ingest

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/model"
)

// markPatience bounds how long the bucket may hold up the answer to a write that was not saved, beyond what the last upload took.
const markPatience = 500 * time.Millisecond

// uploads holds those with the points of one write.
type uploads struct {
	// current holds by table those of its last change, which alone can have been committed.
	current  map[string]*upload
	outdated []*upload
	by       *uploader
}

// replace takes the uploads of a new change.
func (own *uploads) replace(next map[string]*upload) {
	for table, old := range own.current {
		if next[table] != old {
			own.outdated = append(own.outdated, old)
		}
	}
	own.current = next
}

// markRefused marks and forgets the uploads of a write that has its outcome, so that they are not taken back after a
// restore. It reports whether all marks were stored.
func (own *uploads) markRefused(keepCurrent bool) (marked bool) {
	outdated, current, u := own.outdated, slices.Collect(maps.Values(own.current)), own.by
	if *own = (uploads{}); keepCurrent {
		current = nil
	}
	if len(outdated)+len(current) == 0 {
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
	var group errgroup.Group
	group.SetLimit(parallelUploads)
	for _, item := range items {
		group.Go(func() error { return do(item) })
	}
	return group.Wait()
}
