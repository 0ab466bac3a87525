package voter

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// A restore ends an epoch whose cluster has stood still, and only the bucket says so. To writers that go on
// without the bucket it looks like a power cut or a partition, and the changes and reads that they confirmed would be wrong.
//
// So a writer doubts its epoch when it starts, and whenever it has seen no work for as long as a restore watches.
// The doubt ends with a sight of the bucket, or on the word of peers that have none: a majority, or two whose clocks
// are not behind. One that is behind may have been frozen through the restore, along with its clocks. Until this run has
// seen work it only borrows their trust, or writers that restart in turn would hand that on for ever.

var (
	errEpochInDoubt = model.Refuse(model.NoMajority, "too many writers have restarted or stood still, and the bucket has not yet shown that no restore has ended the cluster")
	errSavedInDoubt = errors.New("the outcome is unknown: " + errEpochInDoubt.Error())
)

// epoch is what a writer knows of whether a restore has ended its cluster.
type epoch struct {
	stands bool
	// borrowed is set in place of stands until this run has seen work. It lasts while any peer still vouches.
	borrowed bool
	moved    bool
	// still is set from timers.Standstill after the cluster was last seen at work until it is again. A restore may
	// end the epoch at any moment of that time, so nothing that is learnt in it counts.
	still bool
	// doubted is when the last doubt began, by the awake clock.
	doubted time.Duration
	work    work
}

// SawEpoch tells the Core that the bucket has shown its epoch since this process started, and since any World.DoubtEpoch.
func (c *Core) SawEpoch() { c.epoch.stands = !c.epoch.still }

// Moved tells the Core that this run began on another bucket than the last. Only a majority can then vouch for the epoch.
func (c *Core) Moved() { c.epoch.moved = true }

// Overslept reports whether a Tick must come before the next Flush, though none is due: the machine has been suspended.
func (c *Core) Overslept(wall time.Time) bool {
	return wall.Round(0).Sub(c.Clock.Wall) >= timers.Standstill
}

func (c *Core) reviewEpoch() {
	e := &c.epoch
	if e.work.tick(mark{awake: c.awake, now: c.Clock.Now, wall: c.Clock.Wall.Round(0)}, c.Self.ID, c.last) {
		e.stands, e.still = false, true
	}
	if c.applied.Term == c.term() && e.work.saved(c.applied, c.lead) && e.still {
		e.still, e.doubted = false, c.awake
		c.World.DoubtEpoch()
	}
	vouched := !e.stands && !e.still && (c.epochIsVouchedFor() || e.borrowed && slices.ContainsFunc(c.quorums.New, c.vouchesForEpoch))
	e.stands, e.borrowed = e.stands || vouched && e.work.seen, vouched && !e.work.seen
}

func (e *epoch) inDoubt() bool { return !e.stands && !e.borrowed }

func (c *Core) epochIsVouchedFor() bool {
	punctual := 0
	for _, id := range c.quorums.New {
		if c.vouchesForEpoch(id) && c.Clock.Wall.Sub(time.Unix(0, c.peers.byID[id].pulse.GetWall())) < timers.RestoreWatch-timers.Standstill {
			punctual++
		}
	}
	return punctual >= 2 && !c.epoch.moved || c.quorums.Quorum(c.vouchesForEpoch)
}

// vouchesForEpoch reports whether a peer has said, since this writer's doubt began, that it has none, and not on borrowed trust.
func (c *Core) vouchesForEpoch(id uint64) bool {
	p := c.peers.byID[id]
	return p.present() && p.answer(c.Boot) != nil && time.Duration(p.pulse.GetEcho()) >= c.epoch.doubted &&
		!p.pulse.GetEpochInDoubt() && !p.pulse.GetEpochBorrowed()
}

// epochInDoubt reports whether the voters for which in holds may be those of an ended cluster: this one doubts, or
// another does and the rest are no majority.
func (c *Core) epochInDoubt(in func(id uint64) bool) bool {
	doubts := func(p *peer) bool { return p != nil && p.pulse.GetEpochInDoubt() && in(p.ID) }
	sure := func(id uint64) bool { return in(id) && !doubts(c.peers.byID[id]) }
	return c.epoch.inDoubt() || slices.ContainsFunc(c.peers.all, doubts) && !c.quorums.Quorum(sure)
}

// EpochStands reports whether this writer would confirm a change, as far as a restore goes.
func (c *Core) EpochStands() bool { return !c.epochInDoubt(c.mayAnswer) }

// mayAnswer holds for more writers than live does: a peer's answer can overtake the pulse that shows it cleared.
func (c *Core) mayAnswer(id uint64) bool { return id == c.Self.ID || c.peers.byID[id].present() }

// mayBeLostToARestore reports whether a client must not be told that those voters have saved a command.
func (c *Core) mayBeLostToARestore(command []byte, in func(id uint64) bool) bool {
	return c.epochInDoubt(in) && (state.IsChange(command) || state.IsOrder(command))
}

// holdInDoubt returns what tells the requests that this leader must keep out of the log, and refuses those that have waited for long.
// A writer doubts until it has recorded a move. So a majority in doubt could go back to the old bucket, with a log that lists
// objects of the new one. This leader may know nothing of the move: it may have restarted or joined since.
func (c *Core) holdInDoubt() (held func(*requests.Request) bool) {
	if !c.epochInDoubt(c.live) {
		return func(*requests.Request) bool { return false }
	}
	held = func(r *requests.Request) bool { return state.MayListObjects(r.Op.GetCommand()) }
	c.requests.Serve(func(r *requests.Request) bool {
		late := c.awake-r.Since >= timers.NoLeader && held(r)
		if late {
			r.Fail(errEpochInDoubt)
		}
		return late
	})
	return held
}

// conclude answers the request that this leader has filed under an entry. It may have been taken before the doubt began.
func (c *Core) conclude(entry state.Entry, outcome state.Outcome) {
	if c.mayBeLostToARestore(entry.Data, func(id uint64) bool { return c.evidence.Acknowledged(id) >= entry.Index }) {
		c.requests.Conclude(entry.Index, model.Position{}, errSavedInDoubt)
	} else {
		c.requests.Conclude(entry.Index, outcome.Position, outcome.Err())
	}
}
