package restore

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/model"
)

// WithheldError refuses a restore that would lose plain commits which a writer may still hold.
type WithheldError struct {
	// Writers are their names.
	Writers []string
}

func (e *WithheldError) Error() string {
	return fmt.Sprintf("confirmed commits may be only on the disks of %s, whose logs could not be read", strings.Join(e.Writers, ", "))
}

// CheckSurvivors returns a WithheldError unless the operator has accounted for every writer whose log may add to the restore.
//
// A writer whose log is known to be there always counts. One of which nothing is known counts only if the bucket shows
// that a plain commit may have been made.
func (r *Restore) CheckSurvivors() error {
	if !r.Lossless || r.EveryCommit || r.Alive || r.watcher.traces.End.Number == 0 {
		return nil
	}
	var names []string
	suspect := r.cfg.Watch.Ask != nil && r.mayLackCommits()
	for _, v := range r.watcher.roll.veterans {
		isUnread := v.account == past.Silent && v.remains == nil
		if v.outOfReach || isUnread && (v.hasUnreadLog || r.watcher.answers.serves(v.Address, r.Cluster) || suspect && !r.isGone(v)) {
			names = append(names, v.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return &WithheldError{slices.Compact(names)}
}

// mayLackCommits reports whether a plain commit may follow the archive's end. One that adds a file leaves its object, and
// any other is that of a program which has files of its own.
func (r *Restore) mayLackCommits() bool {
	for file := range r.past.latest.Catalog().Outside(garbage.Folder(r.Cluster), 0) {
		if !model.IsAlias(file.Key) {
			return true
		}
	}
	return len(r.Unaccounted) > 0
}

// isGone reports whether a writer ran on this machine, where nothing of it is left.
func (r *Restore) isGone(v *veteran) bool {
	return v.witness.Path != "" && machine.IsHere(v.witness.Directory) && !slices.Contains(r.Unheard, v.Address)
}
