package sim

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/epoch"
	"github.com/tidewell-grid/keelson/internal/cluster/learner"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/model"
)

// lagChance is how often a writer's loop is held up, so that several events come before one Flush.
const lagChance = 0.1

// writer is what the checks know of one run of a voter.Core.
type writer struct {
	*process
	core *voter.Core
	// checked is the last applied index that has been compared with the history.
	checked uint64
	// leading is the term that it leads, or zero.
	leading uint64
	// recorded is what the bucket named as saved when it started. shown is the newest saved entry that
	// the bucket or a peer has named to it, and shownAtVote the same when it was last asked for a vote.
	recorded, shown model.Position
	shownAtVote     map[ballot]model.Position
	// sides are the connections on which messages come that no peer has just sent.
	sides map[voter.Sender]*conn
	// change is the last change of voters that it has sent, with the term in which it did.
	change model.Position
	campaign
	grounds grounds
	// metStopper is set once it knows that a restore has ended its cluster.
	metStopper bool
	// fetching is set from when it asks for a snapshot, for as long as it has a backlog.
	fetching bool
	// repeats holds the last long append to each peer.
	repeats map[uint64]repeat
}

// term returns its durable term.
func (w *writer) term() uint64 {
	term, _ := w.core.Progress()
	return term
}

// aboutToChangeVoters reports whether a change of voters is next in its backlog.
func (w *writer) aboutToChangeVoters() bool {
	if !w.core.Busy() || w.checked >= must(w.core.Log().LastIndex()) { // One that is stopping stays busy.
		return false
	}
	next, err := w.core.Log().Entries(w.checked+1, w.checked+2, 0)
	return err == nil && next[0].GetType() != raftpb.EntryNormal
}

// over reports whether the run has ended.
func (w *writer) over() bool { return w.node.writer != w }

// reader is what the checks know of one run of a learner.Core.
type reader struct {
	*process
	core  *learner.Core
	ready bool
	// listed is the last index at which its listings were checked.
	listed uint64
}

// observer is the node.Observer of a process: the one place where the checks see inside a node.
type observer struct{ *process }

func (o observer) Started(core *voter.Core) {
	o.c.tracef(o.node.Name, "runs as %x", core.Self.ID)
	o.node.writer = &writer{
		process: o.process, core: core, recorded: o.c.history.recorded(),
		shownAtVote: map[ballot]model.Position{}, sides: map[voter.Sender]*conn{}, repeats: map[uint64]repeat{},
	}
	o.c.votes.writers = append(o.c.votes.writers, core.Self.ID)
	w := o.node.writer
	hard, _, _ := core.Log().InitialState() // A log in memory does not fail.
	w.grounds.matched = hard.GetCommit()
	o.c.noteStart(w)
	o.c.After(diskAuditAfter, func() { o.c.checkDisk(w) })
	if view := o.node.replica.View(); view != nil {
		o.c.found(view)
	}
	o.c.checkOpened(o.node.writer)
}

func (o observer) Stored(entries []*raftpb.Entry) {
	o.c.noteDurable(o.node.ID(), entries)
	if d := &o.node.disk; len(entries) > 0 && (d.lastSync != o.c.now || entries[0].GetIndex() < d.lastWrite) {
		d.lastWrite, d.lastSync = entries[0].GetIndex(), o.c.now
	}
}

func (o observer) Sending(m proto.Message) {
	if !o.dead {
		o.c.checkMessage(o.node.writer, m)
	}
}

func (o observer) Flushed(core *voter.Core) {
	c, w := o.c, o.node.writer
	if o.dead {
		return
	}
	c.history.ends[core.Last()] = true
	if c.history.forked() {
		return
	}
	w.metStopper = core.Epoch.Standing() == epoch.Ended
	term, leader := core.Leader()
	if leader != 0 {
		c.checkLeader(term, leader)
	}
	c.checkElection(w, term, leader)
	// Raft's voters and the roster change only with an entry or a snapshot, and either moves this index.
	if _, applied := core.Progress(); applied.Index > w.checked {
		c.checkApplied(w, applied)
		if err := core.CheckVoters(); err != nil {
			c.violate(Saved, "Raft's voters on %s are not the roster's: %v", o.node.Name, err)
		}
	}
	if term := core.LeadingTerm(); term != w.leading {
		if w.leading = term; term != 0 {
			c.replayLandings(o.node)
		}
	}
	// A fetch takes far longer than a step, so the loop waits for it where the two could clash.
	if w.fetching = w.fetching && core.Busy(); w.fetching && w.aboutToChangeVoters() {
		w.fetching = false
		c.reach(atApplyingVoters, o.node)
	}
	switch hold := o.node.hold; {
	case hold > 0:
		o.node.hold = 0
		o.busy(hold)
	case o.node.Lag > 0 && !w.fetching:
		o.busy(c.around(o.node.Lag))
	case o.computing > 0:
		o.busy(o.awaitCore())
	case c.chance(lagChance):
		o.busy(c.around(c.Latency))
	}
}

// Fetched counts a snapshot that is newer than the leader asked for. Raft commits up to it, if its log matches.
// A leader vouches only for a snapshot of its own term or an earlier one.
func (o observer) Fetched(at model.Position) {
	if w := o.node.writer; w != nil && w.process == o.process && at.Term <= w.grounds.hinted {
		w.grounds.matched = max(w.grounds.matched, at.Index)
	}
}

func (o observer) Ticked(core *learner.Core) {
	if o.node.learner == nil {
		o.node.learner = &reader{process: o.process, core: core}
	}
	o.c.checkServing(o.node.learner)
	o.c.checkLabel(o.node)
	o.c.checkListings(o.node.learner)
}

func (o observer) Proposing(command []byte) {
	if o.node.Role == model.Writer {
		o.c.noteProposal(command)
	}
	o.step()
}

func (o observer) Ended(err error) {
	n := o.node
	o.c.tracef(n.Name, "ends its run: %v", err)
	if n.writer, n.learner = nil, nil; !errors.Is(err, voter.ErrStartOver) {
		return
	}
	if !n.disk.lacking {
		o.c.violate(Disks, "%s set a sound disk aside: %v", n.Name, err)
	}
	o.c.note(n.Name, "start over")
	n.disk.rolledBack, n.disk.damaged, n.disk.lastWrite = false, false, 0
}
