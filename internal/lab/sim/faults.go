package sim

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// fault strikes a node, or near it. What it arranges with undo happens once it has lasted a while.
type fault func(s *scenario, n *Node)

var faults = []fault{
	crash, powerOff, terminate, blackOut, move,
	pause, suspend, stutter, crawl, overload, ambush, strand, strand, swamp,
	isolate, cutOneWay, cutOneLink, split, loseLargeMessages, narrowLinks, narrowUplink, resetConnections,
	slowDisk, stallDisk, wipe, flipBit, flipBit, rollBack, rollBackAfterOutage, forgetAcknowledgements, forgetVote,
	denyWrites, troubleBucket, throttleBucket, cutBucket, slowBucket,
	hangExecutor, failReads, ownNothing, dropExecutor,
	skewClock, leap,
	transferLead, removeWriter, addWriter, churn, removeReader,
}

// strike injects faults until the calm. Half of them go to the leader.
func (s *scenario) strike() {
	if s.calm {
		return
	}
	s.After(time.Duration(s.dice.ExpFloat64()*float64(s.faultGap)), s.strike)
	target := s.anyNode()
	if leader := s.Leader(); leader != nil && s.chance(0.5) {
		target = leader
	} else if s.chance(0.6) {
		target = pick(s.Cluster, s.writers()...)
	}
	pick(s.Cluster, s.faults...)(s, target)
}

// later does something after a delay, unless the faults have stopped by then.
func (s *scenario) later(delay time.Duration, do func()) {
	s.After(delay, func() {
		if !s.calm {
			do()
		}
	})
}

func (s *scenario) undo(end func()) { s.later(s.aWhile(), end) }

func (s *scenario) aWhile() time.Duration { return s.between(20*time.Millisecond, s.longestFault) }

func (s *scenario) writers() []*Node {
	return s.Select(func(n *Node) bool { return n.Role == model.Writer })
}

// oneOrAll returns n, or now and then during the storm every node.
func (s *scenario) oneOrAll(n *Node) []*Node {
	if !s.calm && s.chance(0.25) {
		return s.Nodes
	}
	return []*Node{n}
}

func crash(s *scenario, n *Node) {
	n.Crash()
	s.undo(n.Start)
}

func powerOff(s *scenario, n *Node) {
	n.PowerOff()
	s.undo(n.Start)
}

func terminate(s *scenario, n *Node) {
	n.Terminate()
	s.undo(n.Start)
}

func blackOut(s *scenario, _ *Node) {
	s.note("fault", "blackout")
	for _, n := range s.writers() {
		powerOff(s, n)
	}
}

// move restarts a writer, or now and then all of them, at a new address.
func move(s *scenario, n *Node) {
	for _, n := range s.oneOrAll(n) {
		if n.Role == model.Writer {
			n.Move()
			s.undo(n.Start)
		}
	}
}

func pause(s *scenario, n *Node) {
	n.Pause()
	s.undo(n.Resume)
}

// suspend spares the writer whose clock may be set back meanwhile. Neither of its clocks would have seen the time pass.
func suspend(s *scenario, n *Node) {
	if n != s.skewable() {
		n.Suspend()
		s.undo(n.Resume)
	}
}

// stutter starves a process of CPU.
func stutter(s *scenario, n *Node) {
	stall, over := s.between(20*time.Millisecond, 300*time.Millisecond), false
	var again func()
	again = func() {
		if !over && !s.calm {
			n.Pause()
			s.After(s.around(stall), n.Resume)
			s.After(2*stall, again)
		}
	}
	again()
	s.undo(func() { over = true })
}

func overload(s *scenario, n *Node) {
	s.note(n.Name, "overload")
	n.Load = 1 + 2*s.dice.Float64()
	s.undo(func() { n.Load = 0 })
}

// ambush pauses or isolates a node at one of its next steps, between a decision and its request.
func ambush(s *scenario, n *Node) {
	n.ambush = func() {
		if s.chance(0.2) {
			n.ambush = nil
			s.note(n.Name, "ambush")
			pick(s.Cluster, pause, pause, isolate)(s, n)
		}
	}
}

// maroon freezes a node at its next step, and wakes it while it is still cut off. It then acts on what it knew before.
func maroon(s *scenario, n *Node) {
	n.ambush = func() {
		n.ambush = nil
		asleep := s.between(200*time.Millisecond, 1500*time.Millisecond)
		n.Pause()
		s.later(asleep, n.Resume)
		s.severFor(asleep+s.around(500*time.Millisecond), "marooning", func(from, to *Node) bool { return from == n || to == n })
	}
}

