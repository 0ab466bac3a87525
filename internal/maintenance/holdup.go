package maintenance

import (
	"context"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
)

// lastingHoldup is past any takeover, and any handover that a trial leads to.
const lastingHoldup = 30 * time.Second

// Holdup says what has long kept all of this leader's maintenance waiting, or nothing. No job is to blame for
// that, so no setback shows it.
func (w *Runner) Holdup() string {
	if p := w.leading.Load(); p != nil {
		for _, h := range p.holdups() {
			if h.job == nil && w.deps.Runtime.Now().Sub(h.began) >= lastingHoldup {
				return jobs.Brief(h.err.Error())
			}
		}
	}
	return ""
}

// HoldUntil comes before Lead, and returns once a check of the bucket has passed or ctx has ended. Its failures count as
// those of any step for which all maintenance waits.
func (w *Runner) HoldUntil(ctx context.Context, behind func(reason string), pause time.Duration, check func(context.Context) error) {
	err := check(ctx)
	if err == nil || ctx.Err() != nil {
		return
	}
	progress := newProgress(w.deps.Runtime)
	w.leading.Store(progress)
	step := progress.begin(nil, "the check of the bucket", 0)
	defer step.end()
	for ; err != nil && ctx.Err() == nil; err = check(ctx) {
		step.fail(err)
		behind(err.Error())
		_ = w.deps.Runtime.Sleep(ctx, pause) // The loop ends with ctx.
	}
	if err == nil {
		behind("")
	}
}
