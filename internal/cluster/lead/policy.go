// Package lead decides who should lead. It knows nothing of Raft, does no I/O and reads no clock.
//
// Every writer measures the same things in the same way (Meter), and tells the others in its pulse. A
// Policy takes those pulses and returns actions. A term ends for one of three reasons:
//
//   - Gone: the followers no longer hear the leader (election.go), for as long as it has asked (silences.go).
//   - No results: the leader fails at something, and another writer is seen to do better (failings.go).
//   - Asked: by an operator, or because the process is stopping.
//
// Whatever the reason, one ranking names the successor (rank.go), and one record holds what a writer has
// failed at (memory.go). Each wait for a peer grows with the round trip that is measured.
package lead

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// Writer is a voter, by its last pulse.
type Writer struct {
	ID uint64
	*peerpb.Pulse
	// Present is set while it is heard, and Live if it could also acknowledge an entry.
	Present, Live bool
	// Current is set if it has applied nearly all that is saved, and Loading while it takes a snapshot.
	Current, Loading bool
	// Offered is the last index that this writer, as its leader, has sent it.
	Offered uint64
	// Led is the last term that it has stopped leading.
	Led uint64
	// Priority is the operator's preference.
	Priority uint32
	// Losses is its count of LostTerms. Only a leader that it outranks is told.
	Losses int
	// Away is the round trip to it, and Age is how long its process has run.
	Away, Age time.Duration
	// Outdated is how much older its pulse may be than one that had come over instant links.
	Outdated time.Duration
	// Answered is when it last answered a heartbeat. Untold, unless it is zero, is since when the answers to its
	// changes have not reached it.
	Answered, Untold time.Duration
}

// Observation is what a writer sees at one moment.
type Observation struct {
	Now          time.Duration
	Term, Leader uint64
	Voters       roster.Voters
	Self         Writer
	Peers        []Writer
	// Waiting is set while it must not stand: its last votes may yet win, or its log may not.
	Waiting bool

	// The rest is for a leader. A successor would not campaign before it has applied the entry at Reconfigured.
	Commit, Reconfigured uint64
	// Working is set if enough voters are at work on the next commit. Unheard is set if a majority is
	// there that could be, and is not.
	Working, Unheard bool
}

// writer returns the zero Writer for one that has never been heard.
func (o *Observation) writer(id uint64) Writer {
	if i := slices.IndexFunc(o.Peers, func(w Writer) bool { return w.ID == id }); i >= 0 {
		return o.Peers[i]
	}
	return Writer{}
}

// quorum reports whether this writer and the peers for which in holds are a majority.
func (o *Observation) quorum(in func(Writer) bool) bool {
	return o.Voters.Quorum(func(id uint64) bool { return id == o.Self.ID || in(o.writer(id)) })
}

// reachesFurther reports whether a peer hears a writer with no leader that this one does not.
func (o *Observation) reachesFurther(w Writer) bool {
	return w.Live && w.GetStray() != 0 && !o.writer(w.GetStray()).Present
}

// roundTrip is the time in which a majority answers, or with none present, all who are.
func (o *Observation) roundTrip() (trip time.Duration) {
	for _, far := range slices.SortedFunc(slices.Values(o.Peers), func(a, b Writer) int { return cmp.Compare(a.Away, b.Away) }) {
		if far.Present && !o.quorum(func(w Writer) bool { return w.Present && w.Away <= trip }) {
			trip = far.Away
		}
	}
	return min(trip, timers.MaxRoundTrip)
}

// Verb is something for a writer to do.
type Verb int

// The verbs.
const (
	// GiveUp forgets the leader, and Stand asks for votes.
	GiveUp Verb = iota
	Stand
	// Pad sends Bytes of padding to each peer but To.
	Pad
	// Announce begins a handover, and Transfer closes the log. The successor is called to campaign once it has
	// acknowledged all of that, or by Call once it merely has it. CallOff ends the handover.
	Announce
	Transfer
	Call
	CallOff
	// StepDown ends the term, and leaves the next to an election.
	StepDown
)

// Action is a decision. Reason belongs to a handover, whose successor is To.
type Action struct {
	Verb   Verb
	To     uint64
	Reason string
	Bytes  int
}

// Policy is one writer's part in deciding who leads. The zero value is ready for use.
type Policy struct {
	// MinSilence is the floor under the wait for a silent leader.
	MinSilence time.Duration

	Meter
	Election
	silences silences
	memory   memory
	padding  padding
	heirship heirship
	folds    folds
	// office is nil unless this writer leads.
	office *office

	// These are as of the last observation.
	now, trip time.Duration
	term      uint64
	// stray is a writer that has the bucket and no leader, or zero.
	stray  uint64
	chores Chores
	// pass is this follower's last, while its leader is behind.
	pass Pass
}

// Tick takes a sample.
func (p *Policy) Tick(s Sample) {
	p.Meter.Tick(s)
	if s.Computing {
		p.silences.busyUntil = p.now + busyMemory
		p.silences.busy.learn(p.now, s.Elapsed, timers.MaxSilence)
	}
	if p.office != nil {
		p.office.paused += min(s.Elapsed-s.Awake, countedPause)
	}
	if p.opens != 0 && p.now >= p.opens {
		p.slept += s.Elapsed - s.Awake
	}
	// Those who have granted its pre-vote may have a leader again by now, whose words are about to be read.
	if p.again != 0 && s.Elapsed > timers.ShortPause+4*p.trip {
		p.Yield(p.now+s.Awake, 0)
	}
	p.paused = p.paused || s.Elapsed > timers.Hiccup
	if p.silences.length += s.Elapsed; p.office == nil { // The last silence of a term may be what ended it.
		p.silences.end(p.now)
	}
}

