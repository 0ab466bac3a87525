package history

import "fmt"

// Draw returns the history of a seed. One in five begins at an old level, and is converted on the way.
func Draw(seed uint64) History {
	d := newDrawer(seed)
	steps := 30 + d.IntN(60)
	if d.chance(5) {
		d.atOldLevel(pick(d, 1, 2, 2, 2), steps/2)
		if d.chance(2) {
			d.withTier(func(t *tier) { d.say("clear %s %s", t.source, t.into) })
			d.draw(d.IntN(4))
		}
		d.say("raise")
		d.old, steps = false, steps/2
	} else {
		d.setUp()
	}
	d.draw(steps)
	d.windUp()
	return d.history
}

// DrawRaised returns a history that begins at level 3, with all that that level has, and is converted on the way.
func DrawRaised(seed uint64) History {
	d := newDrawer(seed)
	d.say("level 3")
	d.setUp()
	d.draw(20 + d.IntN(50))
	d.say("raise")
	d.draw(d.IntN(30))
	d.windUp()
	return d.history
}

// DrawThird returns the history of a seed as a cluster of the third release would live it, and then converts that.
func DrawThird(seed uint64) History {
	return append(Draw(seed).atLevel3(), "raise", "settle")
}

// DrawRolled returns the history of a seed on a cluster at level 6. If that has a raise, it finishes the upgrade there.
func DrawRolled(seed uint64) History { return Draw(seed).atLevel6() }

// DrawVouched returns a history in which an operator vouches for what restores and a raise have left in doubt, and
// then sets rollups that go by the result.
func DrawVouched(seed uint64) History {
	d := newDrawer(seed)
	vouch := func() { d.say("vouch %s %s", raw, pick(d, "-1h 1h", d.span())) }
	d.moves = append(d.moves, vouch, vouch, d.backfill, d.restore)
	old := d.chance(2)
	if old {
		d.say("level 3")
	}
	d.setUp()
	d.addTier()
	if d.draw(10 + d.IntN(30)); old {
		d.say("raise")
	}
	d.draw(d.IntN(20))
	vouch()
	for i, t := range d.tiers {
		d.set(tier{source: pick(d, t.source, t.into), into: fmt.Sprint("late", i), window: block})
	}
	d.draw(d.IntN(10))
	d.windUp()
	return d.history
}

// DrawCopied returns a history in which rows expire and are deleted after a backup. Its tables are then copied, and it is restored.
func DrawCopied(seed uint64) History {
	d := newDrawer(seed)
	for range 1 + d.IntN(4) {
		d.addTier()
	}
	for range 3 + d.IntN(6) {
		d.write()
	}
	expire := func() { d.expire(raw, d.table()) }
	d.moves = []func(){d.write, d.sleep, d.sleep, d.switchRollup, d.setAgain, d.addTier, d.reopen, d.backfill, d.delete, expire}
	d.draw(d.IntN(6))
	d.say("backup")
	for range 1 + d.IntN(4) {
		d.draw(d.IntN(4))
		d.say("delete %s %s%s%s", d.table(), d.span(), pick(d, "", " site=north", " turbine=a"), pick(d, "", " widen", " keep", " keep"))
	}
	d.say("compare")
	d.draw(d.IntN(8))
	d.windUp()
	return d.history
}

// DrawBehind returns a history whose backup has raw rows that its rollups have yet to count. Those rows expire, the rollups
// are deleted from, and the backup is restored.
func DrawBehind(seed uint64) History {
	d := newDrawer(seed)
	beside := tier{source: raw, into: "beside", window: pick(d, windows...)}
	d.set(beside)
	for range d.IntN(3) {
		d.addTier()
	}
	d.say("hold")
	for range 1 + d.IntN(4) {
		d.write()
	}
	d.say("backup")
	d.say("heal")
	d.addTier()
	d.tiers = append(d.tiers, beside)
	d.draw(d.IntN(3))
	d.expire(raw, d.table())
	for range 1 + d.IntN(3) {
		d.say("delete %s %s%s%s", pick(d, d.tiers...).into, d.span(), pick(d, "", " site=north", " turbine=a"), pick(d, "", "", " widen", " keep"))
		d.draw(d.IntN(2))
	}
	d.say("restore old")
	d.moves = append(d.moves, d.backfill, d.reopen, d.delete, d.setAgain, d.restore)
	d.draw(d.IntN(20))
	d.windUp()
	return d.history
}
