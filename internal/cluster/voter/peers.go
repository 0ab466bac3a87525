package voter

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// forgetAfter is when a silent stranger is forgotten.
const forgetAfter = time.Minute

// peer is what this node knows of another writer, member or not.
type peer struct {
	roster.Member
	now *time.Duration
	// boot is the one process of this id whose messages are taken, and met is when it was first heard.
	boot       uint64
	met, heard time.Duration
	connected  bool
	// beat is when it was last sent a heartbeat, and answered is when it last answered one.
	beat, answered time.Duration
	// givenUp is set from when this node gave up on it as a leader until it is heard again.
	givenUp   bool
	givenUpIn uint64
	// silence is how long it had then been silent, and woke is when that ended.
	silence, woke time.Duration
	// pulse is the newest from that process.
	pulse *peerpb.Pulse
	// abandoned is the last term that it has stopped leading.
	abandoned uint64
	// sure is set if it had no trust.Doubt when this node last stood.
	sure bool

	// pulsed is when that pulse arrived, and away is the round trip that it showed.
	pulsed, away time.Duration
	// voted is when its last vote for this node arrived, or zero.
	voted time.Duration
	// linked is when it last heard every voter that this node does.
	linked time.Duration
	// arrivingUntil is in the future while the bytes of a long message from it arrive.
	arrivingUntil time.Duration
	// loadingUntil is in the future while this node, as its leader, tells it to fetch a snapshot.
	loadingUntil time.Duration
	// fromSnapshot is set from then until it has caught up, or has had the time to.
	fromSnapshot bool
	appends      sentAppends

	// padding is the time in the last padding from it.
	padding int64

	// rival is the last other process to use its id, and rivalSince is when that began.
	rival      uint64
	rivalSince time.Duration
	// answers wait to be sent to it.
	answers []*peerpb.Answer
	// told is when it was last sent some. None of those since untoldSince, unless that is zero, is known to have arrived.
	told, untoldSince time.Duration
}

func (p *peer) present() bool {
	return p != nil && p.connected && !p.givenUp && *p.now-p.heard < timers.Presence
}

// live reports whether it is present and could acknowledge an entry. A restarted peer can do that
// as soon as it follows a leader, though it may not yet vote for every log.
func (p *peer) live() bool {
	return p.present() && (p.pulse.GetTrusted() || p.pulse.GetLeader() != 0) && !p.stalled()
}

// stalled reports whether its disk is dead. A vote is sent once it is synced, and so outdates the pulse before it.
// The winner would otherwise open its term with no majority, and its first changes would wait for a second sync.
func (p *peer) stalled() bool { return p.pulse.GetStalled() && (p.voted == 0 || p.voted < p.pulsed) }

func (p *peer) arriving() bool { return *p.now < p.arrivingUntil }

// answer returns its pulse if that was made after the given process started.
func (p *peer) answer(to uint64) *peerpb.Pulse {
	if p.pulse.GetYourBoot() != to {
		return nil
	}
	return p.pulse
}

type peers struct {
	now *time.Duration
	// all is in a fixed order, which keeps the Core deterministic.
	all       []*peer
	byID      map[uint64]*peer
	nextPulse time.Duration
	// patience is what the last pulse asked of them.
	patience time.Duration
	// faults is what the pulses tell them to be wrong with this writer.
	faults roster.Faults
	// These bound the latest unbroken run of pulses in which peers would not have this process.
	firstObjection, lastObjection time.Duration
}

func newPeers(now *time.Duration) peers { return peers{now: now, byID: map[uint64]*peer{}} }

// crossing reports whether a long message is on its way to or from this node.
func (ps *peers) crossing() bool {
	return slices.ContainsFunc(ps.all, func(p *peer) bool { return p.arriving() || p.present() && p.pulse.GetReceiving() })
}

func (ps *peers) pulseSoon() { ps.nextPulse = 0 }

func (ps *peers) forgetStrangers(members roster.Roster) {
	ps.all = slices.DeleteFunc(ps.all, func(p *peer) bool {
		_, member := members.Member(p.ID)
		forget := !member && *ps.now-p.heard > forgetAfter
		if forget {
			delete(ps.byID, p.ID)
		}
		return forget
	})
}

// heed returns the reason to stop that an objection gives, if any.
func (ps *peers) heed(from *peer, objection peerpb.Objection, name string) error {
	if ps.lastObjection == 0 || *ps.now-ps.lastObjection > 2*timers.Presence {
		ps.firstObjection = *ps.now
	}
	ps.lastObjection = *ps.now
	switch persistent := *ps.now-ps.firstObjection > timers.Objection; {
	case objection == peerpb.Objection_OBJECTION_OUTLIVED:
		return errGoneOn(from)
	case objection == peerpb.Objection_OBJECTION_REPLACED:
		return fmt.Errorf("%w: another directory has replaced it", ErrStartOver)
	case objection == peerpb.Objection_OBJECTION_REMOVED:
		return errors.New("an operator removed this writer; to join again, start it with an empty directory")
	case objection == peerpb.Objection_OBJECTION_DUPLICATE && persistent:
		return fmt.Errorf("%s hears another process running on a copy of this directory", from.Name)
	case objection == peerpb.Objection_OBJECTION_NAME_TAKEN && persistent:
		return fmt.Errorf("the name %s belongs to another member", name)
	}
	return nil
}

