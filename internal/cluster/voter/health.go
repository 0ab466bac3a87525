package voter

import (
	"math"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// The levels at which each strain reaches 1.
const (
	sickLostTime     = 0.3 // the share of recent time in which the process could not run
	sickDiskStall    = 300 * time.Millisecond
	sickDiskWait     = 80 * time.Millisecond // the recent mean age of the oldest write
	sickBucketOutage = 1200 * time.Millisecond
)

// The strains at which ingest is shed. For the CPU that is well before the writer is sick.
const (
	shedCPU  = 0.6
	shedDisk = 2
)

const (
	// recent is the time constant of the means.
	recent = 2 * time.Second
	// A strain is held at its peak and halves this often: sick fast, healthy slowly.
	recoveryHalfLife = 3 * time.Second
	maxStrain        = 4
	// gateMemory is how long a failed gate counts if no other follows.
	gateMemory = 3 * time.Second
)

// health measures the things that a leader needs.
type health struct {
	// current decides whether a leader should go; held, whether a writer should be its successor.
	current, held roster.Health
	// well is when it was last not sick.
	well time.Duration

	lostTime, diskWait float64
	probe, gate        outage
	// probed is when the last probe that succeeded began, and probeFailed when the last failure ended.
	probed, probeFailed time.Duration
}

// outage is a run of failures with no success between them.
type outage struct {
	failing     bool
	first, last time.Duration
}

func (o *outage) record(began, now time.Duration, failed bool) {
	if !o.failing {
		o.first = began
	}
	o.failing, o.last = failed, now
}

func (o *outage) lasted(until time.Duration) time.Duration {
	if !o.failing {
		return 0
	}
	return until - o.first
}

// Probed reports a conditional write to the bucket that has just ended.
func (c *Core) Probed(took time.Duration, err error) {
	c.health.probe.record(c.awake-took, c.awake, err != nil)
	if err == nil {
		c.health.probed = c.awake - took
	} else {
		c.health.probeFailed = c.awake
	}
}

// Gated reports an attempt of this leader's maintenance to swap the head.
func (c *Core) Gated(err error) { c.health.gate.record(c.awake, c.awake, err != nil) }

// Loaded reports the load of the embedding database, where 1 is all that it can take.
func (c *Core) Loaded(load float64) {
	c.health.current.Load = 0
	if load > 0 { // false for NaN
		c.health.current.Load = min(load, maxStrain)
	}
}

func (h *health) tick(awake, elapsed, diskStall time.Duration) {
	if elapsed <= 0 {
		return
	}
	weight := 1 - math.Exp(-ratio(elapsed, recent))
	h.lostTime += weight * (ratio(max(0, elapsed-2*TickInterval), elapsed) - h.lostTime)
	h.diskWait += weight * (ratio(diskStall, sickDiskWait) - h.diskWait)
	if awake-h.gate.last > gateMemory {
		h.gate = outage{}
	}

	h.current.CPU = h.lostTime / sickLostTime
	// A stall has no cap, so in time any writer with a working disk is clearly better.
	h.current.Disk = max(ratio(diskStall, sickDiskStall), min(h.diskWait, maxStrain))
	h.current.Bucket = min(ratio(max(h.probe.lasted(awake), h.gate.lasted(h.gate.last)), sickBucketOutage), maxStrain)
	if !h.current.Sick() {
		h.well = awake
	}

	decay := math.Exp2(-ratio(min(elapsed, maxStride), recoveryHalfLife))
	hold := func(held, current float64) float64 { return max(held*decay, min(current, maxStrain)) }
	h.held = roster.Health{
		CPU: hold(h.held.CPU, h.current.CPU), Disk: hold(h.held.Disk, h.current.Disk),
		Bucket: hold(h.held.Bucket, h.current.Bucket), Load: hold(h.held.Load, h.current.Load),
	}
}

func ratio(a, b time.Duration) float64 { return float64(a) / float64(b) }

func healthOf(p *contact) roster.Health { return p.pulse.GetHealth().Model() }

// clearlyBetter leaves a margin, so that the lead does not move between two writers that are alike.
func clearlyBetter(theirs, mine roster.Health) bool { return 2*theirs.Strain() <= mine.Strain() }

// Overloaded reports whether ingest should be shed to keep consensus running.
func (c *Core) Overloaded() bool {
	return c.health.current.CPU >= shedCPU || c.health.current.Disk >= shedDisk || c.requests.held > maxRequests/2
}
