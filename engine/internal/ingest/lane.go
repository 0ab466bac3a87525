package ingest

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/tasks"
)

const (
	// A flood's upload that takes under laneSlack times a light one has not queued on a link.
	laneSlack = 3
	// The lane has leastLane places, so that the link is busy while one waits for its answer. On a far store it has one for each laneStep of a light upload.
	leastLane, laneStep = 2, 50 * time.Millisecond
	// An upload keeps its place for laneTime at most, since it may hang.
	laneTime = time.Second
	// A light upload says what the store is like for lightMemory. After that the lane holds nothing back.
	lightMemory = 3 * time.Second
)

// lane lets the uploads of floods go in order, and only as many at once as keep the store busy. Uploads share a link
// equally, so any more would only slow those of the light senders. Its width follows the delay, as TCP Vegas's window does.
type lane struct {
	mu             sync.Mutex
	width, holding int
	waiting        []laneWaiter
	// light is about what the light senders' uploads take, of which the last ended at lightAt. The last quick one began at quickAt.
	light            time.Duration
	lightAt, quickAt time.Time
	// calm is what they take while the lane is empty.
	calm time.Duration
	// usualBytes is somewhat under the mean size of the uploads that have passed.
	usualBytes int
}

// laneWaiter is an upload that has no place yet.
type laneWaiter struct {
	placed chan struct{}
	since  time.Time
}

// noteLight moves by degrees, since the uploads that a flood has slowed would otherwise widen its lane.
func (l *lane) noteLight(took time.Duration) {
	l.update(func() {
		if time.Since(l.lightAt) > lightMemory || took >= laneTime {
			l.light = took
		}
		l.light, l.lightAt = l.light+(took-l.light)/4, time.Now()
		if l.holding == 0 {
			l.calm = (7*cmp.Or(l.calm, took) + took) / 8
		}
		if took < slowWait {
			l.quickAt = l.lightAt.Add(-took)
		}
	})
}

// pass runs a flood's upload once that has a place.
func (l *lane) pass(ctx context.Context, bytes int, upload func() error) error {
	placed := make(chan struct{})
	l.update(func() { l.waiting = append(l.waiting, laneWaiter{placed, time.Now()}) })
	select {
	case <-placed:
	case <-ctx.Done():
		l.update(func() { l.withdraw(placed) })
		return context.Cause(ctx)
	}
	began := time.Now()
	leave := sync.OnceFunc(func() { l.update(func() { l.leave(began) }) })
	defer leave()
	defer tasks.After(laneTime, leave).Stop()
	err := upload()
	if err == nil {
		l.update(func() { l.resize(bytes, time.Since(began)) })
	}
	return err
}

// update makes a change, and hands out the places that are then free.
func (l *lane) update(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
	places := max(l.width, leastLane, int(l.light/laneStep))
	for len(l.waiting) > 0 && (l.holding < places || time.Since(l.lightAt) > lightMemory) {
		close(l.waiting[0].placed)
		l.waiting, l.holding = l.waiting[1:], l.holding+1
	}
}

// leave forgets the light uploads if none has ended beside one that is so slow. The store may have become slow for all.
func (l *lane) leave(began time.Time) {
	if l.holding--; time.Since(began) >= laneTime && l.lightAt.Before(began) {
		l.lightAt = time.Time{}
	}
}

func (l *lane) withdraw(placed chan struct{}) {
	if i := slices.IndexFunc(l.waiting, func(w laneWaiter) bool { return w.placed == placed }); i >= 0 {
		l.waiting = slices.Delete(l.waiting, i, i+1)
	} else {
		l.holding--
	}
}

// resize learns nothing from a small file that is quick, as it would be on any link. And large ones may be slow by
// themselves, on a store that limits each request, so the lane narrows only while the light ones are slowed too.
func (l *lane) resize(bytes int, took time.Duration) {
	switch {
	case took >= laneSlack*l.light && l.light > l.calm*5/4:
		l.width = l.width * 2 / 3
	case bytes >= l.usualBytes:
		l.width = min(max(l.width, leastLane)+1, 2*l.holding+leastLane)
	}
	l.usualBytes += (bytes*3/4 - l.usualBytes) / 8
}

// isBackedUp reports whether an upload has waited for laneTime, while a light one was quick. The store is then narrow, and not far.
func (l *lane) isBackedUp(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.waiting) > 0 && now.Sub(l.waiting[0].since) >= laneTime && l.quickAt.After(l.waiting[0].since)
}

// queued counts the uploads that wait for a place.
func (l *lane) queued() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.waiting)
}
