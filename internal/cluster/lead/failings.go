package lead

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// results is how a leader fares.
type results struct {
	roster.Health
	// stalled is set while a write to its disk takes far longer than the last one did.
	stalled bool
	// usualCall is how long its calls to the bucket take, and noBucket is set while they do not get through.
	usualCall time.Duration
	noBucket  bool
	// usualBucket is the strain that the bucket is to most writers, and peakBucket what it has lately been to this one.
	usualBucket, peakBucket float64
	// A batch of batchBytes has been on its way to a majority for batchWait.
	batchWait  time.Duration
	batchBytes uint64
	// stuck is set if nothing has committed since the last look, and too few voters are at work on it.
	// unheard is set if, besides, a majority is there and gets no entries, or a follower reaches further.
	stuck, unheard bool
	// full is set while the catalog fills its memory, and a majority has room.
	full bool
	// foldLag is the worst that its folds have lately lagged for want of cores.
	foldLag time.Duration
	// behind is set while maintenance that is due fails, or any would.
	behind bool
	// outdone names the follower whose pass it could not match, and that pass.
	outdone Chores
}

// harm is how much a leader fails to deliver.
type harm uint32

const (
	slowService harm = iota
	noMaintenance
	noSaves
)

// failing is something that a leader can fail at.
type failing struct {
	name string
	harm harm
	// leaderOnly is set if no follower's measures would show it.
	leaderOnly bool
	// mild is set if it leaves the leader some results, and a successor may well fare no better. It could follow
	// the lead from writer to writer, so it waits out a cool-down.
	mild bool

	fails func(results) bool
	// A candidate must be seen to do better for confirm, while the leader fails without a break. Two of
	// its round trips are added, or with ownTrip two of the leader's.
	better  func(results, candidate) bool
	confirm time.Duration
	ownTrip bool
	// inPauses is set if the wait runs on while the leader is paused, as far as countedPause allows.
	inPauses bool
	// byCalls is set if that must also outlast the candidate's luck, which is long where calls are slow.
	byCalls bool
}

// troubledBucket is the peak of a bucket that has lately failed a call.
const troubledBucket = failedCall / 2

// hardlyRuns is the CPU strain of a writer that loses three quarters of its time.
const hardlyRuns = 0.75 / sickLostTime

// failings has the gravest first.
var failings = [...]failing{
	{
		name: "links", harm: noSaves, leaderOnly: true, confirm: timers.ConfirmLinks,
		fails:  func(r results) bool { return r.stuck },
		better: func(r results, c candidate) bool { return c.ID != 0 || r.unheard },
		// Its own links may be full and the others' merely idle, which only their padding can tell.
		ownTrip: true, inPauses: true,
	},
	{
		name: "links", harm: noSaves, leaderOnly: true, confirm: timers.ConfirmLinks,
		fails: func(r results) bool { return r.batchWait >= timers.SlowLinks }, better: quicker,
	},
	{name: "disk", harm: noSaves, confirm: timers.Confirm, fails: func(r results) bool { return r.stalled }, better: quickerDisk},
	{
		name: "memory", harm: noSaves, confirm: timers.Confirm,
		fails:  func(r results) bool { return r.full },
		better: func(r results, c candidate) bool { return !c.GetFull() && !c.worse(r, 1) },
	},
	// While the leader is in doubt, all call the bucket at one pace, and one that keeps getting through wins. Calls that hang
	// are fewer, so a candidate that has lately had trouble of its own starts to gain later. One that has much needs a trial.
	{
		name: "bucket", harm: noMaintenance, confirm: timers.ConfirmBucket, byCalls: true,
		fails: func(r results) bool { return r.noBucket },
		better: func(r results, c candidate) bool {
			return !c.GetBucketInDoubt() && r.Bucket >= 2*min(1, c.health.Bucket) && !c.lessAble(r)
		},
	},
	{
		name: "bucket", harm: noMaintenance, leaderOnly: true, confirm: timers.Tick,
		fails: func(r results) bool { return r.behind && r.noBucket }, better: outdoes,
	},
	{
		name: "maintenance", harm: noMaintenance, leaderOnly: true, confirm: timers.Tick,
		fails: func(r results) bool { return r.behind }, better: outdoes,
	},
	// A writer that the leader does not reach can show nothing. It gets its chance under one that does.
	{
		name: "links", harm: noMaintenance, leaderOnly: true, mild: true, confirm: timers.ConfirmLinks,
		fails:  func(r results) bool { return r.behind },
		better: func(_ results, c candidate) bool { return c.further },
	},
	// A bucket that comes and goes ends each race before it is won. Against a writer with no trouble at all, the outages add up.
	{
		name: "bucket", harm: noMaintenance, leaderOnly: true, confirm: timers.ConfirmBucket, byCalls: true,
		fails: func(r results) bool { return r.peakBucket >= troubledBucket },
		better: func(r results, c candidate) bool {
			return r.noBucket && !c.GetBucketInDoubt() && c.health.Bucket < failedCall/4 && !c.lessAble(r)
		},
	},
	{
		name: "bucket", mild: true, confirm: timers.ConfirmBucket,
		fails: func(r results) bool { return r.usualCall >= timers.SlowCalls },
		better: func(r results, c candidate) bool {
			return bucket.margin*max(c.health.Bucket, r.usualBucket) <= ratio(r.usualCall, timers.SlowBucket) && !c.worse(r, 1)
		},
	},
	{name: "disk", mild: true, confirm: timers.Confirm, fails: disk.sickens, better: quickerDisk},
	{name: "cpu", mild: true, confirm: timers.Confirm, fails: cpu.sickens, better: cpu.eased},
	{name: "load", mild: true, confirm: timers.Confirm, fails: load.sickens, better: load.eased},
	{name: "rollups", mild: true, confirm: confirmLag, fails: func(r results) bool { return r.foldLag >= timers.FoldsBehind }, better: keepsUp},
}

