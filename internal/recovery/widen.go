package recovery

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
)

// WidenedError refuses a restore that would take points which nobody deleted, since a repeated delete cuts a window that
// the restored state cannot make again.
type WidenedError struct {
	// Deletes are the deletes and drops that would do so. Each names its rollups in Widened.
	Deletes []Delete
}

func (e *WidenedError) Error() string {
	var causes []string
	for _, d := range e.Deletes {
		rollups := strings.Join(d.Widened, " and ")
		if d.Drop {
			causes = append(causes, fmt.Sprintf("the drop of %s at index %d leaves %s no rows from which to make a window again that a delete has cut", d.Table, d.Index, rollups))
		} else {
			causes = append(causes, fmt.Sprintf("the delete at index %d cuts a window that %s cannot make again", d.Index, rollups))
		}
	}
	return "the restore would lose points that nobody deleted: " + strings.Join(causes, "; ")
}

// checkWidening lets a repeated delete take more than it did only if the request says so.
func (r *Restore) checkWidening(request Request) error {
	repeats := slices.ContainsFunc(r.Deletes, func(d Delete) bool { return d.isRepeated() })
	if request.Widen || !repeats || len(r.past.source.Jobs().Links()) == 0 {
		return nil
	}
	repeated, err := r.rehearse()
	if err != nil {
		return err
	}
	widened := slices.DeleteFunc(repeated, func(d Delete) bool { return !d.isRepeated() || len(d.Widened) == 0 })
	if len(widened) > 0 {
		return &WidenedError{widened}
	}
	return nil
}

// rehearse begins the new epoch on a copy of the source, and returns what became of each delete. That depends on the
// repeats before it, so no look at the source alone can tell.
func (r *Restore) rehearse() ([]Delete, error) {
	var stored bytes.Buffer
	if err := snapshot.Write(&stored, r.past.source); err != nil {
		return nil, fmt.Errorf("copy the restored state: %w", err)
	}
	trial, err := snapshot.ReadBeside(&stored, r.past.source, math.MaxUint64)
	if err != nil {
		return nil, fmt.Errorf("copy the restored state: %w", err)
	}
	report := r.Report
	report.Deletes, report.Start.Time = slices.Clone(r.Deletes), r.now().UTC()
	err = report.begin(trial, 0)
	return report.Deletes, err
}
