package sim

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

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

func flipBit(s *scenario, n *Node) {
	if s.spares(n) {
		pick(s.Cluster, n.Crash, n.PowerOff)()
		n.FlipBit()
		s.undo(n.Start)
	}
}

func (s *scenario) backUp(n *Node) { n.disk.backups = append(n.disk.backups, n.Backup()) }

// mayRollBack allows one old disk whatever else is wrong, and several as far as a minority goes. A
// copy with another id, or with damage, is as good as a wiped disk. What a sole voter has saved is on
// one disk; rollBackMajority is for that.
func (s *scenario) mayRollBack(n *Node, backup Directory) bool {
	alone := !slices.ContainsFunc(s.Nodes, func(other *Node) bool { return other != n && other.disk.struck })
	now, former := s.history.voters, s.history.former.Voters()
	sole := slices.ContainsFunc([][]uint64{now.New, now.Old, former.New, former.Old}, func(half []uint64) bool {
		return slices.Equal(half, []uint64{n.storedID()})
	}) || len(now.New) == 0
	return s.spares(n) || alone && !sole && n.Role == model.Writer && !backup.damaged && backup.id() == n.storedID()
}

// blindfold may keep from a writer the bucket and the peers that could tell it what it has forgotten.
func (s *scenario) blindfold(n *Node) {
	if s.chance(0.5) {
		cutBucket(s, n)
	}
	if s.chance(0.5) {
		pick(s.Cluster, cutOneLink, split, isolate)(s, n)
	}
}

// rollBack favours recent copies, which are the hardest to tell from the real disk, and the first,
// which know of other voters.
func rollBack(s *scenario, n *Node) {
	backups := n.disk.backups
	if len(backups) == 0 {
		return
	}
	backups = pick(s.Cluster, backups, backups[:min(2, len(backups))], backups[max(0, len(backups)-3):], backups[max(0, len(backups)-3):])
	if backup := pick(s.Cluster, backups...); s.mayRollBack(n, backup) {
		pick(s.Cluster, n.Crash, n.PowerOff)()
		n.RollBack(backup)
		s.undo(n.Start)
		s.blindfold(n)
	}
}

// rollBackAfterOutage rolls a writer back over changes that no witness has seen, and takes the leader
// away. The bucket may be back by then.
func rollBackAfterOutage(s *scenario, n *Node) {
	s.note("fault", "bucket outage")
	outage := s.between(200*time.Millisecond, 3*time.Second)
	for _, n := range s.Nodes {
		n.BucketDown = true
	}
	s.later(s.around(outage), func() {
		for _, n := range s.Nodes {
			n.BucketDown = false
		}
	})
	s.restoreSoon(n, outage)
	s.later(outage, func() {
		if leader := s.Leader(); leader != nil {
			pick(s.Cluster, crash, powerOff, isolate)(s, leader)
		}
	})
}

// forgetAcknowledgements lets a bare majority, or one more, save some entries, and then takes away the leader and
// the others' memory of them, as far as a minority goes.
func forgetAcknowledgements(s *scenario, _ *Node) {
	leader := s.Leader()
	if leader == nil {
		return
	}
	followers := slices.DeleteFunc(s.writers(), func(n *Node) bool { return n == leader })
	s.dice.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	behind := max(0, len(followers)/2-s.dice.IntN(2))
	lagging, forgetful := followers[:behind], followers[behind:]
	s.sever("lagging minority", func(from, to *Node) bool { return from == leader && slices.Contains(lagging, to) })
	delay := s.between(50*time.Millisecond, time.Second)
	for _, n := range forgetful {
		s.restoreSoon(n, pick(s.Cluster, delay, s.around(delay)))
	}
	s.later(pick(s.Cluster, delay, s.around(delay)), func() { pick(s.Cluster, crash, powerOff, pause, isolate, cutOneLink)(s, leader) })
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
	s.later(delay, func() {
		if s.mayRollBack(n, backup) {
			n.RollBack(backup)
			s.After(s.between(time.Millisecond, 300*time.Millisecond), n.Start)
			s.blindfold(n)
		}
	})
}
