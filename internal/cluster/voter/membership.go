package voter

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// caughtUpWithin is the staleness below which a new writer is given its vote.
const caughtUpWithin = 500 * time.Millisecond

// reconcile moves the roster one step toward the writers that are really there. It keeps no list of
// work, so a change that Raft drops, or that an election loses, is simply found again.
func (c *Core) reconcile() {
	t := c.tenure
	if c.awake < t.nextReconcile || !c.rosterIdle() {
		return
	}
	t.nextReconcile = c.awake + TickInterval
	if c.voters.Joint() {
		_ = c.changeRoster(&logpb.RosterCommand{Change: &logpb.RosterCommand_Settle{Settle: &logpb.Settle{}}})
		return
	}
	if self, _ := c.roster.Member(c.Self.ID); self.Address != c.Self.Address {
		_ = c.changeRoster(move(c.Self))
		return
	}
	for _, p := range c.contacts.all {
		if cmd := c.nextStepFor(p); cmd != nil && c.changeRoster(cmd) == nil {
			return
		}
	}
}

// rosterIdle reports whether a change to the roster may start. None does during a handover, because
// a target with an unapplied configuration change refuses to campaign.
func (c *Core) rosterIdle() bool {
	return c.applied.Index >= c.tenure.rosterIndex && c.tenure.handover == nil
}

func (c *Core) nextStepFor(p *contact) *logpb.RosterCommand {
	m, member := c.roster.Member(p.ID)
	switch {
	case !member:
		if c.present(p) && p.pulse != nil && !p.pulse.GetLeaving() && !c.nameTaken(p) {
			p.Seat = roster.Learner
			return &logpb.RosterCommand{Change: &logpb.RosterCommand_Admit{Admit: p.Proto()}}
		}
	case !m.Votes() && !c.present(p) && c.nameTaken(p): // It has come back under a new id.
		return dismiss(m.ID)
	case !c.live(p.ID):
	case m.Address != p.Address:
		return move(p.Member)
	case !m.Votes() && c.caughtUp(p):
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
func (c *Core) nameTaken(p *contact) bool {
	return !c.voters.Has(p.ID) && slices.ContainsFunc(c.roster.Members, func(m roster.Member) bool {
		return m.Name == p.Name && m.ID != p.ID && c.live(m.ID)
	})
}

func (c *Core) caughtUp(p *contact) bool {
	return p.pulse.GetApplied() >= c.roster.Reconfigured && time.Duration(p.pulse.GetStaleness()) < caughtUpWithin
}

// vet returns the roster after cmd, unless cmd would be vetoed or would leave no live majority.
func (c *Core) vet(cmd *logpb.RosterCommand) (roster.Roster, error) {
	after, err := c.roster.Apply(cmd, c.last, roster.Reconfigures(cmd))
	if err == nil && !after.Voters().Quorum(c.live) {
		err = model.Refuse(model.Precondition, "the live voters that remain would be no majority")
	}
	return after, err
}

func (c *Core) changeRoster(cmd *logpb.RosterCommand) error {
	after, err := c.vet(cmd)
	if err != nil {
		return err
	}
	if c.propose(rosterEntry(cmd, c.roster, after)) {
		c.tenure.rosterIndex = c.last.Index
		c.Logger.Info("changing the roster", "change", cmd)
	}
	return nil
}

// serveRemove takes one step toward an operator's removal, and reports whether it has been answered.
func (c *Core) serveRemove(r *request) bool {
	m, member := c.roster.Member(r.op.GetRemove())
	var err error
	switch {
	case !c.rosterIdle() || c.voters.Joint():
		return false
	case !member:
		r.answer(c.applied, nil)
		return true
	case m.ID == c.Self.ID:
		// A leader that is removed steps down with no successor, so the next leader removes it.
		if _, err = c.vet(swap(0, m.ID)); err == nil {
			return c.handOverFor(r, "", reasonRemoval)
		}
	case m.Votes():
		err = c.changeRoster(swap(0, m.ID))
	case m.Role == model.Writer:
		err = c.changeRoster(dismiss(m.ID))
	case c.attending(c.learners.byID[m.ID]):
		err = model.Refuse(model.Precondition, "%s is running and would join again; stop it instead", m.Name)
	default:
		c.learner(m.ID).leaving = true
	}
	if err != nil {
		r.fail(err)
		return true
	}
	r.inDoubt = true
	return false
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
