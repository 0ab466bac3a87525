package voter

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// reconcile moves the roster one step toward the writers that are really there. It keeps no list of
// work, so a change that Raft drops, or that an election loses, is simply found again.
func (c *Core) reconcile() {
	t := c.leading
	if c.awake < t.nextReconcile || !c.rosterIdle() {
		return
	}
	t.nextReconcile = c.awake + timers.Tick
	if c.quorums.Joint() {
		_ = c.changeRoster(&logpb.RosterCommand{Change: &logpb.RosterCommand_Settle{Settle: &logpb.Settle{}}})
		return
	}
	if self, _ := c.roster.Member(c.Self.ID); self.Address != c.Self.Address {
		_ = c.changeRoster(move(c.Self))
		return
	}
	if r := c.roster; !r.Formed && c.ExpectWriters != 0 && c.ExpectWriters != r.ExpectWriters {
		_ = c.changeRoster(&logpb.RosterCommand{Change: &logpb.RosterCommand_Expect{Expect: uint32(c.ExpectWriters)}})
		return
	}
	for _, p := range c.peers.all {
		if cmd := c.nextStepFor(p); cmd != nil && c.changeRoster(cmd) == nil {
			return
		}
	}
}

// rosterIdle reports whether a change to the roster may start. None does during a handover, because
// a target with an unapplied configuration change refuses to campaign.
func (c *Core) rosterIdle() bool {
	return c.applied.Index >= c.leading.rosterIndex && !c.Lead.Urgent()
}

func (c *Core) nextStepFor(p *peer) *logpb.RosterCommand {
	m, member := c.roster.Member(p.ID)
	switch {
	case !member:
		if p.present() && p.pulse != nil && !p.pulse.GetLeaving() && !c.nameTaken(p) && !c.removedBefore(p) {
			p.Seat = roster.Learner
			return &logpb.RosterCommand{Change: &logpb.RosterCommand_Admit{Admit: p.Proto()}}
		}
	case !m.Votes() && !p.present() && c.nameTaken(p): // It has come back under a new id.
		return dismiss(m.ID)
	case !p.live():
	case m.Address != p.Address:
		return move(p.Member)
	case !m.Votes() && c.caughtUp(p) && c.staying(p.ID):
		// A voter of the same name is an earlier directory of this writer.
		old, _ := c.roster.Named(m.Name)
		if !old.Votes() {
			return swap(m.ID, 0)
		} else if !c.live(old.ID) {
			return swap(m.ID, old.ID)
		}
	}
	return nil
}

// nameTaken reports whether a peer with no vote has the name of another writer that is alive.
func (c *Core) nameTaken(p *peer) bool {
	return !c.quorums.Has(p.ID) && slices.ContainsFunc(c.roster.Members, func(m roster.Member) bool {
		return m.Name == p.Name && m.ID != p.ID && c.live(m.ID)
	})
}

func (c *Core) caughtUp(p *peer) bool {
	return p.pulse.GetApplied() >= c.roster.Reconfigured && c.lagOf(p) < timers.Presence+3*c.Lead.RoundTrip()
}

// lagOf holds a peer against its leader, since in a bare majority nobody is fresher than the bucket allows.
func (c *Core) lagOf(p *peer) time.Duration {
	behind := time.Duration(p.pulse.GetStaleness())
	if own := c.staleness(); c.leading != nil && own != model.UnknownStaleness {
		behind -= own
	}
	return behind
}

// vet returns the roster after cmd, unless cmd would be vetoed or would leave no live majority. A removal
// is for good, so it may not count on a voter that is stopping.
func (c *Core) vet(cmd *logpb.RosterCommand) (roster.Roster, error) {
	after, err := c.roster.Apply(cmd, c.last, roster.Reconfigures(cmd))
	remains := c.live
	if cmd.GetSwap().GetRemove() != 0 {
		remains = func(id uint64) bool { // The joint configuration needs them all, and only a commit can leave it.
			return c.staying(id) && (id == c.Self.ID || c.lagOf(c.peers.byID[id]) <= timers.MaxVoterLag)
		}
	}
	if err == nil && !after.Voters().Quorum(remains) {
		err = model.Refuse(model.Precondition, "the live voters that remain would be no majority, if those that are stopping or catching up are left out")
	}
	return after, err
}

func (c *Core) changeRoster(cmd *logpb.RosterCommand) error {
	after, err := c.vet(cmd)
	if err != nil {
		return err
	}
	if c.propose(rosterEntry(cmd, c.roster, after)) {
		c.leading.rosterIndex = c.last.Index
		c.Logger.Info("changing the roster", "change", cmd)
	}
	return nil
}

// serveRemove takes one step toward an operator's removal, and reports whether it has been answered.
func (c *Core) serveRemove(r *requests.Request) bool {
	m, member := c.roster.Member(r.Op.GetRemove())
	var err error
	switch {
	case !c.rosterIdle() || c.quorums.Joint():
		return false
	case !member:
		// A leader that has been deposed may never have seen it join, so its absence must be confirmed.
		_, retired := c.roster.Retirement(r.Op.GetRemove())
		if !c.changes.lasts(c.roster.Reconfigured) || !retired && c.staleness() >= c.awake-r.Since {
			return false
		}
		r.Conclude(c.applied, nil)
		return true
	case m.ID == c.Self.ID:
		// A leader that is removed steps down with no successor, so the next leader removes it.
		if _, err = c.vet(swap(0, m.ID)); err == nil {
			return c.handOverFor(r, "", lead.ReasonRemoval)
		}
	case m.Votes():
		err = c.changeRoster(swap(0, m.ID))
	case m.Role == model.Writer:
		err = c.changeRoster(dismiss(m.ID))
	case c.fleet.Attends(m.ID):
		err = model.Refuse(model.Precondition, "%s is running and would join again; stop it instead", m.Name)
	default:
		c.fleet.Remove(m.ID)
	}
	if err != nil {
		r.Fail(err)
		return true
	}
	r.InDoubt = true
	return false
}

// answerOwnRemoval runs when this node learns that it has been removed. It is about to stop, and the
// leader's answer would come too late.
func (c *Core) answerOwnRemoval() {
	c.requests.Recall()
	c.requests.Serve(func(r *requests.Request) bool {
		own := r.Op.GetRemove() == c.Self.ID
		if own {
			r.Conclude(c.applied, nil)
		}
		return own
	})
}

func swap(promote, remove uint64) *logpb.RosterCommand {
	return &logpb.RosterCommand{Change: &logpb.RosterCommand_Swap{Swap: &logpb.Swap{Promote: promote, Remove: remove}}}
}

func dismiss(id uint64) *logpb.RosterCommand {
	return &logpb.RosterCommand{Change: &logpb.RosterCommand_Dismiss{Dismiss: id}}
}

func move(m roster.Member) *logpb.RosterCommand {
	return &logpb.RosterCommand{Change: &logpb.RosterCommand_Move{Move: m.Proto()}}
}
