package restore

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/recovery/past"
)

// FinalError refuses a restore that would destroy rows which the old cluster had, or could still bring back by an undo.
// It holds the indexes at which the orders were first saved.
type FinalError struct {
	// Windowless are the deletes and drops that can still be undone, and that the restored state could only repeat as final.
	Windowless []uint64
	// Standing are the orders that have been undone, and whose undo the restored state refuses.
	Standing []uint64
}

func (e *FinalError) Error() string {
	var causes []string
	for _, index := range e.Windowless {
		causes = append(causes, fmt.Sprintf("the order at index %d can still be undone, and the restored state has no undo window", index))
	}
	for _, index := range e.Standing {
		causes = append(causes, fmt.Sprintf("the order at index %d has been undone, and later commands of the restored state depend on it", index))
	}
	return "the restore would destroy rows for good: " + strings.Join(causes, "; ")
}

// checkFinal lets a restore make an order final only if the request gives up its rows.
func (r *Restore) checkFinal(givenUp []uint64) error {
	all := slices.Concat(r.final.Windowless, r.final.Standing)
	var accepted []uint64
	for _, index := range givenUp {
		if accepted = append(accepted, r.past.firstIndex(index)); !slices.Contains(all, r.past.firstIndex(index)) {
			return fmt.Errorf("the restore makes no order at index %d final", index)
		}
	}
	without := func(indexes []uint64) []uint64 {
		return slices.DeleteFunc(slices.Clone(indexes), func(index uint64) bool { return slices.Contains(accepted, index) })
	}
	if open := (FinalError{without(r.final.Windowless), without(r.final.Standing)}); len(open.Windowless)+len(open.Standing) > 0 {
		return &open
	}
	return nil
}

// noteStanding takes an order that the source obeys though its undo counts, and returns what to say of it. The operator has no choice
// to make if it destroys nothing, or if it stood in the old cluster too.
func (r *Restore) noteStanding(index uint64) (advice string) {
	if record := r.past.source.Jobs().Revocable(index); record == nil || past.IsPolicy(record) {
		return ""
	}
	if r.Source.Index != r.Ended.Index {
		r.final.Standing = append(r.final.Standing, r.past.firstIndex(index))
	}
	return fmt.Sprintf(" IT CANNOT BE UNDONE THERE, since later commands depend on it. To keep its rows, go back to before index %d, or to after its undo.", index)
}
