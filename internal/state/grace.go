package state

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// countdownsPerGrace bounds the countdowns. An object outstays its grace by up to that part of it.
const countdownsPerGrace = 32

// undoRespite is the least that is left of each grace after an undo has failed, so that it can be made again.
const undoRespite = time.Minute

// graces measures the grace of objects in elapsed time alone, so that no clock can cut it short.
//
// A tombstone is stamped with Clock.Now, which is always a little old, and may then catch up or be
// confirmed an hour ahead. So each tick starts a countdown for all that was stamped before the tick
// ahead of it. That one has been applied, so the files are gone from the catalog when the countdown
// starts. When it ends, Clock.Grace shrinks to let those stamps through.
type graces struct {
	// term is that of the last tick. A term's first tick starts no countdown, since the entries
	// ahead of it may be saved only with it. A confirmation clears the term, since it moves Now
	// past stamps that no tick has followed.
	term uint64
	// running is oldest first, and is shared with views.
	running []countdown
}

// countdown is the time that is left to the stamps before an instant.
type countdown struct {
	before int64
	left   time.Duration
}

// tick counts down, and returns the clock with the graces ended that have run out.
func (g graces) tick(clock Clock, term uint64, elapsed, grace time.Duration) (graces, Clock) {
	next := graces{term: term, running: make([]countdown, 0, len(g.running)+1)}
	for _, c := range g.running {
		if c.left = max(0, c.left-elapsed); c.left == 0 && len(next.running) == 0 {
			clock.Grace = time.Duration(clock.Now-c.before) + 1
		} else {
			next.running = append(next.running, c)
		}
	}
	if term == g.term {
		next.start(countdown{clock.Now, grace})
	}
	return next, clock
}

// towardGrace returns how much of a tick's elapsed time counts. The grace is an operator's time to undo an order, so from
// level 6 it stands still while that cannot be done: the bucket is down, or an undo is under way.
func (s *State) towardGrace(elapsed time.Duration, t *logpb.Tick) time.Duration {
	// An undo that has no room for its tombstones cannot end before some grace does.
	tidies := s.jobs.Undo() != nil && s.jobs.Garbage().CheckBurial(jobs.MaxFiles) == nil
	if s.Level() >= level.Six && (t.GetBucketDown() || s.jobs.PreparesUndo() || tidies) {
		return 0
	}
	return elapsed
}

// atLeast lengthens the countdowns that have less than some time left.
func (g graces) atLeast(left time.Duration) graces {
	g.running = slices.Clone(g.running)
	for i := range g.running {
		g.running[i].left = max(g.running[i].left, left)
	}
	return g
}

// leftTo returns the time before which the tombstones with a stamp are not due. It is zero if no countdown is theirs.
func (g graces) leftTo(stamp int64, clock Clock) time.Duration {
	i := slices.IndexFunc(g.running, func(c countdown) bool { return stamp < c.before })
	if i < 0 || (garbage.Tombstone{At: stamp}).Due(jobs.Clock(clock)) {
		return 0
	}
	return g.running[i].left
}

// shortenIdle cuts to the present grace each countdown that began under a longer one and has no tombstone to
// wait for. Countdowns end in order, so a moment of a wrong setting would otherwise hold up all that come later.
func (g graces) shortenIdle(clock Clock, grace time.Duration, lastBurial func() int64) graces {
	if !slices.ContainsFunc(g.running, func(c countdown) bool { return c.left > grace }) {
		return g
	}
	next, last, from := graces{term: g.term}, lastBurial(), clock.Now-int64(clock.Grace)+1
	for _, c := range g.running {
		if last < from {
			c.left = min(c.left, grace)
		}
		if n := len(next.running); n > 0 && next.running[n-1].left >= c.left {
			next.running[n-1].before = c.before // It would end with that one anyway.
		} else {
			next.running = append(next.running, c)
		}
		from = c.before
	}
	return next
}

// start adds a countdown, in place of the last one if that ends soon after the one ahead of it.
func (g *graces) start(c countdown) {
	if n := len(g.running); n >= 2 && g.running[n-1].left-g.running[n-2].left <= c.left/countdownsPerGrace {
		c.left, g.running = max(c.left, g.running[n-1].left), g.running[:n-1]
	}
	g.running = append(g.running, c)
}

func (g graces) proto() *logpb.Graces {
	if g.term == 0 && len(g.running) == 0 {
		return nil
	}
	p := &logpb.Graces{Term: g.term}
	for _, c := range g.running {
		p.Running = append(p.Running, &logpb.Graces_Countdown{Before: c.before, Left: int64(c.left)})
	}
	return p
}

func gracesFromProto(p *logpb.Graces) graces {
	g := graces{term: p.GetTerm()}
	for _, c := range p.GetRunning() {
		g.running = append(g.running, countdown{c.GetBefore(), time.Duration(c.GetLeft())})
	}
	return g
}
