package voter

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// maxTransferTerms bounds the terms that are spent on a successor that does not win.
const maxTransferTerms = 3

// serveTransfer takes one step toward an operator's transfer, and reports whether it has been
// answered. The old leader starts it; the new one, to which it is sent again, answers it.
func (c *Core) serveTransfer(r *requests.Request) bool {
	transfer := r.Op.GetTransfer()
	transfer.Pin(c.term())
	if to := transfer.GetTo(); to != c.Self.Name && (to != "" || c.term() <= transfer.GetFromTerm()) {
		return c.handOverFor(r, to, lead.ReasonTransfer)
	}
	r.Conclude(model.Position{Index: c.last.Index, Term: c.term()}, nil)
	return true
}

// handOverFor starts the handover that a request needs, or lets it wait for its successor. It reports
// whether the request has been answered.
func (c *Core) handOverFor(r *requests.Request, name, reason string) bool {
	wanted := func(id uint64) bool { return name == "" || c.peers.byID[id].Name == name }
	switch m, _ := c.roster.Named(name); {
	case c.Lead.Urgent():
		return false
	case reason == lead.ReasonTransfer && c.peers.byID[m.ID] != nil && c.peers.byID[m.ID].abandoned > r.Op.GetTransfer().GetFromTerm():
		r.Fail(fmt.Errorf("%s took over, and has lost the lead again", name))
	case r.HandedOver == c.term(), reason == lead.ReasonTransfer && c.term() > r.Op.GetTransfer().GetFromTerm()+maxTransferTerms:
		r.Fail(errors.New("the chosen writer did not take over in time"))
	case !c.Lead.MayHandOver(c.awake):
		return false
	case c.act(c.Lead.HandOver(c.observation(), wanted, reason)):
		r.HandedOver, r.InDoubt = c.term(), true
		return false
	case c.successorExpected(name) && c.awake-r.Since < timers.NoLeader:
		return false
	case name == "":
		r.Fail(model.Refuse(model.Precondition, "no other writer is able to lead"))
	default:
		r.Fail(cmp.Or[error](CheckSuccessor(c.roster, name), model.Refuse(model.Precondition, "%s is down, leaving or still catching up", name)))
	}
	return true
}

// CheckSuccessor refuses a transfer to a name that is no writer's.
func CheckSuccessor(members roster.Roster, name string) error {
	switch m, known := members.Named(name); {
	case !known:
		return model.Refuse(model.NotFound, "no member is named %q", name)
	case m.Role != model.Writer:
		return model.Refuse(model.Precondition, "%s is a %s, and only writers lead", name, m.Role)
	}
	return nil
}
