package voter

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/epoch"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// This file feeds the epoch.Machine, and keeps from clients what it does not let this writer confirm.

var (
	errEpochInDoubt = model.Refuse(model.NoMajority, "too many writers have restarted or stood still, and the bucket has not yet shown that no restore has ended the cluster")
	errEpochEnded   = model.Refuse(model.NoMajority, "a restore has ended this cluster")
)

// Wake must precede all else that is passed in after a wait, in which the process may have been paused.
func (c *Core) Wake(now, wall time.Time) {
	c.Epoch.Expire(epoch.Instant{Awake: c.awake, Now: now, Wall: wall.Round(0)})
}

// Fenced tells the Core that a restore has ended its cluster.
func (c *Core) Fenced() {
	if c.Epoch.Standing() != epoch.Ended {
		c.Logger.Error("a restore has fenced this cluster, which confirms nothing from now on")
		c.Epoch.Fenced()
		c.peers.pulseSoon()
	}
}

func (c *Core) reviewEpoch() {
	var room [8]epoch.Voucher
	facts := epoch.Facts{
		Now:  epoch.Instant{Awake: c.awake, Now: c.Clock.Now, Wall: c.Clock.Wall.Round(0)},
		Self: c.Self.ID, Last: c.last, Saved: c.applied,
		Archived: c.archived(),
		Voters:   c.quorums.Voters, Vouchers: room[:0], Outvoted: c.outvoted(c.mayAnswer, doubts),
	}
	if c.applied.Term == c.term() {
		facts.Leader = c.lead
	}
	for _, id := range c.quorums.New {
		if p := c.peers.byID[id]; p.present() && p.answer(c.Boot) != nil && !p.pulse.GetEpochInDoubt() && !p.pulse.GetEpochBorrowed() {
			facts.Vouchers = append(facts.Vouchers, epoch.Voucher{ID: id, Echo: time.Duration(p.pulse.GetEcho()), Wall: time.Unix(0, p.pulse.GetWall())})
		}
	}
	before := c.Epoch.Standing()
	if c.Epoch.Tick(facts); c.Epoch.Standing() != before {
		c.peers.pulseSoon()
	}
	if c.Epoch.Standing() == epoch.InDoubt {
		c.archive.Hurry(c.applied.Index)
	}
	c.releaseDoubted()
}

// outvoted reports whether, of the writers for which in holds, one has some trouble and the rest are no majority.
func (c *Core) outvoted(in func(id uint64) bool, trouble func(*peerpb.Pulse) bool) bool {
	troubled := func(p *peer) bool { return p != nil && trouble(p.pulse) && in(p.ID) }
	sound := func(id uint64) bool { return in(id) && !troubled(c.peers.byID[id]) }
	return slices.ContainsFunc(c.peers.all, troubled) && !c.quorums.Quorum(sound)
}

// doubts is the trouble of a writer that may have noticed a standstill which this one was frozen through.
func doubts(p *peerpb.Pulse) bool { return p.GetEpochInDoubt() }

// epochRefusal says why the writers for which in holds may be those of an ended cluster, or nil.
func (c *Core) epochRefusal(in func(id uint64) bool) error {
	switch standing := c.Epoch.Standing(); {
	case standing == epoch.Ended && c.MovedTo != "":
		return model.Refuse(model.NoMajority, "a promotion has ended this cluster, which goes on in %s", c.MovedTo)
	case standing == epoch.Ended:
		return errEpochEnded
	case !standing.Confirms() || c.outvoted(in, doubts):
		return errEpochInDoubt
	}
	return nil
}

// mayAnswer holds for more writers than live does: a peer's answer can overtake the pulse that shows it cleared.
func (c *Core) mayAnswer(id uint64) bool { return id == c.Self.ID || c.peers.byID[id].present() }

// holdInDoubt returns what tells the requests that must stay out of the log for now. Most doubts end within a call to the
// bucket, so it refuses only those that have waited for long.
//
// The steps of jobs go on, since the archive may need a checkpoint before it can end the doubt.
func (c *Core) holdInDoubt() (held func(*requests.Request) bool) {
	cause := cmp.Or(c.epochRefusal(c.mayAnswer), c.epochRefusal(c.live))
	if cause == nil {
		return func(*requests.Request) bool { return false }
	}
	ended := c.Epoch.Standing() == epoch.Ended
	holdsClients := ended || !c.doubtWillPass()
	held = func(r *requests.Request) bool {
		command := r.Op.GetCommand()
		if isClients(command) {
			return holdsClients
		}
		return ended && state.MayListObjects(command)
	}
	c.requests.Serve(func(r *requests.Request) bool {
		late := (c.awake-r.Since >= timers.NoLeader || ended) && held(r)
		if late {
			r.Fail(cause)
		}
		return late
	})
	return held
}

