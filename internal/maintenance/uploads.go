package maintenance

import (
	"context"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// A cluster with no file is being set up, and its bucket's policy with it. Later, real uploads show most denials first.
const (
	setUpTrialRest = 4 * time.Second
	laterTrialRest = 5 * time.Minute
)

// KeepTryingUploads asks the store, until ctx ends, whether it would take a file of the executor's. A writer
// that gets no points would otherwise vouch for uploads that it has never made.
func KeepTryingUploads(ctx context.Context, runtime machine.Runtime, store bucket.Store, replica Replica, executor model.Executor) {
	if executor == nil {
		return
	}
	bucket.KeepOffering(ctx, runtime, store, func() (string, time.Duration) {
		view, rest := replica.View(), laterTrialRest
		if view == nil || !view.Started() {
			return "", 0
		}
		if view.Catalog().Len() == 0 {
			rest = setUpTrialRest
		}
		return executor.Key("trial", "", model.NewIDAt(view.Clock().Present())), rest
	})
}
