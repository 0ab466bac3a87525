package lead

import (
	"cmp"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/timers"
)

// Chores is the finding out that a Policy needs from its node.
type Chores struct {
	// Pace is the time from one call to the bucket to the next. Doubted is set while the leader's do not get through.
	Pace    time.Duration
	Doubted bool
	// Trial is the leader's term if that is behind. This follower should then try its maintenance.
	Trial uint64
	// Rival, unless it is zero, is a follower whose Pass this leader should try to match.
	Rival uint64
	Pass  Pass
}

// Pass is a follower's word that it has rehearsed some maintenance that its leader fails at. The zero
// value is no pass. A follower of an earlier release says no more than that it has passed.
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

// planChores hurries the calls to the bucket only for as long as it takes to compare two writers.
func (p *Policy) planChores(leader Writer) {
	if p.doubted = cmp.Or(p.doubted, p.now); !leader.GetBucketInDoubt() {
		p.doubted = 0
	}
	p.chores = Chores{Pace: timers.Witness / 2, Doubted: p.doubted != 0}
	if p.doubted != 0 && p.now-p.doubted < 3*timers.ConfirmBucket {
		p.chores.Pace = timers.Retry
	} else if p.doubted != 0 || p.failed {
		p.chores.Pace = timers.Witness / 4
	}
	if p.office == nil && leader.GetBehind() {
		p.chores.Trial = p.term
	}
}

// challenge names the best candidate's pass that a leader who is behind has yet to answer.
func (p *Policy) challenge(ranked []candidate) {
	for _, c := range ranked {
		if rival, pass := p.office.rival(c.ID), c.pass(); pass == (Pass{}) {
			rival.answered = pass
		} else if p.office.behind && pass != rival.answered && p.chores.Rival == 0 {
			p.chores.Rival, p.chores.Pass = c.ID, pass
		}
	}
}

// Behind reports whether maintenance that is due in a term of this writer fails.
func (p *Policy) Behind(term uint64, behind bool) {
	if p.office != nil && p.office.term == term {
		p.office.behind = behind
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
	if p.office != nil {
		rival := p.office.rival(chore.Rival)
		if rival.answered, p.chores.Rival = chore.Pass, 0; !matched {
			rival.outdidUntil = p.now + timers.Presence + 4*p.trip
		}
	}
}
