package maintenance

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
)

// lastingHoldup is past any takeover, and any handover that a trial leads to.
const lastingHoldup = 30 * time.Second

// Holdup says what has long kept all of this leader's maintenance waiting, or nothing. No job is to blame for
// that, so no setback shows it.
//
// It must be called often, since it also adds up the holdups of terms that end too soon to be named.
func (w *Runner) Holdup() string {
	p := w.leading.Load()
	if p == nil {
		return ""
	}
	holdups := p.holdups()
	i := slices.IndexFunc(holdups, func(h holdup) bool { return h.job == nil })
	if i < 0 {
		return ""
	}
	checkpoint := w.deps.Replica.View().Jobs().Checkpoint().GetIndex()
	if w.heldUp.total(p, checkpoint, w.deps.Runtime.Now().Sub(holdups[i].began)) < lastingHoldup {
		return ""
	}
	return jobs.Brief(holdups[i].err.Error())
}

// heldUp is how long all maintenance has waited in a node's terms. A checkpoint shows that some leader's has worked, and so
// begins the count anew.
type heldUp struct {
	mu         sync.Mutex
	checkpoint uint64
	// term is the progress of the last term that was held up, and last is for how long. Those before it make earlier.
	term          *progress
	last, earlier time.Duration
}

// total notes how long a term's present holdup has lasted, and adds those of the earlier terms.
func (h *heldUp) total(term *progress, checkpoint uint64, lasted time.Duration) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case checkpoint != h.checkpoint:
		h.earlier = 0
	case term != h.term:
		h.earlier += h.last
	}
	h.checkpoint, h.term, h.last = checkpoint, term, lasted
	return h.earlier + lasted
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
