package trust

import (
	"errors"
	"time"

	"github.com/tidewell-grid/keelson/internal/timers"
)

// ErrBusy marks a write of the ledger that the store has turned away for the moment. Some take only
// one write of a key in a second, or one at a time.
var ErrBusy = errors.New("the store is busy")

const (
	// burst is how many writes a term may make beyond one in each timers.LedgerGap.
	burst = 20
	// After those, the gap is at first a quarter of the time since the term's first write.
	gapShare = 4
	// A write does not wait out the gap once fullBatch entries have come, at one in each heavySpacing or faster.
	// That many come during one write to S3 at 300 changes a second.
	fullBatch    = 12
	heavySpacing = 5 * time.Millisecond
	// A process has earlyWrites of those, which last for hours, and gains one in each earlyGap. S3 slows down at millions of versions of a key.
	earlyWrites = 200_000
	earlyGap    = time.Second
	// forgetAfter is the time without a write after which an earlier failure says nothing.
	forgetAfter = time.Second
)

// pace spaces the writes of the ledger. Each is a version on a versioned bucket, and a bare majority may
// last for days. One write records all that waits, so a gap costs latency and no throughput. Only a
// steady load pays it, and a heavy one only after hours: neither a failover does, nor a change that comes now and then.
type pace struct {
	term uint64
	// began is when the term's first write did, and paid is when its writes would have ended at one in each gap.
	began, paid time.Duration
	// earlyPaid is when the early writes so far will have been gained back.
	earlyPaid time.Duration
	// The last write lasted from start to last, and next is when another may start.
	start, last, next time.Duration
	// failed is set while the writes have had no result, and failingAt is when that is no passing trouble.
	failed    bool
	failingAt time.Duration
}

// allows reports whether a write that records so many entries may start.
func (p *pace) allows(now time.Duration, entries uint64) bool {
	heavy := entries >= fullBatch && now-p.start <= time.Duration(entries)*heavySpacing
	return now >= p.next || heavy && !p.failed && p.earlyPaid-now < earlyWrites*earlyGap
}

func (p *pace) started(now time.Duration, term uint64) {
	if p.start = now; now < p.next {
		p.earlyPaid = max(p.earlyPaid, now) + earlyGap
	}
	if term != p.term {
		p.term, p.began, p.paid = term, now, now+timers.LedgerGap // This write is the first of the burst.
	}
	p.paid = min(max(p.paid, now), now+burst*timers.LedgerGap) + timers.LedgerGap
	p.next = min(p.paid-burst*timers.LedgerGap, now+(now-p.began)/gapShare)
	p.failed = p.failed && now-p.last < forgetAfter
}

func (p *pace) ended(now time.Duration, err error) {
	if !p.failed {
		p.failingAt = now + timers.BusyLedger
	}
	if p.last, p.failed = now, err != nil; p.failed {
		p.next = max(p.next, now+timers.Retry)
	}
	if !errors.Is(err, ErrBusy) {
		p.failingAt = now
	}
}

// slow reports whether the last write took so long that a leader held changes back meanwhile.
func (p *pace) slow() bool { return p.last-p.start > timers.SlowBucket }

func (p *pace) failing() bool { return p.failed && p.last >= p.failingAt }