// Introduce tells the Core of a peer, and of its address unless the peer itself is being heard.
func (c *Core) Introduce(m roster.Member) {
	if m.ID == c.Self.ID {
		return
	}
	p := c.peers.byID[m.ID]
	if p == nil {
		p = &peer{now: &c.awake, heard: c.awake}
		c.peers.all, c.peers.byID[m.ID] = append(c.peers.all, p), p
	}
	if !p.present() {
		p.Member = m
	}
}

// admit returns the sender's peer, or nil if its messages must be dropped: it is not a writer, it
// uses another member's id, or it is a second process with an id whose first is still alive.
func (c *Core) admit(from Sender) *peer {
	if m, ok := c.roster.Member(from.ID); from.Role != model.Writer || from.ID == c.Self.ID || ok && m.Role != model.Writer {
		return nil
	}
	c.Introduce(from.Member)
	p := c.peers.byID[from.ID]
	switch {
	case p.boot == from.Boot:
	case p.present():
		if p.rival != from.Boot {
			p.rival, p.rivalSince = from.Boot, c.awake
		}
		if c.aliveSince(p, p.rivalSince) {
			c.World.Send(from.Member, &peerpb.Pulse{YourBoot: from.Boot, Objection: peerpb.Objection_OBJECTION_DUPLICATE})
		}
		return nil
	default:
		*p = peer{Member: from.Member, now: &c.awake, boot: from.Boot, met: c.awake, linked: c.awake}
		c.peers.pulseSoon()
	}
	if p.givenUp {
		p.silence, p.woke = c.awake-p.heard, c.awake
	}
	if p.silence != 0 && p.givenUpIn < c.term() && c.awake < p.woke+timers.Presence { // It may have woken during the vote.
		c.Lead.Deposed(c.awake, p.silence)
		p.silence = 0
	}
	p.Address, p.connected, p.heard, p.givenUp = from.Address, true, c.awake, false
	return p
}

// aliveSince reports whether a peer has answered a pulse sent after the given time. To be heard is no
// proof of life: a slow link delivers a dead process's words for long.
func (c *Core) aliveSince(p *peer, since time.Duration) bool {
	return time.Duration(p.answer(c.Boot).GetEcho()) > since
}

// isHeardByLeader reports whether another writer leads, and has lately taken this process for its id.
func (c *Core) isHeardByLeader() bool {
	leader := c.leader()
	return leader.present() && leader.answer(c.Boot) != nil && c.awake-leader.pulsed < timers.Presence
}

// objectionTo says why a peer may not be in the cluster. A name is taken only by a writer that has
// lived since the peer appeared, since the peer may be that writer's successor.
func (c *Core) objectionTo(p *peer) peerpb.Objection {
	outlives := func(other *peer) bool { return other != p && other.Name == p.Name && c.aliveSince(other, p.met) }
	_, named := c.roster.Named(p.Name) // The removal of a successor holds for those that it replaced.
	switch retired, gone := c.roster.Retirement(p.ID); {
	case c.outlived(p):
		return peerpb.Objection_OBJECTION_OUTLIVED
	case gone && retired.Replaced && named:
		return peerpb.Objection_OBJECTION_REPLACED
	case (gone || c.removedBefore(p)) && c.changes.lasts(c.roster.Reconfigured):
		return peerpb.Objection_OBJECTION_REMOVED
	case c.leading != nil && c.nameTaken(p) && (p.Name == c.Self.Name || slices.ContainsFunc(c.peers.all, outlives)):
		return peerpb.Objection_OBJECTION_NAME_TAKEN
	}
	return peerpb.Objection_OBJECTION_NONE
}

// removedBefore reports whether a stranger is a removed writer whose directory has started over.
func (c *Core) removedBefore(p *peer) bool {
	return c.roster.Removed(p.Name, p.ID, p.pulse.GetFormerIds())
}

// Receiving reports that part of a long message from a peer has arrived.
func (c *Core) Receiving(from Sender) {
	if p := c.peers.byID[from.ID]; p != nil && p.boot == from.Boot {
		p.arrivingUntil = c.awake + timers.Presence
	}
}

// Disconnected reports that a peer closed its connection, as it does when its process ends.
func (c *Core) Disconnected(from Sender) {
	if p := c.peers.byID[from.ID]; p != nil && p.boot == from.Boot {
		p.connected = false
		if c.raft.BasicStatus().Lead == p.ID {
			c.forgetLeader(lead.ReasonCrash)
		}
	}
}

// live reports whether the writer with this id, which may be this one, could acknowledge an entry.
func (c *Core) live(id uint64) bool {
	if id == c.Self.ID {
		return c.restart.Cleared() && !c.diskDead()
	}
	return c.peers.byID[id].live()
}

// staying reports whether that writer is live, and has not been told to stop.
func (c *Core) staying(id uint64) bool {
	if id == c.Self.ID {
		return c.live(id) && !c.leaving
	}
	return c.live(id) && !c.peers.byID[id].pulse.GetLeaving()
}

// unheard returns the other voters that are not live.
func (c *Core) unheard() (ids []uint64) {
	for _, p := range c.peers.all {
		if c.quorums.Has(p.ID) && !p.live() {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// Attend takes the report of a learner that this node feeds.
func (c *Core) Attend(m roster.Member, source string, ask *peerpb.Ask) {
	c.fleet.Attend(c.roster, m, source, ask)
}

// reportFleet tells the other writers of the learners that this one feeds.
func (c *Core) reportFleet() {
	if attendance := c.fleet.Attendance(c.roster); attendance != nil {
		for _, p := range c.peers.all {
			if p.present() {
				c.World.Send(p.Member, attendance)
			}
		}
	}
}
