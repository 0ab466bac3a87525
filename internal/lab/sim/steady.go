package sim

import (
	"errors"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// harmless is something that must not end a term: a fault that strikes all writers alike, or the
// restart of a follower. restoreAll ends it.
type harmless struct {
	name  string
	begin func(s *scenario)
}

var harmlessFaults = []harmless{
	{"slow disks", func(s *scenario) {
		sync := s.between(30*time.Millisecond, 400*time.Millisecond)
		s.onAll(func(n *Node) { n.Sync = sync })
	}},
	{"a throttling bucket", func(s *scenario) {
		share := 0.3 + 0.65*max(s.dice.Float64(), s.dice.Float64())
		s.onAll(func(n *Node) { n.BucketThrottle = share })
		s.idle(s.around(40 * time.Second)) // One writer's run of bad luck takes time to come.
	}},
	{"a slow bucket", func(s *scenario) {
		latency := s.between(200*time.Millisecond, 2*time.Second)
		s.onAll(func(n *Node) { n.BucketLatency = latency })
	}},
	{"a dead bucket", func(s *scenario) { s.onAll(func(n *Node) { n.BucketDown = true }) }},
	{"load", func(s *scenario) {
		load := 1 + 2*s.dice.Float64()
		s.onAll(func(n *Node) { n.Load = load * (0.9 + 0.2*s.dice.Float64()) })
	}},
	{"narrow links", func(s *scenario) {
		bandwidth := s.narrowBandwidth()
		s.onAll(func(n *Node) { s.throttleLinks(n, bandwidth) })
		s.send(s.anyBulkChange(), maxAttempts)
	}},
	{"one large change", (*scenario).demandCrossing},
	{"a follower's restart", func(s *scenario) {
		leader := s.Leader()
		n := pick(s.Cluster, s.Select(func(n *Node) bool { return n.Role == model.Writer && n != leader })...)
		pick(s.Cluster, crash, powerOff, terminate)(s, n)
	}},
}

// idle lets time pass with little load, which costs the search little.
func (s *scenario) idle(d time.Duration) {
	pace, large := s.pace, s.large
	s.pace, s.large = 500*time.Millisecond, 0
	s.Run(d)
	s.pace, s.large = pace, large
}

// demandCrossing sends one change that takes seconds over each link. Its first attempt must get the log's answer.
func (s *scenario) demandCrossing() {
	change, seconds, made := s.newBulkChange(largeBulk), 1+s.dice.IntN(6), s.now
	s.idle(time.Second)
	s.onAll(func(n *Node) { s.throttleLinks(n, len(change.Command)/seconds) })
	answered := false
	pick(s.Cluster, s.writers()...).Attempt(change, func(_ model.Position, err error) {
		outlived := errors.Is(err, model.ErrOutcomeExpired) && s.now-made > s.Settings.Horizon-time.Second // The clocks may differ.
		if answered = true; err != nil && !outlived {
			s.violate(Lead, "a change that takes %d s over each link got: %v", seconds, err)
		}
	})
	for !answered && s.Err() == nil { // checkAnswered bounds this.
		s.idle(500 * time.Millisecond)
	}
	s.restoreAll()
}

func (s *scenario) onAll(do func(*Node)) { onEach(s.Nodes, do) }

// demandSteadyLead holds a cluster at rest to its term, through one harmless fault and its end.
func (s *scenario) demandSteadyLead() {
	if s.Writers < 3 {
		return
	}
	disorder, trouble := s.Disorder, s.bucketTrouble
	s.Disorder, s.bucketTrouble = 0, 0
	s.restoreAll()
	if !s.Until(settleWithin, clientPause, func() bool { return s.ruled && s.unsettledMembers(0) == "" }) {
		s.violate(Liveness, "the cluster has not formed in %v", settleWithin)
		return
	}

	term, fault := s.View().Position().Term, pick(s.Cluster, harmlessFaults...)
	s.note("scenario", "the lead must bear "+fault.name)
	fault.begin(s)
	s.Run(s.between(time.Second, 6*time.Second))
	for _, n := range s.writers() {
		if n.writer != nil && n.Sheds() {
			s.violate(Lead, "under %s, %s sheds ingest", fault.name, n.Name)
		}
	}
	s.tracef("scenario", "the end of %s", fault.name)
	s.restoreAll()
	s.reviveAll()
	s.Run(time.Second)
	for _, n := range s.writers() {
		if n.writer != nil && n.writer.term() > term {
			s.violate(Lead, "%s ended term %d", fault.name, term)
		}
	}
	s.Disorder, s.bucketTrouble = disorder, trouble
	s.restoreAll()
}
