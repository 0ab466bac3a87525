package recovery_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// What a cluster does before it is lost.

// copyOfState writes the state to the bucket under a key, and reads it back.
func (r ruin) copyOfState(t *testing.T, key string) *state.State {
	draft := checkpoint.Plan(r.State.View(), nil, model.NewID)
	for _, pack := range draft.Packs {
		must(r.store.Create(t.Context(), pack.Name(), pack.Bytes()))
	}
	must(r.store.Create(t.Context(), key, must(draft.Manifest.Encode())))
	return must(checkpoint.LoadKey(t.Context(), machine.System(), r.store, key))
}

func (r ruin) backUp(t *testing.T) *state.State {
	return r.copyOfState(t, checkpoint.SeedKey(model.NewID()))
}

func (r ruin) checkpoint(t *testing.T) {
	r.copyOfState(t, checkpoint.ManifestKey(r.State.View(), model.NewID()))
}

func (r ruin) upload(t *testing.T, table string, span model.Span) model.File {
	r.Pass(10 * time.Millisecond)
	file := r.File(table, "", span)
	file.Key, file.Bytes = "test/"+table+"/"+file.ID.String(), 4
	must(r.store.Create(t.Context(), file.Key, []byte("rows")))
	r.uploaded[file.Key] = file
	return file
}

// save adds a file to wind.
func (r ruin) save(t *testing.T, span model.Span) model.File {
	file := r.upload(t, "wind", span)
	r.Commit([]model.File{file}, nil)
	return file
}

func (r ruin) command(t *testing.T, command *logpb.JobsCommand) uint64 {
	t.Helper()
	outcome := r.Apply(must(state.EncodeJobs(model.ID{}, command)))
	check(t, outcome.Err())
	return outcome.Index
}

func (r ruin) order(t *testing.T, order *logpb.Order) uint64 {
	t.Helper()
	return r.command(t, &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: order}})
}

func (r ruin) erase(t *testing.T, table string, span model.Span) uint64 {
	return r.order(t, &logpb.Order{Table: table, Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: r.ID().Bytes(), MinTime: span.Min, MaxTime: span.Max}}})
}

func (r ruin) retain(t *testing.T, table string, keep int64) uint64 {
	return r.order(t, &logpb.Order{Table: table, Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Retention, Keep: keep}}})
}

func (r ruin) open(t *testing.T, job *logpb.Job) {
	job.Id = r.ID().Bytes()
	r.command(t, &logpb.JobsCommand{Change: &logpb.JobsCommand_Intent{Intent: &logpb.Intent{Term: r.Term, Jobs: []*logpb.Job{job}}}})
}

func (r ruin) run(t *testing.T, job *logpb.Job, result *logpb.JobResult) {
	r.open(t, job)
	result.ReadIndex = r.State.Position().Index
	r.command(t, &logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Id: job.Id, Result: result}}})
}

func (r ruin) setRollup(t *testing.T, into string) {
	r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: into, Window: hour}}})
}

// rollUp sets a rollup of wind by the hour, and lands one window.
func (r ruin) rollUp(t *testing.T, into string, window model.Span) model.File {
	r.setRollup(t, into)
	return r.land(t, into, window)
}

// land makes some windows of a rollup.
func (r ruin) land(t *testing.T, into string, window model.Span) model.File {
	sums := r.upload(t, into, model.Span{Min: window.Min, Max: window.Min})
	sums.Shard = model.RollupShard
	r.uploaded[sums.Key] = sums
	rollup := r.State.View().Jobs().Table(into).Rollup
	job := r.State.View().Jobs().NewRollupJob(rollup, window, model.Striping{})
	job.Outputs = []string{sums.Key}
	output := &logpb.JobResult_Output{Key: sums.Key, Shard: sums.Shard, MinTime: window.Min, MaxTime: window.Min, Rows: 2, Bytes: 4}
	r.run(t, job, &logpb.JobResult{InputIndex: rollup.InputIndex(window), Outputs: []*logpb.JobResult_Output{output}})
	return sums
}

// expire sets a retention that takes a file.
func (r ruin) expire(t *testing.T, file model.File) {
	job := &logpb.Job{Kind: jobs.Retention, Table: file.Table, MaxTime: file.Span.Max, Cause: r.retain(t, file.Table, hour)}
	r.run(t, job, &logpb.JobResult{Dropped: []*logpb.JobResult_Input{jobs.InputOf(file)}})
}

// hold places one for the present state.
func (r ruin) hold(t *testing.T, name string) (id []byte, index uint64) {
	view := r.State.View()
	hold := view.Jobs().HoldOf(r.ID(), name, 7*24*time.Hour, view.Position().Index, jobs.Clock(view.Clock()))
	return hold.Id, r.order(t, &logpb.Order{Action: &logpb.Order_Hold{Hold: hold}})
}

func (r ruin) leaveReceipt(t *testing.T, index uint64) {
	check(t, recovery.LeaveReceipt(t.Context(), r.store, r.State.View(), index))
}

func (r ruin) rewriteReport(t *testing.T, report recovery.Report) {
	key := layout.ReportKey(report.Start.Epoch)
	_, etag, _ := r.store.Get(t.Context(), key)
	must(bucket.Replace(t.Context(), r.store, key, must(json.Marshal(report)), etag))
}
