package restore_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// The deletes of a week finished one after another, and a restore has them all pending at once.
func TestARestoreRepeatsMoreDeletesThanMayBePending(t *testing.T) {
	need.Long(t)
	const deletes = 3 * tables.MaxDeletes
	r := newRuin(t)
	backup := r.backUp(t)
	for range deletes {
		index := r.erase(t, r.kept.Table, model.Span{Max: 1})
		r.run(t, &logpb.Job{Kind: jobs.Delete, Table: r.kept.Table, Cause: index}, &logpb.JobResult{Passes: []*logpb.JobResult_Pass{{Delete: index}}})
	}
	r.checkpoint(t)
	if got := r.restore(t, from(backup)).pending(r.kept.Table); got != deletes {
		t.Errorf("%d of %d deletes were repeated", got, deletes)
	}
}

// stagesOfARollup are those at which goBackToRawRows has a backup.
var stagesOfARollup = []string{"made", "due", "not set"}

// goBackToRawRows restores a backup with raw rows, which had gone when those of the rollup hours were deleted.
func goBackToRawRows(t *testing.T, at level.Level, stage string) ruin {
	r, backups := newRuinAt(t, at), map[string]*state.State{}
	raw := r.save(t, firstHour)
	r.rollUp(t, "beside", firstHour)
	backups["not set"] = r.backUp(t)
	r.setRollup(t, "hours")
	backups["due"] = r.backUp(t)
	r.rollUp(t, "hours", firstHour)
	backups["made"] = r.backUp(t)
	r.expire(t, raw)
	r.erase(t, "hours", firstHour)
	r.checkpoint(t)
	return r.restore(t, from(backups[stage]))
}

func TestARestoreRepeatsADeleteFromARollupOnTheRawTable(t *testing.T) {
	for _, stage := range stagesOfARollup {
		h := goBackToRawRows(t, level.Newest, stage)
		h.shows(t)
		if d := h.report.Deletes[0]; d.NotApplied != "" || d.Stands || h.counted("hours")+h.counted("beside") != 0 {
			t.Errorf("%s: a rollup counts the deleted window: %+v", stage, d)
		}
		h.save(t, firstHour) // No window is closed for it.
	}
}

func TestARestoreRepeatsADeleteFromARollupWhoseRawRowsAreBackAtLevel6(t *testing.T) {
	for _, stage := range stagesOfARollup {
		h := goBackToRawRows(t, level.Six, stage)
		d, view := h.report.Deletes[0], h.State.View()
		if d.NotApplied != "" || d.Stands == (stage == "made") || h.pending("wind") != 0 || h.pending("beside") != 0 {
			t.Errorf("%s: the raw rows must stay, and the other rollup keep its own: %+v", stage, d)
		}
		if _, reason := view.Jobs().Policy("wind", view, jobs.Clock(view.Clock())).Door.Closed(firstHour); reason == nil {
			t.Errorf("%s: a late point would have a window made again", stage)
		}
		// To freeze a window that has yet to be made would lose the series that nobody deleted.
		if stage == "made" && h.pending("hours") != 1 || stage == "due" && view.Jobs().Table("hours").Rollup.InputIndex(firstHour) == 0 {
			t.Errorf("%s: the rollup is %+v", stage, view.Jobs().Table("hours"))
		}
		if stage != "made" {
			h.rollUp(t, "hours", firstHour)
		}
		if h.counted("hours") != 0 {
			t.Errorf("%s: the deleted window is back", stage)
		}
	}
}

// faulty answers some calls wrongly.
type faulty struct {
	bucket.Store
	unreadable string
	// list may change each page.
	list func([]bucket.Object) []bucket.Object
}

var errThrottled = errors.New("slow down")

func (f faulty) Get(ctx context.Context, key string) ([]byte, string, error) {
	if f.unreadable != "" && strings.Contains(key, f.unreadable) {
		return nil, "", errThrottled
	}
	return f.Store.Get(ctx, key)
}

func (f faulty) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	page, more, err := f.Store.List(ctx, prefix, after)
	if f.list != nil && prefix == "" {
		return f.list(page), false, err
	}
	return page, more, err
}

