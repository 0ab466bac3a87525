package voter

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// This file shows the lead.Policy what there is to see, and carries out what it decides.

func (c *Core) observation() *lead.Observation {
	o := &lead.Observation{
		Now: c.awake, Term: c.term(), Leader: c.lead, Voters: c.quorums.Voters, Peers: make([]lead.Writer, 0, len(c.peers.all)+1),
		Self:    lead.Writer{ID: c.Self.ID, Pulse: c.pulse(), Present: true, Age: c.awake, Led: c.abandoned, Priority: c.roster.Priority(c.Self.ID)},
		Waiting: c.lead == raft.None && (c.diskBars() || c.winning() || c.counting() || trust.Newer(c.floor(), c.last)),
	}
	for _, p := range c.peers.all {
		if c.quorums.Has(p.ID) || p.ID == c.lead {
			o.Peers = append(o.Peers, lead.Writer{
				ID: p.ID, Pulse: p.pulse, Present: p.present(), Live: p.live(), Current: c.caughtUp(p), Led: p.abandoned,
				Offered: p.appends.upTo, Untold: p.untoldSince, Loading: c.awake < p.loadingUntil,
				Age: time.Duration(p.pulse.GetSent()), Away: p.away, Answered: p.answered, Priority: c.roster.Priority(p.ID),
				Outdated: c.awake - time.Duration(p.answer(c.Boot).GetEcho()) - 2*(timers.Pulse+timers.Tick),
			})
		}
	}
	if c.leading != nil {
		for i, w := range o.Peers {
			if w.Priority > o.Self.Priority {
				o.Peers[i].Losses = lead.LostTerms(c.roster.Terms, c.peers.byID[w.ID].Name)
			}
		}
		o.Commit, o.Reconfigured = c.hard.GetCommit(), c.leading.rosterIndex
		o.Working, o.Unheard = c.enough(c.atWork) || c.lacksOnlyTheLedger(), c.quorums.Quorum(c.live) && !c.quorums.Quorum(c.atWork)
	}
	return o
}

// lacksOnlyTheLedger reports whether a majority is at work, and no peer hears more of the voters. The peers write the
// ledger for this leader already, so its failures are no reason to let one of them lead.
func (c *Core) lacksOnlyTheLedger() bool {
	unheard := len(c.unheard())
	return c.quorums.Quorum(c.atWork) && !slices.ContainsFunc(c.peers.all, func(p *peer) bool { return p.live() && len(p.pulse.GetUnheard()) < unheard })
}

// diskBars reports whether this writer's last vote has yet to be sent, or its next would be late. A disk that is
// always slow is always writing, and a pre-vote, which promises nothing, passes meanwhile.
func (c *Core) diskBars() bool {
	usual := c.Lead.UsualSync()
	return c.disk.writing() && (c.disk.term < c.term() || usual < timers.SlowDisk || c.disk.wait(c.awake) > 2*usual)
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

// act reports whether there was anything to do.
func (c *Core) act(actions []lead.Action) bool {
	for _, a := range actions {
		switch a.Verb {
		case lead.GiveUp:
			c.giveUp()
		case lead.Stand:
			c.stand()
		case lead.Pad:
			for _, p := range c.peers.all {
				if p.ID != a.To && p.present() {
					c.World.Send(p.Member, &peerpb.Answers{Padding: make([]byte, a.Bytes), PaddedAt: int64(c.awake)})
				}
			}
		case lead.Announce:
			c.Logger.Info("handing over", "to", c.peers.byID[a.To].Name, "reason", a.Reason)
			c.peers.pulseSoon()
		case lead.Transfer:
			c.raft.TransferLeader(a.To)
		case lead.Call: // Raft would wait for the successor's disk, and then for the evidence of a slow majority.
			c.sendRaft(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &c.Self.ID, To: &a.To, Term: new(c.term())})
		case lead.CallOff:
			c.Logger.Warn("the handover timed out")
			c.raft.TransferLeader(c.Self.ID)
		case lead.StepDown:
			c.Logger.Warn("stepping down, since no successor has taken over", "reason", a.Reason)
			c.enterTerm(c.term() + 1)
		}
	}
	return len(actions) > 0
}

