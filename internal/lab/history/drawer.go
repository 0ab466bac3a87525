package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// A tier is a rollup that the drawer has asked for. It does not know which were accepted.
type tier struct {
	source, into  string
	window, delay time.Duration
	// from is empty, or begins with a space.
	from string
}

// drawer aims its steps by what it has drawn before.
type drawer struct {
	*rand.Rand
	history History
	// moves holds each kind of step as often as it is likely. Every history leaves some kinds out, so
	// that the others meet more often.
	moves []func()
	old   bool

	now     time.Duration
	tiers   []tier
	keeps   map[string]time.Duration
	written []string
}

const raw = "raw"

var (
	series  = []string{"a", "b", "c", "d"}
	windows = []time.Duration{time.Second, 2 * time.Second, 3 * time.Second, 4 * time.Second, 6 * time.Second, block}
)

func newDrawer(seed uint64) *drawer {
	d := &drawer{Rand: rand.New(rand.NewPCG(seed, 0)), keeps: map[string]time.Duration{}}
	d.moves = slices.Concat(slices.Repeat([]func(){d.write}, 12), slices.Repeat([]func(){d.sleep}, 12), []func(){d.retain, d.addTier})
	for _, move := range []func(){
		d.delete, d.delete, d.retain, d.switchRollup, d.switchRollup, d.switchRetention, d.setAgain, d.misuse, d.reopen, d.drop,
		d.overtake, d.neglect, d.backfill, d.foreign, d.abandon, d.linger, d.stripe, d.delay, d.delay, d.skewClock, d.changeLeader, d.restore, func() { d.say("settle"); d.now += time.Second },
	} {
		d.moves = append(d.moves, slices.Repeat([]func(){move}, pick(d, 0, 0, 1, 1, 3))...)
	}
	return d
}

func pick[T any](d *drawer, from ...T) T { return from[d.IntN(len(from))] }

func (d *drawer) chance(oneIn int) bool { return d.IntN(oneIn) == 0 }

func (d *drawer) say(format string, args ...any) {
	d.history = append(d.history, fmt.Sprintf(format, args...))
}

// upTo returns a whole number of tenths of a second.
func (d *drawer) upTo(most time.Duration) time.Duration {
	const tenth = 100 * time.Millisecond
	return time.Duration(d.Int64N(int64(most/tenth)+1)) * tenth
}

func (d *drawer) draw(steps int) {
	for range steps {
		pick(d, d.moves...)()
	}
}

func (d *drawer) atOldLevel(level, steps int) {
	d.old = true
	d.say("level %d", level)
	d.setUp()
	d.draw(steps)
}

func (d *drawer) setUp() {
	for range d.IntN(4) {
		d.addTier()
	}
	for range d.IntN(4) {
		d.retain()
	}
}

// windUp takes away all that may hold work back, so that nothing which is owed can hide.
func (d *drawer) windUp() {
	d.say("settle")
	d.say("unforeign")
	for _, t := range d.tiers {
		d.set(t)
		d.say("resume %s %s", t.source, t.into)
	}
	d.say("sleep %v", block+2*time.Second)
	d.say("settle")
	if d.chance(4) {
		d.say("sleep 3m") // for the sweep, before which no delete is called erased
	}
}

func (d *drawer) table() string {
	if len(d.tiers) == 0 || d.chance(2) {
		return raw
	}
	return pick(d, d.tiers...).into
}

// moment favours the present, the edges of retention, and times that hold points.
func (d *drawer) moment() time.Duration {
	switch keep := d.keeps[d.table()]; d.IntN(8) {
	case 0, 1:
		return d.now - keep + d.upTo(8*time.Second) - 4*time.Second
	case 2:
		return d.now - d.upTo(time.Minute)
	case 3:
		return d.now - d.upTo(block) + 2*time.Second
	case 4, 5:
		return d.nearPoint()
	}
	return d.now - d.upTo(2*time.Second)
}

func (d *drawer) nearPoint() time.Duration {
	if len(d.written) == 0 {
		return d.now
	}
	return words(strings.Split(pick(d, d.written...), "@")).time(1) - pick(d, 0, d.upTo(time.Second))
}

func (d *drawer) point(series string) string {
	p := fmt.Sprintf("%s@%v", series, d.moment())
	d.written = append(d.written, p)
	return p
}

