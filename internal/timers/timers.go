// Package timers holds every duration that decides how long a cluster goes without service. They
// stand in one table because they add up: the test beside it holds their worst chains to the 10 s
// that are promised.
//
// A writer counts them on a clock that stops while its process is paused, so that a node which
// wakes blames no peer for its own absence.
package timers

import "time"

const ms = time.Millisecond

// How often things are done.
const (
	// Tick is how often a writer looks at its clock.
	Tick = 5 * ms
	// Heartbeat is how often a leader shows that it is there.
	Heartbeat = 10 * ms
	// Pulse is how often a writer reports to the others, and confirms its staleness.
	Pulse = 50 * ms
	// Clock is how often a leader puts the time into the log. So there is always something to save.
	Clock = 250 * ms
	// Buried is how long a leader's live work may be at the cores before it takes fewer points.
	Buried = 1500 * ms
	// FoldsBehind is the lag of its folds from which all writers do.
	FoldsBehind = 3000 * ms
	// Retry is when a request that failed, or that Raft dropped without a word, is made again.
	Retry = 100 * ms
	// Witness is how often a writer writes its witness to the bucket.
	Witness = time.Second
	// Hedge is the soonest that a call to the bucket which has no answer yet is made again. Each
	// further copy waits twice as long, up to MaxHedge.
	Hedge    = 150 * ms
	MaxHedge = 2 * time.Second
)

// An idle cluster.
const (
	// RestAfter is how long nothing must have happened to a node before it rests.
	RestAfter = 10 * time.Second
	// A resting node reads the bucket every RestingRead. Each kind of write that only tries it, and the witness, come every RestingWrite.
	RestingRead  = 2 * time.Second
	RestingWrite = 2 * time.Minute
	// Waking is the time in which the trials after a rest show a right that has been lost.
	Waking = 4 * time.Second
)

// When a peer is gone.
const (
	// A follower waits between these for a silent leader, by the pauses that leaders have had. The least outlasts
	// the pauses of an ordinary busy host.
	Silence    = 280 * ms
	MaxSilence = 1500 * ms
	// An operator may set that least wait between these.
	MinSilence    = 40 * ms
	RaisedSilence = time.Second
	// LateLeader is the round trip to a leader at which its followers no longer listen to it.
	LateLeader = 4 * time.Second
	// A process that runs again within Hiccup has not paused. A busy machine may hold one up for ShortPause.
	Hiccup     = 20 * ms
	ShortPause = 100 * ms
	// Presence is how long a peer's last word counts.
	Presence = 500 * ms
	// QuorumCheck is how often a leader makes sure that a majority still answers.
	QuorumCheck = 750 * ms
	// MaxRoundTrip is the most that a measured round trip adds to any wait. An election and a save take five.
	MaxRoundTrip = 1500 * ms
	// DeadDisk is the age of a write at which its writer no longer counts toward a majority, or else twice
	// the time of its usual sync, of which up to SlowestDisk counts.
	DeadDisk    = 2 * time.Second
	SlowestDisk = 5 * time.Second
)

// Elections.
const (
	// Turn separates the candidates, so that they seldom split the vote.
	Turn = 20 * ms
	// A vote gets MinBallot to be counted, and twice as long each time that it elects nobody.
	MinBallot = 60 * ms
	MaxBallot = 1200 * ms
	// Handover is the longest that changes wait for a successor that does not take over.
	Handover = 500 * ms
)

// When a leader has no results. A disk write or a call to the bucket that takes as long as its Slow
// value is a strain of 1. Each Confirm value is how long another writer must be seen to do better.
const (
	SlowDisk   = 220 * ms
	SlowBucket = time.Second
	// SlowCalls is the usual time of a call at which a leader looks for a writer with a quicker way to the bucket.
	SlowCalls = 250 * ms
	// SlowLinks is how long entries may be on their way before the followers time their own links.
	SlowLinks = 500 * ms

	Confirm       = 80 * ms
	ConfirmBucket = 1200 * ms
	ConfirmLinks  = 1500 * ms
)

// What a writer's failures as leader cost.
const (
	// A mild failing is borne for FirstCoolDown after one failure of any writer, and twice as long after each more.
	FirstCoolDown = 2 * time.Second
	MaxCoolDown   = 2 * time.Minute
	// FirstBar is how long a writer that could not save or maintain is no relief for a leader that can.
	FirstBar = 10 * time.Second
	// A writer that has given way for a grave failing stands Rest later than the others. That shrinks to nothing in the time of Forgiven.
	Rest = 3 * time.Second
	// Its failures are cleared once it has led with results for Forgiven, or after Forgotten.
	Forgiven  = 20 * time.Second
	Forgotten = 10 * time.Minute
)

