package lead

import (
	"math"
	"time"

	"github.com/tidewell-grid/keelson/internal/timers"
)

// Rollups come before ingest. A leader whose live work has waited for the cores or held them for timers.Buried takes fewer
// points, which its senders bring to the others. Once its folds lag by timers.FoldsBehind, all writers take fewer. If that keeps
// happening while an heir's folds keep up, the lead moves.
const (
	// A lag is remembered at its peak, up to twice timers.FoldsBehind, and halves in lagHalfLife.
	lagHalfLife = 15 * time.Second
	// confirmLag outlasts the memory of one spell.
	confirmLag = 2 * lagHalfLife
)

// folds is how a writer's running sums fare.
type folds struct {
	warm      bool
	lag, peak time.Duration
	// at is when they were last reported, and leaderLag the lag of the leader's as of the last observation.
	at, leaderLag time.Duration
}

// Folded reports whether this writer keeps running sums, and by how much they lag for want of cores.
func (p *Policy) Folded(warm bool, lag time.Duration) {
	f := &p.folds
	faded := time.Duration(float64(f.peak) * math.Exp2(-ratio(p.now-f.at, lagHalfLife)))
	f.warm, f.lag, f.peak, f.at = warm, lag, max(faded, min(lag, 2*timers.FoldsBehind)), p.now
}

// PeakFoldLag returns the worst that they have lately lagged.
func (p *Policy) PeakFoldLag() time.Duration { return p.folds.peak }

// FoldsBehind reports whether the leader's folds need every writer to take fewer points.
func (p *Policy) FoldsBehind() bool { return p.folds.leaderLag >= timers.FoldsBehind }

// keepsUp reports whether a candidate sums the same points in time, though a follower's folds get the least of its cores.
func keepsUp(r results, c candidate) bool {
	return c.GetWarm() && time.Duration(c.GetPeakFoldLag()) < timers.FoldsBehind/2 && !c.worse(r, 1)
}
