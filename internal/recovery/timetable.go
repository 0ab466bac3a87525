package recovery

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// leastJump is more than a tick's wall clock wavers. That comes from the peers' pulses, and may lag by 2 s before it is overruled.
const leastJump = 2500 * time.Millisecond

// timetable says when the entries of a log were made. Ticks tell the time four times a second, and between two of them
// the ids of requests do.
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

// moment is an entry's time, less the jumps before it. before is the index that precedes the entry.
type moment struct {
	before uint64
	at     int64
	isTick bool
}

// resume goes on from a stored state.
func (t *timetable) resume(base Point) {
	if t.tick == nil {
		t.end = base.Index
	} else {
		t.holes[t.end] = base.Index
	}
	t.addTick(&logpb.Tick{Wall: base.Time.UnixNano()}, 0)
	t.end = base.Index
}

func (t *timetable) add(e state.Entry) {
	at, tick := state.TimeOf(e.Data)
	if tick != nil {
		t.addTick(tick, e.Term)
	} else if !at.IsZero() {
		t.moments = append(t.moments, moment{before: t.end, at: at.UnixNano() - t.shift})
	}
	t.end = e.Index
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
	t.moments = append(t.moments, moment{before: t.end, at: tick.Wall - t.shift, isTick: true})
}

// endBy takes the present time. Clocks that were ahead of that have yet to jump back.
func (t *timetable) endBy(now time.Time) { t.jump(min(0, now.UnixNano()-t.tick.Wall)) }

func (t *timetable) jump(by int64) {
	if time.Duration(by).Abs() >= leastJump {
		t.shift += by
		t.least, t.most = min(t.least, t.shift), max(t.most, t.shift)
	}
}

// bounds returns the lowest and the highest index that may have been the last at a time.
func (t *timetable) bounds(when time.Time) (earliest, latest uint64) {
	return t.lastBy(when.UnixNano() - t.most), t.lastBy(when.UnixNano() - t.least)
}

// lastBy returns the index from which, up to the first tick that is later than a time, every request is later too. A
// request counts only if it agrees with that tick, since its id may be from a clock that is ahead.
func (t *timetable) lastBy(when int64) uint64 {
	var late []moment
	for _, m := range t.moments {
		switch {
		case m.at <= when:
			late = nil
		case !m.isTick:
			late = append(late, m)
		default:
			for _, request := range late {
				if request.at <= m.at {
					return request.before
				}
			}
			return m.before
		}
	}
	if len(late) > 0 {
		return late[0].before
	}
	return t.end
}
