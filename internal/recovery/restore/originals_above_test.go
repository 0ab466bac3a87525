package restore_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/server/health"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

func (r ruin) newestDeletion() *api.Deletion {
	view := r.State.View()
	return health.DeletionsOf(view, slices.Collect(view.Jobs().Erasures()), 10, true)[0]
}

func TestAnOldDeleteOnARollupAsksForNoOriginalThatAnUndoNeeds(t *testing.T) {
	r := newRuinAt(t, level.Six)
	original, _ := r.adopt(t, "first")
	windows := r.rollUp(t, "hours", firstHour)
	var old uint64
	r.State.Repeat(func() { old = r.erase(t, "hours", firstHour) }) // This leaves the original live.
	r.purge(t, old, windows)
	r.collects(t, windows)

	r.expire(t, original)
	if d := r.newestDeletion(); len(d.Originals) > 0 || d.State != "removed" || !strings.Contains(d.WaitsFor, "Leave") {
		t.Errorf("within the grace it is %v", d)
	}
	job, _ := r.openCollection(t)
	check(t, r.end(&logpb.JobEnd{Id: job.Id, Result: &logpb.JobResult{}}))
	if d := r.newestDeletion(); !slices.Equal(d.Originals, []string{"old/1.parquet"}) {
		t.Errorf("after the grace it is %v", d)
	}
}

// awaitsTheOriginal checks what bars its next adoption too.
func (r ruin) awaitsTheOriginal(t *testing.T, original model.File) {
	t.Helper()
	work := r.State.View().Jobs()
	for _, holders := range work.KeptFor(slices.Collect(work.Erasures()), 10) {
		if slices.Contains(holders.Unused, original.Key) {
			return
		}
	}
	t.Error("no delete waits for the original, so its erased rows can be adopted again")
}

func TestARestoreRemembersTheOriginalsBelowADroppedRollup(t *testing.T) {
	for _, at := range []level.Level{level.Five, level.Six, level.Newest} {
		r := newRuinAt(t, at)
		r.checkpoint(t)
		backup := r.backUp(t)
		original, _ := r.adopt(t, "first")
		windows := r.rollUp(t, "hours", firstHour)
		r.expire(t, original)
		r.purge(t, r.erase(t, "hours", firstHour), windows)
		r.clearRollups(t)
		r.drop(t, "hours")
		r.checkpoint(t)
		r.restore(t, from(backup)).awaitsTheOriginal(t, original)
	}
}

func TestASecondRestoreRemembersTheOriginalsUnderARepeatedDelete(t *testing.T) {
	for _, at := range []level.Level{level.Five, level.Six, level.Newest} {
		r := newRuinAt(t, at)
		r.checkpoint(t)
		before := r.backUp(t)
		original, _ := r.adopt(t, strings.Trim(must(r.store.Create(t.Context(), "old/1.parquet", []byte("r"))), `"`))
		after := r.backUp(t)
		r.rollUp(t, "hours", firstHour)
		r.expire(t, original)
		r.erase(t, "hours", firstHour)
		r.checkpoint(t)
		r = r.restore(t, from(after))
		if at < level.Seven && len(r.State.View().Jobs().StandingDeletes()) != 1 {
			t.Fatalf("the delete does not stand: %+v", r.report.Deletes)
		}
		r.checkpoint(t)
		r.restore(t, from(before)).awaitsTheOriginal(t, original)
	}
}
