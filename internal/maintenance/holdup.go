package maintenance

import (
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
