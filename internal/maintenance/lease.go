package maintenance

import (
	"context"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// leaseLook leaves a renewal several attempts in the second half of a lease.
const leaseLook = jobs.Lease / 8

// whileOpen returns a context that ends soon after a claim has. Until then it calls look with the claim now and then. The caller must call stop.
func (d Deps) whileOpen(ctx context.Context, id []byte, look func(context.Context, *state.View, *logpb.Job)) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	looking := d.Runtime.NewGroup()
	looking.Go(func() {
		defer cancel()
		for d.Runtime.Sleep(ctx, leaseLook) == nil {
			view := d.Replica.View()
			claim := view.Jobs().Job(id)
			if claim == nil {
				return
			}
			look(ctx, view, claim)
		}
	})
	return ctx, func() {
		cancel()
		looking.Wait()
	}
}

// merge makes and lands a claimed merge, and keeps its lease meanwhile. Each of its steps ends once it falls silent, so one that
// is stuck does not keep it for ever.
func (w *worker) merge(ctx context.Context, claimed *state.View, claim *logpb.Job, task model.RewriteTask) error {
	open, stop := w.whileOpen(ctx, claim.Id, w.renew)
	defer stop()
	return w.finish(ctx, claim, w.prepareMerge(open, claimed, claim, task))
}

func (w *worker) renew(ctx context.Context, view *state.View, claim *logpb.Job) {
	if view.Level() >= level.Eight && claim.LeaseEnd-view.Clock().Now <= int64(jobs.Lease/2) {
		_, _ = w.commit(ctx, &logpb.JobsCommand{Change: &logpb.JobsCommand_Renew{Renew: claim.Id}}) // The next look tries again.
	}
}
