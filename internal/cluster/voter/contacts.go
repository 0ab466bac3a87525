package voter

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// liveWindow is how recently a peer must have spoken to count as present.
	liveWindow = 500 * time.Millisecond
	// forgetAfter is when a silent stranger is forgotten.
	forgetAfter = time.Minute
)

// contact is what this node knows of another writer, member or not.
type contact struct {
	roster.Member
	// boot is the one process of this id whose messages are taken.
	boot      uint64
	connected bool
	heard     time.Duration
	// met is when that process was first heard.
	met time.Duration
	// loadingUntil is in the future while this node, as its leader, tells it to fetch a snapshot.
	loadingUntil time.Duration
	// rival is the last other process to claim its id, and rivalSince is when that began.
	rival      uint64
	rivalSince time.Duration
	// givenUp is set from when this node gave up on it as a leader until it is heard again.
	givenUp bool
	// pulse is the newest from that process, and pulsed is when it came.
	pulse  *peerpb.Pulse
	pulsed time.Duration
	// abandoned is the last term that it has stopped leading.
	abandoned uint64
	// answers wait to be sent to it.
	answers []*peerpb.Answer
}

type contacts struct {
	// all is in a fixed order, which keeps the Core deterministic.
	all       []*contact
	byID      map[uint64]*contact
	nextPulse time.Duration
}

func (cs *contacts) pulseSoon() { cs.nextPulse = 0 }

// Introduce tells the Core of a peer that it may not have heard from.
func (c *Core) Introduce(m roster.Member) {
	if m.ID == c.Self.ID {
		return
	}
	p := c.contacts.byID[m.ID]
	if p == nil {
		p = &contact{heard: c.awake}
		c.contacts.all, c.contacts.byID[m.ID] = append(c.contacts.all, p), p
	}
	if p.boot == 0 {
		p.Member = m
	}
}

// honour returns the sender's contact, or nil if its messages must be dropped: it is not a writer,
// it claims another member's id, or it is a second process with an id whose first is still alive.
func (c *Core) honour(from Sender) *contact {
	if m, ok := c.roster.Member(from.ID); from.Role != model.Writer || from.ID == c.Self.ID || ok && m.Role != model.Writer {
		return nil
	}
	c.Introduce(from.Member)
	p := c.contacts.byID[from.ID]
	if p.boot != from.Boot {
		if c.present(p) {
			c.objectToRival(p, from)
			return nil
		}
		*p = contact{Member: from.Member, boot: from.Boot, met: c.awake}
		c.contacts.pulseSoon()
	}
	if p.givenUp {
		c.noteSilence(c.awake - p.heard)
	}
	p.connected, p.heard, p.givenUp = true, c.awake, false
	return p
}

// Disconnected reports that a peer closed its connection, as it does when its process ends.
func (c *Core) Disconnected(from Sender) {
	if p := c.contacts.byID[from.ID]; p != nil && p.boot == from.Boot {
		p.connected = false
		if c.raft.BasicStatus().Lead == p.ID {
			c.forgetLeader(reasonCrash)
		}
	}
}

func (c *Core) present(p *contact) bool { return p.connected && c.awake-p.heard < liveWindow }

// live reports whether the node with this id is present and takes part in Raft.
func (c *Core) live(id uint64) bool {
	if id == c.Self.ID {
		return c.clearing.cleared && !c.stalled()
	}
	p := c.contacts.byID[id]
	return p != nil && c.present(p) && p.pulse.GetTrusted() && !p.pulse.GetStalled()
}

func (c *Core) forgetStrangers() {
	c.contacts.all = slices.DeleteFunc(c.contacts.all, func(p *contact) bool {
		_, member := c.roster.Member(p.ID)
		forget := !member && c.awake-p.heard > forgetAfter
		if forget {
			delete(c.contacts.byID, p.ID)
		}
		return forget
	})
}
