package recovery_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/recovery"
	"github.com/tidewell-grid/keelson/model"
)

// The deletes of a week finished one after another, and a restore has them all pending at once.
func TestARestoreRepeatsMoreDeletesThanMayBePending(t *testing.T) {
	const deletes = 3 * jobs.MaxDeletes
	r := newRuin(t)
	apply := func(command *logpb.JobsCommand) { check(t, r.Apply(must(state.EncodeJobs(model.ID{}, command))).Err()) }
	backup := r.copyOfState(t, checkpoint.SeedKey(model.NewID()))
	for range deletes {
		d := &logpb.RowDelete{Id: r.ID().Bytes(), MaxTime: 1}
		apply(&logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: &logpb.Order{Table: r.kept.Table, Action: &logpb.Order_Delete{Delete: d}}}})
		index := r.State.Position().Index
		job := &logpb.Job{Id: r.ID().Bytes(), Kind: jobs.Delete, Table: r.kept.Table, Cause: index}
		apply(&logpb.JobsCommand{Change: &logpb.JobsCommand_Intent{Intent: &logpb.Intent{Term: r.Term, Jobs: []*logpb.Job{job}}}})
		result := &logpb.JobResult{ReadIndex: index, Passes: []*logpb.JobResult_Pass{{Delete: index}}}
		apply(&logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Id: job.Id, Result: result}}})
	}
	r.copyOfState(t, checkpoint.ManifestKey(r.State.View(), model.NewID()))

	restore := must(recovery.Survey(t.Context(), r.store, backup, recovery.Watch{}))
	check(t, restore.Apply(t.Context(), 0))
	if pending := len(r.restored(t).View().Jobs().Table(r.kept.Table).Deletes); pending != deletes {
		t.Errorf("%d of %d deletes were repeated", pending, deletes)
	}
}

// The raw rows had gone when their rollup's were deleted, and the backup still has them.
func TestARestoreRepeatsADeleteFromARollupWhoseRawRowsAreBack(t *testing.T) {
	r := newRuin(t)
	apply := func(command *logpb.JobsCommand) { check(t, r.Apply(must(state.EncodeJobs(model.ID{}, command))).Err()) }
	order := func(o *logpb.Order) { apply(&logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: o}}) }
	run := func(job *logpb.Job, result *logpb.JobResult) {
		job.Id = r.ID().Bytes()
		apply(&logpb.JobsCommand{Change: &logpb.JobsCommand_Intent{Intent: &logpb.Intent{Term: r.Term, Jobs: []*logpb.Job{job}}}})
		result.ReadIndex = r.State.Position().Index
		apply(&logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Id: job.Id, Result: result}}})
	}
	window := model.Span{Max: int64(time.Hour) - 1}
	raw, sums := r.File("wind", "0", window), r.File("hours", model.RollupShard, model.Span{})
	for _, key := range []string{raw.Key, sums.Key} {
		must(r.store.Create(t.Context(), key, []byte("rows")))
	}
	r.Commit([]model.File{raw}, nil)
	order(&logpb.Order{Table: "wind", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "hours", Window: int64(time.Hour)}}})
	unmade := r.copyOfState(t, checkpoint.SeedKey(model.NewID()))
	rollup := r.State.View().Jobs().Table("hours").Rollup
	job := r.State.View().Jobs().NewRollupJob(rollup, window, model.Striping{})
	job.Outputs = []string{sums.Key}
	run(job, &logpb.JobResult{InputIndex: rollup.InputIndex(window), Outputs: []*logpb.JobResult_Output{{Key: sums.Key, Shard: sums.Shard, Rows: 2, Bytes: 4}}})
	made := r.copyOfState(t, checkpoint.SeedKey(model.NewID()))
	order(&logpb.Order{Table: "wind", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Retention, Keep: int64(time.Hour)}}})
	run(&logpb.Job{Kind: jobs.Retention, Table: "wind", MaxTime: window.Max, Cause: r.State.Position().Index},
		&logpb.JobResult{Dropped: []*logpb.JobResult_Input{jobs.InputOf(raw)}})
	order(&logpb.Order{Table: "hours", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: r.ID().Bytes(), MaxTime: window.Max}}})
	r.copyOfState(t, checkpoint.ManifestKey(r.State.View(), model.NewID()))

	restore := must(recovery.Survey(t.Context(), r.store, made, recovery.Watch{}))
	check(t, restore.Apply(t.Context(), 0))
	view := made.View()
	if why := restore.Deletes[0].NotApplied; why != "" || len(view.Jobs().Table("hours").Deletes) != 1 || len(view.Jobs().Table("wind").Deletes) != 0 {
		t.Errorf("the rollup alone must lose its rows: %s", why)
	}
	if _, reason := view.Jobs().Policy("wind", view, jobs.Clock(view.Clock())).Door.Closed(window); reason == nil {
		t.Error("a late point would have the window made again, deleted rows and all")
	}

	// To freeze a window that has yet to be made would lose the series that nobody deleted.
	restore = must(recovery.Survey(t.Context(), r.store, unmade, recovery.Watch{}))
	check(t, restore.Apply(t.Context(), 0))
	view = unmade.View()
	if len(restore.Deletes) != 1 || restore.Deletes[0].NotApplied != "" || !restore.Deletes[0].TookBelow ||
		len(view.Jobs().Table("wind").Deletes) != 1 || view.Jobs().Table("hours").Rollup.InputIndex(window) == 0 {
		t.Errorf("the window must stay due, and be made without the deleted rows: %+v", restore.Deletes)
	}
}

// copyOfState writes the state to the bucket under a key, and reads it back.
func (r ruin) copyOfState(t *testing.T, key string) *state.State {
	draft := checkpoint.Plan(r.State.View(), nil, model.NewID)
	for _, pack := range draft.Packs {
		must(r.store.Create(t.Context(), pack.Name(), pack.Bytes()))
	}
	must(r.store.Create(t.Context(), key, must(draft.Manifest.Encode())))
	return must(checkpoint.LoadKey(t.Context(), machine.System(), r.store, key))
}

// A merged object ranks a correction by its index, so no older object may be taken back above that.
func TestUnlistedObjectsKeepTheirRankInTheLostHistory(t *testing.T) {
	r := newRuin(t)
	backup := r.copyOfState(t, checkpoint.SeedKey(model.NewID()))
	save := func(remove ...model.File) (model.File, uint64) {
		r.Pass(time.Second)
		file := r.File("wind", "0", model.Span{})
		must(r.store.Create(t.Context(), file.Key, []byte("rows")))
		return file, r.Commit([]model.File{file}, remove).Index
	}
	large, largeIndex := save()
	merged, mergedIndex := save()
	_, correctionIndex := save(merged)
	r.Pass(2 * time.Minute)
	recent, recentIndex := save()
	r.copyOfState(t, checkpoint.ManifestKey(r.State.View(), model.NewID()))

	restore, ranks := must(recovery.Survey(t.Context(), r.store, backup, recovery.Watch{})), map[string]uint64{}
	for _, o := range restore.Unlisted {
		ranks[o.Key] = o.Index
	}
	if ranks[large.Key] != largeIndex || ranks[merged.Key] <= restore.Source.Index || ranks[merged.Key] > mergedIndex || ranks[recent.Key] != recentIndex {
		t.Errorf("got %v for files that were saved at %d, %d and %d", ranks, largeIndex, mergedIndex, correctionIndex)
	}
}
