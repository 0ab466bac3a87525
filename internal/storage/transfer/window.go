package transfer

import "time"

const (
	minWindow, firstWindow, maxWindow = 4, 48, 1024
	// An answer is prompt within promptSlack of the usual time and a half, and late from lateSlack past twice that time.
	promptSlack = 100 * time.Millisecond
	lateSlack   = 500 * time.Millisecond
	// A window that has hardly been used for restartAfter has lost most of its connections.
	restartAfter = 2 * time.Second
)

// window bounds the requests of maintenance that are under way. A small store may queue requests where a large one
// would refuse them, and the ledger would then wait behind a whole backlog of jobs.
//
// It compares each answer's time with the time that the store takes when it has few requests. So a store that is slow
// for all requests does not shrink it. Neither do requests that hang, since they are never answered.
type window struct {
	size int
	// unloaded is the usual time of the requests that were sent beside few others.
	unloaded time.Duration
	// used is when a third of it last was.
	used time.Time
}

// send takes a request that goes beside so many others. After a lull the window begins anew, as TCP's does. A backlog would
// otherwise open hundreds of connections at once, behind which the live windows' and the gate's would wait to be accepted.
func (w *window) send(now time.Time, beside int) {
	if beside < w.size/3 && now.Sub(w.used) > restartAfter {
		w.size = min(w.size, max(firstWindow, 3*beside))
	}
	if beside >= w.size/3 {
		w.used = now
	}
}

// answer takes the time of a request that was sent beside so many others. It was alone if none was its table's.
func (w *window) answer(took time.Duration, beside int, alone bool) {
	switch {
	case w.unloaded == 0:
		w.unloaded = max(took, 1)
	case beside < minWindow || alone && w.size == minWindow: // The others may hang.
		w.unloaded += (took - w.unloaded) / 4
	}
	switch {
	case took > 2*w.unloaded+lateSlack:
		w.size = max(w.size-1, minWindow)
	case took < w.unloaded*3/2+promptSlack && beside >= w.size/3: // A window that is hardly used has not been tested.
		w.size = min(w.size+3, maxWindow)
	}
}
