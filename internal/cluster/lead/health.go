package lead

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
)

const (
	// A strain reaches 1 when this share of recent time was lost to pauses, or when the disk has on
	// average been at its present write for this share of timers.SlowDisk.
	sickLostTime = 0.3
	sickWait     = 0.2
	// recent is the time constant of those means.
	recent = 2 * time.Second

	// A strain is remembered at its peak, up to maxPeak, and halves in halfLife. So a writer that has
	// merely been lucky for a moment does not look healthy.
	maxPeak  = 4
	halfLife = 3 * time.Second
	// failedCall is the peak that one failed call to the bucket leaves.
	failedCall = 0.9

	// So many calls in a row may get through by luck, for a writer whose own requests have failed within its last
	// recentCalls, and for any other.
	luckyCalls, luckyFirstCalls = 16, 4
	recentCalls                 = 24
	// stumbleCost is added to that time for each of those calls in which a request failed.
	stumbleCost = timers.Retry / 2
	// A writer whose requests have failed in more of those calls than this may get through by luck for any time.
	fewStumbles = 2
)

// Meter measures a writer's strains.
type Meter struct {
	// Present is how the writer fares now. It judges itself by this, and others by their Peak.
	Present roster.Health
	peak    roster.Health

	lostTime, diskWait float64
	// lastWrite is the strain of the disk's last write, and slowWrite that of the slower of its recent ones.
	// stalled is set while the present one is far slower than that.
	lastWrite, slowWrite float64
	stalled              bool
	// syncs is how long the last few took. usualSync is the second longest, so one stall teaches nothing.
	syncs     [5]time.Duration
	usualSync time.Duration
	// wrote and reached are set once a write to the disk, and a call to the bucket, have succeeded.
	wrote, reached bool
	// calling is set from the start of a call to the bucket until one succeeds, and bucketWait is for how long.
	// failures counts those that have failed since.
	calling    bool
	bucketWait time.Duration
	failures   int
	// call is the age of the last call, and usualCall is the mean of those that have lately succeeded.
	call, usualCall time.Duration
	// lastCall is how long the last success took, and callBefore the one before it.
	lastCall, callBefore time.Duration
	// failed has a bit for each of the recentCalls that failed, the latest lowest.
	failed uint32
	// stumbled is the same for the calls in which any request failed, though a copy may then have got through.
	stumbled uint32
}

// Sample is what a writer sees at one tick.
type Sample struct {
	// Elapsed is the time since the last tick, and Awake is that time without the pauses.
	Elapsed, Awake time.Duration
	// DiskWait is how long the disk has been at its present write.
	DiskWait time.Duration
	// Computing is set if maintenance has had a good share of a core. A pause is then no strain, since it would
	// follow the lead to any writer.
	Computing bool
	// Load is the embedding database's, where 1 is all that it can take.
	Load float64
}

// Tick takes a sample. The waits have no cap, so in time any writer that works is clearly better.
func (m *Meter) Tick(s Sample) {
	if s.Elapsed <= 0 {
		return
	}
	weight, wait := 1-math.Exp(-ratio(s.Elapsed, recent)), ratio(s.DiskWait, timers.SlowDisk)
	lost := max(0, s.Elapsed-timers.Hiccup)
	if s.Computing {
		lost = 0
	}
	m.lostTime += weight * (ratio(lost, s.Elapsed) - m.lostTime)
	m.diskWait += weight * (min(wait/sickWait, maxPeak) - m.diskWait)
	m.stalled = wait >= max(1, disk.margin*m.slowWrite) || s.DiskWait >= m.DeadDisk()
	if m.calling {
		m.bucketWait, m.call = m.bucketWait+s.Awake, m.call+s.Awake
	}
	m.Present = roster.Health{CPU: m.lostTime / sickLostTime, Disk: max(wait, m.diskWait), Bucket: ratio(max(m.bucketWait, m.usualCall), timers.SlowBucket)}
	if s.Load > 0 { // false for NaN
		m.Present.Load = min(s.Load, maxPeak)
	}
	decay := math.Exp2(-ratio(timers.Tick, halfLife))
	m.peak = combine(m.peak, m.Present, func(peak, present float64) float64 { return max(peak*decay, min(present, maxPeak)) })
}

// Peak returns each strain as the other writers should see it. An idle disk is taken to be as slow as it last was.
func (m *Meter) Peak() roster.Health {
	peak := combine(m.peak, m.Present, math.Max)
	peak.Disk = max(peak.Disk, m.lastWrite, ratio(m.usualSync, timers.SlowDisk))
	return peak
}