// sever cuts the links that match, and each loses or holds what is sent meanwhile.
func (s *scenario) sever(what string, match func(from, to *Node) bool) {
	s.severFor(s.aWhile(), what, match)
}

func (s *scenario) severFor(d time.Duration, what string, match func(from, to *Node) bool) {
	s.note("fault", what)
	var mends []func()
	for _, from := range s.Nodes {
		for _, to := range s.Nodes {
			if from != to && match(from, to) {
				s.tracef(from.Name, "is cut from %s", to.Name)
				s.Cut(from, to)
				s.link(from, to).patient = s.chance(0.5)
				mends = append(mends, func() { s.mend(from, to) })
			}
		}
	}
	s.later(d, func() {
		s.tracef("fault", "%s ends", what)
		for _, mend := range mends {
			mend()
		}
	})
}

func isolate(s *scenario, n *Node) {
	s.sever("isolation", func(from, to *Node) bool { return from == n || to == n })
}

func cutOneWay(s *scenario, n *Node) {
	mute := s.chance(0.5)
	s.sever("one-way cut", func(from, to *Node) bool { return mute && from == n || !mute && to == n })
}

func cutOneLink(s *scenario, n *Node) {
	other, both := pick(s.Cluster, s.writers()...), s.chance(0.5)
	s.sever("partial cut", func(from, to *Node) bool { return from == n && to == other || both && from == other && to == n })
}

func split(s *scenario, _ *Node) {
	sides := s.dice.Uint64()
	s.sever("split", func(from, to *Node) bool { return sides>>from.index&1 != sides>>to.index&1 })
}

func loseLargeMessages(s *scenario, n *Node) {
	s.note(n.Name, "large messages are lost")
	n.dropsData = true
	s.undo(func() { n.dropsData = false })
}

// throttleLinks limits each connection to and from a machine.
func (s *scenario) throttleLinks(n *Node, bytesPerSecond int) {
	for _, other := range s.Nodes {
		s.Throttle(n, other, bytesPerSecond)
		s.Throttle(other, n, bytesPerSecond)
	}
}

// narrowBandwidth carries the heartbeats, and takes up to seconds over a large change.
func (s *scenario) narrowBandwidth() int { return pick(s.Cluster, 40<<10, 200<<10) }

func narrowLinks(s *scenario, n *Node) {
	bandwidth := s.narrowBandwidth()
	for _, n := range s.oneOrAll(n) {
		s.note(n.Name, "narrow links")
		s.throttleLinks(n, bandwidth)
		s.undo(func() { s.throttleLinks(n, 0) })
	}
	s.send(s.anyBulkChange(), maxAttempts)
}

func resetConnections(s *scenario, n *Node) {
	s.note(n.Name, "reset")
	for _, other := range s.Nodes {
		if s.chance(0.6) {
			s.Reset(n, other)
		}
	}
	n.breakConns(func(end *conn) bool { return end.kind == peer.Feed && !end.dialed })
}

func troubleBucket(s *scenario, n *Node) {
	for _, n := range s.oneOrAll(n) {
		s.note(n.Name, "bucket trouble")
		n.BucketTrouble = pick(s.Cluster, 0.1, 0.3, 1)
		s.undo(func() { n.BucketTrouble = s.bucketTrouble })
	}
}

// denyWrites takes away a writer's right to some keys. It may restart so, and be given the lead.
func denyWrites(s *scenario, n *Node) {
	if n.Role != model.Writer {
		return
	}
	s.note(n.Name, "writes are denied")
	n.Deny(pick(s.Cluster, "_keelson/probe/", layout.HeadKey, layout.LogPrefix, sumsOf(keptTable)))
	s.undo(func() { n.Deny() })
	if n.Up() && s.chance(0.7) {
		n.Crash()
		n.Start()
		s.offerLead(n)
	}
}

func (s *scenario) offerLead(n *Node) {
	s.offers++
	s.After(s.around(700*time.Millisecond), func() {
		s.offers--
		s.anyNode().Submit(Transfer(n.Name), func(model.Position, error) {})
	})
}

func throttleBucket(s *scenario, n *Node) {
	for _, n := range s.oneOrAll(n) {
		s.note(n.Name, "the bucket throttles")
		n.BucketThrottle = pick(s.Cluster, 0.3, 0.9)
		s.undo(func() { n.BucketThrottle = 0 })
	}
}

func cutBucket(s *scenario, n *Node) {
	for _, n := range s.oneOrAll(n) {
		s.note(n.Name, "bucket down")
		n.BucketDown = true
		s.undo(func() { n.BucketDown = false })
	}
}

