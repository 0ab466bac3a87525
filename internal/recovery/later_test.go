package recovery_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

var firstHour = model.Span{Max: hour - 1}

func pending(s *state.State, table string) int { return len(s.View().Jobs().Table(table).Deletes) }

func isHeld(s *state.State, id []byte) bool {
	hold := s.View().Jobs().Hold(id)
	return hold != nil && garbage.Stands(hold, s.View().Clock().Now+1)
}

// The deletes of a week finished one after another, and a restore has them all pending at once.
func TestARestoreRepeatsMoreDeletesThanMayBePending(t *testing.T) {
	const deletes = 3 * tables.MaxDeletes
	r := newRuin(t)
	backup := r.backUp(t)
	for range deletes {
		index := r.erase(t, r.kept.Table, model.Span{Max: 1})
		r.run(t, &logpb.Job{Kind: jobs.Delete, Table: r.kept.Table, Cause: index}, &logpb.JobResult{Passes: []*logpb.JobResult_Pass{{Delete: index}}})
	}
	r.checkpoint(t)
	if got := pending(r.restore(t, backup).State, r.kept.Table); got != deletes {
		t.Errorf("%d of %d deletes were repeated", got, deletes)
	}
}

// The raw rows had gone when their rollup's were deleted, and the backup still has them.
func TestARestoreRepeatsADeleteFromARollupWhoseRawRowsAreBack(t *testing.T) {
	for _, stage := range []string{"made", "due", "not set"} {
		r, backups := newRuin(t), map[string]*state.State{}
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

		h := r.restore(t, backups[stage])
		d, view := h.report.Deletes[0], h.State.View()
		if d.NotApplied != "" || d.TookBelow == (stage == "made") || (pending(h.State, "wind") == 1) != d.TookBelow || pending(h.State, "beside") != 0 {
			t.Errorf("%s: the raw rows must go only if they would be rolled up again, and the other rollup keep its own: %+v", stage, d)
		}
		if _, reason := view.Jobs().Policy("wind", view, jobs.Clock(view.Clock())).Door.Closed(firstHour); reason == nil {
			t.Errorf("%s: a late point would have a window made again", stage)
		}
		// To freeze a window that has yet to be made would lose the series that nobody deleted.
		if stage == "made" && pending(h.State, "hours") != 1 || stage == "due" && view.Jobs().Table("hours").Rollup.InputIndex(firstHour) == 0 {
			t.Errorf("%s: the rollup is %+v", stage, view.Jobs().Table("hours"))
		}
	}
}

// A merged object ranks a correction by its index, so no older object may be taken back above that.
func TestUnlistedObjectsKeepTheirRankInTheLostHistory(t *testing.T) {
	r := newRuin(t)
	backup := r.backUp(t)
	save := func(remove ...model.File) (model.File, uint64) {
		file := r.upload(t, "wind", model.Span{})
		return file, r.Commit([]model.File{file}, remove).Index
	}
	large, largeIndex := save()
	merged, mergedIndex := save()
	save(merged)
	lost := r.upload(t, "wind", model.Span{})
	r.Pass(2 * time.Minute)
	_, before := save()
	onItsWay := r.upload(t, "wind", model.Span{})
	recent, recentIndex := save()
	r.Pass(time.Second)
	r.checkpoint(t)
	late := r.upload(t, "wind", model.Span{})

	report := must(recovery.Survey(t.Context(), r.store, backup, recovery.Watch{})).Report
	for key, want := range map[string]struct {
		fate     recovery.Fate
		from, to uint64
	}{
		large.Key: {recovery.Listed, largeIndex, largeIndex}, recent.Key: {recovery.Listed, recentIndex, recentIndex},
		merged.Key: {recovery.Replaced, report.Source.Index + 1, mergedIndex}, lost.Key: {recovery.NeverSaved, 1, 1},
		onItsWay.Key: {recovery.Unsure, before + 1, recentIndex - 1}, late.Key: {recovery.Late, report.Reached + 1, report.Start.Index - 1},
	} {
		o := report.Unlisted[slices.IndexFunc(report.Unlisted, func(o recovery.Object) bool { return o.Key == key })]
		if o.Fate != want.fate || o.Index < want.from || o.Index > want.to {
			t.Errorf("got %+v, want %+v", o, want)
		}
	}
}

