package sim

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/model"
)

// fault strikes a node, or near it. What it arranges with undo happens once it has lasted a while.
type fault func(s *scenario, n *Node)

var faults = []fault{
	crash, powerOff, terminate, blackOut,
	pause, stutter, overload, ambush,
	isolate, cutOneWay, cutOneLink, split, loseLargeMessages, resetConnections,
	slowDisk, stallDisk, wipe, rollBack, forgetAcknowledgements, forgetVote,
	troubleBucket, cutBucket, slowBucket,
	skewClock, leap,
	transfer, removeWriter, addWriter, churn,
}

// exileFaults are those that a minority may keep once the others have stopped.
var exileFaults = []fault{crash, powerOff, pause, isolate, cutOneWay, loseLargeMessages, stallDisk}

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

// strikeAtTurningPoints aims faults at the moments that random times would seldom hit: a vote, a
// handover, a snapshot, a change of membership.
func (s *scenario) strikeAtTurningPoints(from, to *Node, message proto.Message) (drop bool) {
	m, _ := message.(*raftpb.Message)
	reconfigures := slices.ContainsFunc(m.GetEntries(), func(e *raftpb.Entry) bool { return e.GetType() != raftpb.EntryNormal })
	turning := reconfigures || slices.Contains([]raftpb.MessageType{raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow}, m.GetType())
	if turning && s.chance(s.aim) {
		s.backUp(to)
		s.After(s.between(s.Latency/4, 8*s.Latency), func() {
			if !s.calm {
				s.Reached["a fault at a turning point"]++
				pick(s.Cluster, s.faults...)(s, pick(s.Cluster, from, to))
			}
		})
	}
	return false
}

func (s *scenario) undo(end func()) {
	s.After(s.between(20*time.Millisecond, s.longestFault), func() {
		if !s.calm {
			end()
		}
	})
}

func (s *scenario) writers() []*Node {
	return s.Select(func(n *Node) bool { return n.Role == model.Writer })
}

// oneOrAll returns n, or now and then every node.
func (s *scenario) oneOrAll(n *Node) []*Node {
	if s.chance(0.25) {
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

func pause(s *scenario, n *Node) {
	n.Pause()
	s.undo(n.Resume)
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

// sever cuts the links that match, and each loses or holds what is sent meanwhile.
func (s *scenario) sever(what string, match func(from, to *Node) bool) {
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
	s.undo(func() {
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
	n.narrow = true
	s.undo(func() { n.narrow = false })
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

func slowDisk(s *scenario, n *Node) {
	s.note(n.Name, "slow disk")
	n.Sync = s.between(10*time.Millisecond, 400*time.Millisecond)
	s.undo(func() { n.Sync = s.sync })
}

func stallDisk(s *scenario, n *Node) {
	n.StallDisk(true)
	s.undo(func() { n.StallDisk(false) })
}

// spares reports whether the sound disks of the other writers are a majority. Nothing is promised
// to a cluster that loses more.
func (s *scenario) spares(lost ...*Node) bool {
	writers := s.writers()
	sound := s.Select(func(n *Node) bool { return n.Role == model.Writer && !n.disk.lacking && !slices.Contains(lost, n) })
	return lost[0].Role == model.Writer && 2*len(sound) > len(writers)
}

func wipe(s *scenario, n *Node) {
	if s.spares(n) {
		pick(s.Cluster, n.Crash, n.PowerOff)()
		n.Wipe()
		s.undo(n.Start)
	}
}

func (s *scenario) backUp(n *Node) { n.disk.backups = append(n.disk.backups, n.Backup()) }

// rollBack favours recent copies, which are the hardest to tell from the real disk.
func rollBack(s *scenario, n *Node) {
	if backups := n.disk.backups; len(backups) > 0 && s.spares(n) {
		if s.chance(0.7) {
			backups = backups[max(0, len(backups)-3):]
		}
		pick(s.Cluster, n.Crash, n.PowerOff)()
		n.RollBack(pick(s.Cluster, backups...))
		s.undo(n.Start)
	}
}

// forgetAcknowledgements lets a bare majority save some entries, and then takes away the leader and
// the others' memory of them, as far as a minority goes.
func forgetAcknowledgements(s *scenario, _ *Node) {
	leader := s.Leader()
	if leader == nil {
		return
	}
	followers := slices.DeleteFunc(s.writers(), func(n *Node) bool { return n == leader })
	s.dice.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	lagging, forgetful := followers[:len(followers)/2], followers[len(followers)/2:]
	s.sever("lagging minority", func(from, to *Node) bool { return from == leader && slices.Contains(lagging, to) })
	for _, n := range forgetful {
		s.restoreSoon(n, s.between(50*time.Millisecond, time.Second))
	}
	s.After(s.between(50*time.Millisecond, time.Second), func() {
		if !s.calm {
			pick(s.Cluster, crash, powerOff, pause, isolate, cutOneLink)(s, leader)
		}
	})
}

// forgetVote starts an election that its leader does not see, and rolls a voter back to before it.
func forgetVote(s *scenario, n *Node) {
	if leader := s.Leader(); leader != nil {
		s.Reset(leader, n)
		sides := s.dice.Uint64() | s.dice.Uint64()
		s.sever("hidden election", func(from, to *Node) bool {
			return from == leader && sides>>to.index&1 == 1 || to == leader && sides>>from.index&1 == 1
		})
		s.restoreSoon(n, s.between(100*time.Millisecond, 300*time.Millisecond))
	}
}

// restoreSoon rolls a writer back to this moment after a delay, too quickly for its witness to help.
func (s *scenario) restoreSoon(n *Node, delay time.Duration) {
	backup := n.Backup()
	s.After(delay, func() {
		if !s.calm && s.spares(n) {
			cutBucket(s, n)
			n.RollBack(backup)
			s.After(s.between(time.Millisecond, 300*time.Millisecond), n.Start)
			if s.chance(0.5) {
				pick(s.Cluster, cutOneLink, split)(s, n)
			}
		}
	})
}

func troubleBucket(s *scenario, n *Node) {
	for _, n := range s.oneOrAll(n) {
		n.BucketTrouble = pick(s.Cluster, 0.1, 0.3, 1)
		s.undo(func() { n.BucketTrouble = s.bucketTrouble })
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

// skewClock always picks the same writer, so that a majority of the clocks is right.
func skewClock(s *scenario, _ *Node) {
	if s.Writers < 3 {
		return
	}
	n := s.Nodes[s.Seed%uint64(s.Writers)]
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

func transfer(s *scenario, _ *Node) {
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
			s.anyNode().Submit(&peerpb.Op{Remove: id}, func(_ model.Position, err error) { s.count("removal", err) })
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
