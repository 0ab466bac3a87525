package restore_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/server/health"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

func TestAnOldDeleteFromARollupIsNotFinishedWhileOneBesideItHasThePoints(t *testing.T) {
	r := newRuinAt(t, level.Six)
	raw := r.save(t, firstHour)
	sums := r.rollUp(t, "hours", firstHour)
	beside := r.rollUp(t, "beside", firstHour)
	r.expire(t, raw)
	r.purge(t, r.erase(t, "hours", firstHour), sums)
	r.Upgrade()
	r.expectOldDelete(t, "pending", `spared "beside"`)

	r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{
		Id: r.ID().Bytes(), MinTime: firstHour.Min, MaxTime: firstHour.Max, Tags: []*logpb.RowDelete_Tag{{Name: "turbine", Value: "t7"}},
	}}})
	r.erase(t, "wind", model.Span{Min: firstHour.Max + 1, Max: firstHour.Max + hour})
	r.expectOldDelete(t, "pending", `spared "beside"`)

	repeat := r.erase(t, "wind", firstHour)
	r.run(t, &logpb.Job{Kind: jobs.Delete, Table: "wind", Cause: repeat}, &logpb.JobResult{Passes: []*logpb.JobResult_Pass{{Delete: repeat}}})
	r.expectOldDelete(t, "pending", `the work on table "beside"`)
	r.purge(t, repeat, beside)
	r.expectOldDelete(t, "removed", "")
}

func TestOldDeletesFromEachRollupFinishEachOther(t *testing.T) {
	r := newRuinAt(t, level.Six)
	raw := r.save(t, firstHour)
	sums, beside := r.rollUp(t, "hours", firstHour), r.rollUp(t, "beside", firstHour)
	r.expire(t, raw)
	r.purge(t, r.erase(t, "hours", firstHour), sums)
	second := r.erase(t, "beside", firstHour)
	r.Upgrade()
	r.expectOldDelete(t, "pending", `the work on table "beside"`)
	r.purge(t, second, beside)
	r.expectOldDelete(t, "removed", "")
	if newest := r.newestDeletion(); newest.State != "removed" {
		t.Errorf("the second delete is %v", newest)
	}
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
	r.expectOldDelete(t, "pending", `spared "wind"`)
	r.purge(t, r.erase(t, "wind", firstHour), raw)
	r.expectOldDelete(t, "removed", "")
}

// expectOldDelete checks what is said of the first delete.
func (r ruin) expectOldDelete(t *testing.T, state, waitsFor string) {
	t.Helper()
	view := r.State.View()
	deletions := health.DeletionsOf(view, slices.Collect(view.Jobs().Erasures()), 0, true)
	first := slices.MinFunc(deletions, func(a, b *api.Deletion) int { return cmp.Compare(a.Index, b.Index) })
	if first.State != state || !strings.Contains(first.WaitsFor, waitsFor) {
		t.Errorf("the delete is %s, and waits for %s", first.State, first.WaitsFor)
	}
}
