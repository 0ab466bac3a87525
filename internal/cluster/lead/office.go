package lead

import (
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/timers"
)

// Why a term began, for the record.
const (
	ReasonStart = "start"
	// The leader was gone.
	ReasonCrash    = "crash"
	ReasonSilence  = "silence"
	ReasonStepDown = "step-down"
	// Too few writers were up, or connected, for any to lead.
	ReasonNoMajority = "no majority"
	// It had no results; the name of a failing follows.
	reasonSick = "sick: "
	// It was asked to go.
	ReasonTransfer = "transfer"
	ReasonPriority = "priority"
	ReasonShutdown = "shutdown"
	ReasonRemoval  = "removal"
)

// ForHealth reports whether a term began because the last leader had no results.
func ForHealth(reason string) bool { return strings.HasPrefix(reason, reasonSick) }

// countedPause is how much of each pause counts against a leader that saves nothing. Its clients wait meanwhile, and
// its peers may answer. No more counts, so that one freeze is not taken for a failing of the links.
const countedPause = 2 * timers.ShortPause

// office is what a leader keeps for one term.
type office struct {
	// began is when the term did, and failed is when the leader last failed at anything.
	began, failed time.Duration
	term, commit  uint64
	backlog       backlog
	results       results
	// linksInDoubt is set if its entries take far longer than the quickest round trip. Its own may include their queue.
	linksInDoubt bool
	// answerTrip is the longest that the round trip to a majority may now be.
	answerTrip time.Duration
	// rivals holds how each follower compares. Zero stands for an election.
	rivals map[uint64]*rival
	// workFails is what its maintenance last said.
	workFails bool
	// wasBehind is when it last was.
	wasBehind time.Duration
	// paused is what counts of its pauses since the last decision.
	paused time.Duration

	handover *handover
}

// handover is a transfer of the lead in progress.
type handover struct {
	Action
	// The deadline moves on while the successor catches up, as far as the limit. last is the end of its log.
	deadline, limit time.Duration
	last            uint64
	// final is set if the leader steps down even if the successor does not take over.
	final bool
	// hopeless is set if the successor is unlikely to get the rest of the log.
	hopeless bool
}

// Begin reports that this writer has won a term.
func (p *Policy) Begin(now time.Duration, term uint64) {
	p.office = &office{term: term, began: now, failed: now, backlog: backlog{since: now}, rivals: map[uint64]*rival{}}
	p.padding = padding{}
	p.Heard(now)
}

// End reports that it no longer leads.
func (p *Policy) End() { p.office = nil }

// QuorumCheck returns how long a leader waits for a majority's answer, which must outlast a round trip.
func (p *Policy) QuorumCheck() time.Duration { return max(timers.QuorumCheck, 3*p.office.answerTrip/2) }

// Appended counts the bytes of a leader's new entries.
func (p *Policy) Appended(bytes uint64) { p.office.backlog.behind += bytes }

// Reason returns why this writer is handing over, or nothing.
func (p *Policy) Reason() string {
	if !p.Urgent() {
		return ""
	}
	return p.office.handover.Reason
}

// MayHandOver reports whether a leader may begin a handover that it has been asked for. No change is taken
// during one, and Raft's check for a majority starts again, so each failure leaves time for both.
func (p *Policy) MayHandOver(now time.Duration) bool {
	return !p.Urgent() && (p.memory.at == 0 || now > p.memory.at+timers.QuorumCheck+2*p.trip)
}

// Closed reports whether a handover has closed the log. Raft alone would open it again after a fixed time,
// and a successor that is further away would never have all of it.
func (p *Policy) Closed() bool { return p.Urgent() && p.office.handover.Verb != Announce }

// HandOver begins a handover to the best candidate of those that are wanted. It does nothing if there is none.
func (p *Policy) HandOver(o *Observation, wanted func(id uint64) bool, reason string) []Action {
	ranked := p.rank(o)
	if i := slices.IndexFunc(ranked, func(c candidate) bool { return wanted(c.ID) }); i >= 0 {
		return p.begin(o, ranked[i], reason, false)
	}
	return nil
}