// outdoes reports whether a candidate has a pass that the leader could not match. A trial says nothing of its disk.
func outdoes(r results, c candidate) bool {
	passed := c.ID == r.outdone.Rival || c.GetMaintains() && c.pass().Work == r.outdone.Pass.Work
	return r.outdone.Rival != 0 && passed && !c.brings(r, 1, disk)
}

// wait is longer for a candidate that has failed lately, so that one that has not has time to show what it can do.
func (f *failing) wait(o *Observation, c candidate) time.Duration {
	sounder := func(w Writer) bool {
		return w.Live && harm(w.GetBarred()) < c.barred && w.GetHealth().Model().Strain() < maxPeak
	}
	confirm, trip := f.confirm, c.trip()
	if !f.leaderOnly { // Links that have just slowed delay the news of a shared fault, and of their own slowness.
		trip = max(trip, min(c.Outdated, timers.MaxRoundTrip))
	}
	if f.byCalls {
		confirm = max(confirm, time.Duration(c.GetLuck()))
	}
	if f.ownTrip {
		return confirm + 2*o.Self.trip()
	} else if f.harm != noSaves && slices.ContainsFunc(o.Peers, sounder) {
		return confirm + 2*trip + timers.Rest
	}
	return confirm + 2*trip
}

// hidden returns the harm of a failing that the writer's measures will not show once it follows.
func (f *failing) hidden(r results) harm {
	if !f.leaderOnly || r.noBucket && !r.unheard && r.batchWait < timers.SlowLinks { // The bucket explains it.
		return slowService
	}
	return f.harm
}

// strain is one part of a writer's health, and how many times better a successor must be at it.
type strain struct {
	of     func(roster.Health) float64
	margin float64
}

// Two like disks or buckets easily differ threefold over one request, and two like processors over a few pauses, so
// those need the wider margin.
var (
	disk   = strain{func(h roster.Health) float64 { return h.Disk }, 4}
	bucket = strain{func(h roster.Health) float64 { return h.Bucket }, 4}
	cpu    = strain{func(h roster.Health) float64 { return h.CPU }, 4}
	load   = strain{func(h roster.Health) float64 { return h.Load }, 2}
)

func quickerDisk(r results, c candidate) bool { return !c.GetDiskInDoubt() && disk.relieved(r, c) }

func (s strain) sickens(r results) bool { return s.of(r.Health) >= 1 }