func (d *drawer) write() {
	var points []string
	for range pick(d, 1, 1, 2, 3, 5) {
		if len(d.written) > 0 && d.chance(6) {
			points = append(points, pick(d, d.written...))
		} else {
			points = append(points, d.point(pick(d, series...)))
		}
	}
	d.say("write %s %s", raw, strings.Join(points, " "))
}

func (d *drawer) linger() {
	pause := d.upTo(6 * time.Second)
	d.say("linger %s %v %s %s", raw, pause, d.point(pick(d, series...)), d.point(pick(d, series...)))
	d.now += pause
}

func (d *drawer) abandon() {
	d.say("abandon %s %s %s %s", raw, d.point("a"), d.point("b"), d.point("c"))
	d.now += 100 * time.Millisecond
}

func (d *drawer) sleep() {
	pause := 100*time.Millisecond + d.upTo(pick(d, time.Second/2, 2*time.Second, 5*time.Second, block))
	if d.chance(400) {
		pause = 11 * time.Minute // Only now are rollups compacted.
	}
	d.say("sleep %v", pause)
	d.now += pause
}

// span is of whole windows more often than not.
func (d *drawer) span() string {
	from, length := pick(d, d.moment(), d.nearPoint()), 100*time.Millisecond+d.upTo(pick(d, time.Second, block))
	switch d.IntN(6) {
	case 0:
		return "-1h 1h"
	case 1, 2, 3:
		width := pick(d, time.Second, 2*time.Second, 4*time.Second, block, block)
		from, length = from-(from%width+width)%width, width*time.Duration(1+d.IntN(2))
	}
	return fmt.Sprint(from, " ", from+length)
}

func (d *drawer) delete() {
	table, choice := raw, ""
	if !d.old {
		table, choice = pick(d, raw, d.table()), pick(d, "", "", "", "", "", " widen", " keep")
	}
	d.say("delete %s %s%s%s", table, d.span(), pick(d, "", " site=north", " turbine=a", " turbine="+pick(d, series...)), choice)
	if !d.old && d.chance(40) {
		d.say("barrage %s", raw)
		d.now += 30 * time.Second
	}
}

// addTier puts a rollup on any table. An old level has only one on each.
func (d *drawer) addTier() {
	below := tier{into: raw, window: time.Second}
	if len(d.tiers) > 0 && (d.old || !d.chance(3)) {
		below = d.tiers[len(d.tiers)-1]
	}
	t := tier{source: below.into, into: fmt.Sprint("t", len(d.tiers)+1), delay: pick(d, 0, 0, time.Second/2, 2*time.Second)}
	fitting := slices.DeleteFunc(slices.Clone(windows), func(w time.Duration) bool { return w%below.window != 0 })
	t.window = fitting[min(d.IntN(len(fitting)), d.IntN(len(fitting)))]
	if !d.old && d.chance(6) {
		t.from = fmt.Sprint(" ", d.moment().Truncate(t.window))
	}
	if len(d.tiers) < 5 {
		d.tiers = append(d.tiers, t)
		d.set(t)
	}
}

func (d *drawer) set(t tier) {
	d.say("rollup %s %s %v %v%s", t.source, t.into, t.window, t.delay, t.from)
}

// withTier draws a step about one of the rollups, if there is any.
func (d *drawer) withTier(step func(*tier)) {
	if len(d.tiers) > 0 {
		step(&d.tiers[d.IntN(len(d.tiers))])
	}
}

func (d *drawer) retain() {
	table := d.table()
	d.keeps[table] = pick[time.Duration](d, 2, 5, 5, 9, 15, 30, 120) * time.Second
	d.say("retain %s %v", table, d.keeps[table])
}

func (d *drawer) switchRetention() { d.say("%s %s", pick(d, "pause", "resume", "clear"), d.table()) }

func (d *drawer) switchRollup() {
	d.withTier(func(t *tier) {
		verb := pick(d, "pause", "clear")
		d.say("%s %s %s", verb, t.source, t.into)
		if d.chance(4) {
			return
		}
		for range d.IntN(6) {
			pick(d, d.write, d.sleep, pick(d, d.write, d.sleep, d.delete, d.retain))()
		}
		if verb == "pause" {
			d.say("resume %s %s", t.source, t.into)
		} else {
			d.set(*t)
		}
	})
}

