package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/server/health"
)

func TestAnOldDeleteFromARollupIsNotFinishedWhileOneBesideItHasThePoints(t *testing.T) {
	r := newRuinAt(t, level.Six)
	raw := r.save(t, firstHour)
	sums := r.rollUp(t, "hours", firstHour)
	r.rollUp(t, "beside", firstHour)
	r.expire(t, raw)
	r.purge(t, r.erase(t, "hours", firstHour), sums)
	r.Upgrade()
	known.Bug(t, errorIf(r.counted("beside") > 0 && r.callsItsDeleteFinished(t), "the delete is finished, and the other rollup counts its points"))
}

func TestAnOldDeleteFromARollupIsNotFinishedWhileItsRawRowsAreBack(t *testing.T) {
	r := newRuinAt(t, level.Six)
	raw := r.save(t, firstHour)
	sums := r.rollUp(t, "hours", firstHour)
	backup := r.backUp(t)
	r.expire(t, raw)
	r.erase(t, "hours", firstHour)
	r.checkpoint(t)
	r = r.restore(t, from(backup))
	r.purge(t, r.report.Deletes[0].RepeatedAt, sums)
	r.Pass(time.Second)
	r.Upgrade()
	known.Bug(t, errorIf(len(r.shown()) > 0 && r.callsItsDeleteFinished(t), "the delete is finished, and the raw table shows its points"))
}

// callsItsDeleteFinished reports whether the only delete is said to be in no live file. Time alone then makes it erased.
func (r ruin) callsItsDeleteFinished(t *testing.T) bool {
	view := r.State.View()
	deletions := health.DeletionsOf(view, slices.Collect(view.Jobs().Erasures()), 0)
	if len(deletions) != 1 {
		t.Fatalf("the deletes are %v", deletions)
	}
	return deletions[0].State != "pending"
}
