package client

import (
	"slices"
	"sync"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// maxWaitingTables is more than a cluster is built to have.
const maxWaitingTables = 1 << 17

// waitingTables are those whose commits have waited for the archive without asking to. Only the cluster knows which
// files its executor owns, so a client learns that from the answers. A wrong guess costs only time.
type waitingTables struct {
	mu     sync.RWMutex
	tables map[string]bool
}

// expects reports whether a change is likely to wait for the archive.
func (w *waitingTables) expects(change model.Change) bool {
	if change.Durability != model.DefaultDurability {
		return change.Durability == model.Archived
	}
	w.mu.RLock()
	defer w.mu.RUnlock()
	known := func(f model.File) bool { return w.tables[f.Table] }
	return change.AsOf != 0 || slices.ContainsFunc(change.Add, known) || slices.ContainsFunc(change.Remove, known)
}

// note takes a change that waits. Only one that adds to a single table shows whose files the executor owns: a paged
// reader says of any removal that it waits.
func (w *waitingTables) note(change *api.CommitRequest) {
	elsewhere := func(f *api.File) bool { return f.Table != change.Add[0].Table }
	if len(change.Add) == 0 || len(change.Remove) > 0 || slices.ContainsFunc(change.Add, elsewhere) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.tables == nil || len(w.tables) >= maxWaitingTables {
		w.tables = map[string]bool{}
	}
	w.tables[change.Add[0].Table] = true
}
