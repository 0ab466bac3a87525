package history

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing/synctest"

	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// What an undo may meet.
const (
	undoIsTooLate    = "an undo is too late"
	undoMeetsCarried = "an undo meets a file that a job has carried its rows into"
	undoMeetsThinned = "an undo makes windows due"
	undoMeetsVeil    = "an undo lifts a veil"
	// undoWouldDestroy is a refusal that the player has shown to be right. The others are only counted, as undoIsRefused.
	undoWouldDestroy = "an undo would destroy the only record of a point"
)

// DrawUndone returns a history whose mistakes are undone while the cluster runs. Its grace is short, so an object that is
// wrongly condemned is deleted.
func DrawUndone(seed uint64) History {
	d := newRegretter(seed, []string{"2h", "2h", "40s"}[seed%3])
	if seed%2 == 0 {
		d.undoAmongWrites()
	}
	for range 1 + d.IntN(3) {
		mistakes := pick(d, 1, 1, 2)
		for range mistakes {
			pick(d, d.destroyByMistake, d.destroyByMistake, d.destroyByMistake, d.dropRawByMistake, d.changePolicyByMistake)()
			d.draw(d.IntN(12))
		}
		for left := mistakes; left > 0; left-- {
			if d.chance(8) {
				d.say("disaster")
			}
			d.say("undo %s", pick(d, "first", "last", "last", "all"))
			d.draw(d.IntN(8))
		}
	}
	d.say("sleep 3m")
	d.say("crash") // The caches would hide the loss.
	d.windUp()
	return d.history.erasing(d)
}

// undoAmongWrites gives no order between a mistake and its undo. An order may stand in the undo's way, and a history that
// ends at its first undo shows nothing of what one does.
func (d *drawer) undoAmongWrites() {
	d.destroyByMistake()
	for range d.IntN(12) {
		pick(d, d.write, d.write, d.write, d.sleep, d.sleep, d.changeLeader)()
	}
	d.say("undo last")
}

// DrawHidden returns the history of a seed on a cluster whose orders take a while to become final.
func DrawHidden(seed uint64) History {
	d := newDrawer(seed)
	d.say("window %s", pick(d, "3s", "10s", "40s", "2h"))
	d.moves = append(d.moves, d.delete, d.delete, func() { d.say("finalize") }, func() { d.say("crowd raw") })
	d.setUp()
	d.draw(30 + d.IntN(60))
	d.say("finalize")
	d.windUp()
	return d.history.erasing(d)
}

// erasing makes some of a history's orders final at once, so that jobs must tell those from the others.
func (h History) erasing(d *drawer) History {
	oneIn := pick(d, 1, 2, 4)
	for i, step := range h {
		switch w := strings.Fields(step); w[0] {
		case "delete", "drop", "reopen", "retain", "clear", "pause", "resume":
			if d.chance(oneIn) {
				h[i] = "erase " + step
			}
		}
	}
	return h
}

func (d *drawer) dropRawByMistake() {
	for _, t := range d.tiers {
		if t.source == raw {
			d.say("clear raw %s", t.into)
		}
	}
	if !d.chance(4) { // Otherwise the table goes on refusing what its retention would not have taken.
		d.say("clear raw")
	}
	d.say("mistake drop raw")
}

func (d *drawer) changePolicyByMistake() {
	t := pick(d, d.tiers...)
	d.say("mistake %s", pick(d, "clear "+t.source+" "+t.into, "pause "+t.source+" "+t.into, "clear "+d.table(), "retain "+d.table()+" 1h", "rollup raw needless 2s 0s"))
}

func (p *player) setWindow(w words) error {
	p.cluster.setWindow(w.time(0))
	p.cluster.tick(0)
	return nil
}

func (p *player) crowd(w words) error {
	for range 40 {
		if err := p.delete(words{w[0], "-1h", "1h", "turbine=none"}); err != nil {
			return err
		}
	}
	return nil
}

// tellRevocable takes the cluster's word for when an order is final. checkTooLate and the simulator hold it to that.
func (p *player) tellRevocable() {
	var indexes []uint64
	for _, order := range p.cluster.replica.View().Jobs().Revocables() {
		indexes = append(indexes, order.Index)
	}
	p.model.SetRevocable(indexes)
	view := p.cluster.replica.View()
	for t := range view.Jobs().Tables() {
		if until := t.Retention.GetHidesUntil(); until > view.Clock().Now {
			p.model.MayVeil()
		}
	}
}

// changeRetention gives an order about that of a table.
func (p *player) changeRetention(method string, request fields) error {
	index, err := p.orderAt(method, request)
	if err == nil {
		table := request["table"].(string)
		p.model.Reprieve(table, index)
		if p.regrets != nil {
			p.regrets.retained[table] = true
		}
	}
	return err
}

func (p *player) hasWindow() bool { return p.cluster.replica.View().UndoWindow() > 0 }

func (p *player) playErasing(w words) error {
	p.erases = true
	defer func() { p.erases = false }()
	return p.verbs()[w[0]](w[1:])
}

