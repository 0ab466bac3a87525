package history

import (
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
)

// setPattern plays "retain", "rollup" or "clear" on a name with a star.
func (p *player) setPattern(step words) (err error) {
	switch verb, w := step[0], step[1:]; {
	case verb == "retain":
		if err = p.order("SetRetention", fields{"table": w[0], "keep": seconds(w.time(1))}); err == nil {
			p.model.SetPatternRetention(w[0], w.time(1))
		}
	case verb == "rollup":
		if err = p.order("SetRollup", fields{"table": w[0], "into": w[1], "window": seconds(w.time(2)), "delay": seconds(w.time(3))}); err == nil {
			p.model.SetPatternRollup(w[1], meaning.Rollup{Source: w[0], Window: w.time(2), Delay: w.time(3), From: meaning.Always})
		}
	case len(w) == 1:
		if err = p.order("ClearPolicy", fields{"table": w[0], "kind": "retention"}); err == nil {
			p.model.SetPatternRetention(w[0], 0)
		}
	default:
		if err = p.order("ClearPolicy", fields{"table": w[0], "kind": "rollup", "into": w[1]}); err == nil {
			p.model.SetPatternRollup(w[1], meaning.Rollup{})
		}
	}
	return err
}

// DrawPatterns returns a history whose table may get its policies from a pattern. The patterns change before and after its first
// point. They are cleared before anything can empty the table, since it would then be new again once the cluster had forgotten it.
func DrawPatterns(seed uint64) History {
	d := newDrawer(seed)
	if d.chance(2) {
		d.say("window %s", pick(d, "5s", "1h"))
	}
	if d.chance(4) { // The table exists before any pattern does.
		pick(d, d.write, func() { d.say("foreign %s %v", raw, d.moment()) })()
	}
	names := d.setUpAsPatterns()
	shorten := func() {
		d.say("pattern retain %s %v", pick(d, names...), pick[time.Duration](d, 1, 2, 9, 30)*time.Second)
	}
	goesBack := d.chance(3)
	if goesBack { // The table may then begin twice, under other patterns.
		d.say("backup")
	}
	for range 3 + d.IntN(12) {
		pick(d, d.write, d.write, d.sleep, d.sleep, shorten, d.changeLeader, func() { d.say("disaster") })()
	}
	if goesBack {
		d.say("restore old")
		d.write()
	}
	for _, name := range names {
		d.say("pattern clear %s", name)
	}
	for _, t := range slices.Backward(d.tiers) {
		d.say("pattern clear %s* %s*", t.source, t.into)
	}
	d.draw(10 + d.IntN(30))
	d.windUp()
	return d.history
}

// setUpAsPatterns draws the usual policies, and orders them for patterns instead. It returns all their names.
func (d *drawer) setUpAsPatterns() []string {
	before := len(d.history)
	d.setUp()
	usual := slices.Clone(d.history[before:])
	d.history = d.history[:before]
	for _, step := range usual {
		if w := strings.Fields(step); w[0] == "rollup" {
			d.say("pattern rollup %s* %s* %s %s", w[1], w[2], w[3], w[4])
		} else {
			d.say("pattern retain %s* %s", w[1], w[2])
		}
	}
	names := []string{"*", "r*", "rawer*", raw + "*"}
	for i, t := range d.tiers {
		d.tiers[i].from = ""
		names = append(names, t.into+"*")
	}
	return names
}
