package lead

import (
	"cmp"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
)

// Election decides when a follower gives up on its leader, and when it stands.
//
// It replaces Raft's random timeout, which would be the service gap. A follower gives up as soon as
// the leader's connection closes or has been silent for too long, and the candidates then stand in
// the order of their rank, the first at once. Pre-vote makes that harmless: unless a majority has
// lost the leader too, nothing changes.
type Election struct {
	// heard is when the leader last spoke.
	heard time.Duration
	// gaveUp is when this writer last gave up a term of its own, or zero.
	gaveUp time.Duration

	vacancy
}

// vacancy is the time without a leader. It is zero while there is one.
type vacancy struct {
	// opens is when the first candidate stands, and ballot is the time that the last vote was given.
	opens, ballot time.Duration
	// again is when this writer asks again, and allies is what Stand was told when it last asked.
	again  time.Duration
	allies int
}

// Heard reports a word from the leader.
func (e *Election) Heard(now time.Duration) { e.heard, e.vacancy = now, vacancy{} }

// Gone reports whether the leader has been silent for too long.
func (e *Election) Gone(now time.Duration) bool { return now-e.heard >= timers.MinSilence }

// Voted gives a vote, for this writer or another, time to be counted. Writers that disagree on their
// ranks could split every vote in step, so from the second vote on each also waits a random time.
func (e *Election) Voted(now time.Duration, random uint64) {
	e.ballot = min(max(timers.MinBallot, 2*e.ballot), timers.MaxBallot)
	e.opens = now + e.ballot
	if e.ballot > timers.MinBallot {
		e.opens += time.Duration(random % uint64(e.ballot/2))
	}
}

// GaveUp reports that this writer has stepped down for lack of results. Its log is likely the
// longest, so it would win again if it did not wait. It still stands in the end, since it may hold
// the only log that can win.
func (e *Election) GaveUp(now time.Duration) { e.gaveUp = now }

// Stand reports whether a writer with no leader should now ask for votes. allies grows with the
// peers that have no leader either. A peer that still had one ignored the last request, so each new ally
// is asked at once.
func (e *Election) Stand(now time.Duration, rank, allies int) bool {
	e.opens = cmp.Or(e.opens, now)
	turn := e.opens + time.Duration(rank)*max(timers.Turn, e.ballot/2)
	if e.gaveUp != 0 { // The rest shrinks, so that of two such writers the one that failed last stands last.
		turn += time.Duration(float64(timers.Rest) * max(0, 1-ratio(e.opens-e.gaveUp, timers.Forgiven)))
	}
	if now < turn || now < e.again && allies <= e.allies {
		return false
	}
	e.again, e.allies = now+2*timers.Turn, allies
	return true
}
