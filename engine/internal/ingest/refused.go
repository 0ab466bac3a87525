package ingest

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/model"
)

// markPatience bounds how long the bucket may hold up the answer to a write that was not saved, beyond what the last upload took.
const markPatience = 500 * time.Millisecond

// upload is the files that were made for some writes.
type upload struct {
	content uploadContent
	files   []model.File
	// markRefused does its work only once, however many of the writes call it.
	markRefused func() error
}

// uploadContent tells the uploads of one write apart. With one version, writes and rows only ever drop out.
type uploadContent struct {
	version      uint64
	writes, rows int
}

// uploads holds those with the points of one write, oldest first. Only the last can have been committed.
type uploads []*upload

func (u *uploads) last() *upload {
	if len(*u) == 0 {
		return nil
	}
	return (*u)[len(*u)-1]
}

// markRefused marks and forgets the uploads of a write that has its outcome, and reports whether all marks were stored.
func (u *uploads) markRefused(keepLast bool) (marked bool) {
	refused := *u
	if *u = nil; keepLast && len(refused) > 0 {
		refused = refused[:len(refused)-1]
	}
	var failures []error
	for _, one := range refused {
		failures = append(failures, one.markRefused())
	}
	return errors.Join(failures...) == nil
}

// markRefused keeps objects that will never be committed from being taken back after a restore.
func (f *flusher) markRefused(files []model.File) error {
	if len(files) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), markPatience+time.Duration(f.rounds.last.Load()))
	defer cancel()
	var marks errgroup.Group
	marks.SetLimit(parallelUploads)
	for _, file := range files {
		marks.Go(func() error { return f.objects.Upload(ctx, file.Key+model.RefusedSuffix, nil) })
	}
	return marks.Wait()
}