func (s strain) relieved(r results, c candidate) bool {
	return s.of(r.Health) >= s.margin*s.of(c.health) && !c.worse(r, s.of(r.Health))
}

// eased is relieved for CPU and load, which only slow the service. A troubled bucket stops maintenance, so no
// amount of those sends the lead to one. A starved leader measures its own calls short, so most writers are the yardstick.
func (s strain) eased(r results, c candidate) bool {
	return s.relieved(r, c) && !c.brings(r, max(troubledBucket, bucket.margin*r.usualBucket), bucket)
}

// lessAble is worse for a leader with no bucket, which busy followers must not keep in the lead. CPU counts only
// against one that hardly runs: its waits leave out its pauses, so a hang that all share seems to spare it.
func (c candidate) lessAble(r results) bool {
	return c.brings(r, max(1, r.Bucket), disk, bucket) || c.brings(r, max(hardlyRuns, r.Bucket), cpu)
}

// worse reports whether a candidate would bring a strain of its own that is at least as great as the
// one that it relieves, and would hand the lead back for it.
func (c candidate) worse(r results, than float64) bool {
	return c.brings(r, max(1, than), disk, bucket, cpu, load)
}

// brings reports whether a candidate has so much of one of the strains, and clearly more than the leader. That
// would then be ranked as it is, with at least what all share.
func (c candidate) brings(r results, least float64, strains ...strain) bool {
	return slices.ContainsFunc(strains, func(s strain) bool {
		return s.of(c.health) >= max(least, s.margin*max(s.of(r.Health), s.of(c.shared)))
	})
}

// rival is how one follower compares with its leader.
type rival struct {
	// ahead holds, for each failing, how long it has been seen to do better.
	ahead [len(failings)]time.Duration
	// answered is the last of its passes that the leader has tried to match.
	answered Pass
}

// leak is how many times more slowly a rival loses its advantage than it gains it. So one that is
// imperfect too still wins, and scattered luck adds up to nothing.
const leak = 8

func (t *office) rival(id uint64) *rival {
	if t.rivals[id] == nil {
		t.rivals[id] = new(rival)
	}
	return t.rivals[id]
}

// judge applies the one rule: the lead moves when the leader fails at something and, for as long as that
// takes to confirm, another writer is seen to do better. So a fault that all share moves nothing. The wait
// covers the time in which a fault that struck all at once has yet to show in the others' pulses.
//
// It returns the successor, whose ID is zero to leave that to an election, and why, or nil.
func (t *office) judge(o *Observation, elapsed time.Duration, ranked []candidate, coolingDown bool) (to candidate, why *failing) {
	r := t.results
	for i := range failings {
		f, candidates := &failings[i], ranked
		if !f.fails(r) {
			for _, rival := range t.rivals {
				rival.ahead[i] = 0
			}
			continue
		}
		if t.failed = o.Now; f.harm == noSaves && f.leaderOnly {
			candidates = append(slices.Clip(ranked), anElection(o))
		}
		gain := elapsed
		if f.inPauses {
			gain += t.paused
		}
		for _, c := range candidates {
			ahead := &t.rival(c.ID).ahead[i]
			// No successor may deliver less than the leader does.
			unfit := c.barred > f.harm || f.harm == slowService && (c.young(o) || c.GetBucketInDoubt() && !r.noBucket)
			if unfit || !f.better(r, c) {
				*ahead = max(0, *ahead-elapsed/leak)
				continue
			}
			*ahead += gain
			if *ahead > f.wait(o, c) && why == nil && (!f.mild || !coolingDown) {
				to, why = c, f
			}
		}
	}
	return to, why
}

// anElection is the last candidate of a leader that saves nothing. Its followers may be too far behind to
// lead, and still bar the election of a writer that it cannot hear. It is as quick as the best of them.
func anElection(o *Observation) candidate {
	var best *peerpb.Pulse
	for _, w := range o.Peers {
		if w.Live && w.GetLeader() == o.Self.ID && w.GetCrossing() > 0 && (best.GetCrossing() == 0 || w.GetCrossing() < best.GetCrossing()) {
			best = w.Pulse
		}
	}
	return candidate{Writer: Writer{Pulse: best}}
}
