package transfer

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

const (
	// A request is moving while it carries leastRate bytes a second. It is looked at again after stillAfter.
	leastRate  = 4 << 10
	stillAfter = time.Second
)

// attempts decides when one call sends another request. It does no I/O and reads no clock.
type attempts struct {
	policy
	underWay, copied, failed int
	// timedOut counts the failed requests that were never answered.
	timedOut int
	// sentEarly is set once the early copy has gone, which copied does not count.
	sentEarly bool
	// sent is when the last request was sent. The first failed at failing, and the last at failedAt.
	sent, failing, failedAt time.Time
	// moved is how many bytes had been carried at the last look. No copy is due before still.
	moved         int64
	looked, still time.Time
	// failure is the most telling error so far.
	failure error
	// doubt is set once a request has ended that may yet be applied.
	doubt bool
}

// due returns when the next request is wanted, which is a copy if one is under way. It reports false if none is.
func (a *attempts) due(usual time.Duration) (time.Time, bool) {
	switch {
	case a.copiesEarly():
		return a.sent.Add(a.early), true
	case a.underWay > 0:
		first := max(a.delay, 2*usual) + a.bytesTime
		at := a.sent.Add(min(first<<min(a.copied, 10), max(first, a.maxDelay)))
		if at.Before(a.still) {
			at = a.still
		}
		return at, a.persists || a.copied < a.copies
	case a.failed == 0:
		return time.Time{}, true
	case errors.Is(a.failure, bucket.ErrDenied), errors.Is(a.failure, errors.ErrUnsupported):
		return time.Time{}, false
	}
	tries := a.tries
	if errors.Is(a.failure, bucket.ErrThrottled) {
		tries = a.throttledTries
	}
	pause := min(a.pause<<min(a.failed-1, 10), lastPause)
	if left := a.endurance() - a.failedAt.Sub(a.failing); left > 0 {
		pause = min(pause, left)
	}
	return a.failedAt.Add(pause), a.failed < tries
}

// silent reports whether the call is to end in place of its next copy. Its caller then learns of the fault, and begins anew.
func (a *attempts) silent() bool { return a.persists && a.underWay > 0 && a.timedOut >= a.tries }

// copiesEarly reports whether the next request is the early copy.
func (a *attempts) copiesEarly() bool { return a.early > 0 && a.underWay > 0 && !a.sentEarly }

func (a *attempts) endurance() time.Duration {
	if errors.Is(a.failure, bucket.ErrThrottled) {
		return a.throttledPatience
	}
	return a.patience
}

// hopeless returns when a call with no request under way runs out of patience, given when its class was last answered.
func (a *attempts) hopeless(answered time.Time) time.Time {
	if answered.Before(a.failing) {
		answered = a.failing
	}
	return answered.Add(a.endurance())
}

// look takes the count of the bytes that the call has carried, and puts a copy off if it is moving. The copy would only
// share its link.
func (a *attempts) look(now time.Time, moved int64) (moving bool) {
	if now.Before(a.still) {
		return false
	}
	carried := moved - a.moved
	moving = carried > 0 && float64(carried) >= leastRate*now.Sub(a.looked).Seconds()
	if a.moved, a.looked = moved, now; moving {
		a.still = now.Add(stillAfter)
	}
	return moving
}

func (a *attempts) send(now time.Time) {
	if a.copiesEarly() {
		a.sentEarly = true
	} else if a.underWay > 0 {
		a.copied++
	}
	a.underWay, a.sent, a.looked = a.underWay+1, now, now
}

// fail takes the error of a request. It ends no other request: this one may have failed because of that one, as a write
// does that a store will not let overlap, and then none would ever land.
func (a *attempts) fail(now time.Time, err error) {
	if a.failed == 0 {
		a.failing = now
	}
	a.underWay, a.failed, a.failedAt = a.underWay-1, a.failed+1, now
	a.doubt = a.doubt || !bucket.IsRefusal(err)
	if errors.Is(err, context.DeadlineExceeded) {
		a.timedOut++
	}
	if errors.Is(err, bucket.ErrConflict) { // It may come from the call's own copy.
		err = cmp.Or(a.failure, err)
	}
	a.failure = err
}

// replace takes the end of a request that has given its slot to a copy.
func (a *attempts) replace() { a.underWay, a.doubt = a.underWay-1, true }

// settles is true of the errors that tell what the object is. The others, 409 and 429 among them, tell nothing.
func settles(err error) bool {
	return errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrPrecondition) || errors.Is(err, bucket.ErrRange)
}
