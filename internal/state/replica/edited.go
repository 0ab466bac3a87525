package replica

import (
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
)

// mostEdited bounds the tables of which the last edit is remembered.
const mostEdited = 1 << 17

// lastEdits has the index at which each table's files were last edited, if that was behind since.
type lastEdits struct {
	since uint64
	// at holds pointers, so that a table's name is copied only once.
	at map[string]*uint64
}

func lastEditsSince(index uint64) lastEdits { return lastEdits{index, map[string]*uint64{}} }

func (l *lastEdits) note(index uint64, edits catalog.Edits) {
	if len(l.at) > mostEdited {
		*l = lastEditsSince(index)
	}
	for table := range edits.Edited() {
		last := l.at[string(table)]
		if last == nil {
			last = new(uint64)
			l.at[string(table)] = last
		}
		*last = index
	}
}

// Unedited reports whether a table is known to have had the same records at an earlier index as it has in a view.
func (r *Replica) Unedited(view *state.View, table string, since uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	edits := r.history.lastEdits
	last := edits.at[table]
	return continues(view, r.view) && edits.since <= since && (last == nil || *last <= since)
}
