package promise

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// segment is how many operations porcupine gets at once; its memory grows with their square.
	segment = 2000
	// searchLimit ends a search that finds neither an order nor a proof that there is none.
	searchLimit = time.Minute
)

// step is a change or a listing, with the index that orders it into a segment.
type step struct {
	index   uint64
	during  Interval
	change  *entry
	listing []File
}

// checkLinearizable has porcupine search for an order of each table's changes and linearizable
// listings that respects real time. Indexes only cut the history into segments, and
// checkFreshness covers real time across them.
func checkLinearizable(e evidence, v *Verdict) {
	for table := range e.ledger {
		var files []File
		for steps := range slices.Chunk(e.steps(table), segment) {
			result := porcupine.CheckOperationsTimeout(tableModel(files), operations(steps, e.Load.Start), searchLimit)
			v.expect(result == porcupine.Ok, "porcupine says %q of %s from index %d to %d",
				result, table, steps[0].index, steps[len(steps)-1].index)
			v.Checked += len(steps) - 1
			for _, s := range steps {
				if s.change != nil {
					files = s.change.files
				}
			}
		}
	}
}

func (e evidence) steps(table string) []step {
	var steps []step
	for i, c := range e.ledger[table] {
		during, _ := c.Attempts.effect()
		steps = append(steps, step{index: c.index, during: during, change: &e.ledger[table][i]})
	}
	for _, l := range e.Listings {
		if l.Table == table && l.Label.Linearizable {
			steps = append(steps, step{index: l.Label.Index, during: l.Interval, listing: sortedFiles(l.Files)})
		}
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.index, b.index) })
	return steps
}

func operations(steps []step, epoch time.Time) []porcupine.Operation {
	ops := make([]porcupine.Operation, len(steps))
	for i, s := range steps {
		ops[i] = porcupine.Operation{Input: s, Call: int64(s.during.Start.Sub(epoch)), Return: int64(s.during.End.Sub(epoch))}
	}
	return ops
}

// tableState is a table's files and the index of its last change.
type tableState struct {
	files []File
	index uint64
}

// tableModel is the sequential table. Changes take effect in the order of their indexes, which
// is promised too, and which keeps the search short when hundreds wait out one election.
func tableModel(initial []File) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return tableState{files: initial} },
		Step: func(state, input, _ any) (bool, any) {
			t, s := state.(tableState), input.(step)
			if s.change == nil {
				return slices.Equal(t.files, s.listing), t
			}
			next := tableState{s.change.applyTo(t.files), s.index}
			return s.index >= t.index && slices.Equal(next.files, s.change.files), next
		},
		Equal: func(a, b any) bool { return slices.Equal(a.(tableState).files, b.(tableState).files) },
	}
}
