package sim

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/model"
)

// These checks hold each election and each restart to its evidence. Two leaders in one term, or a
// stale read, would also show the lack of it, but only if an old disk and a partition met that moment.

// elections is what the checks know of how terms were won.
type elections struct {
	// processes holds every run of a writer by its boot.
	processes map[uint64]*writer
	// ledger is the last term that the ledger was in, and owners has the first process to write it in each.
	ledger uint64
	owners map[uint64]uint64
	// highest is the highest term that has had a leader.
	highest uint64
}

// campaign is a writer's part in them.
type campaign struct {
	// asked is the newest log for which it has asked for a vote or a pre-vote.
	asked model.Position
	// granted holds the votes that were cast since it asked for them, by term.
	granted map[uint64][]uint64
	won     []uint64
	// owed is the term that it must be in once it is cleared, and cleared is set from then on.
	owed    uint64
	cleared bool
}

func newElections() elections {
	return elections{processes: map[uint64]*writer{}, owners: map[uint64]uint64{}}
}

func (c *Cluster) noteStart(w *writer) {
	c.elections.processes[w.core.Boot], w.granted = w, map[uint64][]uint64{}
	if _, old := c.votes.forgotten[w.core.Self.ID]; old && len(c.votes.forgotten) == 1 {
		w.owed = c.elections.highest
	}
}

func (c *Cluster) noteCampaign(w *writer, m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		w.asked = newest(w.asked, model.Position{Index: m.GetIndex(), Term: m.GetLogTerm()})
	case raftpb.MsgVoteResp:
		if stood, found := c.votes.candidacies[ballot{m.GetTo(), m.GetTerm()}]; found && !m.GetReject() {
			stood.by.granted[m.GetTerm()] = append(stood.by.granted[m.GetTerm()], m.GetFrom())
		}
	}
}

// checkLedgerTerm holds the ledger to a voter's rules. Only a term's leader may take it from another process.
func (c *Cluster) checkLedgerTerm(term, owner uint64, saved model.Position) {
	e := &c.elections
	w := e.processes[owner]
	switch first, taken := e.owners[term]; {
	case term < e.ledger:
		c.violate(Saved, "%s took the ledger back from term %d to %d", w.node.Name, e.ledger, term)
	case slices.Contains(w.won, term):
	case taken && first != owner:
		c.violate(Saved, "the ledger gave term %d to %s, and then to %s", term, e.processes[first].node.Name, w.node.Name)
	case w.asked.Index != 0 && behind(w.asked, saved):
		c.violate(Saved, "the ledger names %v, and gave term %d to %s, whose log ends at %v", saved, term, w.node.Name, w.asked)
	default:
		e.owners[term] = owner
	}
	e.ledger = term
}

// checkRestartTerm demands that the one old disk cannot follow a leader that it has forgotten deposing.
func (c *Cluster) checkRestartTerm(w *writer) {
	if term, _ := w.core.Leader(); w.cleared && term < w.owed && len(c.votes.forgotten) == 1 && c.history.voters.Has(w.core.Self.ID) {
		c.violate(Disks, "%s takes part in term %d with an old disk, though term %d had a leader before it started", w.node.Name, term, w.owed)
	}
}

// checkElection sees a writer's term and leader after each of its steps.
func (c *Cluster) checkElection(w *writer, term, leader uint64) {
	id, e := w.core.Self.ID, &c.elections
	if leader != id || slices.Contains(w.won, term) {
		return
	}
	w.won, e.highest = append(w.won, term), max(e.highest, term)
	voters := append([]uint64{id}, w.granted[term]...)
	if members := w.node.replica.Roster(); !isEvidence(members, voters, e.owners[term] == w.core.Boot) {
		c.violate(Saved, "%s leads term %d with only %x of the voters %x, and without the ledger", w.node.Name, term, voters, members.Voters())
	}
}
