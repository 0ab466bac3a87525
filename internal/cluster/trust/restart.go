package trust

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// failedReads is how many reads in a row show that the bucket is down, and not merely unlucky.
const failedReads = 3

// Answer is a peer's report, made after this process started.
type Answer struct {
	Term          uint64
	Last, Applied model.Position
	Voters        Configuration
	// Writing is set if Last may not be on its disk yet.
	Writing bool
	// Trusted is the peer's own Restart.Trusted.
	Trusted bool
	Doubt   Doubt
	// Spoiled is its own Restart.Spoiled.
	Spoiled bool
}

// Records is what the bucket held at some time after this process started.
type Records struct {
	Ledger Ledger
	// LedgerETag spares the first write of the ledger a failed attempt.
	LedgerETag string
	// Witnessed is the newest entry that any writer has told its witness that it applied, and Each has
	// the entry of each witness. After a loss the newest is of the new history, and speaks for no other.
	Witnessed model.Position
	Each      []model.Position
	// Term is the highest in any witness.
	Term uint64
}

// Saved returns the newest entry that the bucket knows to be saved. Like the next two, it takes nil for
// records that have not been read.
func (r *Records) Saved() model.Position {
	if r == nil {
		return model.Position{}
	}
	return Newest(r.Ledger.Saved, r.Witnessed)
}

// Named returns every entry that the bucket calls saved.
func (r *Records) Named() []model.Position {
	if r == nil {
		return nil
	}
	return append([]model.Position{r.Ledger.Saved, r.Witnessed}, r.Each...)
}

// HighestTerm returns the highest term that the bucket names.
func (r *Records) HighestTerm() uint64 {
	if r == nil {
		return 0
	}
	return max(r.Ledger.Term, r.Term)
}

// Restart decides when a writer that has restarted may take part again. Its disk may be an old copy,
// so it first hears from a strong quorum, or from a majority and the bucket. It learns two things:
//
//   - The highest term in which anybody was elected, which it enters. Otherwise it could confirm reads
//     for a leader that it has forgotten deposing.
//   - A floor: no entry that was saved before the restart is newer. It votes for no log behind that.
//
// It casts no vote in the term that it enters, since it may have cast one. In a term that nobody has named
// it may cast a forgotten vote a second time. That elects no second leader, by Evidence and by Doubt.
//
// One old disk is what is promised. More are survived where any witness shows them: peers that have
// restarted too are doubted, and at first the floor is the newest log of all.
//
// A loss that nothing shows in time must still not fork in silence. If all who elected some leader may be
// on old disks, nobody may know of its term, and a second winner's entries would pass for the first's. So
// a writer that cannot rule that out leaps far ahead of the highest known term, by a random number.
type Restart struct {
	// leap is that number, and leapt is the term that it led to, or zero.
	leap, leapt uint64
	leaptAt     time.Duration
	// entered is the highest term in which it may have voted.
	entered uint64
	// canvassed has each peer whose term counts toward that, and is true once that peer had heard every voter.
	canvassed map[uint64]bool
	doubt     Doubt
	// voters are the newest that anybody has named.
	voters Configuration

	cleared, trusted, spoiled bool
	// mayHaveLost is the result of MayHaveLost.
	mayHaveLost bool
	// heard is when a majority had answered, or zero, and clearedAt is when the writer was cleared.
	heard, clearedAt time.Duration
	floor            model.Position

	answers map[uint64]Answer
	// synced is the newest log that each peer has had on its disk, which may be an old one by now, and
	// held is the log that it last reported.
	synced, held map[uint64]model.Position
	records      *Records
	failures     int
}

// A leap passes the terms that can have gone by unseen, and is unlikely to meet those after a lost leap.
const (
	minLeap   = 1000
	leapRange = 1 << 22
)

// Restarted returns the Restart of a process whose boot is random.
func Restarted(boot uint64) Restart {
	return Restart{leap: minLeap + boot%leapRange, doubt: Unheard, canvassed: map[uint64]bool{}}
}

