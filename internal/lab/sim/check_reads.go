package sim

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// auditInterval is how often each writer's label is checked. A learner's is at each tick.
	auditInterval = 50 * time.Millisecond
	// hashChance is how often such a check also compares the whole state.
	hashChance = 0.02
)

// ReadIndex starts a linearizable read, which must see all that is saved by now.
func (n *Node) ReadIndex(done requests.Done) {
	c, floor, confirmed := n.c, n.c.history.last(), n.c.checkEpoch(n)
	n.Submit(&peerpb.Op{Read: true}, func(at model.Position, err error) {
		if err == nil && !c.ofRestoredEpoch(at) {
			confirmed("read")
		}
		if err == nil && at.Index < floor {
			c.violate(Reads, "%s confirmed a read at index %d, which began when %d was saved", n.Name, at.Index, floor)
		}
		done(at, err)
	})
}

// checkLabel holds what the node would answer now against what its label claims.
func (c *Cluster) checkLabel(n *Node) {
	view, label := n.Read()
	if view == nil || c.history.forked() {
		return
	}
	if label.Index > c.history.last() || c.history.entries[label.Index-1].view.Position() != label.Position {
		c.violate(Reads, "%s answers as of %v, which was never saved", n.Name, label.Position)
		return
	}
	if label.Index < c.history.last() {
		if missed := c.now - c.history.entries[label.Index].at; missed > label.Staleness {
			c.violate(Reads, "%s claims to be at most %v stale, and lacks entry %d, saved %v ago", n.Name, label.Staleness, label.Index+1, missed)
		}
	}
	if c.chance(hashChance) {
		c.checkState(n, view)
	}
}

func (c *Cluster) checkState(n *Node, view *state.View) {
	index := view.Position().Index
	truth := c.history.entries[index-1]
	if truth.hash == 0 {
		truth.hash = truth.view.Hash()
	}
	if hash := view.Hash(); hash != truth.hash {
		c.violate(Reads, "%s has hash %x at index %d, where the history has %x", n.Name, hash, index, truth.hash)
	}
	if n.writer != nil && view.VerdictHash() != truth.view.VerdictHash() {
		c.violate(Reads, "%s remembers other ids at index %d than the history does", n.Name, index)
	}
}
