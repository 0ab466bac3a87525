package maintenance

import (
	"context"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// While files are being added, their uploads show most denials first, so trials can be rare.
const (
	idleTrialRest = 4 * time.Second
	busyTrialRest = 5 * time.Minute
	// idleAfter is the time with no new file after which a cluster counts as idle.
	idleAfter = 10 * time.Second
)

// KeepTryingUploads asks the store, until ctx ends, whether it would take a file of the executor's. A writer
// that gets no points would otherwise vouch for uploads that it has never made.
func KeepTryingUploads(ctx context.Context, runtime machine.Runtime, store bucket.Store, replica Replica, executor model.Executor, rests func() bool) {
	if executor == nil {
		return
	}
	var trials uploadTrials
	bucket.KeepOffering(ctx, runtime, store, rests, func() (string, time.Duration) {
		view := replica.View()
		if view == nil || !view.Started() || !trials.due(view, runtime.Now()) {
			return "", 0
		}
		return executor.Key("trial", "", model.NewIDAt(view.Clock().Present())), idleTrialRest
	})
}

// uploadTrials paces them.
type uploadTrials struct {
	files          int
	changed, tried time.Time
}

// due reports whether to make a trial now.
func (u *uploadTrials) due(view *state.View, now time.Time) bool {
	if files := view.Catalog().Len(); files != u.files {
		u.files, u.changed = files, now
	}
	failed := now.Sub(u.tried) < idleTrialRest // No rest follows a failure.
	if !failed && now.Sub(u.changed) < idleAfter && now.Sub(u.tried) < busyTrialRest {
		return false
	}
	u.tried = now
	return true
}