// doubtWillPass reports whether enough writers expect proof. Changes then go into the log with the entry that will be
// that proof, and only their answers wait. To hold them back would cost a bare majority two more writes of the ledger.
func (c *Core) doubtWillPass() bool {
	return c.expectsProof() && !c.outvoted(c.live, func(p *peerpb.Pulse) bool { return doubts(p) && !p.GetExpectsProof() })
}

// expectsProof reports whether the bucket has answered in this run, and the archive can be written as far as is known.
func (c *Core) expectsProof() bool {
	writable := c.archive.failure == nil || c.Lead.BucketFails() // If its own way to the bucket fails, a peer archives.
	return c.archives() && c.restart.Records() != nil && c.hasBucket() && writable
}

// awaitsFirstProof reports whether a writer that has restarted has yet to confirm anything, and soon will. It is not ready until then, or
// its first clients would wait. With no proof to expect, it serves what it can.
func (c *Core) awaitsFirstProof() bool {
	if c.epochRefusal(c.mayAnswer) == nil || !c.doubtWillPass() || c.committedAtStart.Index <= 1 { // A new cluster first needs a checkpoint.
		return false
	}
	_, label := c.Replica.Read(c.Clock.Now)
	return label.Staleness == model.UnknownStaleness
}

func isClients(command []byte) bool { return state.IsChange(command) || state.IsOrder(command) }

// doubted is the outcome of a client's command that this leader has applied and may not yet confirm.
type doubted struct {
	index   uint64
	outcome state.Outcome
}

// conclude answers the request that this leader has filed under an entry, unless those that saved it doubt the epoch.
func (c *Core) conclude(entry state.Entry, outcome state.Outcome) {
	doubt := c.epochRefusal(func(id uint64) bool { return c.evidence.Acknowledged(id) >= entry.Index })
	if cmp.Or(doubt, c.successorRefusal()) != nil && isClients(entry.Data) {
		c.leading.doubted = append(c.leading.doubted, doubted{entry.Index, outcome})
	} else {
		c.requests.Conclude(entry.Index, outcome.Position, outcome.Err())
	}
}

// releaseDoubted gives those answers once the doubt has ended, just as a retry would then get them. If no proof is to be
// expected, it tells the clients that the outcome is unknown.
func (c *Core) releaseDoubted() {
	if c.leading == nil || len(c.leading.doubted) == 0 {
		return
	}
	cause := cmp.Or(c.epochRefusal(c.mayAnswer), c.epochRefusal(c.live))
	if cause != nil && c.Epoch.Standing() != epoch.Ended && c.doubtWillPass() {
		c.leading.doubted = slices.DeleteFunc(c.leading.doubted, func(d doubted) bool { return !c.requests.Awaits(d.index) })
		return
	}
	cause = cmp.Or(cause, c.successorRefusal())
	for _, d := range c.leading.doubted {
		if cause == nil {
			c.requests.Conclude(d.index, d.outcome.Position, d.outcome.Err())
		} else {
			c.requests.Conclude(d.index, model.Position{}, errors.New("the outcome is unknown: "+cause.Error()))
		}
	}
	c.leading.doubted = nil
}

// Successor is a discovery.Successor.
type Successor struct {
	Cluster, Location string
	Index             uint64
}

// checkNoSuccessor refuses a client's command that the promoted standby would never get. The standby's removal ends that.
func (c *Core) checkNoSuccessor(command []byte) error {
	if err := c.successorRefusal(); err != nil && isClients(command) && state.OrderIn(command).GetRemoveStandby() == "" {
		return err
	}
	return nil
}

// successorRefusal says which of the listed standbys has been promoted, or nil.
func (c *Core) successorRefusal() error {
	if c.Successor.Cluster == "" || c.Successor.Cluster != c.roster.Cluster {
		return nil
	}
	standby := c.Replica.View().Jobs().StandbyAt(c.Successor.Location)
	if standby == nil || standby.Index > c.Successor.Index {
		return nil
	}
	return model.Refuse(model.NoMajority, "the standby %s has been promoted, so the cluster goes on in %s; to use this one as a second cluster, run `keelson standby remove %[1]s`", standby.Name, standby.Location)
}