// Wrote reports how long a write to the disk took.
func (m *Meter) Wrote(took time.Duration) {
	m.wrote, m.lastWrite = true, min(ratio(took, timers.SlowDisk), maxPeak)
	m.slowWrite = max(m.lastWrite, m.slowWrite*3/4)
	copy(m.syncs[1:], m.syncs[:])
	m.syncs[0] = min(took, timers.SlowestDisk)
	sorted := m.syncs
	slices.Sort(sorted[:])
	m.usualSync = sorted[len(sorted)-2]
}

// UsualSync returns how long the disk takes over a write.
func (m *Meter) UsualSync() time.Duration { return m.usualSync }

// LongestSync returns the most that it has lately taken.
func (m *Meter) LongestSync() time.Duration { return slices.Max(m.syncs[:]) }

// DeadDisk returns the age of a write at which this writer no longer counts toward a majority.
func (m *Meter) DeadDisk() time.Duration { return max(timers.DeadDisk, 2*m.usualSync) }

// Calling reports the start of a call to the bucket.
func (m *Meter) Calling() {
	m.calling, m.call = true, 0
	m.stumbled = m.stumbled << 1 % (1 << recentCalls)
}

// Stumbled reports that a request of that call has failed.
func (m *Meter) Stumbled() { m.stumbled |= 1 }

// Called reports its end.
func (m *Meter) Called(err error) {
	if m.failed = m.failed << 1 % (1 << recentCalls); err != nil {
		m.failures, m.failed = m.failures+1, m.failed|1
		m.peak.Bucket = max(m.peak.Bucket, failedCall)
	} else {
		m.usualCall += (min(m.call, timers.SlowBucket) - m.usualCall) / 4
		m.reached, m.calling, m.bucketWait, m.failures = true, false, 0, 0
		m.lastCall, m.callBefore = m.call, m.lastCall
	}
}

// mostlyFails reports whether the bucket has failed most recent calls, and shows no sign of mending.
func (m *Meter) mostlyFails() bool {
	const mended = 3 // successes in a row
	return 2*m.failedCalls() >= recentCalls && bits.TrailingZeros32(m.failed) < mended
}

// failedCalls counts the recentCalls that have failed.
func (m *Meter) failedCalls() int { return bits.OnesCount32(m.failed) }

// troubledCalls counts the recentCalls in which a request has failed.
func (m *Meter) troubledCalls() int { return bits.OnesCount32(m.failed | m.stumbled) }

// luck returns for how long this writer's calls could get through on a bucket that turns all away alike.
func (m *Meter) luck() time.Duration {
	call := max(m.lastCall, m.usualCall)
	if min(m.lastCall, m.callBefore) > timers.SlowBucket { // The mean stops there, and one quicker call must not cut the wait short.
		call = max(call, m.callBefore)
	}
	switch troubled := m.troubledCalls(); {
	case troubled == 0:
		return luckyFirstCalls * call
	case troubled <= fewStumbles:
		return luckyCalls*max(call, timers.Retry) + time.Duration(troubled)*stumbleCost
	}
	return math.MaxInt32 * time.Second
}

// UsualCall returns the mean time of the calls to the bucket that have lately succeeded, up to timers.SlowBucket.
// Beyond that it is the shorter of the last two, so one stall teaches nothing.
func (m *Meter) UsualCall() time.Duration {
	if both := min(m.lastCall, m.callBefore); both > timers.SlowBucket {
		return both
	}
	return m.usualCall
}

// BucketFails reports whether the last call to the bucket failed.
func (m *Meter) BucketFails() bool { return m.failures > 0 }

// BucketInDoubt reports whether the writer cannot show that the bucket works for it. A low strain alone
// does not: a writer that has just started has one, because it has not been failing for long.
func (m *Meter) BucketInDoubt() bool {
	return !m.reached || m.failures > 0 || m.bucketWait >= max(timers.SlowCalls, 2*m.usualCall)
}

func combine(a, b roster.Health, f func(a, b float64) float64) roster.Health {
	return roster.Health{CPU: f(a.CPU, b.CPU), Disk: f(a.Disk, b.Disk), Bucket: f(a.Bucket, b.Bucket), Load: f(a.Load, b.Load)}
}

func ratio(a, b time.Duration) float64 { return float64(a) / float64(b) }

// OutOfOrder is how long a writer's disk or bucket must have given no result to be more than slow. It is
// past what a remembered peak can show, so it ends with the fault.
const OutOfOrder = (maxPeak + 1) * timers.SlowBucket

// BucketWait turns a strain back into the wait that it stands for.
func BucketWait(h roster.Health) time.Duration {
	return time.Duration(h.Bucket * float64(timers.SlowBucket))
}

// DiskWait is BucketWait for the disk.
func DiskWait(h roster.Health) time.Duration { return time.Duration(h.Disk * float64(timers.SlowDisk)) }
