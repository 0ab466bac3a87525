package voter

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// handover is a transfer of the lead in progress.
type handover struct {
	reason   string
	to       *peer
	deadline time.Duration
	started  bool
	// final is set if the leader steps down even if the successor does not take over.
	final bool
}

// reviewResults hands over if this leader fails where another writer would not.
func (c *Core) reviewResults() {
	t := c.leading
	own := lead.Results{
		Health: c.meter.Present, Behind: t.behind, LedgerWait: c.evidence.Wait(c.awake),
		Stuck:       t.commit == c.hard.GetCommit() && !c.enough(c.atWork),
		CoolingDown: c.awake < max(t.began+lead.CoolDown(c.roster.Terms, c.wall), t.nextHandover),
	}
	own.Unheard = own.Stuck && c.quorums.Quorum(c.live) && !c.quorums.Quorum(c.atWork)
	own.BatchWait, own.BatchBytes = t.backlog.Review(c.awake, c.last.Index, func(index uint64) bool {
		return c.quorums.Quorum(func(id uint64) bool { return id == c.Self.ID || c.peers.byID[id].pulse.GetLast().GetIndex() >= index })
	})
	t.commit, t.slowLinks = c.hard.GetCommit(), own.BatchWait >= timers.SlowLinks
	switch to, why := t.judge.Review(c.awake, own, c.candidates()); {
	case why == nil || t.handover != nil:
	case to == 0:
		c.stepDown("it sees no successor", reasonSick+why.Name)
	default:
		c.beginHandover(handover{reason: reasonSick + why.Name, to: c.peers.byID[to], final: !why.Busy})
	}
}

// atWork reports whether a voter does its part toward the next commit. Slow progress is progress: it
// may still be receiving the entries, writing them, or loading a snapshot.
func (c *Core) atWork(id uint64) bool {
	// An index may have its evidence and yet not commit, if the others acknowledged it in a longer batch.
	done, p := model.Position{Index: max(c.hard.GetCommit(), c.evidence.Proven()), Term: c.term()}, c.peers.byID[id]
	switch {
	case !c.live(id):
		return false
	case done.Index == c.last.Index, id == c.Self.ID, c.evidence.Acknowledged(id) > done.Index:
		return true
	}
	return p.pulse.GetReceiving() || c.awake < p.loadingUntil || p.pulse.GetWriting() && trust.Newer(p.pulse.GetLast().Model(), done)
}

func (c *Core) beginHandover(h handover) {
	h.deadline, c.leading.handover = c.awake+timers.Handover, &h
	if h.final { // If the successor's election fails, another writer must get the next try.
		c.election.GaveUp(c.awake)
	}
	c.Logger.Info("handing over", "to", h.to.Name, "reason", h.reason)
	c.steerHandover()
}

func (c *Core) steerHandover() {
	t := c.leading
	switch h := t.handover; {
	case h == nil:
		if c.leaving && c.awake >= t.nextHandover {
			c.handOver("", reasonShutdown) // With nobody to take over, it leads to the end.
		}
	case c.awake > h.deadline && h.final:
		c.stepDown("the handover timed out", h.reason)
	case c.awake > h.deadline:
		c.Logger.Warn("the handover timed out", "to", h.to.Name)
		c.raft.TransferLeader(c.Self.ID)
		// Each attempt restarts Raft's check for a majority, which must get its turn.
		t.handover, t.nextHandover = nil, c.awake+timers.QuorumCheck+timers.Tick
	case !h.started && h.to.pulse.GetApplied() >= t.rosterIndex: // With a change unapplied, it would not campaign.
		h.started = true
		c.raft.TransferLeader(h.to.ID)
	}
}

func (c *Core) stepDown(since, reason string) {
	c.Logger.Warn("stepping down, since "+since, "reason", reason)
	c.election.GaveUp(c.awake)
	c.enterTerm(c.term() + 1)
}

