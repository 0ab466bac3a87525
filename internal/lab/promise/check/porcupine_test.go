package check

import (
	"testing"

	"github.com/anishathalye/porcupine"

	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

// Changes and listings wait out one election, and the changes were sent first.
func TestTheSearchIsShortWhenManyListingsWaitTogether(t *testing.T) {
	const listings = 16
	change, listing := &record.Op{Kind: record.Commit}, &record.Op{Kind: record.List}
	steps := []step{{op: change, before: 0, after: 1}, {op: listing, before: 0, after: 0}}
	for range listings {
		steps = append(steps, step{op: listing, before: 1, after: 1})
	}
	var ops []porcupine.Operation
	for i, s := range steps {
		ops = append(ops, porcupine.Operation{Input: s, Call: int64(i), Return: 100})
	}
	model, tries := modelOf(0, steps), 0
	next := model.Step
	model.Step = func(state, input, output any) (bool, any) {
		tries++
		return next(state, input, output)
	}
	if found := porcupine.CheckOperations(model, ops); !found || tries > len(steps)*len(steps) {
		t.Errorf("found an order: %v, after %d tries for %d steps", found, tries, len(steps))
	}
}
