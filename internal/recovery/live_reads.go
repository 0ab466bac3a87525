package recovery

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/timers"
)

const (
	readWatchInterval = 2 * time.Second
	// longestListing tells a listing that hangs from one that is slow.
	longestListing = time.Minute
	// lastingFailure is how long the reads fail before a person is told.
	lastingFailure = 30 * time.Second
	// longestReadOutage keeps a store that never lists from stopping all deletion for good.
	longestReadOutage = 24 * time.Hour
)

// ReadWatch notices a bucket that takes writes, and fails the reads or listings of an undo. Nothing else on a writer need
// make those while an order's grace runs.
type ReadWatch struct {
	Runtime machine.Runtime
	Store   bucket.Store
	Logger  *slog.Logger
	// View may return nil.
	View func() *state.View
	// Report is told again and again whether the grace must stand still.
	Report func(unreadable bool)
	// Share, unless nil, is told as often whether the failure has lasted long enough for the status.
	Share func(lasting bool)
}

// Run returns once ctx has ended.
func (w ReadWatch) Run(ctx context.Context) {
	worked, failing := w.Runtime.Now(), false
	patience := timers.ArchiveAnswer
	for w.Runtime.Sleep(ctx, readWatchInterval) == nil {
		began := w.Runtime.Now()
		err := w.try(ctx, patience)
		// A hang is noticed soon, and yet a store that always lists slowly is soon given the time that it needs.
		patience = min(max(2*w.Runtime.Now().Sub(began), timers.ArchiveAnswer), longestListing)
		if err == nil {
			worked = w.Runtime.Now()
		} else if !failing && ctx.Err() == nil {
			w.Logger.Warn("an undo could not read the bucket, so the delete grace stands still while this writer leads", "error", err)
		}
		failing = err != nil
		w.Report(failing && w.Runtime.Now().Sub(worked) < longestReadOutage)
		if w.Share != nil {
			w.Share(failing && w.Runtime.Now().Sub(worked) >= lastingFailure)
		}
	}
}

// try gives a listing some patience.
func (w ReadWatch) try(ctx context.Context, patience time.Duration) error {
	view := w.View()
	if view == nil || view.OldestUndoable() == 0 {
		return nil
	}
	reading, cancel := w.Runtime.WithTimeout(ctx, timers.ArchiveAnswer)
	defer cancel()
	_, _, err := w.Store.Get(reading, layout.HeadKey)
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	listing, cancel := w.Runtime.WithTimeout(ctx, patience)
	defer cancel()
	_, _, err = w.Store.List(listing, layout.HeadKey, "")
	return err
}