// Trust in disks.
const (
	// Straggler is how long a leader waits for a strong quorum before it turns to the ledger too.
	Straggler = 15 * ms
	// LedgerGap is the time between two writes of the ledger once a bare majority has lasted. BusyLedger
	// is how long the store may turn them away before it counts as failing.
	LedgerGap  = 200 * ms
	BusyLedger = 2 * time.Second
	// LastAnswer is how long a restarted writer that has heard a majority waits for the others, and
	// for a bucket that fails. SilentBucket is how long any writer waits for one that does not answer.
	LastAnswer   = 300 * ms
	SilentBucket = 4 * time.Second
	// SlowestBucket is what that wait grows to for a bucket that is slow, and what a listing is always given.
	// A listing's wait for each page grows to SlowestListing.
	SlowestBucket  = 30 * time.Second
	SlowestListing = 8 * time.Minute
	// Caution is how long it then votes for no log but the newest.
	Caution = 2 * time.Second
	// Objection is how long a peer must object to a process before that stops. One that lags may
	// object to a process that has rightly taken over, but not for this long.
	Objection = 3 * time.Second
	// RestoreWatch is how long a cluster must stand still before a restore ends it, if most of its writers may be
	// running. A writer that has seen no work for Standstill reckons with that.
	RestoreWatch = 45 * time.Second
	Standstill   = RestoreWatch - 5*time.Second
	// Loan is how long a peer's word that no restore has happened counts. Two fit between those two times, since a lender's
	// clocks may be behind by as much.
	Loan = (RestoreWatch - Standstill) / 2
)

// The archive.
const (
	// The least time from one segment to the next: if somebody waits for it, if it has a client's change, and otherwise.
	ArchiveAwaited = 10 * ms
	ArchiveChanged = 150 * ms
	ArchiveIdle    = 2 * time.Second
	// ArchiveStandIn is how long the first follower leaves a segment that is due to the leader. Each further one waits ArchiveTurn longer.
	ArchiveStandIn = 500 * ms
	ArchiveTurn    = 40 * ms
	// ArchiveAnswer is how long the answer to a request that is saved waits for the archive.
	ArchiveAnswer = 8 * time.Second
)

// Connections between writers.
const (
	Redial    = 40 * ms
	Handshake = 2 * time.Second
	Keepalive = 250 * ms
	// DeadRoute replaces a connection that has died silently, whose TCP would back off for minutes.
	DeadRoute = 2 * time.Second
	// SilentSnapshot is when a writer that sends no more of a snapshot is left for another.
	SilentSnapshot = 5 * time.Second
	// A node that has lost the writers looks for their addresses in the bucket, ever less often.
	MinSearch = 250 * ms
	MaxSearch = 2 * time.Second
)

// Readers and compactors.
const (
	// A feed may be silent for MinFeedSilence, and twice as long after each time that it was, since an
	// overloaded machine would otherwise add a storm of reconnections to its load.
	MinFeedSilence = 300 * ms
	MaxFeedSilence = 2400 * ms
	// SecondDial is when another writer is tried alongside one that does not answer.
	SecondDial = 200 * ms
	// StaleSource is the staleness at which a writer is a poor source.
	StaleSource = 300 * ms
	// Shun keeps a learner away from a writer that has just failed it.
	Shun = 3 * time.Second
	// AwaitFeed is how long a learner that needs a snapshot waits for a writer to take it from.
	// Reload is its rest once the bucket and a writer have both failed.
	AwaitFeed = time.Second
	Reload    = 300 * ms
	// News is how long a writer's word on the leader is repeated.
	News = time.Second
	// CaughtUp is the staleness at which a learner first calls itself ready. After ReadyAnyway with
	// no leader, it serves what it has.
	CaughtUp    = time.Second
	ReadyAnyway = 2 * time.Second
)

// How long a request waits.
const (
	// NoLeader is the wait for a leader that can save, after which it is refused.
	NoLeader = 1500 * ms
	// Blip is the further wait for a leader or a majority that has only just fallen silent. Both fit in the promised 2 s.
	Blip = 300 * ms
	// Answer is the wait for such a leader's answer. It grows with slow disks and long links, and is LongAnswer
	// while the bytes of a long message are moving. A short change waits twice Answer at most.
	Answer     = 5 * time.Second
	LongAnswer = 14 * time.Second
	// Backlog is the most work that a node has in flight. Once that is so and answers take as long as
	// Congested, further changes are refused.
	Backlog   = 2500 * ms
	Congested = time.Second
)

// MaxVoterLag is how far behind a voter may be, and still be counted on to stand in for another.
const MaxVoterLag = 10 * time.Second
