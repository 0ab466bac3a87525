package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// minorityFaults are those that a minority may keep for good, in any mix.
var minorityFaults = []fault{
	crash, powerOff, pause, overload,
	isolate, cutOneWay, cutOneLink, cutOneLink, cutOneLink, loseLargeMessages, narrowLinks,
	slowDisk, stallDisk, stallDisk,
	denyWrites, troubleBucket, throttleBucket, cutBucket, slowBucket,
	hangExecutor, failReads, ownNothing, dropExecutor,
}

// demandFounding lets a cluster form that the storm has kept from it.
func (s *scenario) demandFounding() {
	if view := s.View(); s.Err() == nil && (view == nil || !view.Started()) {
		s.demandAnswer(nil, settleWithin, s.NewChange)
	}
}

// demandService leaves a minority of the writers in any state, and holds the rest to the time limits.
func (s *scenario) demandService() {
	if s.Err() != nil {
		return
	}
	exiles := s.drawMinority()
	// A call that still hangs makes its writer faulty for as long as the call's term lasts.
	for _, n := range s.Select((*Node).Up) {
		if !slices.Contains(exiles, n) && (n.Role != model.Writer || n.Status().Leading) {
			n.process.freeHung()
		}
	}
	if s.chance(0.1) {
		s.demandRefusal(exiles)
	}
	drawn, endLoad := minorityFaults, func() {}
	if s.chance(0.15) { // Disks this slow still work, and are no excuse for one that hangs.
		drawn, endLoad = pick(s.Cluster, drawn, []fault{stallDisk}), s.slowAllDisks(exiles)
	} else if s.chance(0.1) {
		s.demandPatience(exiles)
	}
	for _, n := range exiles {
		if s.chance(0.7) {
			n.Start()
		}
		for range 1 + s.dice.IntN(3) {
			s.After(0, func() { pick(s.Cluster, drawn...)(s, n) })
		}
	}
	s.demandAnswer(exiles, leadWithin, s.NewChange)
	endLoad()
	// Some faults take a restart and a transfer to reach the lead, and the first answer comes before that.
	if len(exiles) > 0 && s.chance(0.5) {
		s.offerLead(pick(s.Cluster, exiles...))
		s.Run(1200 * time.Millisecond)
	}
	if s.Err() == nil && s.ruled {
		s.demandMaintenance(exiles)
	}
}

// slowAllDisks also keeps them busy until endLoad. The strain of an idle disk fades, and any leader then looks worse.
func (s *scenario) slowAllDisks(exiles []*Node) (endLoad func()) {
	sync := s.between(60*time.Millisecond, 120*time.Millisecond)
	s.onAll(func(n *Node) { n.Sync = sync })
	s.reviveAll(exiles...)
	over := false
	var offer func()
	offer = func() {
		if !over {
			s.burst(pick(s.Cluster, s.healthy(exiles)...), 1)
			s.After(40*time.Millisecond, offer)
		}
	}
	offer()
	s.Run(3 * time.Second)
	return func() { over = true }
}

// demandPatience restarts a bare majority beside a slow bucket. That may cost time, and nothing else.
func (s *scenario) demandPatience(exiles []*Node) {
	s.note("scenario", "a restart beside a slow bucket")
	latency := s.between(500*time.Millisecond, 1200*time.Millisecond)
	s.onAll(func(n *Node) { n.BucketLatency = latency })
	for _, n := range append([]*Node{pick(s.Cluster, s.healthy(exiles)...)}, exiles...) {
		n.Crash()
	}
	s.demandAnswer(exiles, 3*leadWithin, s.NewChange)
	s.restoreAll()
}

