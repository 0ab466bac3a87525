package sim

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// These checks hold the writers' trust in their epoch to what really happened. They need no restore: one could have
// begun whenever the cluster stopped, and only a new segment in the archive would have made it fail.

// noteHalt sees a process end. Once no writer runs, nobody is left to vouch.
func (c *Cluster) noteHalt() {
	if !slices.ContainsFunc(c.Nodes, func(n *Node) bool { return n.Role == model.Writer && n.Up() }) {
		c.history.stopped = c.history.last()
	}
}

// stoppedAt returns the last entry after which every writer was down, or nothing was saved for as long as a restore
// watches. It is zero if that has never happened.
func (c *Cluster) stoppedAt() uint64 {
	if h := &c.history; h.last() > 0 && c.now-h.entries[h.last()-1].at >= timers.RestoreWatch {
		h.stopped = h.last()
	}
	return c.history.stopped
}

// checkEpoch returns what must be called if a request that is made now is confirmed.
func (c *Cluster) checkEpoch(n *Node) (confirmed func(what string)) {
	stopped, stopperMet, closed := c.stoppedAt(), n.writer != nil && n.writer.metStopper, c.history.closed()
	return func(what string) {
		h := &c.history
		switch {
		case h.forked() || stopped < c.View().Roster().ArchivedAfter():
		case closed && what == "read":
			c.violate(Restored, "%s confirmed a read after a restore with no watch had ended the epoch", n.Name)
		case stopperMet:
			c.violate(Restored, "%s confirmed a %s after it had met the stopper", n.Name, what)
		case stopped > 0 && max(h.archived.Last.Index, h.marked) <= stopped:
			c.violate(Restored, "%s confirmed a %s, though the cluster had stopped at entry %d and has archived none since", n.Name, what, stopped)
		case h.fenced:
			c.Reached["a quorum that ran on confirms a "+what]++
		}
	}
}

// ofRestoredEpoch reports whether an answer comes from the cluster that a restore began, whose indexes are far higher.
func (c *Cluster) ofRestoredEpoch(at model.Position) bool {
	return c.history.fenced && at.Index > c.history.last()
}

// restoredEpochRuns reports whether a node has joined the cluster that a restore began, of which there is no history.
func (c *Cluster) restoredEpochRuns(n *Node) bool {
	return c.history.fenced && n.replica.Roster().Epoch > c.View().Roster().Epoch
}
