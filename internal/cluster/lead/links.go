package lead

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
)

// Padding starts at minPadding, and grows fourfold for as long as it crosses within quickPadding. So it
// fills no link for more than a moment, however narrow that is.
const (
	minPadding   = 4 << 10
	maxPadding   = 256 << 10
	quickPadding = 50 * time.Millisecond
	// paddingLife is how long a measure of the links stands.
	paddingLife = 10 * time.Second
)

// padding times a follower's links to the others, while its leader's entries are slow to arrive, or
// while it is barred because its own were.
type padding struct {
	// So many bytes were last sent at the time sent, when the round trip was trip. With none, nothing is on its way.
	bytes      int
	sent, trip time.Duration
	// crossing is how long maxPadding would take to reach a majority, or zero. The leader counts only for a
	// barred writer: otherwise the question is how the others would do without it.
	crossing time.Duration
}

func (l *padding) quick() bool { return l.crossing > 0 && l.crossing < timers.SlowLinks }

func (l *padding) next(o *Observation, trip time.Duration, doubted, barred bool) []Action {
	switch {
	case l.sent == 0 || o.Now-l.sent > paddingLife:
		if *l = (padding{}); !doubted && !barred {
			return nil
		}
		l.bytes, l.trip = minPadding, trip
	case l.bytes > 0 && o.quorum(func(w Writer) bool { return w.GetYourPadding() == int64(l.sent) }):
		took := max(timers.Tick, o.Now-l.sent-l.trip)
		l.crossing = took * maxPadding / time.Duration(l.bytes)
		if l.bytes *= 4; took > quickPadding || l.bytes > maxPadding {
			l.bytes = 0
			return nil
		}
	default:
		return nil
	}
	if l.sent = o.Now; barred {
		return []Action{{Verb: Pad, Bytes: l.bytes}}
	}
	return []Action{{Verb: Pad, To: o.Leader, Bytes: l.bytes}}
}

// backlog times how long a leader's entries take to reach a majority, one batch after another.
type backlog struct {
	// The batch ends at index, has so many bytes, and was all appended by the time since.
	index, bytes uint64
	since        time.Duration
	// behind counts the bytes that have been appended after it.
	behind uint64
	// took is how long the last batch did.
	took time.Duration
}

// review returns how long the batch has been on its way, and its bytes. Once a majority has it, the rest
// of the log is the next batch.
func (b *backlog) review(o *Observation) (wait time.Duration, bytes uint64) {
	if o.quorum(func(w Writer) bool { return w.GetLast().GetIndex() >= b.index }) {
		*b = backlog{index: o.Self.GetLast().GetIndex(), bytes: b.behind, since: o.Now, took: o.Now - b.since}
	}
	return o.Now - b.since, b.bytes
}

// quicker reports whether a candidate would have delivered the leader's batch four times over by now.
func quicker(r results, c candidate) bool {
	sending := time.Duration(float64(c.GetCrossing()) * float64(r.batchBytes) / maxPadding)
	return c.GetCrossing() > 0 && r.batchWait >= max(timers.SlowLinks, 4*(c.trip()+sending))
}