func TestARestoreDoesNotGoOnWithoutACheckpointThatItCannotRead(t *testing.T) {
	r := newRuin(t)
	backup := r.backUp(t)
	r.erase(t, "wind", firstHour)
	r.checkpoint(t)
	if _, err := restore.Plan(t.Context(), on(faulty{Store: r.store, unreadable: "/packs/"}), from(backup)); !errors.Is(err, errThrottled) {
		t.Errorf("got %v", err)
	}
}

func isOfWind(o bucket.Object) bool { return strings.Contains(o.Key, "/wind/") }

func TestARestoreSweepsUnderNoPrefixThatWasStopped(t *testing.T) {
	for _, checkpointed := range []bool{false, true} {
		r := newRuin(t)
		sweep := func(prefix string, swept bool) {
			order := &logpb.Order{Action: &logpb.Order_SweptPrefix{SweptPrefix: &logpb.SweptPrefix{Prefix: prefix, Swept: swept}}}
			r.leaveReceipt(t, r.order(t, order))
		}
		for _, prefix := range []string{"again/", "kept/", "stopped/"} {
			sweep(prefix, true)
		}
		backup := r.backUp(t)
		sweep("again/", false)
		sweep("again/", true)
		if sweep("stopped/", false); checkpointed {
			r.checkpoint(t)
		}
		if got := r.restore(t, from(backup)).State.View().Jobs().Sweep().Prefixes; !slices.Equal(got, []string{"again/", "kept/"}) {
			t.Errorf("with a checkpoint (%v) it sweeps under %q", checkpointed, got)
		}
	}
}

func TestARestoreLearnsFromReceiptsWhatNoCheckpointHas(t *testing.T) {
	r := newRuinAt(t, level.Four)
	released, _ := r.hold(t, "released")
	r.checkpoint(t)
	backup := r.backUp(t)
	own, index := r.hold(t, "own")
	r.leaveReceipt(t, index)
	r.leaveReceipt(t, r.order(t, &logpb.Order{Action: &logpb.Order_ReleaseHold{ReleaseHold: released}}))
	r.leaveReceipt(t, r.erase(t, "wind", firstHour))
	if h := r.restore(t, from(backup)); !h.isHeld(own) || h.State.View().Jobs().Hold(own).Lost || h.isHeld(released) || h.pending("wind") != 1 {
		t.Errorf("the report is %+v", h.report)
	}
}

// The checkpoint comes before the tick with which the hold ends.
func TestAReleasedBackupStaysReleased(t *testing.T) {
	r := newRuin(t)
	id, _ := r.hold(t, "released")
	backup := r.backUp(t)
	r.order(t, &logpb.Order{Action: &logpb.Order_ReleaseHold{ReleaseHold: id}})
	r.checkpoint(t)
	if r.restore(t, from(backup)).isHeld(id) {
		t.Error("it is held again")
	}
}

// The lost history may have landed the job, so its output is no upload in vain.
func TestARestoredStateHasNoOpenJob(t *testing.T) {
	r := newRuin(t)
	r.save(t, firstHour)
	r.open(t, &logpb.Job{Kind: jobs.Delete, Table: "wind", Cause: r.erase(t, "wind", model.Span{}), Outputs: []string{r.File("wind", "0", firstHour).Key}})
	if h := r.restore(t, from(r.backUp(t))); len(h.State.View().Jobs().Open()) != 0 || h.State.View().Jobs().TombstoneCount() != 0 {
		t.Errorf("the open jobs are %v", h.State.View().Jobs().Open())
	}
}

func TestNoFileIsLeftOutOnTheWordOfAListing(t *testing.T) {
	for name, list := range map[string]func([]bucket.Object) []bucket.Object{
		"empty":           func([]bucket.Object) []bucket.Object { return nil },
		"ends too early":  func(page []bucket.Object) []bucket.Object { return page[:min(len(page), 2)] },
		"skips one table": func(page []bucket.Object) []bucket.Object { return slices.DeleteFunc(page, isOfWind) },
	} {
		r := newRuin(t)
		r.save(t, firstHour)
		deleted := r.save(t, firstHour)
		backup := r.backUp(t)
		r.save(t, firstHour)
		r.lose(t, deleted.Key)
		r.checkpoint(t)
		report := must(restore.Plan(t.Context(), on(faulty{Store: r.store, list: list}), from(backup))).Report
		if len(report.Missing) != 1 || report.Missing[0].Key != deleted.Key || len(report.Doubted) != 1 {
			t.Errorf("%s: the report is %+v", name, report)
		}
	}
}

