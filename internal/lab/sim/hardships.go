package sim

import (
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// hardship is a fault of the majority, under which it can still save and maintain. restoreAll ends it.
type hardship struct {
	name  string
	begin func(s *scenario, majority []*Node)
	// slack is what the hardship itself may add to a rollup's wait, and listing what it may add to a save's.
	slack, listing time.Duration
	// roomy is set if changes then take longer than a short horizon or a short log allows.
	roomy bool
}

const (
	roomyHorizon = time.Minute
	slowListing  = 6 * time.Second
	// linkShare is each link's part of a shared one. Heartbeats and pulses take a fifth of it.
	linkShare = 25_000
)

var (
	noHardship = hardship{name: "nothing", begin: func(*scenario, []*Node) {}}
	slowDisks  = hardship{name: "slow disks", begin: func(s *scenario, majority []*Node) {
		sync := s.between(60*time.Millisecond, 400*time.Millisecond)
		onEach(majority, func(n *Node) { n.Sync = sync })
	}}
)

var hardships = []hardship{
	noHardship, noHardship, noHardship, slowDisks, slowDisks,
	{name: "a slow bucket", begin: func(s *scenario, majority []*Node) {
		latency := s.between(200*time.Millisecond, 500*time.Millisecond)
		onEach(majority, func(n *Node) { n.BucketLatency = latency })
	}},
	{name: "load", begin: func(s *scenario, majority []*Node) {
		load := 1 + 2*s.dice.Float64()
		onEach(majority, func(n *Node) { n.Load = load })
	}},
	{name: "a throttling bucket", slack: 10 * time.Second, begin: func(_ *scenario, majority []*Node) {
		onEach(majority, func(n *Node) { n.BucketThrottle = 0.3 })
	}},
	{name: "slow writes that must not overlap", slack: 3 * time.Second, begin: func(s *scenario, _ []*Node) {
		s.Manners.Overlaps, s.Manners.Writing = true, s.between(150*time.Millisecond, 400*time.Millisecond)
	}},
	{name: "slow uploads", slack: 10 * time.Second, begin: func(s *scenario, _ []*Node) {
		s.Manners.Uploading = s.between(time.Second, 3*time.Second)
	}},
	{name: "one core", slack: 5 * time.Second, begin: func(s *scenario, _ []*Node) {
		s.onAll(func(n *Node) { n.Computing = 800 * time.Millisecond })
	}},
	{name: "slow listings", slack: slowListing, listing: slowListing, roomy: true, begin: listSlowly},
	{name: "one write a second to a key", slack: 10 * time.Second, roomy: true, begin: func(s *scenario, _ []*Node) { s.Manners.Spacing = time.Second }},
	{name: "long links", slack: 10 * time.Second, roomy: true, begin: lengthenLinks},
	{name: "more changes than a link carries", slack: 10 * time.Second, roomy: true, begin: fillLink},
}

func onEach(nodes []*Node, do func(*Node)) {
	for _, n := range nodes {
		do(n)
	}
}

// listSlowly also restarts a follower, which then has to list the witnesses.
func listSlowly(s *scenario, majority []*Node) {
	s.Manners.Listing = s.between(2*time.Second, slowListing)
	n := pick(s.Cluster, majority...)
	s.inThisEra(s.around(6*time.Second), func() {
		if n != s.Leader() {
			n.Crash()
			n.Start()
		}
	})
}

// lengthenLinks does so gradually, so that no writer takes it for a silence.
func lengthenLinks(s *scenario, _ []*Node) {
	for delay := s.between(100*time.Millisecond, 400*time.Millisecond); s.Delay < delay; s.Delay += 5 * time.Millisecond {
		s.Run(50 * time.Millisecond)
	}
}

// fillLink sends all traffic between the writers through one link, and offers more changes than that carries.
func fillLink(s *scenario, majority []*Node) {
	const files = 10
	writers := s.writers()
	capacity := linkShare * len(writers) * (len(writers) - 1)
	s.Share(writers, writers, capacity)
	copies := len(s.newBulkChange(files).Command) * (len(majority) - 1)
	gap := time.Duration(copies) * time.Second / time.Duration(capacity*pick(s.Cluster, 2, 2, 5))
	var offer func()
	offer = func() {
		pick(s.Cluster, majority...).Attempt(s.newBulkChange(files), func(_ model.Position, err error) {
			if s.count("past capacity, change", err); err == nil {
				s.served = s.now
			}
		})
		s.inThisEra(gap, offer)
	}
	offer()
}

// handicaps are what one writer of the majority may suffer. It still votes and acknowledges, so a bare
// majority needs it, but should not lead.
var handicaps = []fault{cutBucket, cutBucket, refuseBucket, failReads, starve}

// refuseBucket has the bucket answer 503 to every request of a node.
func refuseBucket(s *scenario, n *Node) {
	s.note(n.Name, "the bucket throttles")
	n.BucketThrottle = 1
}

// starve leaves a process a tenth of its CPU, in pauses that are too short to count as silence.
func starve(s *scenario, n *Node) {
	s.note(n.Name, "starvation")
	s.starved = n
	s.alternate(60*time.Millisecond, 7*time.Millisecond, n.Pause, n.Resume)
}

// flickers are faults that come and go.
var flickers = []fault{crashAgain, pauseAgain, stallAgain, cutBucketAgain, loseDataAgain}

func crashAgain(s *scenario, n *Node) { s.flicker(n.Crash, n.Start) }
func pauseAgain(s *scenario, n *Node) { s.flicker(n.Pause, n.Resume) }

func stallAgain(s *scenario, n *Node) {
	s.flicker(func() { n.StallDisk(true) }, func() { n.StallDisk(false) })
}

func cutBucketAgain(s *scenario, n *Node) {
	s.flicker(func() { n.BucketDown = true }, func() { n.BucketDown = false })
}

func loseDataAgain(s *scenario, n *Node) {
	s.flicker(func() { n.dropsData = true }, func() { n.dropsData = false })
}

func (s *scenario) flicker(begin, end func()) {
	s.alternate(s.between(50*time.Millisecond, 3*time.Second), s.between(50*time.Millisecond, 3*time.Second), begin, end)
}

// alternate repeats a fault and its end, each for about its time.
func (s *scenario) alternate(on, off time.Duration, begin, end func()) {
	begin()
	s.inThisEra(s.around(on), func() {
		end()
		s.inThisEra(s.around(off), func() { s.alternate(on, off, begin, end) })
	})
}

// inThisEra does something after a delay, unless all has been restored by then.
func (s *scenario) inThisEra(delay time.Duration, do func()) {
	era := s.era
	s.After(delay, func() {
		if s.era == era {
			do()
		}
	})
}

// narrowUplink sends all that leaves a machine through one narrow link.
func narrowUplink(s *scenario, n *Node) {
	s.note(n.Name, "a narrow uplink")
	s.Share([]*Node{n}, s.Nodes, pick(s.Cluster, 20<<10, s.narrowBandwidth()))
	s.undo(func() { s.throttleLinks(n, 0) })
	s.send(s.anyBulkChange(), maxAttempts)
}
