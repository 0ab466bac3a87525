package restore

import "github.com/tidewell-grid/keelson/internal/state"

// GiveUpUndos makes a plan into that of release ad291e16, which revived a delete where this build undoes it again. It takes the source.
func (r *Restore) GiveUpUndos(source *state.State) {
	undone := map[uint64]bool{}
	for _, index := range r.Undone {
		undone[index] = true
	}
	r.source, r.past.source, r.UndoneAgain = source, source.View(), nil
	r.revive(undone)
}