// Fresh returns the Restart of a writer whose id is new, and so has forgotten nothing.
func Fresh(boot uint64) Restart {
	return Restart{leap: Restarted(boot).leap, cleared: true, trusted: true}
}

// Cleared reports whether the writer may take part in Raft.
func (r *Restart) Cleared() bool { return r.cleared }

// Trusted reports whether it is cleared, and its log has reached the floor.
func (r *Restart) Trusted() bool { return r.trusted }

// Vouches reports whether its peers may rely on it, given the term that it tells them.
func (r *Restart) Vouches(term uint64) bool { return r.trusted && term >= r.leapt }

// MayHaveVoted reports whether an earlier process may have voted in a term.
func (r *Restart) MayHaveVoted(term uint64) bool { return term <= r.entered }

// Records returns what the bucket held, or nil until that has been read.
func (r *Restart) Records() *Records { return r.records }

// AwaitsRecords reports whether the bucket has yet to answer, and is not known to be down.
func (r *Restart) AwaitsRecords(now time.Duration) bool {
	return r.records == nil && r.failures < failedReads && now < timers.SilentBucket
}

// Floor returns the oldest log that it may vote for.
func (r *Restart) Floor() model.Position { return r.floor }

// Read takes the result of an attempt to read the bucket.
func (r *Restart) Read(records Records, err error) {
	if err != nil {
		r.failures++
	} else {
		r.records = &records
	}
}

// Hear takes a peer's answer. What a peer has said stands if it then restarts, or falls silent.
func (r *Restart) Hear(id uint64, a Answer) {
	if r.answers == nil {
		r.answers, r.synced, r.held = map[uint64]Answer{}, map[uint64]model.Position{}, map[uint64]model.Position{}
	}
	r.held[id] = a.Last
	before := r.answers[id]
	a.Term, a.Applied = max(a.Term, before.Term), Newest(a.Applied, before.Applied)
	if !a.Trusted { // Only a trusted log is shorter because Raft cut it.
		a.Last = Newest(a.Last, r.synced[id])
	}
	// A tail that was never synced may go in a power cut. A floor there would bar every election.
	if !a.Writing || Newer(r.synced[id], a.Last) {
		r.synced[id] = a.Last
	}
	r.answers[id] = a
}

// Review weighs the answers so far. s.Now counts from the start of the process. When it clears the
// writer, it says by what, and returns the term to enter.
func (r *Restart) Review(s Situation, self uint64) (by string, term uint64) {
	// The voters on an old disk may be long gone. Whoever saw them go is in the quorum that is asked.
	voters := s.Quorums.Configuration
	consider := func(c Configuration) {
		if len(c.New) > 0 && (c.Index > voters.Index || len(voters.New) == 0) {
			voters = c
		}
	}
	for _, a := range r.answers {
		consider(a.Voters)
	}
	if r.records != nil {
		consider(r.records.Ledger.Voters)
	}
	r.voters = voters
	s.Quorums = Quorums{Configuration: voters} // Never Alone: a sole writer has no peer to vouch for it.

	if !r.cleared {
		if by = r.evidence(s, self); by == "" {
			return "", 0
		}
		r.cleared, r.clearedAt = true, s.Now
		r.mayHaveLost = r.spoiled && s.Quorums.Strong(func(id uint64) bool { return id == self || r.discounts(id) })
		term = r.records.HighestTerm()
		for _, a := range r.answers {
			term = max(term, a.Term)
		}
		if !r.vouched(voters, r.records != nil) {
			term = r.Leap(s.Now, max(term, s.Term, r.entered))
		}
		term = max(term, r.entered)
		r.entered = max(term, s.Term)
	}
	r.floor = r.floorOf(s, self)
	if r.trusted = r.trusted || !Newer(r.floor, s.Last); r.trusted {
		r.floor = model.Position{} // Raft's own rule now asks for more.
	}
	return by, term
}

