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
	recent, _ := save()
	r.copyOfState(t, checkpoint.ManifestKey(r.State.View(), model.NewID()))

	restore, ranks := must(recovery.Survey(t.Context(), r.store, backup, recovery.Watch{})), map[string]uint64{}
	for _, o := range restore.Unlisted {
		ranks[o.Key] = o.Index
	}
	if ranks[large.Key] != largeIndex || ranks[merged.Key] <= restore.Source.Index || ranks[merged.Key] > mergedIndex || ranks[recent.Key] != 0 {
		t.Errorf("got %v for files that were saved at %d, %d and %d", ranks, largeIndex, mergedIndex, correctionIndex)
	}
}
