package bucket

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// offerRetry is the pause after a trial that has failed, or had no key.
const offerRetry = 500 * time.Millisecond

// Offer sends a write whose condition cannot hold, and takes the refusal for success, as it does the word that
// another write of the key is under way. It fails as a real write would if this node lacks the right or the route.
func Offer(ctx context.Context, store Store, key string, body []byte) error {
	_, err := store.Swap(ctx, key, body, NoETag)
	return Offered(key, err)
}

// Offered turns the outcome of a Swap with NoETag into that of an Offer.
func Offered(key string, err error) error {
	if errors.Is(err, ErrPrecondition) || errors.Is(err, ErrNotFound) || errors.Is(err, ErrConflict) {
		return nil
	}
	return cmp.Or(err, errors.New("the bucket ignored If-Match on "+key))
}

// KeepOffering offers a write beside a key until ctx ends, so that a denial shows before that write is needed: see
// S3.Faults. Next returns the key, or "" for none yet, and the pause that follows a success. While the node rests, a
// success counts for timers.RestingWrite.
func KeepOffering(ctx context.Context, runtime machine.Runtime, store Store, rests func() bool, next func() (key string, pause time.Duration)) {
	var passed time.Time
	for pause := offerRetry; runtime.Sleep(ctx, pause) == nil; {
		pause = offerRetry
		if rests() && runtime.Now().Sub(passed) < timers.RestingWrite {
			continue
		}
		if key, rest := next(); key != "" {
			trial, cancel := runtime.WithTimeout(ctx, timers.SlowestBucket)
			err := Offer(trial, store, key+TrialSuffix, []byte("{}"))
			cancel()
			passed = time.Time{}
			if err == nil {
				pause, passed = rest, runtime.Now()
			}
		}
	}
}
