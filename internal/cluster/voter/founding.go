package voter

import (
	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// An undo, and a restore to an earlier index, begin at a checkpoint from before the change that they leave out. So no
// client's change enters the log until the epoch has one. Nothing is archived, and so nothing confirmed, any sooner.

const noCheckpoint = "the cluster has yet to write its first checkpoint to the bucket"

// awaitsFirstCheckpoint passes over one that has no term, since no archive follows that.
func (c *Core) awaitsFirstCheckpoint() bool {
	return c.archives() && c.Replica.View().Jobs().Checkpoint().GetTerm() == 0
}

// holdUnfounded returns what tells the requests that must wait for the first checkpoint. It refuses those that have waited for long.
func (c *Core) holdUnfounded() (held func(*requests.Request) bool) {
	if !c.awaitsFirstCheckpoint() {
		return func(*requests.Request) bool { return false }
	}
	held = func(r *requests.Request) bool { return !r.OwnWork() && isClients(r.Op.GetCommand()) }
	c.requests.Serve(func(r *requests.Request) bool {
		late := held(r) && c.awake-r.Since >= timers.NoLeader
		if late {
			r.Fail(model.Refuse(model.NoMajority, noCheckpoint))
		}
		return late
	})
	return held
}

// founding is what the founder has added to the first state of an epoch. No entry holds that.
type founding struct {
	index   uint64
	members roster.Roster
}

// foundedAt returns the members of the epoch's first state, if that is at an index and this writer knows them.
func (c *Core) foundedAt(index uint64) *roster.Roster {
	first := c.archive.founding
	if first == nil || first.index != index || c.roster.Level < level.Seven {
		return nil
	}
	return &first.members
}