// leader returns the peer that leads, or nil. Raft follows any message of the term, even one that
// arrives after its sender has said that it no longer leads. To pass changes to that peer would leave
// them in doubt, where they could have been refused.
func (c *Core) leader() *peer {
	if p := c.peers.byID[c.lead]; p != nil && p.abandoned < c.term() {
		return p
	}
	return nil
}

func (c *Core) heardLeader(m *raftpb.Message) {
	if m.GetTerm() < c.raft.BasicStatus().GetTerm() {
		return
	}
	c.Lead.Heard(c.awake)
	c.reason = lead.ReasonSilence
}

func (c *Core) giveUp() {
	if p := c.peers.byID[c.lead]; p != nil {
		p.givenUp, p.givenUpIn = true, c.term()
	}
	c.forgetLeader(lead.ReasonSilence)
}

func (c *Core) forgetLeader(reason string) {
	_ = c.raft.ForgetLeader() // It cannot fail.
	c.reason = reason
}

// eligible reports whether this node could lead the next term.
func (c *Core) eligible() bool { return c.restart.Trusted() && !c.leaving && c.quorums.Has(c.Self.ID) }

// Standing reports whether this node has won its pre-vote, and asks for votes.
func (c *Core) Standing() bool { return c.raft.BasicStatus().RaftState == raft.StateCandidate }

// winning reports whether this candidate waits only for the ledger, or with no rival only for its voters'
// disks. Either may take longer than any ballot. Were it to stand again or to help a rival meanwhile, a bare
// majority with a slow bucket would never elect, and one slow sync would cost a term.
func (c *Core) winning() bool {
	if c.evidence.Pending(c.last) {
		// One that knows it has lost the bucket learns nothing from a write that fails. A peer makes the next one for it,
		// which takes longer than a first ballot lasts.
		borrowing := c.Lead.BucketFails() && c.canBorrowBucket() && c.evidence.Wait(c.awake) < timers.MaxBallot
		return c.Standing() && (c.hasBucket() || borrowing)
	}
	// A disk that counts as dead is waited for too, if no ballot could be won without it.
	syncing := func(p *peer) bool {
		return p.present() && p.pulse.GetWriting() && p.pulse.GetTerm() < c.term() && (p.live() || !c.quorums.Quorum(c.couldVote))
	}
	coming := func(id uint64) bool { return id == c.Self.ID || c.evidence.Voted(id) || syncing(c.peers.byID[id]) }
	// Votes that have come may not count, so the wait has a limit once no more are being synced.
	longest := max(timers.MaxBallot, 3*c.Lead.UsualSync()+c.Lead.RoundTrip())
	hopeful := c.awake < c.votedAt+longest || slices.ContainsFunc(c.peers.all, syncing)
	return c.Standing() && c.opposed < c.term() && hopeful && c.quorums.Quorum(coming)
}

// couldVote reports whether a voter would answer a new ballot. One that has restarted votes once it is cleared,
// though it is not live until a leader has brought it up to date.
func (c *Core) couldVote(id uint64) bool {
	p := c.peers.byID[id]
	return c.live(id) || p.present() && trust.Doubt(p.pulse.GetDoubt()) != trust.Uncleared && !p.stalled()
}

// counting reports whether another has asked for this node's vote, and could not yet have said that it has won.
func (c *Core) counting() bool {
	return c.lead == raft.None && c.opposed == c.term() && c.hard.GetVote() != c.Self.ID && c.awake < c.votedAt+timers.Turn+3*c.Lead.RoundTrip()/2
}

// backsAnother reports whether this node's vote is with a third writer, which may be waiting for a slower disk.
func (c *Core) backsAnother(than uint64) bool {
	p := c.peers.byID[c.hard.GetVote()]
	return c.lead == raft.None && p.live() && p.ID != than && c.Lead.Balloting(c.awake)
}