func TestASecondRestoreKnowsWhatTheFirstDid(t *testing.T) {
	for _, from := range []string{"the backup", "the checkpoint"} {
		r := newRuin(t)
		backup, again := r.backUp(t), r.backUp(t)
		r.save(t, model.Span{Min: 1, Max: 1})
		index := r.erase(t, "wind", model.AllTime())
		r.save(t, model.Span{Min: 2, Max: 2})
		r.checkpoint(t)
		h := r.restore(t, backup)
		known := h.report.DeletesKnown
		h.Pass(2 * time.Minute)
		if h.checkpoint(t); from == "the checkpoint" {
			again = nil
		}
		h = h.restore(t, again)
		deletes := slices.Concat(h.report.EarlierDeletes, h.report.Deletes)
		if h.takeBack(t); !slices.Equal(h.shown(), []int64{2}) || len(deletes) != 1 || deletes[0].Index != index || h.report.DeletesKnown != known {
			t.Errorf("from %s the table shows %v, after %+v", from, h.shown(), h.report)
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
	if _, err := recovery.Survey(t.Context(), faulty{Store: r.store, unreadable: "/packs/"}, backup, recovery.Watch{}); !errors.Is(err, errThrottled) {
		t.Errorf("got %v", err)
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
		backup := r.backUp(t)
		later := r.save(t, firstHour)
		r.checkpoint(t)
		report := must(recovery.Survey(t.Context(), faulty{Store: r.store, list: list}, backup, recovery.Watch{})).Report
		found := slices.ContainsFunc(report.Unlisted, func(o recovery.Object) bool { return o.Key == later.Key })
		if len(report.Missing) != 1 || report.Missing[0].Key != r.deleted.Key || !found || (len(report.Caveats) == 0) != (name == "ends too early") {
			t.Errorf("%s: the report is %+v", name, report)
		}
	}
}

func isOfWind(o bucket.Object) bool { return strings.Contains(o.Key, "/wind/") }

func TestAHaltedForkYieldsToTheCheckpoint(t *testing.T) {
	r := newRuin(t)
	rolledBack := r.backUp(t)
	saved := r.save(t, firstHour)
	r.checkpoint(t)
	r.State, r.Term = rolledBack, r.Term+1000
	r.erase(t, "solar", firstHour)
	r.command(t, &logpb.JobsCommand{Change: &logpb.JobsCommand_Halt_{Halt: &logpb.JobsCommand_Halt{Term: r.Term, Reason: "rolled back"}}})
	for range 100 {
		r.Pass(time.Second)
	}
	h := r.restore(t, rolledBack)
	if _, live := h.State.View().Catalog().Lookup("wind", saved.ID, saved.Span); !live || pending(h.State, "solar") != 1 || len(h.report.Caveats) != 1 {
		t.Errorf("the checkpoint's file is live: %v; the report is %+v", live, h.report)
	}
}

func TestAForkThatHasNotHaltedIsKnownToEveryAttempt(t *testing.T) {
	r := newRuin(t)
	rolledBack := r.backUp(t)
	saved := r.save(t, firstHour)
	r.checkpoint(t)
	head, etag, _ := layout.ReadHead(t.Context(), r.store)
	head.Index = r.State.Position().Index
	must(layout.WriteHead(t.Context(), r.store, head, etag))
	r.State, r.Term = rolledBack, r.Term+1000
	for range 100 {
		r.Pass(time.Second)
	}
	if must(recovery.Survey(t.Context(), dying{r.store, layout.ClaimKey, false}, r.backUp(t), recovery.Watch{})).Apply(t.Context(), 0) == nil {
		t.Fatal("the first attempt did not fail")
	}
	for attempt := range 2 {
		if _, live := r.restore(t, r.backUp(t)).State.View().Catalog().Lookup("wind", saved.ID, saved.Span); !live {
			t.Errorf("attempt %d has lost the checkpoint's file", attempt+2)
		}
	}
}

func TestARestoreSweepsUnderNoPrefixThatWasStopped(t *testing.T) {
	for _, checkpointed := range []bool{false, true} {
		r := newRuin(t)
		sweep := func(prefix string, swept bool) {
			order := &logpb.Order{Action: &logpb.Order_SweptPrefix{SweptPrefix: &logpb.SweptPrefix{Prefix: prefix, Swept: swept}}}
			if index := r.order(t, order); recovery.WantsReceipt(order) {
				r.leaveReceipt(t, index)
			}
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
		if got := r.restore(t, backup).State.View().Jobs().Sweep().Prefixes; !slices.Equal(got, []string{"again/", "kept/"}) {
			t.Errorf("with a checkpoint (%v) it sweeps under %q", checkpointed, got)
		}
	}
}

func TestARestoreLearnsFromReceiptsWhatNoCheckpointHas(t *testing.T) {
	r := newRuin(t)
	released, _ := r.hold(t, "released")
	r.checkpoint(t)
	backup := r.backUp(t)
	own, index := r.hold(t, "own")
	r.leaveReceipt(t, index)
	r.leaveReceipt(t, r.order(t, &logpb.Order{Action: &logpb.Order_ReleaseHold{ReleaseHold: released}}))
	r.leaveReceipt(t, r.erase(t, "wind", firstHour))
	if h := r.restore(t, backup); !isHeld(h.State, own) || h.State.View().Jobs().Hold(own).Lost || isHeld(h.State, released) || pending(h.State, "wind") != 1 {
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
	if isHeld(r.restore(t, backup).State, id) {
		t.Error("it is held again")
	}
}

// The lost history may have landed the job, so its output is no upload in vain.
func TestARestoredStateHasNoOpenJob(t *testing.T) {
	r := newRuin(t)
	r.save(t, firstHour)
	r.open(t, &logpb.Job{Kind: jobs.Delete, Table: "wind", Cause: r.erase(t, "wind", model.Span{}), Outputs: []string{r.File("wind", "0", firstHour).Key}})
	if h := r.restore(t, r.backUp(t)); len(h.State.View().Jobs().Open()) != 0 || h.State.View().Jobs().TombstoneCount() != 0 {
		t.Errorf("the open jobs are %v", h.State.View().Jobs().Open())
	}
}

// A state is up to a tick newer than its time, so an upload that was stored and tried again may look later than it.
func TestAnObjectOfTheLastTickBeatsNoCorrection(t *testing.T) {
	r := newRuin(t)
	backup := r.backUp(t)
	inTick := func(after time.Duration) model.File {
		file := r.File("wind", "", model.Span{})
		file.ID = r.IDAt(r.Now.Add(after))
		file.Key = "test/wind/" + file.ID.String()
		must(r.store.Create(t.Context(), file.Key, []byte("rows")))
		return file
	}
	orphan := inTick(10 * time.Millisecond)
	corrected := r.Commit([]model.File{inTick(20 * time.Millisecond)}, nil).Index
	r.checkpoint(t)
	for _, o := range must(recovery.Survey(t.Context(), r.store, backup, recovery.Watch{})).Unlisted {
		if o.Key == orphan.Key && o.Index >= corrected {
			t.Errorf("%+v ranks above the correction at %d", o, corrected)
		}
	}
}
