package lead

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/timers"
)

// Padding starts at minPadding, and grows fourfold for as long as it crosses within quickPadding. So it
// fills no link for more than a moment, however narrow that is.
const (
	minPadding   = 4 << 10
	maxPadding   = 256 << 10
	quickPadding = 50 * time.Millisecond
	// paddingLife is how long a measure of the links stands. One that is lost, or is from before a doubt began or ended, goes in a quarter of that.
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
	// doubted is set if the leader's links were in doubt when this measure began.
	doubted bool
}

func (l *padding) quick() bool { return l.crossing > 0 && l.crossing < timers.SlowLinks }

func (l *padding) bad(now time.Duration) bool {
	return l.crossing >= timers.SlowLinks || l.bytes > 0 && now-l.sent-l.trip >= timers.SlowLinks
}

func (l *padding) next(o *Observation, trip time.Duration, doubted, barred bool) []Action {
	switch age := o.Now - l.sent; {
	case l.sent == 0 || age > paddingLife || age > paddingLife/4+2*trip && (l.bytes == minPadding || doubted != l.doubted):
		if *l = (padding{doubted: doubted}); !doubted && !barred {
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
	// The last batch took so long, for so many bytes.
	took      time.Duration
	tookBytes uint64
}

// review returns how long the batch has been on its way, and its bytes, or those of the last if that was
// slower. Once a majority has it, or as much as Raft has let go, the rest of the log is the next batch.
func (b *backlog) review(o *Observation) (wait time.Duration, bytes uint64) {
	has := func(w Writer) bool {
		last := w.GetLast() // A tail of an earlier term may be longer, and lack it all.
		return w.Present && (last.GetIndex() == w.Offered || last.GetTerm() == o.Term && last.GetIndex() >= b.index)
	}
	if o.quorum(has) {
		*b = backlog{index: o.Self.GetLast().GetIndex(), bytes: b.behind, since: o.Now, took: o.Now - b.since, tookBytes: b.bytes}
	}
	if b.took > o.Now-b.since {
		return b.took, b.tookBytes
	}
	return o.Now - b.since, b.bytes
}

// untold returns for how long a leader's answers have not reached a majority.
func untold(o *Observation) (wait time.Duration) {
	for _, w := range o.Peers {
		if w.Untold != 0 && !o.quorum(func(v Writer) bool { return v.Present && (v.Untold == 0 || v.Untold > w.Untold) }) {
			wait = max(wait, o.Now-w.Untold)
		}
	}
	return wait
}

// quicker reports whether a candidate would have delivered the leader's batch four times over by now.
// The batch counts as no less than the padding, since it may be behind entries of earlier terms.
func quicker(r results, c candidate) bool {
	sending := time.Duration(float64(c.GetCrossing()) * max(1, float64(r.batchBytes)/maxPadding))
	return c.GetCrossing() > 0 && r.batchWait >= max(timers.SlowLinks, 4*(c.trip()+sending))
}