func (p *player) finalize(words) error {
	for _, order := range p.cluster.replica.View().Jobs().Revocables() {
		if p.regrets == nil || !slices.Contains(p.regrets.indexes, order.Index) {
			err := p.order("Erase", fields{"index": order.Index}) // It is refused if a later retention has made it final.
			if p.cluster.replica.View().Jobs().Revocable(order.Index) != nil {
				return fmt.Errorf("the order %d can still be undone after its erasure got: %s", order.Index, fmt.Sprint(err))
			}
		}
	}
	return nil
}

// undo takes back some of the mistakes. That may be refused by name, which ends the history.
func (p *player) undo(w words) error {
	if p.regrets == nil {
		return refusal("there is no mistake")
	}
	all := p.regrets.indexes
	return p.undoAt(map[string][]uint64{"first": all[:1], "last": all[len(all)-1:], "all": all}[w[0]])
}

func (p *player) undoAt(indexes []uint64) error {
	all, before := p.regrets.indexes, p.cluster.replica.View()
	sole, err := p.soleRecords(indexes)
	if err != nil {
		return err
	}
	var answer struct{ Tables []struct{ Table string } }
	err = p.node.call("MaintenanceService/Undo", fields{"id": model.NewIDAt(before.Clock().Present()).String(), "indexes": indexes}, &answer)
	switch text := fmt.Sprint(err); {
	case slices.ContainsFunc(slices.Collect(maps.Keys(sole)), func(rollup string) bool {
		return len(sole[rollup]) > 0 && strings.Contains(text, fmt.Sprintf("%q is the only record", rollup))
	}):
		p.note("%s", text)
		p.Reached[undoWouldDestroy] = true
		return errPlayed
	case strings.Contains(text, "later commands depend"), strings.Contains(text, "would be cleared"), strings.Contains(text, "only record"):
		p.note("%s", text)
		p.Reached[undoIsRefused] = true
		return errPlayed
	case strings.Contains(text, "too late"):
		return p.checkTooLate(indexes[0])
	case err != nil:
		return errors.New(text) // not a refusal of the step
	}
	for _, table := range answer.Tables {
		if !p.regrets.reached[table.Table] {
			return fmt.Errorf("the undo has changed %s, which no mistake can reach", table.Table)
		}
		if lost := sole[table.Table]; len(lost) > 0 && p.cluster.replica.View().Jobs().Table(table.Table).Rollup == nil {
			return fmt.Errorf("the undo has destroyed %v, which only %s had", lost, table.Table)
		}
		p.noteUndone(before, table.Table, indexes)
	}
	if p.regrets.indexes = slices.DeleteFunc(slices.Clone(all), func(index uint64) bool { return slices.Contains(indexes, index) }); len(p.regrets.indexes) > 0 {
		return nil
	}
	return p.endRegrets()
}

// soleRecords returns, for each rollup that one of some orders has changed, the points that it counts and its source no longer shows.
// It looks only where the rollup is whole, since elsewhere such a point may have been deleted or overwritten.
func (p *player) soleRecords(indexes []uint64) (map[string][]meaning.Point, error) {
	synctest.Wait()
	work, sole := p.cluster.replica.View().Jobs(), map[string][]meaning.Point{}
	for _, index := range indexes {
		into := work.Table(work.Revocable(index).GetInto())
		if into.Rollup == nil {
			continue
		}
		counted, err := p.lookBy(into.Name, into.Grain)
		if err != nil {
			return nil, err
		}
		source, err := p.lookBy(into.Rollup.Source, max(1, work.Table(into.Rollup.Source).Grain))
		if err != nil {
			return nil, err
		}
		sole[into.Name] = slices.DeleteFunc(counted.Points, func(point meaning.Point) bool {
			return point.Time >= counted.Whole[0].To || slices.Contains(source.Points, point)
		})
	}
	return sole, nil
}

// checkTooLate demands that a mistake's window has really passed, unless a later retention that is final has superseded it.
func (p *player) checkTooLate(index uint64) error {
	waited := p.now() - p.regrets.made[index]
	if waited < p.cluster.replica.View().UndoWindow() && !p.regrets.superseded {
		return fmt.Errorf("the undo is too late after only %v", waited)
	}
	p.Reached[undoIsTooLate] = true
	return errPlayed
}

// noteUndone records what an undo has met in a table.
func (p *player) noteUndone(before *state.View, table string, indexes []uint64) {
	after, isUndone := p.cluster.replica.View(), func(d model.Delete) bool { return slices.Contains(indexes, d.Index) }
	for file := range before.Files(model.Selection{Table: table, Span: model.AllTime()}) {
		p.reach(undoMeetsCarried, file.Cleaned != 0 && slices.ContainsFunc(file.PendingDeletes, isUndone))
		p.reach(undoMeetsVeil, before.Jobs().Table(table).Veils(file.Span) && !after.Jobs().Table(table).Veils(file.Span))
	}
	if r := after.Jobs().Table(table).Rollup; r != nil {
		p.reach(undoMeetsThinned, r.InputIndex(model.AllTime()) >= after.Jobs().LastSwitch())
	}
}

func (p *player) reach(what string, reached bool) {
	if reached {
		p.Reached[what] = true
	}
}