// The repeat of a delete has an index and a time of its own, and must not pass for a later delete.
func TestASecondRestoreRepeatsEachDeleteOnce(t *testing.T) {
	atBothLevels(t, func(t *testing.T, r ruin) {
		r.save(t, at(1))
		before, again := r.backUp(t), r.backUp(t)
		index := r.erase(t, "wind", model.AllTime())
		r.save(t, at(2))
		after := r.backUp(t)
		r.Pass(time.Second)
		r.checkpoint(t)
		for _, backup := range []*state.State{before, again} {
			r = r.restore(t, from(backup))
			if r.shows(t); len(r.report.Deletes) != 1 || r.report.Deletes[0].Index != index {
				t.Errorf("the deletes are %+v", r.report.Deletes)
			}
			r.checkpoint(t)
		}
		r.restore(t, from(after)).shows(t, 2)
	})
}

// The latest state has forgotten the delete, so only its segment, or the receipt that replaces that, has it.
func TestARestoreFindsADeleteThatTheLatestStateHasForgotten(t *testing.T) {
	for _, trimmed := range []bool{false, true} {
		r := newRuin(t)
		r.save(t, at(1))
		backup := r.backUp(t)
		index := r.erase(t, "wind", firstHour)
		if r.archive(t); trimmed {
			r.leaveReceipt(t, index)
		}
		for forgotten := uint64(0); forgotten == 0; _, forgotten = r.State.View().Jobs().OrderCount() {
			r.order(t, &logpb.Order{Action: &logpb.Order_HoldSweep{}})
		}
		if r.checkpoint(t); trimmed {
			r.lose(t, layout.SegmentKey("test", 1, 1))
		}
		r.restore(t, from(backup)).shows(t)
	}
}

func TestABackupOfAnOldLevelIsRaisedBeforeItObeysTheLaterDeletes(t *testing.T) {
	for _, drops := range []bool{false, true} {
		r := newRuinAt(t, level.Three)
		raw := r.save(t, firstHour)
		r.rollUp(t, "hours", firstHour)
		r.expire(t, raw)
		backup := r.backUp(t)
		check(t, r.Apply(state.EncodeRaise(level.Newest)).Err())
		hold, _ := r.hold(t, "after-finish")
		if drops {
			r.drop(t, "hours")
		} else {
			r.erase(t, "wind", firstHour)
		}
		r.checkpoint(t)
		r = r.restore(t, from(backup))
		filled := r.State.View().Jobs().Table("hours").Rollup != nil
		if r.report.Deletes[0].NotApplied != "" || r.counted("hours") != 0 || filled == drops || !r.isHeld(hold) || r.State.Level() != level.Six {
			t.Errorf("after a drop: %v; the rollup stands: %v; the report is %+v", drops, filled, r.report)
		}
	}
}

// Each history adds a late point to an hour that the backup calls whole, and then hides its trace in another way.
func TestNoWindowIsWholeWithoutAPointThatIsGivenUp(t *testing.T) {
	for name, later := range map[string]func(r ruin, raw, late model.File) []uint64{
		"it is live": func(ruin, model.File, model.File) []uint64 { return nil },
		"it has expired": func(r ruin, raw, _ model.File) []uint64 {
			r.land(t, "hours", firstHour)
			r.expire(t, raw)
			return nil
		},
		"so has its window": func(r ruin, raw, _ model.File) []uint64 {
			sums := r.land(t, "hours", firstHour)
			r.expire(t, raw)
			r.expire(t, sums)
			return nil
		},
		"its delete is undone": func(r ruin, _, late model.File) []uint64 {
			index := r.erase(t, "wind", late.Span)
			r.purge(t, index, late)
			return []uint64{index}
		},
	} {
		atBothLevels(t, func(t *testing.T, r ruin) {
			raw := r.save(t, firstHour)
			r.rollUp(t, "hours", firstHour)
			request, again := from(r.backUp(t)), from(r.backUp(t))
			request.Undo = later(r, raw, r.save(t, at(1)))
			r.checkpoint(t)
			for i, request := range []restore.Request{request, again} {
				r = r.restore(t, request)
				if r.rollUp(t, "new", firstHour); r.isWhole("hours", firstHour) || r.isWhole("new", firstHour) {
					t.Errorf("%s: after restore %d a rollup is whole; the report is %+v", name, i+1, r.report)
				}
				r.checkpoint(t)
			}
		})
	}
}