// drawMinority mostly includes the leader, whose faults are the hardest to get past.
func (s *scenario) drawMinority() (exiles []*Node) {
	writers := s.writers()
	s.dice.Shuffle(len(writers), func(i, j int) { writers[i], writers[j] = writers[j], writers[i] })
	if i := slices.Index(writers, s.Leader()); i >= 0 && s.chance(0.6) {
		writers[0], writers[i] = writers[i], writers[0]
	}
	for _, n := range writers {
		if s.chance(0.8) && s.spares(append([]*Node{n}, exiles...)...) {
			s.note(n.Name, "exile")
			exiles = append(exiles, n)
		}
	}
	return exiles
}

// healthy returns the writers that are not exiles.
func (s *scenario) healthy(exiles []*Node) []*Node {
	return slices.DeleteFunc(s.writers(), func(n *Node) bool { return slices.Contains(exiles, n) })
}

// clientPause is the time between the changes of a client that waits for service.
const clientPause = 100 * time.Millisecond

// demandAnswer sends new changes through the healthy writers, and returns the first that a client is
// told was saved. A commit is not enough: a leader can commit and answer nobody.
func (s *scenario) demandAnswer(exiles []*Node, limit time.Duration, newChange func() *Change) (saved *Change) {
	if !s.Until(limit, clientPause, func() bool {
		s.reviveAll(exiles...)
		if saved == nil {
			change := newChange()
			pick(s.Cluster, s.healthy(exiles)...).Attempt(change, func(_ model.Position, err error) {
				if err == nil && saved == nil {
					saved = change
				}
			})
		}
		return saved != nil
	}) {
		s.violate(Lead, "a majority has been up and connected for %v, and no client was told of a saved change", limit)
		return nil
	}
	return saved
}

// demandMaintenance writes to a window that has closed, and waits for its rollup to land. The storm
// may have left others of that table to go first, so each of them that lands adds a little to the limit.
func (s *scenario) demandMaintenance(exiles []*Node) {
	closed := time.Unix(0, s.View().Clock().Now).Add(-2 * window)
	late := s.demandAnswer(exiles, leadWithin, func() *Change { return s.write(keptTable, s.trueTime().Sub(closed), 0) })
	due := tableWindow{keptTable, spans.Window(closed.UnixNano(), int64(window)).Min}
	if late == nil {
		return
	}
	const perRollup = 2 * time.Second
	since, before := s.now, len(s.data.rolledUp[keptTable])
	if !s.Until(settleWithin, clientPause, func() bool {
		s.reviveAll(exiles...)
		deadline := since + leadWithin
		for _, at := range s.data.rolledUp[keptTable][before:] {
			deadline = min(deadline+perRollup, at+leadWithin)
		}
		return s.data.landed[due] >= late.Applied.Index || s.now >= deadline
	}) || s.data.landed[due] < late.Applied.Index {
		s.violate(Lead, "a majority is healthy, and a rollup that has been due for %v has not landed", (s.now - since).Round(time.Second))
	}
}

// demandRefusal takes away the minority and the bucket. What is left may be unable to save, and must
// then say so. That it saves nothing without evidence is checked all along.
func (s *scenario) demandRefusal(exiles []*Node) {
	for _, n := range exiles {
		pick(s.Cluster, crash, powerOff, isolate)(s, n)
	}
	for _, n := range s.Nodes {
		n.BucketDown = true
	}
	silent := slices.DeleteFunc(s.healthy(exiles), func(n *Node) bool { return n.disk.lacking })
	if !s.Until(leadWithin, 5*clientPause, func() bool {
		s.reviveAll(exiles...)
		for _, n := range silent {
			n.Attempt(s.NewChange(), func(_ model.Position, err error) {
				refusal, refused := errors.AsType[*model.Refusal](err)
				if err == nil || refused && refusal.Reason == model.NoMajority {
					s.count("with no bucket, change", err)
					silent = slices.DeleteFunc(silent, func(other *Node) bool { return other == n })
				}
			})
		}
		return len(silent) == 0
	}) && len(silent) > 0 {
		s.violate(Lead, "with no bucket, %s has neither saved nor refused a change in %v", silent[0].Name, leadWithin)
	}
	s.restoreAll()
}
