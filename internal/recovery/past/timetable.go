package past

import (
	"math"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// LeastJump is more than a tick's wall clock wavers. That comes from the peers' pulses, and may lag by 2 s before it is overruled.
const LeastJump = 2500 * time.Millisecond

// unbounded is the latest time of a request that tells none.
const unbounded = math.MaxInt64

// timetable says when the entries of a log were saved. Most say so themselves. For the others there are only
// the bounds that their neighbours give, and the ticks, which tell the time four times a second.
//
// The clocks may jump, and the log does not show whether they were right before a jump or after it. So the table takes
// the jumps out, and looks a time up once for the clocks at their furthest ahead, and once at their furthest behind.
type timetable struct {
	moments []moment
	// end is the last index that is known.
	end uint64
	// holes maps the index before each stretch that is unknown to the one at which the log goes on.
	holes map[uint64]uint64

	// tick is the last, and term its term, or zero if a stored state stands for it.
	tick *logpb.Tick
	term uint64
	// shift is the sum of the jumps so far, and least and most are the bounds of what that has been.
	shift, least, most int64
}

// moment bounds an entry's time, less the jumps before it. before is the index that precedes the entry.
type moment struct {
	before           uint64
	earliest, latest int64
}

// resume goes on from a stored state.
func (t *timetable) resume(base Point) {
	if t.tick == nil {
		t.end = base.Index
	} else {
		t.holes[t.end] = base.Index
	}
	t.addTick(&logpb.Tick{Wall: base.Time.UnixNano()}, 0)
	t.note(t.tick.Wall, t.tick.Wall+int64(LeastJump))
	t.end = base.Index
}

func (t *timetable) add(e archived) {
	tick := state.TickIn(e.Data)
	if tick != nil {
		t.addTick(tick, e.Term)
	}
	switch {
	case time.Duration(e.saved-t.tick.Wall).Abs() < LeastJump: // Otherwise it is unknown, or a jump may lie between the two.
		t.note(e.saved, e.saved)
	case tick != nil:
		t.note(tick.Wall, max(e.saved, tick.Wall+int64(LeastJump)))
	case state.IsChange(e.Data) || state.IsOrder(e.Data):
		t.moments = append(t.moments, moment{t.end, math.MinInt64, unbounded})
	}
	t.end = e.Index
}

// note bounds the time of the next entry.
func (t *timetable) note(earliest, latest int64) {
	t.moments = append(t.moments, moment{t.end, earliest - t.shift, latest - t.shift})
}

func (t *timetable) addTick(tick *logpb.Tick, term uint64) {
	if t.tick != nil {
		shown := tick.Wall - t.tick.Wall
		counted := max(tick.Elapsed, tick.Bucket-t.tick.Bucket)
		switch {
		case shown < tick.Elapsed:
			t.jump(shown - tick.Elapsed)
		case shown > counted && term == t.term && term != 0: // Between two terms, any time may have passed with nobody to count it.
			t.jump(shown - counted)
		}
	}
	t.tick, t.term = tick, term
}

// endBy takes the present time. Clocks that were ahead of that have yet to jump back.
func (t *timetable) endBy(now time.Time) { t.jump(min(0, now.UnixNano()-t.tick.Wall)) }

func (t *timetable) jump(by int64) {
	if time.Duration(by).Abs() >= LeastJump {
		t.shift += by
		t.least, t.most = min(t.least, t.shift), max(t.most, t.shift)
	}
}

// bounds returns the lowest and the highest index that may have been the last at a time.
func (t *timetable) bounds(when time.Time) (earliest, latest uint64) {
	earliest, _ = t.lastBy(when.UnixNano() - t.most)
	_, latest = t.lastBy(when.UnixNano() - t.least)
	return earliest, latest
}

// lastBy is bounds for one setting of the clocks. The two differ only if a request with no time lies between them.
func (t *timetable) lastBy(when int64) (earliest, latest uint64) {
	beforeOpen := uint64(EndOfLog) // It precedes the first request that may be later.
	for _, m := range t.moments {
		switch {
		case m.earliest > when:
			return min(beforeOpen, m.before), m.before
		case m.latest <= when:
			beforeOpen = EndOfLog
		case m.latest == unbounded:
			beforeOpen = min(beforeOpen, m.before)
		}
	}
	return min(beforeOpen, t.end), t.end
}

// doubt says why bounds may differ.
func (t *timetable) doubt() string {
	if t.least != t.most {
		return "the writers' clocks have jumped"
	}
	return "the archive does not say when the requests between those were saved"
}