func TestGoingBackLeavesTheWindowsWholeThatNoLaterPointReached(t *testing.T) {
	r := newRuin(t)
	r.save(t, firstHour)
	r.rollUp(t, "hours", firstHour)
	backup := r.backUp(t)
	r.save(t, at(2*hour))
	r.checkpoint(t)
	if r = r.restore(t, from(backup)); !r.isWhole("hours", firstHour) || r.isWhole("hours", at(2*hour)) {
		t.Errorf("the report is %+v", r.report)
	}
	if untaken := must(past.Untaken(t.Context(), r.store, r.State.View())); untaken != 1 {
		t.Errorf("%d objects stand in the way of the sweep", untaken)
	}
}

// The object is still there, but its DELETE may be on its way.
func TestAFileWhoseGraceHasEndedIsNotRestored(t *testing.T) {
	for _, held := range []bool{false, true} {
		r := newRuin(t)
		file := r.save(t, at(1))
		backup := r.backUp(t)
		if held {
			r.hold(t, "backup")
		}
		r.Commit(nil, []model.File{file})
		r.Pass(time.Hour)
		r.checkpoint(t)
		if r = r.restore(t, from(backup)); (len(r.shown()) == 1) != held || (len(r.report.Missing) == 0) != held {
			t.Errorf("with a hold (%v) the report is %+v", held, r.report)
		}
	}
}

// This is a report of 79c5c2f, less most of its fields.
func TestTheReportOfAnEarlierReleaseIsHeeded(t *testing.T) {
	r := newRuinAt(t, level.Four)
	r.save(t, at(1))
	backup, again := r.backUp(t), r.backUp(t)
	index := r.erase(t, "wind", firstHour)
	r.leaveReceipt(t, index)
	r.checkpoint(t)
	r = r.restoreInPlace(t, from(backup))
	r.lose(t, layout.ReportKey(2))
	must(r.store.Create(t.Context(), layout.ReportKey(2), fmt.Appendf(nil, `{"format": 2, "doubted": true, "source": {"epoch": 1}, "start": {"epoch": 2, "index": %d},
		"deletesKnownUpTo": 3, "deletes": [{"id": %q, "index": %d, "table": "wind", "notApplied": "the operator has undone it", "above": ["hours"]}],
		"unlisted": [{"key": "k", "fate": "late", "after": {"Index": 1}}]}`, r.report.Start.Index, r.report.Deletes[0].ID, index)))
	r.checkpoint(t)
	r = r.restore(t, from(again))
	if r.shows(t, 1); r.report.DeletesKnown != 3 || len(r.report.DeleteGaps) != 2 {
		t.Errorf("the report is %+v", r.report)
	}
}

func TestARepeatedDropEndsNoDoubtOfThePointsThatFollowedIt(t *testing.T) {
	for _, keptRollup := range []bool{false, true} {
		r := newRuin(t)
		r.save(t, at(5*hour))
		if keptRollup {
			r.rollUp(t, "old", model.Span{Min: 5 * hour, Max: 6*hour - 1})
			r.clearRollups(t)
		}
		r.checkpoint(t)
		backup := r.backUp(t)
		r.drop(t, "wind")
		r.save(t, at(1))
		r = r.restore(t, from(backup))
		if keptRollup {
			r.drop(t, "old")
		}
		r.save(t, at(2))
		r.rollUp(t, "hours", firstHour)
		if r.isWhole("hours", firstHour) {
			t.Errorf("with a rollup that outlived the drop: %v; the window of a lost point is whole", keptRollup)
		}
	}
}
