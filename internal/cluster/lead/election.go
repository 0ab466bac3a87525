package lead

import (
	"cmp"
	"time"

	"github.com/tidewell-grid/keelson/internal/timers"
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
	// paused is set if this writer has itself been held up since.
	paused bool
	// leading is the jitter that comes with the lead, whoever has it.
	leading jitter
	// deposed is when a leader last proved to have lost its term to a mere pause, or zero.
	deposed time.Duration

	vacancy
}

// vacancy is the time without a leader. It is zero while there is one.
type vacancy struct {
	// opens is when the first candidate stands, and ballot is the time that the last vote was given,
	// besides that for its travel.
	opens, ballot, travel time.Duration
	// slept is for how long this writer has been paused since opens. That counts as rest, since the others could stand meanwhile.
	slept time.Duration
	// voted is when that vote was cast.
	voted time.Duration
	// yielded is when a rival that this writer has given way to should have asked for its vote, or zero.
	yielded time.Duration
	// again is when this writer asks again, and allies is what stand was told when it last asked.
	again  time.Duration
	allies int
	// rank is the last that stand was told, and rose is when that last improved, or zero.
	rank int
	rose time.Duration
}

// Heard reports a word from the leader.
func (e *Election) Heard(now time.Duration) { e.heard, e.paused, e.vacancy = now, false, vacancy{} }

// Deposed reports a silence that cost a leader its term, after which it proved to be alive. Leading may
// bring such pauses on, so its successors are given as long. Otherwise each would have to lose a term first.
// One long silence may be that leader's fault, but a second shows that elections do not cure them. Each then
// doubles the wait, so no pattern of pauses that can be waited out costs more than a few terms.
func (e *Election) Deposed(now, silence time.Duration) {
	if silence >= timers.MaxSilence {
		return
	}
	ordinary := timers.ShortPause
	if e.deposed != 0 && now-e.deposed < jitterHalfLife {
		ordinary = timers.MaxSilence
	}
	e.leading.learn(now, silence, ordinary)
	e.deposed = now
}

// gone reports whether the leader has been silent for longer than it asks for. What has held this writer up
// may hold the leader a little longer. Where every candidate is starved of CPU, the leader is probably no
// worse, and gets all the time that there is.
func (e *Election) gone(now, least, asked time.Duration, allStarved func() bool) bool {
	if e.paused || asked == 0 { // Builds of levels 1 and 2 ask for nothing, and beat less often.
		asked = max(asked, timers.ShortPause)
	}
	silence := now - e.heard
	return silence >= timers.MaxSilence || silence >= max(least, asked, e.leading.patience(now)) && !allStarved()
}

// Voted gives a vote, for this writer or another, time to be counted. Writers that disagree on their
// ranks could split every vote in step, so from the second vote on each also waits a random time.
func (e *Election) Voted(now, trip time.Duration, random uint64) {
	e.ballot = min(max(timers.MinBallot, 2*e.ballot), timers.MaxBallot)
	e.voted, e.travel, e.yielded, e.slept = now, 2*trip, 0, 0
	e.opens = now + e.ballot + e.travel
	if e.ballot > timers.MinBallot {
		e.opens += time.Duration(random % uint64(e.ballot/2))
	}
}

// Yield gives a rival the time to turn its pre-vote into a vote. It does so once for each vote, so a rival
// that cannot win holds up nobody for long.
func (e *Election) Yield(now, trip time.Duration) {
	e.yielded = cmp.Or(e.yielded, now+timers.Turn+3*trip/2)
}

// Yielding reports whether that time is still running.
func (e *Election) Yielding(now time.Duration) bool { return now < e.yielded }

// Synced reports that the vote has reached the disk. Only now is it sent, so a slow disk has not used up its ballot.
// The other votes may be on disks as slow that began later, so the ballot lasts at least as long as this sync took.
func (e *Election) Synced(now time.Duration) {
	ballot := e.ballot
	if e.voted != 0 {
		ballot = max(ballot, min(now-e.voted, timers.MaxBallot))
	}
	e.opens = max(e.opens, now+ballot+e.travel)
}

// Balloting reports whether the last vote may still elect somebody.
func (e *Election) Balloting(now time.Duration) bool { return e.voted != 0 && now < e.opens }

// stand reports whether a writer with no leader should now ask for votes. allies grows with the
// peers that have no leader either. A peer that still had one ignored the last request, so each new ally
// is asked at once.
func (e *Election) stand(now, trip time.Duration, rest func(time.Duration) time.Duration, rank, allies int) bool {
	// Turns and rests begin only once a majority has given up. Otherwise the last to do so would let several win at once.
	if e.opens = cmp.Or(e.opens, now); allies < -1 {
		e.opens, e.slept = max(e.opens, now), 0
	}
	turn := e.opens + time.Duration(rank)*max(timers.Turn, trip, e.ballot/2) + max(0, rest(e.opens)-e.slept)
	// A pulse that moves this writer up may be just ahead of its sender's request, which it would take a long link to undo.
	if rank < e.rank && trip > 2*timers.Turn {
		e.rose = now
	}
	if e.rank = rank; e.rose != 0 {
		turn = max(turn, e.rose+2*timers.Turn)
	}
	if now < turn || e.Yielding(now) || now < e.again && allies <= e.allies {
		return false
	}
	e.again, e.allies = now+2*timers.Turn+trip, allies
	return true
}
