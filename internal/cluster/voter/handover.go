package voter

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// handoverTimeout is the longest that changes wait for a target that does not take over.
	handoverTimeout = 500 * time.Millisecond
	// handoverRest follows a failed handover. Each attempt resets the library's quorum check.
	handoverRest = quorumCheckInterval + TickInterval

	// Each recent handover for health doubles the time that the next sick leader stays.
	firstCoolDown  = 2 * time.Second
	maxCoolDown    = 2 * time.Minute
	coolDownMemory = 10 * time.Minute
)

// handover is a transfer of the lead in progress.
type handover struct {
	to        *contact
	reason    string
	forHealth bool
	deadline  time.Duration
	started   bool
}

// Resign makes this node hand over the lead, and never take it again.
func (c *Core) Resign() {
	if !c.leaving {
		c.leaving = true
		c.contacts.pulseSoon()
	}
}

// Resigned reports whether there is nothing left to hand over, or nobody to hand it to.
func (c *Core) Resigned() bool {
	if c.tenure != nil {
		return !c.successorExpected("") || !c.voters.Quorum(c.live)
	}
	return c.leaving
}

// successors returns the peers that could take the lead at once, best first.
func (c *Core) successors() []*contact {
	var able []*contact
	for _, p := range c.contacts.all {
		if slices.Contains(c.voters.New, p.ID) && c.live(p.ID) && p.pulse.GetEligible() && p.pulse.GetLeader() == c.Self.ID {
			able = append(able, p)
		}
	}
	// A peer that trails the log would keep changes waiting, however healthy it is. The cost is
	// coarse so that noise does not change the order, on which the followers must agree.
	cost := func(p *contact) float64 {
		lag := min(ratio(time.Duration(p.pulse.GetStaleness()), time.Second), maxStrain)
		return math.Floor(4 * (healthOf(p).Strain() + lag))
	}
	slices.SortStableFunc(able, func(a, b *contact) int { return cmp.Compare(cost(a), cost(b)) })
	return able
}

// successorExpected reports whether the named voter, or with no name any, is there and staying. Just
// after an election or a restart it is not a successor yet, and will be in a moment.
func (c *Core) successorExpected(name string) bool {
	return slices.ContainsFunc(c.contacts.all, func(p *contact) bool {
		return (name == "" || p.Name == name) && c.voters.Has(p.ID) && c.present(p) && !p.pulse.GetLeaving()
	})
}

// handOverFor starts the handover that a request needs, or lets it wait for its successor. It reports
// whether the request has been answered.
func (c *Core) handOverFor(r *request, name, reason string) bool {
	var err error
	switch {
	case c.tenure.handover != nil:
		return false
	case r.handoverTerm == c.term():
		err = errors.New("the chosen writer did not take over in time")
	default:
		if err = c.handOver(name, reason); err == nil {
			r.handoverTerm, r.inDoubt = c.term(), true
			return false
		}
		if c.successorExpected(name) && c.awake-r.since < peerpb.GapPatience {
			return false
		}
	}
	r.fail(err)
	return true
}

// handOver starts a handover to the named writer, or with no name to the best.
func (c *Core) handOver(name, reason string) error {
	able := c.successors()
	i := slices.IndexFunc(able, func(p *contact) bool { return name == "" || p.Name == name })
	if i >= 0 {
		c.beginHandover(able[i], reason, false)
		return nil
	}
	switch m, known := c.roster.Named(name); {
	case name == "":
		return model.Refuse(model.Precondition, "no other writer is able to lead")
	case !known:
		return model.Refuse(model.NotFound, "no member is named %q", name)
	case m.Role != model.Writer:
		return model.Refuse(model.Precondition, "%s is a %s, and only writers lead", name, m.Role)
	}
	return model.Refuse(model.Precondition, "%s is down, leaving or still catching up", name)
}

func (c *Core) beginHandover(to *contact, reason string, forHealth bool) {
	c.tenure.handover = &handover{to: to, reason: reason, forHealth: forHealth, deadline: c.awake + handoverTimeout}
	c.Logger.Info("handing over", "to", to.Name, "reason", reason)
	c.steerHandover()
}

