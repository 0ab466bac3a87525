package ingest

import (
	"context"
	"errors"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/txn"
)

const stampPoll = 10 * time.Millisecond

var errNoTime = errors.New("nothing was written: this writer cannot tell the cluster's time, which lines with no timestamp need")

// stampOf returns the time for the lines of a request that name none: the cluster's, when it was read.
func stampOf(c host.Catalog, read time.Time) (_ time.Time, known bool) {
	wall, known := c.Wall()
	return wall.Add(-time.Since(read)), known
}

// awaitStamp waits for a writer that has just started, or whose clock has just been set, to compare that with the others.
func awaitStamp(ctx context.Context, c host.Catalog, read time.Time) (time.Time, error) {
	for {
		if stamp, known := stampOf(c, read); known {
			return stamp, nil
		}
		if time.Since(read) > txn.Patience || !pause(ctx, stampPoll) {
			return time.Time{}, errNoTime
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
