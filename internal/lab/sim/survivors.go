package sim

import (
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/node"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/model"
)

var errRuns = errors.New("the writer runs")

// RestoreWithSurvivors is Restore by an operator who reaches the disk of each writer that is down, and names those that are empty as lost.
func (c *Cluster) RestoreWithSurvivors(patience time.Duration) *Restoration {
	var request restore.Request
	for _, n := range c.Nodes {
		if _, member := c.View().Roster().Named(n.Name); member && n.Role == model.Writer && !n.Up() && n.storedID() == 0 {
			request.Lost = append(request.Lost, n.Name)
		}
	}
	return c.beginRestore(patience, request, c.readDirectory)
}

// readDirectory takes a node's name for the path of its directory.
func (c *Cluster) readDirectory(name string) (*node.Remains, io.Closer, error) {
	n := c.at(name)
	if n.Up() {
		return nil, nil, errRuns
	}
	files := n.disk.files.Clone()
	files.ReleaseLocks()
	return node.ReadRemains(files, dataDir)
}

// survival is what the writers hold as a restore begins.
type survival struct {
	// held is, by name, the last saved entry that each sound disk has made durable.
	held map[string]uint64
	// owed is the last of those that a restore must have.
	owed uint64
	// confirmed is the last entry that a client has been told of, or zero if an old disk may have forgotten it.
	confirmed uint64
}

func (c *Cluster) survival() survival {
	h := &c.history
	s := survival{held: map[string]uint64{}, confirmed: h.confirmed}
	s.owed = h.last()
	if h.fenced { // An earlier attempt has ended the epoch. What was saved since is owed only if it was confirmed.
		s.owed = min(s.owed, max(h.savedAtFence, h.confirmed))
	}
	for _, n := range c.Nodes {
		if n.disk.rolledBack {
			s.confirmed = 0
		}
		id := n.storedID()
		for index := h.last(); index > h.archived.Last.Index && id != 0 && !n.disk.struck && s.held[n.Name] == 0; index-- {
			if slices.Contains(h.holders[h.entries[index-1].view.Position()], id) {
				s.held[n.Name] = index
			}
		}
	}
	return s
}

// checkSurvivors demands that a restore has all that the writers which it has heard were holding, and claims no more than it has.
func (c *Cluster) checkSurvivors(report *past.Report, before survival) {
	if c.history.forked() {
		return
	}
	for _, writer := range report.Writers {
		gave := writer.Account == past.Stopped || writer.Account == past.Answered
		if held := before.held[writer.Name]; gave && min(held, before.owed) > report.Source.Index && !c.isPassedOverAsHalted(report, writer.Name, held) {
			c.violate(Restored, "a restore ends at %d, and %s, which has %s, held entry %d", report.Source.Index, writer.Name, writer.Account, held)
		}
		if writer.Account == past.Answered {
			c.Reached["a survivor answers a restore"]++
		}
	}
	if report.EveryCommit && report.Source.Index < before.confirmed {
		c.violate(Restored, "a restore that ends at %d claims every commit, and entry %d was confirmed", report.Source.Index, before.confirmed)
	}
	if report.Recovered > 0 {
		c.Reached["a restore takes a survivor's log"]++
	}
}

// isPassedOverAsHalted reports whether a restore rightly says that it does without a writer's log, which ends at an index, for a halt.
func (c *Cluster) isPassedOverAsHalted(report *past.Report, name string, held uint64) bool {
	saysSo := func(caveat string) bool {
		return strings.Contains(caveat, name+" ") && strings.Contains(caveat, restore.ErrHaltedSnapshot.Error())
	}
	return !report.EveryCommit && c.history.entries[held-1].view.Jobs().Halt() != "" && slices.ContainsFunc(report.Caveats, saysSo)
}

// noteWatch sees a restore that is about to fence. It may have cut its watch short only if it has accounted for every writer.
func (c *Cluster) noteWatch(report *past.Report, watched time.Duration) {
	silent := func(w past.OldWriter) bool { return w.Account == past.Silent }
	if watched < c.history.patience && !report.Alive && !slices.ContainsFunc(report.Writers, silent) {
		c.note("operator", "a restore needs no watch")
		c.history.patience, c.history.closedAt = 0, report.Source.Index
	}
}

// closed reports whether a restore with no watch has fenced the epoch. No writer may then confirm what that lacks, with or without the bucket.
func (h *history) closed() bool { return h.fenced && h.closedAt != 0 }