// overtake lets changes pass the jobs that have read their inputs.
func (d *drawer) overtake() {
	d.say("hold")
	for range 2 + d.IntN(5) {
		pick(d, d.write, d.sleep, d.delete, d.delete, pick(d, d.moves...))()
	}
	d.say("heal")
}

// neglect leaves a rollup with work to do, and has retention move on without it.
func (d *drawer) neglect() {
	d.withTier(func(t *tier) {
		d.say("pause %s %s", t.source, t.into)
		pick(d, d.write, d.delete, d.delete)()
		d.say("clear %s %s", t.source, t.into)
		d.expire(t.source)
		d.set(*t)
		d.say("resume %s %s", t.source, t.into)
	})
}

// expire has some tables drop all that they hold, and then keep what comes.
func (d *drawer) expire(tables ...string) {
	for _, table := range tables {
		d.say("retain %s 2s", table)
	}
	d.say("sleep %v", block+3*time.Second)
	d.now += block + 3*time.Second
	for _, table := range tables {
		d.keeps[table] = 2 * time.Minute
		d.say("retain %s %v", table, d.keeps[table])
	}
}

func (d *drawer) backfill() {
	d.expire(d.table(), d.table(), d.table())
	for range 3 {
		d.say("write %s %s@%v", raw, pick(d, series...), d.nearPoint())
	}
}

func (d *drawer) setAgain() {
	if table := d.table(); d.keeps[table] > 0 && d.chance(2) {
		d.say("retain %s %v", table, d.keeps[table])
		return
	}
	d.withTier(func(t *tier) {
		t.delay = pick(d, t.delay, t.delay, time.Second)
		d.set(*t)
	})
}

// misuse asks for what can seldom be honoured.
func (d *drawer) misuse() {
	d.withTier(func(t *tier) {
		if d.old {
			return
		}
		other := *t
		switch d.IntN(5) {
		case 0:
			other.window = pick(d, windows...)
		case 1:
			other.source = d.table()
		case 2:
			d.say("write other %s", d.point("a"))
			other.into = "other"
		case 3:
			other.source, other.into = t.into, raw
		default:
			d.say("write %s %s", t.into, d.point("a"))
			return
		}
		d.set(other)
	})
}

func (d *drawer) reopen() {
	if d.old {
		return
	}
	if d.chance(2) {
		d.keeps[raw] = 2 * time.Minute
		d.say("retain %s %v", raw, d.keeps[raw])
	}
	d.say("reopen %s %s", pick(d, raw, raw, d.table()), d.span())
}

func (d *drawer) drop() {
	if d.old || d.chance(2) {
		return
	}
	table := d.table()
	for _, t := range d.tiers {
		if (t.source == table || t.into == table) && !d.chance(4) {
			d.say("clear %s %s", t.source, t.into)
		}
	}
	d.say("drop %s", table)
}

func (d *drawer) stripe() {
	if !d.old {
		d.say("stripe %s %s", d.table(), pick(d, "turbine", "site"))
	}
}

func (d *drawer) foreign() {
	switch {
	case d.old:
	case d.chance(2):
		d.say("unforeign")
	default:
		d.say("foreign %s %v", pick(d, raw, raw, raw, d.table()), d.moment())
	}
}

func (d *drawer) delay() {
	d.say("%s", pick(d, "hold", "hold", "heal", "heal", "slow 50ms", "slow 400ms", "slow 1s", "lossy 3", "lossy 7"))
}

func (d *drawer) changeLeader() { d.say("%s", pick(d, "elect", "crash")) }

func (d *drawer) skewClock() {
	if !d.old {
		d.say("clock %s", pick(d, "0s", "0s", "3s", "-3s", "40s", "-40s", "24h"))
	}
}

func (d *drawer) restore() {
	switch {
	case d.old:
	case d.chance(3):
		d.say("backup")
		for range d.IntN(8) {
			pick(d, d.write, d.sleep, d.sleep, d.delete, pick(d, d.moves...))()
		}
		d.say("restore old")
	default:
		step := []any{"restore", pick(d, "new", "new", "old")}
		for range pick(d, 0, 1, 1, 2, 4) {
			step = append(step, d.table(), d.IntN(9))
		}
		d.say("%s", strings.TrimSpace(fmt.Sprintln(step...)))
		d.now += time.Second
	}
}