func (p *Policy) begin(o *Observation, to candidate, reason string, final bool) []Action {
	t, deadline := p.office, o.Now+timers.Handover+2*to.trip()
	h := &handover{Action: Action{Verb: Announce, To: to.ID, Reason: reason}, deadline: deadline, limit: deadline, last: to.GetLast().GetIndex(), final: final}
	// On long links a leader looks stuck whenever its entries are on the wire, so only a confirmed failing counts.
	h.hopeless = reason == reasonSick+"links" && t.results.stuck && h.last != o.Self.GetLast().GetIndex()
	if h.hopeless {
		h.deadline, h.limit = o.Now+timers.Handover, o.Now+timers.Handover
	} else if !final || reason != reasonSick+"links" { // Otherwise the way to it is the trouble.
		h.limit += timers.Backlog + timers.Handover
	}
	t.handover = h
	announced := []Action{h.Action}
	return append(announced, p.steer(o)...)
}

func (p *Policy) steer(o *Observation) []Action {
	t, h := p.office, p.office.handover
	to := o.writer(h.To)
	if to.Loading || to.GetReceiving() || o.Working && h.last > o.Commit || to.GetLast().GetIndex() != h.last {
		h.deadline, h.last = min(h.limit, o.Now+timers.Handover+2*to.trip()), to.GetLast().GetIndex()
	}
	switch {
	case o.Now > h.deadline && h.final:
		h.Verb = StepDown
	case o.Now > h.deadline:
		t.handover, t.failed, p.memory.at = nil, o.Now, o.Now
		return []Action{{Verb: CallOff, To: h.To}}
	case h.Verb == Announce && to.GetApplied() >= o.Reconfigured:
		h.Verb = Transfer
	case h.Verb == Transfer && to.GetLast().Model() == o.Self.GetLast().Model():
		h.Verb = Call
	default:
		return nil
	}
	return []Action{h.Action}
}

func (p *Policy) lead(o *Observation, elapsed time.Duration) []Action {
	t := p.office
	p.silences.review(o, t.began)
	if t.answerTrip = p.trip; p.silences.length > timers.ShortPause && o.quorum(func(w Writer) bool { return w.Present }) {
		t.answerTrip = timers.MaxRoundTrip // Links that have just slowed are measured only by their first answer.
	}
	r := &t.results
	r.full, r.foldLag = o.aloneFull(o.Self), p.folds.peak
	r.Health, r.stalled = p.Present, p.stalled
	r.noBucket, r.usualCall, r.usualBucket, r.peakBucket = p.BucketInDoubt(), p.usualCall, bucket.median(o), p.peak.Bucket
	// A throttled leader gets a step through now and then, and a match that it has lost outlasts that.
	if r.behind = t.workFails || r.noBucket && p.bucketWait >= cutOffAfter; r.behind {
		t.wasBehind = o.Now
	} else if o.Now-t.wasBehind > cutOffAfter {
		r.outdone = Chores{}
	}
	r.stuck, t.commit = t.commit == o.Commit && !o.Working, o.Commit
	r.unheard = r.stuck && (o.Unheard || slices.ContainsFunc(o.Peers, o.reachesFurther))
	r.batchWait, r.batchBytes = t.backlog.review(o)
	r.batchWait = max(r.batchWait, untold(o))

	ranked := p.rank(o)
	t.linksInDoubt = slices.ContainsFunc(o.Peers, func(w Writer) bool { return w.Present && r.batchWait >= timers.SlowLinks+min(p.trip, w.trip()) })
	p.challenge(ranked)
	to, why := t.judge(o, elapsed, ranked, o.Now < max(t.began, p.memory.at)+coolDown(o))
	if h := t.handover; h != nil && h.hopeless {
		h.deadline, h.limit = h.deadline-t.paused, h.limit-t.paused
	}
	t.paused = 0
	switch {
	case t.handover != nil:
		return p.steer(o)
	case why != nil:
		p.memory.note(o.Now, why.mild, why.hidden(t.results))
		if to.ID == 0 {
			return []Action{{Verb: StepDown, Reason: reasonSick + why.name}}
		}
		return p.begin(o, to, reasonSick+why.name, !why.mild)
	case o.Self.GetLeaving() && p.MayHandOver(o.Now): // With nobody to take over, it leads to the end.
		return p.HandOver(o, func(uint64) bool { return true }, ReasonShutdown)
	}
	if best, found := favourite(o, *r, ranked, o.Now-max(t.began, p.memory.at)); found {
		return p.begin(o, best, ReasonPriority, false)
	}
	return nil
}
