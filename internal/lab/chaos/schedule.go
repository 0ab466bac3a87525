package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// One fault in longOneIn outlasts the promised 10 s, so that its end cannot hide a missing leader.
const (
	longOneIn = 12
	longFault = record.LeadWithin + 2*time.Second
)

// visitors is how many readers may be on a visit at once.
const visitors = 2

func learnerFaults() []Fault {
	return []Fault{Kill, Terminate, Freeze, Starve, Isolate, Mute, Deafen, Fray, Lag, BucketThrottled, BucketCut, BucketSilent, BucketHeld, Wipe, Damage, RollBack}
}

func writerFaults() []Fault {
	faults := append(learnerFaults(), Kill, Kill, Freeze, Pauses, Stale, Stale, Stale, BucketDenied, BucketConflicts, RollBack, Twin)
	if fault.DiskFaults {
		faults = append(faults, PowerCut, SlowDisk, StalledDisk, FailingDisk, FullDisk)
	}
	return faults
}

// schedule runs lanes of faults side by side. There is one lane for each writer that a majority
// can spare, and a lane keeps its victim until it is ready again, so faults never exceed what the
// promises allow.
type schedule struct {
	*Stage
	spare int
	// cluster is held shared by a lane, and exclusively by an episode.
	cluster sync.RWMutex
	claims  sync.Mutex
	victims []*local.Node
	// round holds the episodes that are still to be played before any is played again.
	round []int
}

// Random plays faults of every kind, several at a time.
func (s *Stage) Random(length time.Duration) {
	ctx, cancel := context.WithTimeout(s.ctx, length)
	defer cancel()
	sc := &schedule{Stage: s, spare: (s.config.Writers - 1) / 2}
	lanes := append(slices.Repeat([]func(*rand.Rand){sc.failWriter}, sc.spare), sc.failLearner, sc.disturb)
	var running sync.WaitGroup
	run := func(lane int, lock sync.Locker, least, most time.Duration, play func(*rand.Rand)) {
		r := rand.New(rand.NewPCG(s.config.Seed, uint64(lane)))
		running.Go(func() {
			for machine.Sleep(ctx, between(r, least, most)); ctx.Err() == nil; machine.Sleep(ctx, between(r, least, most)) {
				if lock.Lock(); ctx.Err() == nil {
					play(r)
				}
				lock.Unlock()
			}
		})
	}
	for i, play := range lanes {
		run(i+2, sc.cluster.RLocker(), 0, time.Second, play)
	}
	// Readers come and go during the episodes too, so that some start with no majority or no bucket.
	for i := range visitors {
		run(len(lanes)+2+i, new(sync.Mutex), 0, 4*time.Second, func(r *rand.Rand) { s.Visit(between(r, 0, 2*time.Second)) })
	}
	if s.Standby != nil {
		run(len(lanes)+2+visitors, new(sync.Mutex), time.Second, 10*time.Second, func(r *rand.Rand) { s.FailMirror(r.IntN(2) == 0, anyLength(r)) })
	}
	if s.config.Ballast {
		run(len(lanes)+3+visitors, new(sync.Mutex), 0, 2*record.TopWindow, func(*rand.Rand) { s.RaceTiers() })
	}
	run(1, &sc.cluster, 5*time.Second, 25*time.Second, sc.episode)
	running.Wait()
}

func anyLength(r *rand.Rand) time.Duration {
	if r.IntN(longOneIn) == 0 {
		return longFault
	}
	return between(r, 0, between(r, 100*time.Millisecond, 4*time.Second))
}

func (sc *schedule) failWriter(r *rand.Rand) {
	candidates := sc.shuffledWriters()
	if leader := sc.Node(sc.known().term().Leader); r.IntN(3) > 0 && slices.Contains(candidates, leader) {
		candidates = slices.Insert(candidates, 0, leader)
	}
	sc.claims.Lock()
	victim := Except(candidates, sc.victims...)[0]
	sc.victims = append(sc.victims, victim)
	sc.claims.Unlock()

	sc.play(r, pick(r, writerFaults()), victim)

	sc.claims.Lock()
	sc.victims = Except(sc.victims, victim)
	sc.claims.Unlock()
}

func (sc *schedule) failLearner(r *rand.Rand) {
	if learners := sc.Core(model.Reader, model.Compactor); len(learners) > 0 {
		sc.play(r, pick(r, learnerFaults()), pick(r, learners))
	}
}

// play inflicts a fault, and now and then another while the node recovers from it.
func (sc *schedule) play(r *rand.Rand, f Fault, n *local.Node) {
	end := sc.Inflict(f, n)
	sc.Sleep(anyLength(r))
	end()
	if r.IntN(4) == 0 {
		sc.Sleep(between(r, 0, 300*time.Millisecond))
		sc.play(r, pick(r, []Fault{Kill, PowerCut, Freeze, Isolate, Wipe}), n)
	}
	sc.AwaitReady(n)
}

// disturb does what costs the cluster no node.
func (sc *schedule) disturb(r *rand.Rand) {
	switch r.IntN(6) {
	case 0:
		ended := sc.Announce("slow bucket", record.Kept)
		sc.Rig.Bucket.SetLatency(fault.Latency{Median: 40 * time.Millisecond, P99: 600 * time.Millisecond})
		sc.Sleep(anyLength(r))
		sc.Rig.Bucket.SetLatency(fault.Latency{})
		ended()
	case 1, 2:
		_ = sc.Transfer(pick(r, sc.core), pick(r, sc.core).Name) // may be refused; the checkers judge what comes of it
	default:
		sc.Sleep(anyLength(r) / 2)
	}
}

func (sc *schedule) episode(r *rand.Rand) {
	sc.AwaitReady(sc.core...)
	length := between(r, 0, 4*time.Second)
	outage := 2*record.NoticeWithin + sc.config.Slack + length/2
	stop := pick(r, []Fault{Kill, Freeze, Isolate})
	episodes := []func(){
		func() { sc.PowerLoss(sc.spare) },
		func() { sc.PowerLoss(0) },
		func() { sc.Blackout(outage) },
		func() { sc.LoseMajority(stop, outage) },
		func() { sc.Outrun(stop) },
		func() { sc.Shatter(length) },
		func() {
			sc.AllAlike(pick(r, []Fault{BucketThrottled, BucketFlaky, BucketCut, SlowDisk, Starve}), anyLength(r))
		},
		func() { sc.BucketDown(r.IntN(2) == 0, anyLength(r)) },
		func() { sc.BareMajority(stop, pick(r, []Fault{BucketThrottled, BucketCut, BucketDenied}), outage) },
		func() { sc.Amnesia(pick(r, Losses), false, outage) },
		func() { sc.Amnesia(pick(r, Losses), r.IntN(2) == 0, outage) },
	}
	if len(sc.round) == 0 {
		sc.round = r.Perm(len(episodes))
	}
	episodes[sc.round[0]]()
	sc.round = sc.round[1:]
	sc.AwaitReady(sc.core...)
}

// Visit starts a new reader, reads from it from its first moment, waits until it is ready, and
// after a stay ends it, with or without notice.
func (s *Stage) Visit(stay time.Duration) {
	n, err := s.Add(model.Reader)
	if s.must(err); err != nil {
		return
	}
	defer s.Announce("reader comes and goes", record.Kept, n)()
	dismiss := s.Load.Include(n.URL())
	s.AwaitReady(n)
	s.Sleep(stay)
	if s.random.IntN(2) == 0 {
		Terminate.begin(s, n)
	}
	dismiss()
	s.must(n.Wipe())
}
