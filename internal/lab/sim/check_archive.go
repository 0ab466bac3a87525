package sim

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// Archived returns the end of the chain in the bucket.
func (c *Cluster) Archived() archive.Cursor { return c.history.archived }

// Chain returns the archive as it is in the bucket. Calls to it take no simulated time.
func (c *Cluster) Chain() archive.Chain {
	members := c.View().Roster()
	return archive.Chain{Runtime: machine.System(), Store: c.store, Cluster: members.Cluster, Epoch: members.Epoch}
}

// checkSegment sees each segment as the bucket takes it. It must continue the chain with what the history has.
func (c *Cluster) checkSegment(from *Node, key string) {
	h, chain := &c.history, c.Chain()
	number, ours := layout.SegmentNumber(chain.Cluster, chain.Epoch, key)
	if !ours { // It is of the restored epoch.
		return
	}
	if number <= h.archived.Number {
		c.note(from.Name, "a segment is created on a freed key")
		return
	}
	if h.archivedAt = c.now; h.fenced {
		c.violate(Restored, "%s wrote segment %d behind the stopper", from.Name, number)
	}
	s := must(chain.Read(context.Background(), number))
	if s.Resume == nil && len(s.Entries) == 0 {
		h.marked = h.last()
		c.note(from.Name, "an empty segment proves the epoch")
	}
	if s.After != h.archived {
		c.violate(Saved, "%s wrote a segment after %+v, and the archive ended at %+v", from.Name, s.After, h.archived)
	}
	if h.archived = s.Cursor; h.fork.Index != 0 {
		return
	}
	if s.Resume != nil {
		c.checkResume(from, s)
	}
	for _, e := range s.Entries {
		if e.Index > h.last() || !h.entries[e.Index-1].is(e) {
			c.violate(Saved, "%s archived an entry %d that was not saved so", from.Name, e.Index)
			return
		}
	}
	if s.Hash != 0 && s.Hash != h.entries[s.Cursor.Last.Index-1].view.Hash() {
		c.violate(Saved, "%s archived a wrong hash of the state at %d", from.Name, s.Cursor.Last.Index)
	}
	if !from.Status().Leading {
		c.Reached["a follower extends the archive"]++
	}
}

func (s *saved) is(e archive.Entry) bool {
	return s.view.Position().Term == e.Term && bytes.Equal(s.data, e.Data) && s.verdict == e.Verdict
}

func (c *Cluster) checkResume(from *Node, s *archive.Segment) {
	at := s.Resume.Position
	if s.Resume.Key == "" && c.View().Roster().Epoch > 1 && s.After.Number == 0 {
		return
	}
	if _, err := checkpoint.ReadManifest(context.Background(), c.store, s.Resume.Key); err != nil || c.history.entries[at.Index-1].view.Position() != at {
		c.violate(Saved, "%s resumed the archive from a checkpoint at %v that is not there: %v", from.Name, at, err)
	}
	if s.After.Number > 0 {
		c.note(from.Name, "the archive resumes from a checkpoint")
	}
}

// waits reports whether a change that was sent at some time may be confirmed only once it is archived.
func (c *Cluster) waits(change *Change, sent time.Duration) bool {
	switch {
	case change.Applied.Index <= c.View().Roster().ArchivedAfter():
		return false
	case !state.IsChange(change.Command) || c.Settings.ArchiveCommits:
		return true
	case change.Durability == model.DefaultDurability:
		return c.data.disowned < sent
	}
	return change.Durability == model.Archived
}

// archivePromise is the check under which the archive's rules fall. They still hold once a restore has ended the others.
func (c *Cluster) archivePromise() string {
	if c.history.fenced {
		return Restored
	}
	return Saved
}

// checkArchived sees each change as it is confirmed.
func (c *Cluster) checkArchived(change *Change, sent time.Duration) {
	h := &c.history
	h.confirmed = max(h.confirmed, change.Applied.Index)
	if h.closed() && change.Applied.Index > h.closedAt {
		c.violate(Restored, "change %s was confirmed at %d, after a restore with no watch had ended the epoch at %d", change.ID, change.Applied.Index, h.closedAt)
	}
	if !c.waits(change, sent) {
		return
	}
	c.history.waited = max(c.history.waited, change.Applied.Index)
	if end := c.history.archived.Last.Index; change.Applied.Index > end {
		c.violate(c.archivePromise(), "change %s was confirmed at %d, when the archive ended at %d", change.ID, change.Applied.Index, end)
	}
}

// checkReplayable demands that an object which is being deleted is not part of the state in which the archive ends.
func (c *Cluster) checkReplayable(from *Node, key string) {
	h := &c.history
	end := h.archived.Last.Index
	if end == 0 || end > h.last() || h.fork.Index != 0 || from.operates || c.restoredEpochRuns(from) {
		return
	}
	if strings.HasPrefix(key, layout.LogPrefix) {
		c.checkTrimmed(from, key)
	}
	if c.data.buriedAt[key] > end || slices.Contains(h.entries[end-1].view.Jobs().Checkpoint().GetKeys(), key) {
		c.violate(c.archivePromise(), "%s deleted %s, which a replay of the archive to its end at %d would need", from.Name, key, end)
	}
}

// checkTrimmed demands that a segment which is being deleted is not the last, and follows no checkpoint that is still there.
func (c *Cluster) checkTrimmed(from *Node, key string) {
	chain := c.Chain()
	number, ours := layout.SegmentNumber(chain.Cluster, chain.Epoch, key)
	s, err := chain.Read(context.Background(), number)
	if !ours || err != nil {
		return
	}
	c.Reached["a segment is trimmed"]++
	oldest, _ := checkpoint.OldestIndex(context.Background(), c.store, chain.Epoch)
	if number == c.history.archived.Number || s.Cursor.Last.Index > oldest {
		c.violate(Saved, "%s deleted segment %d, which ends at %d, and the oldest checkpoint is at %d", from.Name, number, s.Cursor.Last.Index, oldest)
	}
}
