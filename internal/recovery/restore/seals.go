package restore

import (
	"context"

	"github.com/tidewell-grid/keelson/internal/fence"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
)

// sealOldJobs makes the bucket refuse the uploads that the old cluster's open jobs may still have on their way. No leader
// can do that later, since the new epoch begins with no open job.
//
// A failure ends no restore. Such an upload can never be listed, and its signature expires.
func (r *Restore) sealOldJobs(ctx context.Context) {
	if r.Copy { // The old cluster's uploads go to the original.
		return
	}
	var keys []string
	for _, job := range r.past.latest.Jobs().Open() {
		if job.Kind != jobs.Checkpoint { // Its objects hold no rows.
			keys = append(keys, job.Outputs...)
		}
	}
	err := machine.EachAtMost(r.cfg.Runtime, keys, uploadWidth, func(_ int, key string) error {
		_, err := fence.Seal(ctx, r.cfg.Store, key)
		return err
	})
	if err != nil {
		const caveat = "For 15 more minutes the bucket may store an upload of the old cluster's maintenance, which the sweep then deletes: %v."
		r.AddCaveat(caveat, err)
		r.cfg.say(caveat, err) // The operator has already seen the plan.
	}
}
