package lead

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// A successor must be this many times better. Two like disks or buckets easily differ threefold over
// one request, so those need the wider margin.
const (
	margin       = 2
	diskMargin   = 4
	bucketMargin = 4
)

// maxFailedCalls is a strain. A writer is bucketMargin times better 2.5 s after its last failed call.
const maxFailedCalls = 2

// Each recent handover for health doubles the time for which the next leader bears its load.
const (
	firstCoolDown  = 2 * time.Second
	maxCoolDown    = 2 * time.Minute
	coolDownMemory = 10 * time.Minute
)

// Results is how a leader fares.
type Results struct {
	Health roster.Health
	// LedgerWait is how long entries that a majority holds have waited for their evidence.
	LedgerWait time.Duration
	// Stuck is set if nothing has committed since the last review, and no majority is at work on it.
	Stuck bool
	// Behind is set while maintenance that is due fails on this writer.
	Behind bool
	// CoolingDown is set while its term is younger than CoolDown.
	CoolingDown bool
}

// Failing is something that a leader can fail at.
type Failing struct {
	Name string
	// Busy is set for the failings that leading may itself bring on. They would follow the lead from
	// writer to writer, so they wait out a cool-down. They also leave the leader some results.
	Busy bool

	confirm time.Duration
	// better reports whether the leader fails at this and the candidate does not.
	better func(Results, Candidate) bool
	// worse reports the reverse. It is nil where only a leader can tell.
	worse func(Results, Candidate) bool
}

// failings has the gravest first.
var failings = [...]Failing{
	{Name: "links", confirm: timers.ConfirmLinks, better: func(r Results, c Candidate) bool { return r.Stuck && c.Connected }},
	strain("disk", diskMargin, timers.Confirm, false, func(h roster.Health) float64 { return h.Disk }),
	bucketFailing(),
	{Name: "maintenance", confirm: timers.ConfirmMaintenance, better: func(r Results, c Candidate) bool { return r.Behind && c.Maintains }},
	strain("cpu", margin, timers.Confirm, true, func(h roster.Health) float64 { return h.CPU }),
	strain("load", margin, timers.Confirm, true, func(h roster.Health) float64 { return h.Load }),
}

func strain(name string, margin float64, confirm time.Duration, busy bool, of func(roster.Health) float64) Failing {
	exceeds := func(a, b roster.Health) bool { return of(a) >= 1 && of(a) >= margin*of(b) }
	return Failing{
		Name: name, Busy: busy, confirm: confirm,
		better: func(r Results, c Candidate) bool { return exceeds(r.Health, c.Health) },
		worse:  func(r Results, c Candidate) bool { return exceeds(c.Health, r.Health) },
	}
}

// bucketFailing lets a leader's failed calls count for no more than maxFailedCalls, so its successor
// must have had none for a while. Under a bucket that throttles everyone, the longest run of failures
// is otherwise sooner or later many times another writer's. Changes that wait for the ledger count in
// full, since any successor that gets through at all is then better.
func bucketFailing() Failing {
	f := strain("bucket", bucketMargin, timers.ConfirmBucket, false, func(h roster.Health) float64 { return h.Bucket })
	exceeds := f.better
	f.better = func(r Results, c Candidate) bool {
		r.Health.Bucket = max(min(r.Health.Bucket, maxFailedCalls), ratio(r.LedgerWait, timers.SlowBucket))
		return exceeds(r, c)
	}
	return f
}

// Judge decides, during one term, whether its leader should give way.
//
// The one rule: the lead moves when the leader fails at something and, for as long as that takes to
// confirm, a successor is seen not to. So a fault that all writers share moves nothing. The wait
// covers the time in which a fault that struck all at once has yet to show in the others' reports.
type Judge struct {
	// since holds, for each failing, when a better successor was first seen, or zero.
	since [len(failings)]time.Duration
}

// Review returns the successor to hand over to, and why, or nil. The successors are ranked.
func (j *Judge) Review(now time.Duration, own Results, successors []Candidate) (to uint64, why *Failing) {
	for i := range failings {
		f := &failings[i]
		// One that is worse at something graver would only hand the lead back.
		best := slices.IndexFunc(successors, func(c Candidate) bool {
			return f.better(own, c) && !slices.ContainsFunc(failings[:i], func(graver Failing) bool { return graver.worse != nil && graver.worse(own, c) })
		})
		switch {
		case best < 0:
			j.since[i] = 0
		case j.since[i] == 0:
			j.since[i] = now
		case why == nil && now-j.since[i] >= f.confirm && (!f.Busy || !own.CoolingDown):
			to, why = successors[best].ID, f
		}
	}
	return to, why
}

// CoolDown reads the replicated record of terms, so it survives the handovers that it limits.
func CoolDown(terms []roster.Term, wall time.Time) (wait time.Duration) {
	for _, term := range terms {
		if term.ForHealth && wall.Sub(term.Since) < coolDownMemory {
			wait = min(max(firstCoolDown, 2*wait), maxCoolDown)
		}
	}
	return wait
}