func (c *Core) steerHandover() {
	t := c.tenure
	switch h := t.handover; {
	case h == nil && c.awake < t.nextHandover:
	case h == nil && c.leaving:
		_ = c.handOver("", reasonShutdown) // with nobody to take over, it leads to the end
	case h == nil:
		c.handOverIfSick()
	case c.awake > h.deadline:
		c.Logger.Warn("the handover timed out", "to", h.to.Name)
		c.raft.TransferLeader(c.Self.ID)
		t.handover, t.nextHandover = nil, c.awake+handoverRest
	case !h.started && h.to.pulse.GetApplied() >= t.rosterIndex:
		h.started = true
		c.raft.TransferLeader(h.to.ID)
	}
}

// handOverIfSick moves the lead only to a writer that is clearly better. Trouble that everyone
// shares moves nothing.
func (c *Core) handOverIfSick() {
	mine := c.health.current
	strain, source := mine.Worst()
	if strain < 1 {
		return
	}
	if coolingDown := c.awake-c.tenure.began < c.coolDown(); coolingDown && !c.troubleIsLocal() {
		return
	}
	for _, p := range c.successors() {
		theirs := healthOf(p)
		if (source == "cpu" || source == "load") && time.Duration(p.pulse.GetEcho()) <= c.health.well {
			return // A pause or a surge may have struck all at once, which only a report made since can show.
		}
		if clearlyBetter(theirs, mine) && theirs.Disk < 1 && (source != "bucket" || c.reachesBucket(p)) {
			c.beginHandover(p, reasonSick+source, true)
			return
		}
	}
}

// reachesBucket reports whether a peer has probed the bucket since this node's probes began to fail.
// Until then it does not know that it is well.
func (c *Core) reachesBucket(p *contact) bool {
	probedAgo := time.Duration(p.pulse.GetProbedAgo()) + c.awake - p.pulsed
	return !c.health.probe.failing || probedAgo < c.health.probe.lasted(c.awake)
}

// troubleIsLocal reports a sickness that cannot be the lead's own load following it around: a
// stalled disk, or a bucket that fails here and has not lately failed a majority.
func (c *Core) troubleIsLocal() bool {
	if c.diskStall() >= sickDiskStall {
		return true
	}
	return c.health.probe.lasted(c.awake) >= sickBucketOutage && c.voters.Quorum(func(id uint64) bool {
		return id != c.Self.ID && c.live(id) && time.Duration(c.contacts.byID[id].pulse.GetFailedAgo()) > 2*sickBucketOutage
	})
}

// coolDown is read from the replicated record of reigns, so it survives the handovers it limits.
func (c *Core) coolDown() time.Duration {
	var wait time.Duration
	for _, reign := range c.roster.Reigns {
		if reign.ForHealth && c.wall.Sub(reign.Since) < coolDownMemory {
			wait = min(max(firstCoolDown, 2*wait), maxCoolDown)
		}
	}
	return wait
}

// handoverNote tells the target why it is to lead.
func (c *Core) handoverNote() []byte {
	if c.tenure == nil || c.tenure.handover == nil {
		return nil
	}
	note, err := proto.Marshal(&logpb.Reign{Reason: c.tenure.handover.reason, ForHealth: c.tenure.handover.forHealth})
	must(err)
	return note
}

// acceptHandover reports whether a leader's call to campaign may reach Raft. That campaign skips
// the pre-vote, so one that comes late, when the leader has gone on past the call's index, must not start.
func (c *Core) acceptHandover(m *raftpb.Message) bool {
	var note logpb.Reign
	if !c.eligible() || m.GetTerm() != c.term() || m.GetIndex() < c.last.Index || proto.Unmarshal(m.GetContext(), &note) != nil {
		return false
	}
	c.election.reason, c.election.forHealth = note.GetReason(), note.GetForHealth()
	return true
}

// serveTransfer takes one step toward an operator's transfer, and reports whether it has been
// answered. The old leader starts it; the new one, to which it is sent again, answers it.
func (c *Core) serveTransfer(r *request) bool {
	transfer := r.op.GetTransfer()
	if to := transfer.GetTo(); to != c.Self.Name && (to != "" || c.term() <= transfer.GetFromTerm()) {
		return c.handOverFor(r, to, reasonTransfer)
	}
	r.answer(model.Position{Index: c.last.Index, Term: c.term()}, nil)
	return true
}
