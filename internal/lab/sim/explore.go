package sim

import (
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// Result is the outcome of one seed.
type Result struct {
	// Err is a *Violation, or nil.
	Err     error
	Reached map[string]int
	// Digest is the same only for runs in which the same things happened at the same times.
	Digest uint64
	Ran    time.Duration
}

// scenario is a random run: a storm of faults under load, then a faulty minority, then calm. Each seed
// draws its own conditions and a few kinds of fault, which then meet far more often than in one mix.
type scenario struct {
	*Cluster
	features               features
	faults                 []fault
	faultGap, longestFault time.Duration
	// aim is the chance of a fault at each kind of turning point.
	aim [turningPoints]float64
	// duel is nil unless the faults are also drawn anew at each election.
	duel *duel
	// pace is the mean time between requests, and large the share of them that are large changes.
	pace  time.Duration
	large float64
	// These hold on a node that no fault has struck.
	sync, bucketLatency time.Duration
	bucketTrouble       float64
	manners             Manners
	// thorough runs also wait for what takes long: vanished readers to expire, orphans to be swept.
	thorough bool
	// searched is when the search for orphans began.
	searched time.Duration

	// ruled is set once the policies are, and calm once the faults have stopped.
	ruled, calm bool
	// veils is set if the policies can be undone.
	veils bool
	// era counts the times that all has been restored, which ends the faults that come and go.
	era int
	// offers counts the transfers that faults have yet to ask for.
	offers int
	// served is when a client of the lasting phase was last told of a saved change, and starved is the writer that lacks CPU.
	served  time.Duration
	starved *Node
	// gone holds the readers that have been stopped for good.
	gone []*Node
}

// Explore runs the scenario of one seed.
func Explore(seed uint64, trace io.Writer, traceMessages bool) Result {
	return explore(newScenario(seed, drawFeatures(seed), trace, traceMessages))
}

func explore(s *scenario) Result {
	defer s.Close()
	s.mirrored = s.features.standby && s.large == 0 && !endures(s.Seed) // The others have too many files to copy.
	s.setPolicies()
	s.offerLoad()
	s.operate()
	timed := s.Batches.MessageBytes != cramped.MessageBytes || s.Batches.InFlight != cramped.InFlight
	if timed && s.chance(0.2) {
		s.demandSteadyLead()
	}
	if s.Tiers && s.chance(0.5) {
		s.raceTheTiers()
	}
	if s.outlastsTheRun() && s.chance(0.5) {
		s.After(s.around(3*time.Second), s.mistakeRetention)
	}
	s.storm()
	s.demandFounding()
	if timed {
		s.demandService()
	}
	s.demandRest()
	if timed && endures(s.Seed) {
		s.demandEndurance()
		s.demandRest()
	}
	if s.mirrored {
		s.stormBesideAStandby()
	}
	if s.chance(0.1) {
		s.rollBackMajority()
	}
	s.demandHalt()
	return Result{Err: s.Err(), Reached: maps.Clone(s.Reached), Digest: s.digest, Ran: s.now}
}

// cramped carries two entries in a round trip, which can be less than the load offers. So it is held
// to every check but the time limits of the steady and the minority's phases.
var cramped = voter.Batches{MessageBytes: 1, InFlight: 2}

// flows have tiny messages or few in flight.
var flows = []voter.Batches{
	{MessageBytes: 1, InFlight: 512}, {MessageBytes: 300, InFlight: 64},
	{MessageBytes: 512 << 10, InFlight: 2}, {MessageBytes: 512 << 10, InFlight: 512},
}

func newScenario(seed uint64, f features, trace io.Writer, traceMessages bool) *scenario {
	dice := rand.New(rand.NewPCG(seed, 0))
	oneOf := func(choices ...int) int { return choices[dice.IntN(len(choices))] }
	flow := flows[dice.IntN(len(flows))]
	if dice.IntN(12) == 0 {
		flow = cramped
	}
	cfg := Config{
		Seed: seed, Trace: trace, TraceMessages: traceMessages, Folds: true, Tiers: f.tiers,
		Writers: oneOf(1, 2, 2, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 4, 4, 5, 5, 5, 5, 5, 5, oneOf(6, 7, 7)),
		Readers: oneOf(1, 1, 2), Compactors: oneOf(0, 1, 1, 2),
		Settings: roster.Settings{Horizon: time.Duration(oneOf(2, 5, 60)) * time.Second, Grace: time.Duration(oneOf(200, 1000)) * time.Millisecond},
		Tail:     voter.Tail{Entries: uint64(oneOf(2, 8, 40, 1000)), Bytes: uint64(oneOf(4<<10, 1<<20, 1<<20))},
		Batches:  voter.Batches{MessageBytes: flow.MessageBytes, InFlight: flow.InFlight, ApplyBytes: uint64(oneOf(1, 1, 300, 512<<10))},
	}
	if endures(seed) && dice.IntN(2) == 0 {
		cfg.Settings.Horizon, cfg.Tail, cfg.Batches = roomyHorizon, voter.DefaultTail, voter.Batches{}
	}
	cfg.ReaderMemory = int64(oneOf(0, 0, 256, 16<<10)) // The least caches nothing, and a catalog soon outgrows the other.
	cfg.Settings.UndoWindow = f.undoWindow
	c := New(cfg)
	c.Latency, c.Disorder = c.between(100*time.Microsecond, 8*time.Millisecond), pick(c, 0, 0, 0.002, 0.02, 0.1)
	s := &scenario{
		Cluster: c, features: f, faultGap: c.between(100*time.Millisecond, time.Second), longestFault: c.between(500*time.Millisecond, 6*time.Second),
		pace: c.between(20*time.Millisecond, 150*time.Millisecond), large: pick(c, 0, 0, 0, 0, 0.02),
		sync: c.between(200*time.Microsecond, 15*time.Millisecond), bucketLatency: c.between(2*time.Millisecond, 60*time.Millisecond),
		bucketTrouble: pick(c, 0, 0, 0.005, 0.03), thorough: c.chance(0.03),
	}
	s.manners = Manners{Overlaps: c.chance(0.5), QuickErrors: c.chance(0.5), Writing: pick(c, 0, s.bucketLatency/2), Listing: pick(c, 0, 3*s.bucketLatency)}
	for point := range s.aim {
		s.aim[point] = pick(c, 0, 0.1, 0.5) / commonness[point]
	}
	for range 2 + c.dice.IntN(10) {
		s.faults = append(s.faults, pick(c, faults...))
	}
	s.restoreAll()
	c.tracef("scenario", "%d writers, %+v, %+v, %+v, %+v, latency %v, disorder %v, sync %v, bucket %v %+v",
		c.Writers, f, c.Settings, c.Tail, c.Batches, c.Latency, c.Disorder, s.sync, s.bucketLatency, s.manners)
	return s
}

// restore ends what faults have done to a machine.
func (s *scenario) restore(n *Node) {
	n.Skew, n.Load, n.Lag, n.Sync, n.dropsData, n.ambush = 0, 0, 0, s.sync, false, nil
	n.BucketLatency, n.BucketTrouble, n.BucketThrottle, n.BucketDown = s.bucketLatency, s.bucketTrouble, 0, false
	n.ExecutorHangs, n.ReadsFail, n.OwnsNothing = false, false, false
	n.denied, n.hold, n.Computing, n.detain, n.disk.synced = nil, 0, 0, nil, nil
	n.StallDisk(false)
	n.Resume()
	if p := n.process; p != nil && p.noExecutor {
		n.Crash()
		n.Start()
	}
}

// restoreAll does so for every machine and link.
func (s *scenario) restoreAll() {
	s.era, s.Manners, s.Delay = s.era+1, s.manners, 0
	s.Heal()
	for _, n := range s.Nodes {
		s.restore(n)
		s.throttleLinks(n, 0)
	}
}

// storm injects faults by the clock and at turning points.
func (s *scenario) storm() {
	if s.chance(0.8) { // The others are struck while they form.
		s.Until(5*time.Second, 50*time.Millisecond, func() bool { return s.ruled })
	}
	if s.Writers > 2 && s.chance(0.1) {
		s.forgetInElection()
	}
	if s.Writers > 2 && s.chance(0.4) {
		s.beginDuel()
	}
	s.Intercept, s.turning = s.watchMessages, s.strikeAt
	s.openStorm()
	s.strike()
	s.Run(s.between(3*time.Second, 10*time.Second))
	s.stopFaults()
}

// openStorm may give one fault a moment to itself. These two lead to a snapshot only where the log is
// short, and other faults would mostly clear the backlog or the tail before it came.
func (s *scenario) openStorm() {
	switch {
	case s.Tail.Entries > 8 || s.Writers < 3 || s.duel != nil:
		return
	case s.Batches.ApplyBytes < 1<<10 && s.chance(0.6):
		swamp(s, nil)
	case s.chance(0.6):
		s.aim[atSnapshotInstall] = 1
		strand(s, nil)
	default:
		return
	}
	s.Run(s.around(2 * time.Second))
}

func (s *scenario) stopFaults() {
	s.calm, s.Intercept, s.turning, s.Disorder, s.bucketTrouble = true, nil, nil, 0, 0
	s.note("scenario", "the faults stop")
	s.restoreAll()
}

// operate does an operator's chores: it takes backups, and brings a removed writer back empty.
func (s *scenario) operate() {
	if s.history.forked() {
		return
	}
	for _, n := range s.writers() {
		s.backUp(n)
		if n.Exit == nil {
			continue
		}
		if !slices.ContainsFunc(append(n.formerIDs(), n.ID()), s.wasRemoved) {
			s.violate(Liveness, "%s has exited: %v", n.Name, n.Exit)
		}
		n.replaceDirectory(Directory{})
		n.Start()
	}
	s.After(s.around(200*time.Millisecond), s.operate)
}

func (s *scenario) wasRemoved(id uint64) bool {
	retired, gone := s.View().Roster().Retirement(id)
	return gone && !retired.Replaced
}

// reviveAll starts every node that should run, but for the exiles.
func (s *scenario) reviveAll(exiles ...*Node) {
	for _, n := range s.Nodes {
		if n.Exit == nil && !slices.Contains(exiles, n) && !slices.Contains(s.gone, n) {
			n.Start()
		}
	}
}
