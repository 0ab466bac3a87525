package history

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/state"
)

const (
	undoIsDone    = "an undo is done"
	undoIsRefused = "an undo is refused"
)

// errPlayed ends a history early, with no fault.
var errPlayed = errors.New("the history ends here")

// DrawDisastrous returns a history that loses every disk wherever Draw's crashes or restores a backup.
func DrawDisastrous(seed uint64) History {
	d := newDrawer(seed)
	d.moves = append(d.moves, d.restore, d.restore)
	d.setUp()
	d.draw(20 + d.IntN(40))
	d.windUp()
	for i, step := range d.history {
		if step == "crash" || strings.HasPrefix(step, "restore ") {
			d.history[i] = "disaster"
		}
	}
	return d.history
}

// DrawRegretted returns a history with a mistake, which is undone some steps later.
func DrawRegretted(seed uint64) History {
	d := newDrawer(seed)
	d.say("grace 2h")
	d.moves = slices.Concat(slices.Repeat([]func(){d.write, d.sleep}, 10), []func(){
		d.retain, d.addTier, d.delete, d.delete, d.switchRollup, d.switchRetention, d.reopen, d.drop, d.changeLeader, d.delay, d.stripe,
	})
	d.addTier()
	d.setUp()
	d.draw(10 + d.IntN(30))
	before := len(d.history)
	d.say("%s", pick(d, "delete raw "+d.span(), "delete raw -1h 1h turbine=a", "delete "+d.table()+" -1h 1h", "drop "+pick(d, d.tiers...).into, "retain "+d.table()+" 2s", "reopen raw "+d.span()))
	d.draw(d.IntN(25))
	d.history = append(d.history[:before], "regret "+strings.Join(d.history[before:], " ; "))
	d.draw(d.IntN(15))
	d.windUp()
	return d.history
}

func (p *player) setGrace(w words) error {
	p.cluster.setGrace(w.time(0))
	p.cluster.tick(0)
	return p.awaitCheckpoint()
}

// regret makes a mistake of which the model is never told, plays some more steps, and undoes the mistake. In between it
// looks only at the tables that the mistake cannot reach, which the undo must leave as they are. An undo may be refused by name, which ends the history.
func (p *player) regret(w words) error {
	steps := strings.Split(strings.Join(w, " "), " ; ")
	innocent, before := p.model.Clone(), p.cluster.replica.Position().Index
	links, reached := p.rollupLinks(), map[string]bool{}
	_ = p.playUnseen(steps[0])
	p.model = innocent
	var mistakes []uint64
	for order := range p.cluster.replica.View().Jobs().Orders() {
		if order.Index > before {
			mistakes, reached[order.Table] = append(mistakes, order.Index), true
		}
	}
	if len(mistakes) == 0 {
		p.skew = 0
		return refusal("the mistake changed nothing")
	}
	var objection error
	p.model.Blink(p.now())
	for _, step := range steps[1:] {
		objection = errors.Join(objection, p.playUnseen(step))
		links = append(links, p.rollupLinks()...)
		if err := p.observeBeyond(reached, links); err != nil {
			return err
		}
		p.model.Blink(p.now())
	}
	_ = p.heal(nil)
	p.node.stop()
	clear(p.unerased)

	_, err := p.restoreBy(recovery.Request{Undo: mistakes}, p.cluster.store)
	if refused, ok := errors.AsType[*state.ConflictError](err); ok {
		p.note("%v", refused)
		p.Reached[undoIsRefused], p.Reached[undoIsRefused+" for "+strings.Split(refused.Conflicts[0].What, " on table")[0]] = true, true
		return errPlayed
	}
	p.node = newNode(p.cluster, p.options.Logger)
	defer p.node.maintain()
	switch p.Reached[undoIsDone], p.Reached["an undo of "+w[0]] = true, true; {
	case err != nil:
		return err
	case objection != nil:
		return fmt.Errorf("the redo took what the model cannot: %w", objection)
	}
	return errors.Join(p.observe(), p.order("ConfirmClock", fields{"time": p.instant(p.now())}))
}

// rollupLinks returns the source and the target of each of the cluster's rollups.
func (p *player) rollupLinks() (links [][2]string) {
	for _, table := range p.model.Tables() {
		for tier := range p.cluster.replica.View().Jobs().RollupsOf(table) {
			links = append(links, [2]string{table, tier.Into})
		}
	}
	return links
}

// observeBeyond is observe for the tables that no links join to those which a mistake has reached.
func (p *player) observeBeyond(reached map[string]bool, links [][2]string) error {
	for known := 0; known < len(reached); {
		known = len(reached)
		for _, link := range links {
			if reached[link[0]] || reached[link[1]] {
				reached[link[0]], reached[link[1]] = true, true
			}
		}
	}
	synctest.Wait()
	for _, table := range slices.DeleteFunc(p.model.Tables(), func(table string) bool { return reached[table] }) {
		sight, err := p.look(table)
		if err == nil {
			err = p.model.Observe(table, sight, p.now())
		}
		if err != nil {
			return fmt.Errorf("%s %w", table, err)
		}
	}
	return nil
}

// playUnseen returns the model's objection to a step, if any.
func (p *player) playUnseen(step string) error {
	w := words(strings.Fields(step))
	p.skew = time.Nanosecond // With any skew the model does not say what the cluster must accept, which the mistake may change.
	if err := p.verbs()[w[0]](w[1:]); !errors.As(err, new(refusal)) {
		return err
	}
	return nil
}
