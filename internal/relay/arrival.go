package relay

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/replica"
)

// arrivedTrailer is how a node that passes a request on tells when it arrived: by the cluster's clock, in Unix nanoseconds.
const arrivedTrailer = "Keelson-Arrived"

const (
	// A process notes the time at each beat, and was paused if it missed several.
	beat     = 50 * time.Millisecond
	minPause = 3 * beat
	// To read what came during a pause takes no longer than the pause did, and at most maxBacklog.
	maxBacklog = time.Second
	// hangUpLag is how long a hang-up that waited behind its request may take to be seen.
	hangUpLag = 100 * time.Millisecond
)

// Arrivals vouches for the age of requests. For that it must know when the process did not run: the kernel took
// requests meanwhile, and tells nobody how old they are.
type Arrivals struct {
	// Now is the cluster's clock.
	Now func() time.Time

	mu sync.Mutex
	// ran is the last beat, and cluster what the cluster's time then was.
	ran, cluster time.Time
	// recent holds those whose requests may not all have been read, oldest first.
	recent []pause
	// The last pause of heldUp or more came between the beats at stopped and at woke.
	stopped, woke time.Time
}

type pause struct {
	// began is by the cluster's clock.
	began time.Time
	// backlog is how much longer the process must run to have read them.
	backlog time.Duration
}

// note records that the process runs. It returns the earliest time at which what it reads now can have come.
func (a *Arrivals) note(now, cluster time.Time) (earliest time.Time, paused bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	gap := max(0, replica.Elapsed(a.ran, now))
	for i := range a.recent {
		a.recent[i].backlog -= min(gap, minPause)
	}
	a.recent = slices.DeleteFunc(a.recent, func(one pause) bool { return one.backlog <= 0 })
	if gap > minPause && !a.ran.IsZero() {
		a.recent = append(a.recent, pause{a.cluster, min(gap, maxBacklog)})
		if gap >= heldUp {
			a.stopped, a.woke = a.ran, now
		}
	}
	if a.ran, a.cluster = now, cluster; len(a.recent) > 0 {
		return a.recent[0].began, true
	}
	return cluster, false
}

// Watch looks for pauses until ctx ends. It must run while requests are served.
func (a *Arrivals) Watch(ctx context.Context) {
	for machine.Sleep(ctx, beat) {
		a.note(time.Now(), a.Now())
	}
}

// Arrived returns the earliest time, by the cluster's clock, at which a request can have reached its first node.
// Call it once the body has been read. If the request has waited, so may its client's hang-up, and Arrived
// gives that the time to end the request's context.
func (a *Arrivals) Arrived(r *http.Request) time.Time {
	arrived := a.earliest(r)
	awaitFarewell(r)
	return arrived
}

// earliest is Arrived without the wait for the client's link.
func (a *Arrivals) earliest(r *http.Request) time.Time {
	now := a.Now()
	arrived, paused := a.note(time.Now(), now)
	if first, err := strconv.ParseInt(r.Trailer.Get(arrivedTrailer), 10, 64); err == nil && first < arrived.UnixNano() {
		arrived = time.Unix(0, first)
	}
	if paused || now.Sub(arrived) > minPause {
		machine.Sleep(r.Context(), hangUpLag)
	}
	return arrived
}

// HeldUp reports whether a request may have waited through so long a pause that its client has given it up unseen.
func (a *Arrivals) HeldUp(r *http.Request) bool {
	a.note(time.Now(), a.Now())
	a.mu.Lock()
	defer a.mu.Unlock()
	seen, found := r.Context().Value(sightKey{}).(sight)
	switch {
	case !found:
		return false
	case seen.prompt:
		return seen.at.Before(a.stopped.Add(minPause))
	}
	return seen.at.Before(a.woke.Add(maxBacklog))
}
