package lead

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// Chores is the finding out that a Policy needs from its node.
type Chores struct {
	// Pace is the time from one call to the bucket to the next. Doubted is set while the leader's do not get through.
	Pace    time.Duration
	Doubted bool
	// Trial is the leader's term if that is behind. This follower should then make a trial, of the gate if the leader is CutOff.
	// It is Troubled if more than a few of its own calls have lately failed.
	Trial            uint64
	CutOff, Troubled bool
	// Rival, unless it is zero, is a follower whose Pass this leader should try to match.
	Rival uint64
	Pass  Pass
}

// Pass is a follower's word that it has all that some maintenance needs which its leader fails at. The zero
// value is no pass.
type Pass struct {
	Work              string
	Succeeded, Failed int
	Took              time.Duration
}

func (p Pass) proto() *peerpb.Pass {
	if p == (Pass{}) {
		return nil
	}
	return &peerpb.Pass{Work: p.Work, Succeeded: uint32(p.Succeeded), Failed: uint32(p.Failed), Took: int64(p.Took)}
}

func (w Writer) pass() Pass {
	if !w.GetMaintains() {
		return Pass{}
	}
	p := w.GetPass()
	return Pass{p.GetWork(), max(1, int(p.GetSucceeded())), int(p.GetFailed()), time.Duration(p.GetTook())}
}

// Chores returns those of the last observation.
func (p *Policy) Chores() Chores { return p.chores }

// cutOffAfter is how long a leader has been without the bucket when it counts as behind, though no work may be due.
const cutOffAfter = 3 * timers.SlowBucket / 2

// planChores hurries the calls to the bucket while the leader's do not get through, so that writers can be
// compared. Only a follower that gets through gains on the leader, so the others slow down again, and the
// leader does while there is none. A bucket that turns all away then gets no more calls than a sound one.
func (p *Policy) planChores(o *Observation, leader Writer) {
	p.chores = Chores{Pace: timers.Witness / 2, Doubted: leader.GetBucketInDoubt()}
	p.chores.CutOff = p.chores.Doubted && BucketWait(leader.GetHealth().Model()) >= cutOffAfter
	switch {
	case p.office != nil && p.chores.Doubted && slices.ContainsFunc(o.Peers, func(w Writer) bool { return w.Present && !w.GetBucketInDoubt() }):
		p.chores.Pace = timers.Retry
	case (p.chores.Doubted || p.failures > 0) && (p.office != nil || !p.mostlyFails()):
		p.chores.Pace = min(p.chores.Pace, timers.Retry*time.Duration(1+p.failures))
	}
	// On a store that refuses most requests a trial passes only by luck. But half of a writer's calls may fail by bad luck too,
	// so it tries if the leader's fail far more often.
	hopeless := p.mostlyFails() && int(leader.GetFailedCalls()) < p.failedCalls()+recentCalls/4
	failing := p.failures > 0 && p.bucketWait >= timers.SlowBucket
	if p.office == nil && leader.GetBehind() && !failing && !hopeless {
		p.chores.Trial, p.chores.Troubled = p.term, p.troubledCalls() > fewStumbles
	}
}

// challenge names the best candidate's pass that a leader who is behind has yet to answer.
func (p *Policy) challenge(ranked []candidate) {
	for _, c := range ranked {
		if pass := c.pass(); p.office.results.behind && pass != (Pass{}) && pass != p.office.rival(c.ID).answered && p.chores.Rival == 0 {
			p.chores.Rival, p.chores.Pass = c.ID, pass
		}
	}
}

// Behind reports whether maintenance that is due in a term of this writer fails.
func (p *Policy) Behind(term uint64, behind bool) {
	if t := p.office; t != nil && t.term == term {
		t.workFails = behind
	}
}

// Passed takes the pass of a chore's trial.
func (p *Policy) Passed(chore Chores, pass Pass) {
	if chore.Trial == p.term {
		p.pass = pass
	}
}

// Matched takes this leader's answer to a chore's pass.
func (p *Policy) Matched(chore Chores, matched bool) {
	if t := p.office; t != nil {
		if t.rival(chore.Rival).answered, p.chores.Rival = chore.Pass, 0; !matched {
			t.results.outdone = chore
		} else if t.results.outdone.Pass.Work == chore.Pass.Work {
			t.results.outdone = Chores{}
		}
	}
}
