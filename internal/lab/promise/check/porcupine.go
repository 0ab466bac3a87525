package check

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

const (
	// segment is how many operations porcupine gets at once; its memory grows with their square.
	segment = 2000
	// searchLimit ends a search that finds neither an order nor a proof that there is none.
	searchLimit = time.Minute
)

var digestSeed = maphash.MakeSeed()

// digest stands for the files of a table.
func digest(files map[string]uint64) (sum uint64) {
	for file, index := range files {
		sum += maphash.Comparable(digestSeed, [2]any{file, index})
	}
	return sum
}

// step takes a table from one digest to the next. A listing leaves it as it was.
type step struct {
	op            *record.Op
	index         uint64
	until         record.Time
	before, after uint64
}

// porcupineFindsAnOrder is a second opinion on linearizable: it searches for an order of each
// table's changes and confirmed listings that respects real time. The changes must keep the order
// of the log, which keeps the search short when hundreds wait out one election.
func porcupineFindsAnOrder(h *history, v *Verdict) {
	for _, table := range h.Catalogs {
		state := digest(nil)
		for steps := range slices.Chunk(h.steps(table), segment) {
			model := modelOf(state, steps)
			var ops []porcupine.Operation
			for _, s := range steps {
				ops = append(ops, porcupine.Operation{Input: s, Call: int64(s.op.Sent), Return: int64(s.until)})
				if s.op.Kind == record.Commit {
					state = s.after
				}
			}
			result := porcupine.CheckOperationsTimeout(model, ops, searchLimit)
			v.observe(result == porcupine.Ok, steps[0].op, "porcupine says %q from index %d to %d", result, steps[0].index, steps[len(steps)-1].index)
			v.Observations += len(steps) - 1
		}
	}
}

// modelOf lets a change follow a state only once every listing of that state has its place. Each change
// adds a file of its own, so no state recurs and this rules out no order. Without it, a search that
// passes over one listing tries every subset of the later ones before it turns back.
func modelOf(initial uint64, steps []step) porcupine.Model {
	type state struct {
		digest uint64
		listed int
	}
	listings := map[uint64]int{}
	for _, s := range steps {
		if s.op.Kind == record.List {
			listings[s.before]++
		}
	}
	return porcupine.Model{
		Init: func() any { return state{digest: initial} },
		Step: func(current, input, _ any) (bool, any) {
			at, s := current.(state), input.(step)
			if s.op.Kind == record.List {
				return at.digest == s.before, state{at.digest, at.listed + 1}
			}
			return at.digest == s.before && at.listed == listings[at.digest], state{digest: s.after}
		},
	}
}

// steps returns a table's changes and confirmed listings by index, which cuts them into segments.
func (h *history) steps(table string) (steps []step) {
	live := map[string]uint64{}
	for _, c := range h.log[table] {
		before := digest(live)
		c.applyTo(live)
		steps = append(steps, step{c.Op, c.index, c.settled(), before, digest(live)})
	}
	for _, op := range h.succeeded(record.List) {
		if op.Table == table && op.Labels[0].Linearizable {
			steps = append(steps, step{op, op.Labels[0].Index, op.Got, digest(op.Files), digest(op.Files)})
		}
	}
	return sortedBy(steps, func(s step) uint64 { return s.index })
}
