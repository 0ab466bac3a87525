package trust

import "time"

// A ballot may outlast the restart of a writer that has voted in it. The restart finds no winner of that term,
// since there is none yet, and only the candidate need know of it. So a restarted writer is in doubt until every
// voter has told it its term, and it casts no vote in any of those.
//
// A writer that votes in two ballots of one term therefore does so in doubt, in the one that began later. Two
// winners would share two such writers, or the ledger, so a candidate counts at most one vote that is in doubt.
// If there are more it leaps first, to a term for which nobody can have voted, and that ends their doubts.

// Doubt is how far a restarted writer is from knowing in which ballots it may have voted.
type Doubt uint32

// The doubts.
const (
	NoDoubt Doubt = iota
	// Unconfirmed has heard every voter, but some of those had restarted too, and had yet to hear the rest.
	Unconfirmed
	// Unheard has yet to hear some voter.
	Unheard
	// Uncleared casts no vote at all.
	Uncleared
)

// Word is what a peer has said of ballots, after this process started.
type Word struct {
	// Term is the highest that it knows of, on its disk or not.
	Term  uint64
	Doubt Doubt
	// Leapt is the term to which it has leapt since it met this process, or zero.
	Leapt uint64
}

// Doubt returns the writer's own.
func (r *Restart) Doubt() Doubt {
	if !r.cleared {
		return Uncleared
	}
	return r.doubt
}

// Entered returns the term that the writer must be in, once it is cleared.
func (r *Restart) Entered() uint64 { return r.entered }

// Canvass takes a peer's word. Terms that a peer enters later are of ballots that began after this process did.
func (r *Restart) Canvass(id uint64, w Word) {
	if r.doubt == NoDoubt {
		return
	}
	if w.Leapt != 0 {
		r.entered, r.doubt = max(r.entered, w.Leapt), NoDoubt
	} else if confirmed, heard := r.canvassed[id]; !heard || !confirmed && w.Doubt < Unheard {
		r.entered, r.canvassed[id] = max(r.entered, w.Term), w.Doubt < Unheard
	}
}

// ReviewDoubt weighs the words so far, given the voters that the writer has applied.
func (r *Restart) ReviewDoubt(voters Configuration, self uint64) {
	if r.voters.Index > voters.Index || len(voters.New) == 0 {
		voters = r.voters
	}
	all := func(in func(id uint64) bool) bool {
		return voters.Each(func(half []uint64) bool {
			return count(half, func(id uint64) bool { return id == self || in(id) }) == len(half)
		})
	}
	switch {
	case r.doubt == NoDoubt || !r.cleared:
	case all(func(id uint64) bool { return r.canvassed[id] }):
		r.doubt = NoDoubt
	case all(func(id uint64) bool { _, heard := r.canvassed[id]; return heard }):
		r.doubt = Unconfirmed
	}
}

// Leap returns a term far ahead of the given one, which the writer must enter.
func (r *Restart) Leap(now time.Duration, term uint64) uint64 {
	r.leapt, r.leaptAt, r.doubt = term+r.leap, now, NoDoubt
	return r.leapt
}

// LeaptSince returns the term of a leap that was made at that time or later, or zero.
func (r *Restart) LeaptSince(at time.Duration) uint64 {
	if r.leaptAt < at {
		return 0
	}
	return r.leapt
}
