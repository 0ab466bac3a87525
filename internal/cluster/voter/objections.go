package voter

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
)

// A peer that lags may object to a process that has rightly taken over, but not for this long.
const objectionPatience = 3 * time.Second

// objections is the latest unbroken run of pulses in which peers would not have this process.
type objections struct{ first, last time.Duration }

func (c *Core) objectionTo(p *contact) peerpb.Objection {
	if retired, ok := c.roster.Retirement(p.ID); ok {
		if retired.Replaced {
			return peerpb.Objection_OBJECTION_REPLACED
		}
		return peerpb.Objection_OBJECTION_REMOVED
	}
	if c.tenure != nil && c.nameTaken(p) && c.namesakeOutlives(p) {
		return peerpb.Objection_OBJECTION_NAME_TAKEN
	}
	return peerpb.Objection_OBJECTION_NONE
}

// aliveSince reports whether a peer has answered a pulse sent after the given time. To be heard is no
// proof of life: a slow link delivers a dead process's words for long.
func (c *Core) aliveSince(id uint64, since time.Duration) bool {
	return time.Duration(c.answerFrom(id).GetEcho()) > since
}

// namesakeOutlives reports whether another writer of the peer's name has lived since the peer appeared.
func (c *Core) namesakeOutlives(p *contact) bool {
	return p.Name == c.Self.Name || slices.ContainsFunc(c.contacts.all, func(other *contact) bool {
		return other != p && other.Name == p.Name && c.aliveSince(other.ID, p.met)
	})
}

// objectToRival tells a second process so, once the first has lived since the second appeared.
func (c *Core) objectToRival(p *contact, rival Sender) {
	if p.rival != rival.Boot {
		p.rival, p.rivalSince = rival.Boot, c.awake
	}
	if c.aliveSince(p.ID, p.rivalSince) {
		c.World.Send(rival.Member, &peerpb.Pulse{YourBoot: rival.Boot, Objection: peerpb.Objection_OBJECTION_DUPLICATE})
	}
}

func (c *Core) heedObjection(from *contact, objection peerpb.Objection) {
	run := &c.objections
	if run.last == 0 || c.awake-run.last > 2*liveWindow {
		run.first = c.awake
	}
	run.last = c.awake
	switch persistent := c.awake-run.first > objectionPatience; {
	case objection == peerpb.Objection_OBJECTION_REPLACED:
		c.stop(fmt.Errorf("%w: another directory has replaced it", ErrStartOver))
	case objection == peerpb.Objection_OBJECTION_REMOVED:
		c.stop(errors.New("an operator removed this writer; to join again, start it with an empty directory"))
	case objection == peerpb.Objection_OBJECTION_DUPLICATE && persistent:
		c.stop(fmt.Errorf("%s hears another process running on a copy of this directory", from.Name))
	case objection == peerpb.Objection_OBJECTION_NAME_TAKEN && persistent:
		c.stop(fmt.Errorf("the name %s belongs to another member", c.Self.Name))
	}
}
