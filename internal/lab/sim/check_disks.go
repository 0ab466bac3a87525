package sim

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/model"
)

// votes is every promise that an id has made, whatever has become of its disk since.
type votes struct {
	// writers holds every id that a writer has run under.
	writers []uint64
	leaders map[uint64]uint64
	// cast is whom an id has voted for in a term, and latest is that candidacy in its highest term.
	cast        map[ballot]uint64
	latest      map[uint64]ballot
	candidacies map[ballot]candidacy
	// forgotten is the newest saved entry that an id had made durable when its disk was rolled back.
	// It is kept until the id has recovered.
	forgotten map[uint64]model.Position
}

type ballot struct{ id, term uint64 }

type candidacy struct {
	by  *writer
	log model.Position
}

func newVotes() votes {
	return votes{
		leaders: map[uint64]uint64{}, cast: map[ballot]uint64{}, latest: map[uint64]ballot{},
		candidacies: map[ballot]candidacy{}, forgotten: map[uint64]model.Position{},
	}
}

// binds reports whether a vote for a candidacy has counted or still can. One whose process has died
// without winning is void.
func (v *votes) binds(b ballot) bool {
	stood, found := v.candidacies[b]
	return v.leaders[b.term] == b.id || found && !stood.by.over()
}

// notePromises sees a disk rolled back. Its writer may then cast its forgotten votes again, and what
// is checked is that this elects no second leader, and no log that lacks a saved entry.
func (c *Cluster) notePromises(id uint64) {
	maps.DeleteFunc(c.votes.cast, func(b ballot, _ uint64) bool { return b.id == id })
	delete(c.votes.latest, id)
	c.votes.forgotten[id] = model.Position{}
	for _, entry := range slices.Backward(c.history.entries) {
		if at := entry.view.Position(); slices.Contains(c.history.holders[at], id) {
			c.votes.forgotten[id] = at
			return
		}
	}
}

// checkOpened demands that a log which opens after a flipped bit has lost no more than its last write.
func (c *Cluster) checkOpened(w *writer) {
	d, last := &w.node.disk, must(w.core.Log().LastIndex())
	if owed := min(c.votes.forgotten[w.core.Self.ID].Index+1, d.lastWrite); d.damaged && last+1 < owed {
		c.violate(Disks, "%s opened a damaged log that ends at %d, and had synced entry %d before its last write", w.node.Name, last, owed-1)
	}
}

// checkMessage sees all that a writer sends.
func (c *Cluster) checkMessage(w *writer, message proto.Message) {
	switch m := message.(type) {
	case *raftpb.Message:
		c.noteCampaign(w, m)
		switch {
		case m.GetReject():
		case m.GetType() == raftpb.MsgApp:
			c.checkAppend(w, m)
			c.checkRepeats(w, m)
		case m.GetType() == raftpb.MsgVote:
			c.votes.candidacies[ballot{m.GetFrom(), m.GetTerm()}] = candidacy{w, model.Position{Index: m.GetIndex(), Term: m.GetLogTerm()}}
			c.checkFloor(w, ballot{m.GetFrom(), m.GetTerm()})
		case m.GetType() == raftpb.MsgVoteResp:
			c.checkVote(m.GetFrom(), m.GetTerm(), m.GetTo())
			c.checkFloor(w, ballot{m.GetTo(), m.GetTerm()})
		case m.GetType() == raftpb.MsgAppResp:
			w.grounds.acknowledged = max(w.grounds.acknowledged, m.GetIndex())
			if voted := c.votes.latest[m.GetFrom()]; m.GetTerm() < voted.term && c.votes.binds(voted) {
				c.violate(Disks, "%s acknowledged an entry in term %d after it had voted in term %d", w.node.Name, m.GetTerm(), voted.term)
			}
		}
	case *peerpb.Pulse:
		if w.node.disk.lacking {
			c.checkRestartTerm(w)
			c.noteRecovery(w, m)
		}
	}
}

func (c *Cluster) checkVote(voter, term, candidate uint64) {
	v := &c.votes
	if earlier := v.cast[ballot{voter, term}]; earlier != 0 && earlier != candidate && v.binds(ballot{earlier, term}) {
		c.violate(Disks, "%x voted for both %x and %x in term %d", voter, earlier, candidate, term)
	}
	v.cast[ballot{voter, term}] = candidate
	if voter != candidate && term > v.latest[voter].term {
		v.latest[voter] = ballot{candidate, term}
	}
}

// checkFloor demands that a rolled-back writer votes for no log that lacks a saved entry which it has
// forgotten. If another disk has forgotten it too, that holds only as far as the writer has been shown.
func (c *Cluster) checkFloor(w *writer, b ballot) {
	stood, found := c.votes.candidacies[b]
	owed := c.votes.forgotten[w.core.Self.ID]
	if found && behind(stood.log, owed) && (c.oldHolders(owed) < 2 || behind(stood.log, w.shownAtVote[b])) {
		c.violate(Disks, "%s had acknowledged entry %v before its rollback, and voted in term %d for a log that ends at %v", w.node.Name, owed, b.term, stood.log)
	}
}

// noteReceipt follows what a writer is shown, in the order in which its loop takes it.
func (w *writer) noteReceipt(message proto.Message) {
	switch m := message.(type) {
	case *peerpb.Pulse:
		if m.GetYourBoot() == w.core.Boot && !m.GetVotersPending() {
			w.shown = newest(w.shown, model.Position{Index: m.GetApplied(), Term: m.GetAppliedTerm()})
		}
	case *raftpb.Message:
		w.grounds.received(m)
		b := ballot{m.GetFrom(), m.GetTerm()}
		if _, asked := w.shownAtVote[b]; m.GetType() == raftpb.MsgVote && !asked {
			w.shownAtVote[b] = w.shown
		}
	}
}

// noteRecovery counts on a disk again once its node is ready, as an operator would.
func (c *Cluster) noteRecovery(w *writer, pulse *peerpb.Pulse) {
	n, id := w.node, w.core.Self.ID
	if n.removing || !pulse.GetTrusted() || time.Duration(pulse.GetStaleness()) == model.UnknownStaleness ||
		!slices.Contains(c.history.voters.New, id) || w.core.Status().Waiting != "" {
		return
	}
	if owed := c.votes.forgotten[id]; pulse.GetApplied() < owed.Index {
		c.violate(Disks, "%s is ready at index %d, and had acknowledged %d before its rollback", n.Name, pulse.GetApplied(), owed.Index)
	}
	if n.disk.rolledBack {
		c.note(n.Name, "a rolled-back disk catches up under its old id")
	}
	delete(c.votes.forgotten, id)
	n.disk.condition = condition{}
}
