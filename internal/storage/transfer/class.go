package transfer

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// Class is a kind of work. It decides a request's place in the queue, and how the request is repeated.
type Class uint8

// Control never waits, Archive goes first, and the others take turns.
const (
	// Control is for the small records on which saves and the lead depend: the ledger, the witnesses, the claim and
	// the head. The time that one of its calls takes is the store's alone, so it can measure the store's health.
	//
	// Its requests get copies, but are not repeated after a failure. Of the copies of a write at most one lands, since all have the
	// same condition. So a write may get bucket.ErrPrecondition from its own copy, and its caller must read the object.
	Control Class = iota
	// Archive is for the archive, for what a restore reads and leaves, for loading a checkpoint, and for a takeover's seals.
	Archive
	// Ingest is for the database's uploads, and Query for its reads.
	Ingest
	Query
	// Maintenance is for jobs. It keeps only as many requests under way as the store answers promptly.
	Maintenance
	// Trial is for the small requests by which writers are compared. Behind its own maintenance a leader would lose every trial, to a follower
	// that would fare no better. Its writes and deletes are sent in a form that changes nothing.
	Trial

	classes = iota
)

func (c Class) String() string {
	return [classes]string{"control", "archive", "ingest", "query", "maintenance", "trial"}[c]
}

// isSpaced reports whether the limiter heeds the class and spaces its requests. Control and Trial are there to show how
// the store treats this node, which a wait in its own queue would falsify.
func (c Class) isSpaced() bool { return c != Control && c != Trial }

// direction tells reads from writes, which stores limit separately.
type direction uint8

const (
	reads direction = iota
	writes

	directions = iota
)

func (d direction) String() string { return [directions]string{"reads", "writes"}[d] }

func directionOf(op bucket.Op) direction {
	if op.Writes() {
		return writes
	}
	return reads
}

const (
	// byteRate is half of what one request to S3 usually carries in a second.
	byteRate = 40 << 20
	// An upload of the database's gets a copy only once it is far slower than usual, since the store charges for each.
	uploadDelay = time.Second
	uploadSlack = 10

	// A write is given up after writeTimeout, and timeoutSlack times the time for its bytes.
	writeTimeout = 24 * time.Second
	timeoutSlack = 160
	// The first request of a write that persists gets at least slowestWrite.
	slowestWrite = 2 * time.Minute
	// A job that fails soon lets a writer with a better route take the lead.
	patience, jobPatience = 2 * time.Second, 600 * time.Millisecond

	firstPause, lastPause = 20 * time.Millisecond, 500 * time.Millisecond
)

// policy says how one call is repeated.
type policy struct {
	// A request that has no answer after the delay gets a copy. The delay doubles each time, up to maxDelay. It is
	// at least twice the usual time, so a store that is slow for every request gets no copies.
	delay, maxDelay time.Duration
	// early, if set, is the delay of the first copy instead.
	early time.Duration
	// bytesTime is added to the delay, for the request's size.
	bytesTime time.Duration
	copies    int
	// persists is set if other work waits for the call. It then gets copies for as long as it lasts, of which only so many
	// are under way at once. Otherwise it would sit out its lost requests long after a silent store has returned.
	persists bool
	// The pause after a failure doubles, up to lastPause.
	pause time.Duration
	// A call ends once so many of its requests have failed. A store that throttles is working, and gets more tries.
	tries, throttledTries int
	// It ends sooner if it has been failing for its patience, and no other call of its class has been answered meanwhile.
	patience, throttledPatience time.Duration
	// timeout, if set, ends one request.
	timeout time.Duration
}

func policyOf(class Class, r bucket.Request) policy {
	const many = 1 << 10
	p := policy{delay: timers.Hedge, maxDelay: timers.SlowestBucket, pause: firstPause, tries: 4, throttledTries: 12}
	p.bytesTime = time.Duration(min(r.Length+r.Size(), 1<<32)) * time.Second / byteRate
	switch class {
	case Maintenance, Trial:
		p.patience, p.throttledPatience = jobPatience, jobPatience
	case Query: // Its client can ask another node, and loses no upload by that.
		p.patience, p.throttledPatience = patience, patience
	default:
		p.patience, p.throttledPatience = patience, 2*patience
	}
	if r.Op.Writes() && class != Control {
		p.timeout = writeTimeout + timeoutSlack*p.bytesTime
	}
	switch write := r.Op.Writes(); {
	case r.Op == bucket.Delete: // Its callers pace themselves, and learn from each answer which keys are left.
		p.tries, p.throttledTries = 1, 1
	case class == Control: // Its callers go round their own loops, and must soon know that the store is down.
		p.maxDelay, p.copies, p.pause, p.tries, p.throttledTries = timers.MaxHedge, many, 0, 1, 1
	case class == Ingest && write: // The pauses between its tries outlast a second in which the store is down.
		p.delay, p.bytesTime, p.copies, p.tries = uploadDelay, uploadSlack*p.bytesTime, 2, 7
	case write:
		p.copies = 7
	case r.Op == bucket.GetRange:
		p.copies = 16
	default: // A whole object or a page may be slow because it is large.
		p.delay, p.copies = timers.MaxHedge, 3
	}
	if r.Op != bucket.Delete && (class == Archive || class == Maintenance && r.Op != bucket.List) {
		p.maxDelay, p.persists = timers.SilentBucket, true
	}
	return p
}
