package restore

import (
	"fmt"

	"github.com/tidewell-grid/keelson/internal/level"
)

// UnarchivedError refuses a restore that was not asked to give anything up, though objects which no log names may hold confirmed points.
type UnarchivedError struct {
	// Last is the last index that can be restored, and Level the level of that state.
	Last  uint64
	Level level.Level
}

func (e *UnarchivedError) Error() string {
	return fmt.Sprintf("the bucket has no whole archive of its log, and has objects that the state at index %d does not list, whose points may have been confirmed", e.Last)
}

// checkConsent lets confirmed points go only if the request names the state to stop at, by an index or a backup.
func (r *Restore) checkConsent(request Request) error {
	if request.To != 0 || request.From != nil && !request.From.Stale || r.isArchived(r.past.latest) {
		return nil
	}
	awaited := r.EndedLevel < level.Five && r.past.latest.Jobs().AwaitsTakeBack() && r.UnlistedCount > 0
	if awaited || r.hasObjectsBeyondLatest() {
		return &UnarchivedError{r.Ended.Index, r.EndedLevel}
	}
	return nil
}
