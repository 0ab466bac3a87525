package history

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// In these histories an operator keeps changing their mind about a few deletes. They undo them, erase them and let their windows
// pass, and in between they restore back and forward. The last word on a delete counts, in whichever epoch it was said: once it
// has become final every restored state obeys it for good, and once it is undone no restored state obeys it that can undo it.

const shortWindow = 3 * time.Minute

func TestAFewSecondThoughts(t *testing.T) { searchLives(t, 1, 3, drawSecondThoughts) }

func TestManySecondThoughts(t *testing.T) {
	need.Long(t)
	searchLives(t, *first, *restoreSeeds/2, drawSecondThoughts)
}

func drawSecondThoughts(r *rand.Rand) (*operator, func() error) {
	c := drawConditions(r)
	c.level, c.grace = level.Newest, longGrace
	o := newOperator(r, c)
	o.cluster.setWindow(shortWindow)
	o.cluster.tick(0)
	o.open = map[string]bool{}
	return o, o.liveWithSecondThoughts
}

func (o *operator) liveWithSecondThoughts() error {
	steps := []func() error{o.awaitCheckpoint, o.setPolicies, o.write, o.write, o.write, o.backUp, o.hide, o.hide, o.backUp}
	for round := range 4 + o.rand.IntN(4) {
		for range o.rand.IntN(3) {
			steps = append(steps, oneOf(o.rand, o.write, o.hide, o.undoOne, o.backUp))
		}
		thought := oneOf(o.rand, o.undoOne, o.undoOne, o.eraseOne, o.outwait, o.write, o.hide)
		if round == 0 {
			thought = o.undoOne
		}
		steps = append(steps, thought, o.backUp, o.restoreAndCheck)
	}
	return inTurn(append(steps, o.release, func() error { return o.finalize(nil) }, o.judge)...)
}

// hide orders a delete that can be undone.
func (o *operator) hide() error {
	known := len(o.deletes)
	err := o.eraseOrDrop(3)
	for _, d := range o.deletes[known:] {
		o.open[d.id] = true
	}
	return err
}

// pickOpen returns the id of a delete that can be undone, or "".
func (o *operator) pickOpen() string {
	o.noteFinal()
	ids, draw := slices.Sorted(maps.Keys(o.open)), o.rand.IntN(60)
	if len(ids) == 0 {
		return ""
	}
	return ids[draw%len(ids)]
}

func (o *operator) undoOne() error {
	id := o.pickOpen()
	if !o.canUndo(id) {
		return nil
	}
	isUndone := event{id: id}.is
	o.events, o.deletes = slices.DeleteFunc(o.events, isUndone), slices.DeleteFunc(o.deletes, isUndone)
	delete(o.open, id)
	return o.undoByID(id)
}

func (o *operator) eraseOne() error {
	index := o.revocable()[o.pickOpen()]
	if index == 0 {
		return nil
	}
	o.say("erase %d", index)
	defer o.noteFinal()
	return o.order("Erase", fields{"index": index})
}

func (o *operator) outwait() error {
	o.say("let the windows pass")
	time.Sleep(shortWindow + time.Second)
	o.noteFinal()
	return nil
}

// revocable returns the indexes of the deletes that the cluster can undo, by id.
func (o *operator) revocable() map[string]uint64 {
	indexes := map[string]uint64{}
	for _, erasure := range o.cluster.replica.View().Jobs().OpenErasures() {
		if tables.IsRevocable(erasure.Delete) {
			indexes[model.ID(erasure.Delete.Id).String()] = erasure.Delete.Index
		}
	}
	return indexes
}

// noteFinal takes a running cluster's word for when a delete has become final.
func (o *operator) noteFinal() {
	revocable := o.revocable()
	maps.DeleteFunc(o.open, func(id string, _ bool) bool { return revocable[id] == 0 })
}

// restoreAndCheck demands the right rows at once, and that just the right deletes can be undone.
func (o *operator) restoreAndCheck() error {
	from, way := o.rand.IntN(len(o.backups)), oneOf(o.rand, toTheEnd, toABackup, toABackup, toABackup, toAnIndex, toAnIndex)
	from = oneOf(o.rand, from, from, 1) // That one has the first deletes, and none of their undos.
	if err := o.awaitCheckpoint(); err != nil {
		return err
	}
	o.noteFinal()
	if err := o.restoreFrom(from, way, o.rand.IntN(12), o.rand.Int64N(12)); err != nil {
		return err
	}
	backup, open := o.backups[from], map[string]bool{}
	for _, e := range o.events {
		isFinalInSource := way >= toABackup && backup.obeys(e) && backup.open[e.id] == 0
		if o.open[e.id] && !isFinalInSource {
			open[e.id] = true
		}
	}
	o.open = open
	if got, want := slices.Sorted(maps.Keys(o.revocable())), slices.Sorted(maps.Keys(open)); !slices.Equal(got, want) {
		return fmt.Errorf("the deletes that can be undone are %v, and should be %v", got, want)
	}
	if last := o.lastDelete(); open[last] && !o.canUndo(last) {
		return fmt.Errorf("the last order, %s, should be open to an undo, and that is refused", last)
	}
	for _, turbine := range turbines {
		if err := o.compareSums(wind, turbine, time.Second, o.wanted()); err != nil {
			return err
		}
	}
	return nil
}

// lastDelete returns the id of the last event if that is a delete or a drop, on which nothing can then depend.
func (o *operator) lastDelete() string {
	if len(o.events) == 0 {
		return ""
	}
	return o.events[len(o.events)-1].id
}