// Decide must be called at each tick, and after each event while Urgent holds.
func (p *Policy) Decide(o *Observation) []Action {
	elapsed, leader := o.Now-p.now, o.writer(o.Leader)
	if o.Term != p.term || !leader.GetBehind() {
		p.pass = Pass{}
	}
	p.now, p.trip, p.term = o.Now, o.roundTrip(), o.Term
	if p.office != nil {
		leader = o.Self
	}
	if o.Now-p.memory.at >= timers.Forgotten || p.office != nil && o.Now-p.office.failed >= timers.Forgiven {
		p.memory = memory{}
	}
	p.stray = 0
	for _, w := range o.Peers {
		if w.Present {
			p.leading.learn(o.Now, time.Duration(w.GetBusyPause()), timers.MaxSilence)
		}
		if w.leaderless() && !w.GetStalled() && !w.GetBucketInDoubt() {
			p.stray = w.ID
		}
	}
	p.planChores(o, leader)
	p.judgeHeirship(o)
	p.folds.leaderLag = time.Duration(leader.GetFoldLag())
	switch {
	case p.office != nil:
		return p.lead(o, elapsed)
	case o.Leader == 0:
		return p.seekLead(o)
	case p.gone(o.Now, p.leastWait(), time.Duration(leader.GetPatience()), func() bool { return allStarved(p.rank(o)) }):
		return []Action{{Verb: GiveUp}}
	}
	p.memory.explained = p.memory.explained || p.padding.bad(o.Now)
	return p.padding.next(o, p.trip, leader.GetLinksInDoubt(), p.memory.bar(o.Now, false) == noSaves)
}

// leastWait is what any leader gets: a small part of what an election would cost on these links and disks, or the
// floor. Otherwise a pause of a moment would stop the service for seconds.
//
// On slow disks that is a whole sync, as far as the links leave time for it: a vote waits for the sync under way anyway.
func (p *Policy) leastWait() time.Duration {
	return max(p.MinSilence, max(p.trip, p.usualSync)/3, min(p.usualSync, timers.RaisedSilence-p.trip))
}

// Urgent reports whether a handover waits for its successor.
func (p *Policy) Urgent() bool { return p.office != nil && p.office.handover != nil }

// RoundTrip returns the time in which a majority answers.
func (p *Policy) RoundTrip() time.Duration { return p.trip }

// Late reports whether a leader's words take so long to arrive that it must count as silent, though a majority
// is near. Its own call to stand down would wait in the same queue. Half as long will do if padding has shown
// that this writer's links are quick.
func (p *Policy) Late(away time.Duration) bool {
	if p.padding.quick() && away >= 4*p.trip {
		away *= 2
	}
	return away >= timers.LateLeader && p.trip < timers.MaxRoundTrip
}

// Patience returns how long this writer may be silent while it leads.
func (p *Policy) Patience() time.Duration {
	return max(p.MinSilence, p.silences.patience(p.now), p.leading.patience(p.now))
}

// Report adds to a pulse what the other writers' policies need to know.
func (p *Policy) Report(pulse *peerpb.Pulse) {
	pulse.Health, pulse.DiskInDoubt, pulse.BucketInDoubt = peerpb.NewHealth(p.Peak()), !p.wrote, p.BucketInDoubt()
	pulse.RoundTrip, pulse.Crossing, pulse.Luck = int64(p.trip), int64(p.padding.crossing), int64(p.luck())
	pulse.Failures, pulse.Barred = uint32(p.memory.mild), uint32(p.memory.bar(p.now, p.padding.quick()))
	pulse.Patience, pulse.BusyPause, pulse.Stray = int64(max(p.Patience(), p.silences.asked(p.now))), int64(p.silences.busy.remembered(p.now)), p.stray
	pulse.Maintains, pulse.Pass, pulse.FailedCalls = p.pass != Pass{}, p.pass.proto(), uint32(p.failedCalls())
	pulse.Warm, pulse.FoldLag, pulse.PeakFoldLag = p.folds.warm, int64(p.folds.lag), int64(p.folds.peak)
	if t := p.office; t != nil {
		pulse.Behind, pulse.LinksInDoubt = t.results.behind, t.linksInDoubt
	}
}

func (p *Policy) seekLead(o *Observation) []Action {
	if o.Waiting || !o.Self.GetEligible() {
		return nil
	}
	ranked := p.rank(o)
	rank := slices.IndexFunc(ranked, func(c candidate) bool { return c.ID == o.Self.ID })
	// Nobody stands in the middle of a write, so a quick disk would always be first.
	if rank >= 0 && ranked[rank].barred > ranked[0].barred && ranked[0].leaderless() && ranked[0].GetWriting() {
		return nil
	}
	allies := o.Voters.Spare(func(id uint64) bool { return o.writer(id).leaderless() })
	if p.stand(o.Now, p.trip, p.memory.rest, rank, allies) {
		return []Action{{Verb: Stand}}
	}
	return nil
}