// vouched reports whether the trusted peers meet every quorum, so that one of them remembers what it did even
// if all the others have forgotten. With the ledger only strong quorums count, since the rest is written there.
// Without it a peer in doubt does not: it may have read the ledger before its forgotten vote won a term there.
func (r *Restart) vouched(voters Configuration, withLedger bool) bool {
	vouches := func(id uint64) bool { return r.answers[id].Trusted && (withLedger || r.answers[id].Doubt == NoDoubt) }
	return voters.Each(func(half []uint64) bool {
		n, size := len(half), roster.Majority(len(half))
		if withLedger {
			size = min(n, strongSize(n))
		}
		return n-count(half, vouches) < size
	})
}

// evidence names what clears the writer, or nothing.
func (r *Restart) evidence(s Situation, self uint64) string {
	voters := s.Quorums
	answered := func(id uint64) bool { _, ok := r.answers[id]; return ok || id == self }
	if r.vouched(voters.Configuration, false) {
		return "peers"
	}
	everyone := voters.Each(func(half []uint64) bool { return count(half, answered) == len(half) })
	counts := func(id uint64) bool { return answered(id) && (everyone || !r.discounts(id)) }
	if !voters.Quorum(counts) {
		return ""
	}
	r.heard = cmp.Or(r.heard, s.Now)
	waited := s.Now - r.heard
	switch {
	case r.records != nil && (everyone || waited >= timers.LastAnswer):
		return "the bucket"
	// Writers that restart together could all be old, and only the bucket could tell. If that is down,
	// a strong quorum goes on without it, since it is safe with one old disk.
	case voters.Strong(counts) && (r.failures >= failedReads && waited >= timers.LastAnswer || waited >= timers.SilentBucket):
		return "peers alone"
	}
	return ""
}

// floorOf is at first the newest log of all. That one may end in entries that were never saved, on a
// writer that cannot win, and would then bar every election. So after a while only what can have
// been saved counts. Once the bucket has been read, any connected majority holds a log as new as that.
func (r *Restart) floorOf(s Situation, self uint64) (floor model.Position) {
	holders := roster.Majority
	if r.records != nil {
		floor, holders = r.records.Saved(), strongSize // What a mere majority saved is in the ledger.
	}
	for _, a := range r.answers {
		if floor = Newest(floor, a.Applied); s.Now-r.clearedAt < timers.Caution {
			floor = Newest(floor, a.Last)
		}
	}
	for _, half := range [][]uint64{s.Quorums.New, s.Quorums.Old} {
		var logs []model.Position
		for _, id := range half {
			if a, ok := r.answers[id]; ok && id != self {
				logs = append(logs, a.Last)
			}
		}
		slices.SortFunc(logs, func(a, b model.Position) int {
			return cmp.Or(cmp.Compare(b.Term, a.Term), cmp.Compare(b.Index, a.Index))
		})
		// A saved entry is in at least this many of the logs, if all the other voters had it too.
		sure := holders(len(half)) - (len(half) - len(logs))
		if r.spoiled { // It may be in just one, and then every voter has answered.
			sure = max(1, sure-count(half, r.discounts))
		}
		if sure > 0 && sure <= len(logs) {
			floor = Newest(floor, r.obtainable(logs[sure-1], half, self))
		}
	}
	return floor
}

// obtainable lowers a log to the newest that another voter may still hold. Otherwise, of two voters,
// one that reported an unsaved tail and was then rolled back would bar every election for good.
func (r *Restart) obtainable(log model.Position, voters []uint64, self uint64) (newest model.Position) {
	for _, id := range voters {
		held, answered := r.held[id]
		if id != self && (!answered || !Newer(log, held)) {
			return log
		}
		newest = Newest(newest, held)
	}
	return newest
}

func count(ids []uint64, in func(id uint64) bool) (n int) {
	for _, id := range ids {
		if in(id) {
			n++
		}
	}
	return n
}
