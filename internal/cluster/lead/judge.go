package lead

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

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
	// A batch of BatchBytes has been on its way to a majority for BatchWait.
	BatchWait  time.Duration
	BatchBytes uint64
	// Stuck is set if nothing has committed since the last review, and no majority is at work on it.
	Stuck bool
	// Unheard is set if, besides, a majority is there and could be at work, but gets no entries.
	Unheard bool
	// Behind is set while maintenance that is due fails on this writer.
	Behind bool
	// CoolingDown is set while its term is younger than CoolDown, and just after a handover that failed.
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
	// hopeless, if set, reports whether the leader should go even with no successor in sight.
	hopeless func(Results) bool
}

// failings has the gravest first.
var failings = [...]Failing{
	{
		Name: "links", confirm: timers.ConfirmLinks,
		better: func(r Results, c Candidate) bool { return r.Stuck || r.BatchWait >= timers.SlowLinks && quicker(r, c) },
		// Its followers may be too far behind to lead, and still bar the election of a writer that it cannot hear.
		hopeless: func(r Results) bool { return r.Unheard },
	},
	{Name: "disk", confirm: timers.Confirm, better: func(r Results, c Candidate) bool { return !c.Doubts.Disk && disk.relieved(r, c) }},
	{Name: "bucket", confirm: timers.ConfirmBucket, better: reachesBucket},
	{Name: "maintenance", confirm: timers.Confirm, better: func(r Results, c Candidate) bool { return r.Behind && c.Maintains }},
	{Name: "cpu", confirm: timers.Confirm, better: cpu.relieved, Busy: true},
	{Name: "load", confirm: timers.Confirm, better: load.relieved, Busy: true},
}

// reachesBucket wants a successor that has had no failed call for seconds. Under a bucket that throttles
// everyone, the leader's longest run of failures is otherwise sooner or later many times another's.
// If changes wait for the ledger, any successor that gets through is better.
func reachesBucket(r Results, c Candidate) bool {
	const unblemished = 0.5
	return !c.Doubts.Bucket && bucket.relieved(r, c) && c.Health.Bucket <= max(unblemished, ratio(r.LedgerWait, timers.SlowBucket)/bucket.margin)
}

// strain is one part of a writer's health, and how many times better a successor must be at it.
type strain struct {
	of     func(roster.Health) float64
	margin float64
}

// Two like disks or buckets easily differ threefold over one request, so those need the wider margin.
var (
	disk   = strain{func(h roster.Health) float64 { return h.Disk }, 4}
	bucket = strain{func(h roster.Health) float64 { return h.Bucket }, 4}
	cpu    = strain{func(h roster.Health) float64 { return h.CPU }, 2}
	load   = strain{func(h roster.Health) float64 { return h.Load }, 2}
)

// exceeds reports whether a is sick of this strain, and b is clearly better.
func (s strain) exceeds(a, b roster.Health) bool { return s.of(a) >= 1 && s.of(a) >= s.margin*s.of(b) }

// relieved reports whether the candidate would relieve the leader of this strain, and not bring a
// greater one of its own, for which it would hand the lead back. One that could not maintain would do
// that too, so it relieves only a leader that has lost its bucket or its disk.
func (s strain) relieved(r Results, c Candidate) bool {
	if c.Doubts.Maintenance && r.Health.Bucket < 1 && r.Health.Disk < ratio(timers.DeadDisk, timers.SlowDisk) {
		return false
	}
	return s.exceeds(r.Health, c.Health) && !slices.ContainsFunc([]strain{disk, bucket, cpu, load}, func(other strain) bool {
		return other.exceeds(c.Health, r.Health) && other.of(c.Health) >= s.of(r.Health)
	})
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

// Review returns the successor to hand over to, or zero to leave that to an election, and why, or nil.
// The successors are ranked.
func (j *Judge) Review(now time.Duration, own Results, successors []Candidate) (to uint64, why *Failing) {
	for i := range failings {
		f := &failings[i]
		best := slices.IndexFunc(successors, func(c Candidate) bool { return f.better(own, c) })
		switch {
		case best < 0 && (f.hopeless == nil || !f.hopeless(own)):
			j.since[i] = 0
		case j.since[i] == 0:
			j.since[i] = now
		case why == nil && now-j.since[i] >= f.confirm && (!f.Busy || !own.CoolingDown):
			if why = f; best >= 0 {
				to = successors[best].ID
			}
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
