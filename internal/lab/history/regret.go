package history

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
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

// DrawRegretted returns a history with a mistake, which is undone after every disk has been lost.
func DrawRegretted(seed uint64) History {
	d := newRegretter(seed, "2h")
	d.destroyByMistake()
	d.draw(d.IntN(25))
	d.say("disaster")
	d.say("undo all")
	d.draw(d.IntN(15))
	d.windUp()
	return d.history.erasing(d)
}

// newRegretter draws what comes before a mistake.
func newRegretter(seed uint64, window string) *drawer {
	d := newDrawer(seed)
	d.say("window %s", window)
	d.moves = slices.Concat(slices.Repeat([]func(){d.write, d.sleep}, 10), []func(){
		d.retain, d.addTier, d.delete, d.delete, d.switchRollup, d.switchRetention, d.reopen, d.drop, d.changeLeader, d.delay, d.stripe,
	})
	d.addTier()
	d.setUp()
	d.draw(10 + d.IntN(30))
	return d
}

func (d *drawer) destroyByMistake() {
	d.say("mistake %s", pick(d, "delete raw "+d.span(), "delete raw -1h 1h turbine=a", "delete "+d.table()+" -1h 1h", "drop "+pick(d, d.tiers...).into, "retain "+d.table()+" 2s", "reopen raw "+d.span()))
}

func (p *player) setGrace(w words) error {
	p.cluster.setGrace(w.time(0))
	p.cluster.tick(0)
	return p.awaitCheckpoint()
}

// regrets are the mistakes that have yet to be undone. The model is never told of them. Meanwhile the player looks only at
// the tables that they cannot reach, which an undo must leave as they are.
type regrets struct {
	indexes []uint64
	// made holds the time of each, and superseded is set once a retention has been changed by an order that was final.
	made       map[uint64]meaning.Time
	superseded bool
	// cut is set once an erasure has cut a window, or has named a rollup.
	cut     bool
	links   [][2]string
	reached map[string]bool
	// retained holds the tables whose retention has been changed since the first of them, by mistake or not.
	retained map[string]bool
	// objection is the model's to a step that the cluster has taken since. An undo must then be refused.
	objection error
}

// makeMistake plays a step behind the model's back.
func (p *player) makeMistake(w words) error {
	innocent, before, began := p.model.Clone(), p.cluster.replica.Position().Index, p.now()
	if p.regrets == nil {
		p.regrets = &regrets{made: map[uint64]meaning.Time{}, links: p.rollupLinks(), reached: map[string]bool{}, retained: map[string]bool{}}
	}
	objection, detailing := p.regrets.objection, p.detailing
	p.playUnseen(strings.Join(w, " "))
	detailing.retracted = detailing.retracted || w[0] == "forget"
	p.model, p.regrets.objection, p.detailing = innocent, objection, detailing
	for order := range p.cluster.replica.View().Jobs().Orders() {
		if order.Index > before {
			p.regrets.indexes, p.regrets.reached[order.Table] = append(p.regrets.indexes, order.Index), true
			p.regrets.made[order.Index] = began
			delete(p.unerased, order.Index)
		}
	}
	if len(p.regrets.indexes) == 0 {
		p.regrets, p.skew = nil, 0
		return refusal("the mistake changed nothing")
	}
	p.Reached["an undo of "+w[0]] = true
	return nil
}

func (p *player) endRegrets() error {
	objection := p.regrets.objection
	for table := range p.regrets.reached {
		p.model.Undo(table)
	}
	if p.regrets, p.skew, p.Reached[undoIsDone] = nil, 0, true; objection != nil {
		return fmt.Errorf("the cluster took what the model cannot: %w", objection)
	}
	return nil
}

// rollupLinks returns the source and the target of each of the cluster's rollups. One whose drop can be undone is still joined to its raw table.
func (p *player) rollupLinks() (links [][2]string) {
	for _, table := range p.model.Tables() {
		for tier := range p.cluster.replica.View().Jobs().RollupsOf(table) {
			links = append(links, [2]string{table, tier.Into})
		}
	}
	for _, order := range p.cluster.replica.View().Jobs().Revocables() {
		if order.Kind == logpb.Revocable_KIND_DROP {
			links = append(links, [2]string{order.Tables[0], order.Table})
		}
	}
	return links
}

// observeBeyond is observe for the tables that no links join to those which a mistake has reached.
func (p *player) observeBeyond(reached map[string]bool, links [][2]string) error {
	defer func() { p.model.Blink(p.now()) }()
	for known := 0; known < len(reached); {
		known = len(reached)
		for _, link := range links {
			if reached[link[0]] || reached[link[1]] {
				reached[link[0]], reached[link[1]] = true, true
			}
		}
	}
	synctest.Wait()
	for table := range reached {
		p.model.Overlook(table, p.now())
		if p.regrets.retained[table] {
			p.model.OverlookVeils(table)
		}
	}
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

// playUnseen is for a step that follows a mistake. It keeps the model's objection, if there is one.
func (p *player) playUnseen(step string) {
	w := words(strings.Fields(step))
	p.regrets.superseded = p.regrets.superseded || w[0] == "erase" && (w[1] == "retain" || len(w) == 3 && w[1] != "drop")
	p.regrets.cut = p.regrets.cut || w[0] == "erase" && w[1] == "delete" && (w[2] != raw || w[3] != "-1h")
	p.skew = time.Nanosecond // With any skew the model does not say what the cluster must accept, which the mistake may change.
	if err := p.verbs()[w[0]](w[1:]); !errors.As(err, new(refusal)) {
		p.regrets.objection = errors.Join(p.regrets.objection, err)
	}
	p.regrets.links = append(p.regrets.links, p.rollupLinks()...)
}