func slowBucket(s *scenario, n *Node) {
	for _, n := range s.oneOrAll(n) {
		s.note(n.Name, "slow bucket")
		n.BucketLatency = s.between(100*time.Millisecond, 2*time.Second)
		s.undo(func() { n.BucketLatency = s.bucketLatency })
	}
}

// hangExecutor leaves its calls hanging when it ends.
func hangExecutor(s *scenario, n *Node) {
	n.ExecutorHangs = true
	s.undo(func() { n.ExecutorHangs = false })
}

func failReads(s *scenario, n *Node) {
	s.note(n.Name, "data cannot be read")
	n.ReadsFail = true
	s.undo(func() { n.ReadsFail = false })
}

func ownNothing(s *scenario, n *Node) {
	s.note(n.Name, "the executor knows no file")
	n.OwnsNothing = true
	s.undo(func() { n.OwnsNothing = false })
}

// dropExecutor restarts a writer with none, and asks that it be given the lead.
func dropExecutor(s *scenario, n *Node) {
	if n.Role != model.Writer || !n.Up() {
		return
	}
	s.note(n.Name, "no executor")
	n.Crash()
	n.NoExecutor = true
	n.Start()
	n.NoExecutor = false
	s.offerLead(n)
}

// skewable is the one writer whose clock may be wrong, so that a majority of the clocks is right.
func (s *scenario) skewable() *Node { return s.Nodes[s.Seed%uint64(s.Writers)] }

func skewClock(s *scenario, _ *Node) {
	if s.Writers < 3 {
		return
	}
	n := s.skewable()
	n.Skew = pick[time.Duration](s.Cluster, 1, -1) * s.between(time.Second, 1000*time.Hour)
	s.note(n.Name, "clock jump")
	s.undo(func() { n.Skew = 0 })
}

// leap moves every clock on, and perhaps an operator confirms it. It makes checkpoints due and
// leases run out.
func leap(s *scenario, _ *Node) {
	s.note("fault", "leap of time")
	s.leapt += s.between(10*time.Second, 3*time.Minute)
	if s.chance(0.7) {
		s.undo(func() { s.send(s.confirmClock(), 1) })
	}
}

func transferLead(s *scenario, _ *Node) {
	op := Transfer(pick(s.Cluster, "", s.anyNode().Name, pick(s.Cluster, s.writers()...).Name))
	s.tracef("fault", "transfer to %q", op.GetTransfer().GetTo())
	s.anyNode().Submit(op, func(_ model.Position, err error) { s.count("transfer", err) })
}

// removeWriter asks until the writer is gone. It then exits, and comes back with an empty disk.
func removeWriter(s *scenario, n *Node) {
	if n.disk.lacking || !s.spares(n) {
		return
	}
	s.note(n.Name, "removal")
	n.disk.lacking, n.removing = true, true
	id := n.ID()
	var ask func()
	ask = func() {
		if _, n.removing = s.View().Roster().Member(id); n.removing {
			s.anyNode().Submit(&peerpb.Op{Remove: id}, func(_ model.Position, err error) {
				if s.count("removal", err); err == nil {
					s.checkRemoved(id)
				}
			})
			s.After(s.around(500*time.Millisecond), ask)
		}
	}
	ask()
}

func addWriter(s *scenario, _ *Node) {
	writers := s.writers()
	if len(writers) < s.Writers+2 && !slices.ContainsFunc(writers, func(n *Node) bool { return n.disk.lacking }) {
		s.note("fault", "a writer is added")
		s.restore(s.Add(model.Writer))
	}
}

// churn brings a new reader, and stops another for good.
func churn(s *scenario, _ *Node) {
	if len(s.Nodes) >= maxNodes/2 {
		return
	}
	s.note("fault", "reader churn")
	s.restore(s.Add(model.Reader))
	gone := pick(s.Cluster, s.Select(func(n *Node) bool { return n.Role == model.Reader })...)
	s.undo(func() {
		s.gone = append(s.gone, gone)
		pick(s.Cluster, gone.Terminate, gone.Terminate, gone.Crash, gone.PowerOff)()
	})
}

// removeReader freezes one until an operator may take it for dead.
func removeReader(s *scenario, _ *Node) {
	const takenForDead = 3200 * time.Millisecond
	n := pick(s.Cluster, s.Select(func(n *Node) bool { return n.Role == model.Reader })...)
	n.Pause()
	s.later(takenForDead, func() {
		if id := n.ID(); id != 0 {
			pick(s.Cluster, s.writers()...).Submit(&peerpb.Op{Remove: id}, func(_ model.Position, err error) { s.count("a reader's removal", err) })
		}
		s.undo(n.Resume)
	})
}