// handoverNote tells the successor why it is to lead.
func (t *leading) handoverNote() []byte {
	if t == nil || t.handover == nil {
		return nil
	}
	note, err := proto.Marshal(&logpb.Term{Reason: t.handover.reason, ForHealth: forHealth(t.handover.reason)})
	must(err)
	return note
}

// receiveHandover takes a leader's call to campaign. That campaign skips the pre-vote, so one that
// comes late, when the leader has gone on past the call's index, must not start.
func (c *Core) receiveHandover(m *raftpb.Message) {
	var note logpb.Term
	if c.eligible() && m.GetTerm() == c.term() && m.GetIndex() >= c.last.Index && proto.Unmarshal(m.GetContext(), &note) == nil {
		c.reason = note.GetReason()
		c.step(m)
	}
}

// Resign makes this node hand over the lead and never take it again. It reports whether there is
// nothing left to hand over, or nobody to hand it to. It stays for its successor's first commit, which
// may need it for a strong quorum.
func (c *Core) Resign() (done bool) {
	if !c.leaving {
		c.leaving = true
		c.peers.pulseSoon()
	}
	inOffice := c.leading != nil || c.abandoned != 0 && c.abandoned+1 == c.term() && c.applied.Term < c.term()
	return !inOffice || !c.successorExpected("") || !c.quorums.Quorum(c.live)
}

// successorExpected reports whether the named voter, or with no name any, is there and staying. Just
// after an election or a restart it is not a successor yet, and will be in a moment.
func (c *Core) successorExpected(name string) bool {
	return slices.ContainsFunc(c.peers.all, func(p *peer) bool {
		there := p.present() && (name == "" || p.Name == name) || p.boot == 0 && p.Name == name // or not yet met
		return there && c.quorums.Has(p.ID) && !p.pulse.GetLeaving()
	})
}

// serveTransfer takes one step toward an operator's transfer, and reports whether it has been
// answered. The old leader starts it; the new one, to which it is sent again, answers it.
func (c *Core) serveTransfer(r *requests.Request) bool {
	transfer := r.Op.GetTransfer()
	transfer.Pin(c.term())
	if to := transfer.GetTo(); to != c.Self.Name && (to != "" || c.term() <= transfer.GetFromTerm()) {
		return c.handOverFor(r, to, reasonTransfer)
	}
	r.Conclude(model.Position{Index: c.last.Index, Term: c.term()}, nil)
	return true
}

// handOverFor starts the handover that a request needs, or lets it wait for its successor. It reports
// whether the request has been answered.
func (c *Core) handOverFor(r *requests.Request, name, reason string) bool {
	switch m, known := c.roster.Named(name); {
	case c.leading.handover != nil:
		return false
	case r.HandedOver == c.term():
		r.Fail(errors.New("the chosen writer did not take over in time"))
	case c.awake < c.leading.nextHandover: // No change is taken during a handover, so a run of failed ones must leave gaps.
		return false
	case c.handOver(name, reason):
		r.HandedOver, r.InDoubt = c.term(), true
		return false
	case c.successorExpected(name) && c.awake-r.Since < timers.NoLeader:
		return false
	case name == "":
		r.Fail(model.Refuse(model.Precondition, "no other writer is able to lead"))
	case !known:
		r.Fail(model.Refuse(model.NotFound, "no member is named %q", name))
	case m.Role != model.Writer:
		r.Fail(model.Refuse(model.Precondition, "%s is a %s, and only writers lead", name, m.Role))
	default:
		r.Fail(model.Refuse(model.Precondition, "%s is down, leaving or still catching up", name))
	}
	return true
}

// handOver starts a handover to the named candidate, or with no name to the best, if there is one.
func (c *Core) handOver(name, reason string) bool {
	for _, x := range c.candidates() {
		if p := c.peers.byID[x.ID]; name == "" || p.Name == name {
			c.beginHandover(handover{reason: reason, to: p})
			return true
		}
	}
	return false
}