// back follows a pre-vote that this node has granted. On long links the writers rank each other by old news, and on slow disks
// by chance, so two may stand at once, and a bare majority would split its votes. Of two that have, the higher id gives way.
// A candidate that cannot win without the silent leader is not waited for. It asks again and again, so a leader that
// wakes only for moments would never be heard.
func (c *Core) back(candidate *peer) {
	if !c.quorums.Quorum(c.live) {
		return
	}
	if c.near() {
		c.backingUntil = c.awake + timers.MinBallot/2
	}
	splitIsDear := !c.near() || c.Lead.UsualSync() >= timers.SlowDisk
	if splitIsDear && (c.raft.BasicStatus().RaftState != raft.StatePreCandidate || candidate.ID < c.Self.ID) {
		c.Lead.Yield(c.awake, c.Lead.RoundTrip())
	}
}

// countPreVotes comes after the Tick that would show a pause, during which they may have gone out of date.
func (c *Core) countPreVotes() {
	for _, m := range c.preVotes {
		if !c.counting() && !c.Lead.Yielding(c.awake) {
			c.step(m)
		}
	}
	c.preVotes = nil
}

// receiveCandidacy takes a request for a vote or a pre-vote.
func (c *Core) receiveCandidacy(m *raftpb.Message) {
	term := c.term()
	if m.GetType() == raftpb.MsgVote {
		// A majority has given up on the leader and the candidate's term has risen, so that leader is
		// lost even if it has just spoken again. To ignore the vote would only cost another election.
		if m.GetTerm() > term && c.leader() != nil && !c.speaking(c.lead) {
			c.giveUp() // It was about to, and must learn from that silence as the others do.
		}
		c.enterTerm(m.GetTerm())
		c.opposed = max(c.opposed, m.GetTerm())
		if c.votedElsewhere(m) {
			return
		}
	} else if c.disk.term < c.term() || c.counting() || c.backsAnother(m.GetFrom()) {
		return // Its last vote is not yet on its disk, or counted. A pre-vote would unseat the winner.
	}
	if !c.winning() && !trust.Newer(c.floor(), model.Position{Index: m.GetIndex(), Term: m.GetLogTerm()}) {
		c.step(m)
		c.drain() // The answer is addressed now, to the process that asked.
	}
	if c.term() > term && c.hard.GetVote() == raft.None { // The candidate may well win without this vote.
		c.votedAt = c.awake
	}
}

// votedElsewhere reports whether Raft could give a term a second winner. It knows of no vote that this disk
// has forgotten, and it repeats its vote for an id, even to a second process on a copy of that writer's disk.
func (c *Core) votedElsewhere(m *raftpb.Message) bool {
	status := c.raft.BasicStatus()
	repeat := status.GetVote() == m.GetFrom() && c.votedBoot != c.peers.byID[m.GetFrom()].boot
	return m.GetTerm() == status.GetTerm() && (repeat || c.restart.MayHaveVoted(m.GetTerm()))
}

// handoverNote tells the successor why it is to lead.
func handoverNote(reason string) []byte {
	note, err := proto.Marshal(&logpb.Term{Reason: reason, ForHealth: lead.ForHealth(reason)})
	must(err)
	return note
}

// receiveHandover takes a leader's call to campaign. That campaign skips the pre-vote, so one that
// comes late, when the leader has gone on past the call's index, must not start.
func (c *Core) receiveHandover(m *raftpb.Message) {
	var note logpb.Term
	if c.eligible() && m.GetTerm() == c.term() && m.GetIndex() >= c.last.Index && proto.Unmarshal(m.GetContext(), &note) == nil {
		if c.reason = note.GetReason(); c.mustLeap() { // The call only starts a campaign, which is safe in any term.
			m = &raftpb.Message{Type: m.Type, From: m.From, To: m.To, Term: new(c.leap())}
		}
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
