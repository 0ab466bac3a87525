package sim

import (
	"path"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/storage/log"
	"github.com/tidewell-grid/keelson/model"
)

// These checks ask what a writer would find if the power failed now, so that no run has to meet
// that moment too.

// diskAuditAfter is when a process has had time to append to the log that it found.
const diskAuditAfter = 400 * time.Millisecond

// checkDisk demands that what a writer's log on disk calls committed has been saved.
func (c *Cluster) checkDisk(w *writer) {
	if w.over() || w.node.disk.struck {
		return
	}
	_, found, err := log.Dir{FS: w.node.disk.files.Clone(), Path: path.Join(dataDir, "log")}.Open()
	if err != nil {
		c.violate(Disks, "the log of %s would not open again: %v", w.node.Name, err)
	}
	for _, e := range found.Entries {
		at := model.Position{Index: e.GetIndex(), Term: e.GetTerm()}
		if at.Index <= min(found.HardState.GetCommit(), c.history.last()) && c.history.entries[at.Index-1].view.Position() != at {
			c.violate(Disks, "the log on the disk of %s calls entry %v committed, which was never saved", w.node.Name, at)
		}
	}
}

// checkAppend demands that a command behind a change of voters comes with word that the change has
// committed. Otherwise the longest log could wait for ever for voters that are gone.
func (c *Cluster) checkAppend(w *writer, m *raftpb.Message) {
	for _, e := range m.GetEntries() {
		switch change := w.change; {
		case e.GetType() != raftpb.EntryNormal:
			w.change = newest(change, model.Position{Index: e.GetIndex(), Term: m.GetTerm()})
		case len(e.GetData()) > 0 && change.Term == m.GetTerm() && e.GetIndex() > change.Index && m.GetCommit() < change.Index:
			c.violate(Lead, "%s sends entry %d with commit %d, behind the change of voters at %d", w.node.Name, e.GetIndex(), m.GetCommit(), change.Index)
		}
	}
}

// checkRemoved sees a removal answered. It would be forgotten unless a saved command carries its commit.
func (c *Cluster) checkRemoved(id uint64) {
	removal := slices.IndexFunc(c.history.entries, func(e *saved) bool {
		_, gone := e.view.Roster().Retirement(id)
		return gone
	})
	if removal < 0 || !slices.ContainsFunc(c.history.entries[removal+1:], func(e *saved) bool { return len(e.data) > 0 }) {
		c.violate(Lead, "the removal of %x was answered before it would outlast a power cut", id)
	}
}
