package restore_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/archive/archivetest"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

const (
	hour       = int64(time.Hour)
	undoWindow = 72 * time.Hour
)

var firstHour = model.Span{Max: hour - 1}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// refusal returns the error of a type that err must be.
func refusal[E error](t *testing.T, err error) E {
	t.Helper()
	found, ok := errors.AsType[E](err)
	if !ok {
		t.Fatalf("got %v, want a %T", err, found)
	}
	return found
}

// ruin is a cluster that is about to be lost, and its bucket. The head says that it reached index 5,000 and term 9.
type ruin struct {
	*statetest.Log
	store    *bucket.Memory
	recorder *archivetest.Recorder
	// kept is a live file.
	kept model.File
	// report is that of the restore which began the epoch.
	report past.Report
	// errs is set if its orders can be undone. Otherwise each is final at once.
	errs bool
}

func newRuin(t *testing.T) ruin { return newRuinAt(t, level.Newest) }

func newRuinAt(t *testing.T, at level.Level) ruin {
	r := ruin{Log: statetest.New(t), store: bucket.NewMemory(time.Now), recorder: new(archivetest.Recorder)}
	r.State, r.Now = statetest.GenesisAt(at), time.Now().Add(-time.Minute)
	r.recorder.Now = func() time.Time { return r.Now }
	r.Observe = func(e state.Entry) { r.recorder.Note(e, r.State.Level()) }
	r.UndoWindow = undoWindow
	r.Pass(0)
	r.kept = r.upload(t, "solar", model.Span{Min: 1, Max: 2})
	r.Commit([]model.File{r.kept}, nil)
	must(r.store.Create(t.Context(), "notes.txt", []byte("rows")))
	claim := discovery.Claim{Cluster: discovery.Cluster{ID: "test", Epoch: 1}, Founder: 1, ExpectWriters: 1, Level: at}
	must(discovery.Stake(t.Context(), r.store, claim, mayFound))
	must(layout.WriteHead(t.Context(), r.store, layout.Head{Cluster: "test", Epoch: 1, Term: 9, Index: 5000}, ""))
	return r
}

// atBothLevels runs a test on a cluster with an archive, and on one with none.
func atBothLevels(t *testing.T, test func(*testing.T, ruin)) {
	for _, at := range []level.Level{level.Four, level.Five} {
		t.Run(fmt.Sprint("level ", at), func(t *testing.T) { test(t, newRuinAt(t, at)) })
	}
}

// archive puts what has been applied so far into the archive, as one segment.
func (r ruin) archive(t *testing.T) { check(t, r.recorder.Flush(t.Context(), r.store, r.State.View())) }

func on(store bucket.Store) restore.Config {
	return restore.Config{Runtime: machine.System(), Store: store}
}

func from(s *state.State) restore.Request { return restore.Request{From: &past.Backup{State: s}} }

func undoing(indexes ...uint64) restore.Request { return restore.Request{Undo: indexes} }

// plan archives all that has been applied, and works out a restore.
func (r ruin) plan(t *testing.T, request restore.Request) (*restore.Restore, error) {
	r.archive(t)
	return restore.Plan(t.Context(), on(r.store), request)
}

// restore ends the ruin's cluster, and starts the next.
func (r ruin) restore(t *testing.T, request restore.Request) ruin {
	t.Helper()
	plan, err := r.plan(t, request)
	check(t, err)
	return r.apply(t, plan, restore.Options{})
}

// restoreInPlace leaves the level as it is, as the release of that level did.
func (r ruin) restoreInPlace(t *testing.T, request restore.Request) ruin {
	t.Helper()
	plan, err := r.plan(t, request)
	check(t, err)
	plan.Level = r.State.Level()
	return r.apply(t, plan, restore.Options{})
}

func (r ruin) apply(t *testing.T, restore *restore.Restore, options restore.Options) ruin {
	t.Helper()
	check(t, restore.Apply(t.Context(), options))
	r.State, r.Term, r.report = r.restored(t), restore.Start.Term+1, restore.Report
	check(t, r.State.View().CheckInvariants())
	if soon := time.Now().Add(time.Second); r.Now.Before(soon) {
		r.Now = soon
	}
	r.Pass(0)
	return r
}

// restored returns the state from which the first writer to come would start.
func (r ruin) restored(t *testing.T) *state.State {
	claim := must(discovery.Stake(t.Context(), r.store, discovery.Claim{Founder: 7}, mayFound))
	if second := must(discovery.Stake(t.Context(), r.store, discovery.Claim{Founder: 8}, mayFound)); claim.Founder != 7 || second != claim {
		t.Fatalf("two writers found the claims %+v and %+v", claim, second)
	}
	return must(checkpoint.LoadKey(t.Context(), machine.System(), r.store, claim.Seed))
}

// shown returns the times of the rows that a read of wind would give. A file has a row at each end of its span.
func (r ruin) shown() (times []int64) {
	for file := range r.State.View().ForClients().Files(model.Selection{Table: "wind", Span: model.AllTime()}) {
		times = append(times, slices.DeleteFunc([]int64{file.Span.Min, file.Span.Max}, func(time int64) bool { return file.Hides(time, nil) })...)
	}
	slices.Sort(times)
	return slices.Compact(times)
}

func (r ruin) shows(t *testing.T, times ...int64) {
	t.Helper()
	if !slices.Equal(r.shown(), times) {
		t.Errorf("the table shows %v, want %v, after %+v", r.shown(), times, r.report)
	}
}

// counted says how often a rollup counts the first hour.
func (r ruin) counted(table string) (times int) {
	for file := range r.State.View().ForClients().Files(model.Selection{Table: table, Span: firstHour}) {
		if !file.Hides(firstHour.Min, nil) {
			times++
		}
	}
	return times
}

func (r ruin) isWhole(table string, span model.Span) bool {
	until, _ := r.State.View().Jobs().WholeUntil(table, span, r.Now.UnixNano())
	return until > span.Max
}

func (r ruin) pending(table string) int { return len(r.State.View().Jobs().Table(table).Deletes) }

func (r ruin) isHeld(id []byte) bool {
	hold := r.State.View().Jobs().Hold(id)
	return hold != nil && garbage.Stands(hold, r.State.Clock().Now+1)
}

func at(time int64) model.Span { return model.Span{Min: time, Max: time} }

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
	r.archive(t)
	r.copyOfState(t, checkpoint.ManifestKey(r.State.View(), model.NewID()))
}

func (r ruin) upload(t *testing.T, table string, span model.Span) model.File {
	r.Pass(10 * time.Millisecond)
	file := r.File(table, "", span)
	file.Key, file.Bytes = "test/"+table+"/"+file.ID.String(), 4
	must(r.store.Create(t.Context(), file.Key, []byte("rows")))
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
	order.Revocable = r.errs && tables.IsUndoable(order)
	return r.command(t, &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: r.AsProposed(order)}})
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
	view := r.State.View()
	check(t, archive.SaveOrders(t.Context(), machine.System(), r.store, view.Roster().Cluster, archive.OrdersBetween(view, index-1, index)...))
}

func (r ruin) trySave(t *testing.T, span model.Span) error {
	return r.Apply(r.Encode(model.Change{Add: []model.File{r.upload(t, "wind", span)}})).Err()
}

// purge finishes a delete that takes all of a file.
func (r ruin) purge(t *testing.T, index uint64, file model.File) {
	r.run(t, &logpb.Job{Kind: jobs.Delete, Table: file.Table, Cause: index},
		&logpb.JobResult{Dropped: []*logpb.JobResult_Input{jobs.InputOf(file)}, Passes: []*logpb.JobResult_Pass{{Delete: index}}})
}

func (r ruin) drop(t *testing.T, table string) uint64 {
	return r.order(t, &logpb.Order{Table: table, Action: &logpb.Order_Drop{Drop: r.ID().Bytes()}})
}

func (r ruin) clearRollups(t *testing.T) uint64 {
	return r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Rollup}})
}

func (r ruin) reopen(t *testing.T) uint64 {
	return r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Reopen{Reopen: &logpb.Span{MinTime: firstHour.Min, MaxTime: firstHour.Max}}})
}

func (r ruin) lose(t *testing.T, keys ...string) { check(t, r.store.Delete(t.Context(), keys)) }

// rollBack puts an old state in the cluster's place, under a new leader, and lets it pass the true index. It can archive nothing.
func (r ruin) rollBack(t *testing.T, old *state.State) {
	r.archive(t)
	r.State, r.Term, r.Observe = old, r.Term+1000, nil
	for range 100 {
		r.Pass(10 * time.Millisecond)
	}
}

// landCheckpoint writes one as a job, so that the state knows of it.
func (r ruin) landCheckpoint(t *testing.T) {
	index, key := r.State.Position().Index, checkpoint.ManifestKey(r.State.View(), r.ID())
	r.copyOfState(t, key)
	r.run(t, &logpb.Job{Kind: jobs.Checkpoint, Outputs: []string{key}}, &logpb.JobResult{Checkpoint: &logpb.Checkpoint{Index: index, Keys: []string{key}, Tombstones: r.State.View().Jobs().NextTombstone()}})
}

func mayFound(discovery.Claim) error { return nil }

// openCollection ends the grace, and returns the job for the first queue that is due, with the keys that it deletes.
func (r ruin) openCollection(t *testing.T) (job *logpb.Job, doomed []string) {
	r.Pass(time.Hour)
	work, keys := r.State.View().Jobs(), map[string]bool{}
	batch := work.Collectable(jobs.Clock(r.State.Clock()))[0]
	for tombstone, stays := range work.Queued(batch) {
		if batch.Below = tombstone.Number + 1; !stays {
			keys[tombstone.Key] = true
		}
	}
	job = &logpb.Job{Kind: jobs.Collection, Collection: batch}
	r.open(t, job)
	return job, slices.Sorted(maps.Keys(keys))
}

func (r ruin) end(end *logpb.JobEnd) error {
	return r.Apply(must(state.EncodeJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: end}}))).Err()
}

func (r ruin) collects(t *testing.T, files ...model.File) {
	t.Helper()
	job, doomed := r.openCollection(t)
	check(t, r.end(&logpb.JobEnd{Id: job.Id, Result: &logpb.JobResult{}}))
	var want []string
	for _, file := range files {
		want = append(want, file.Key)
	}
	if slices.Sort(want); !slices.Equal(doomed, want) {
		t.Errorf("the collection deletes %d objects, want %d", len(doomed), len(want))
	}
}

// adopt lists a kept original in wind.
func (r ruin) adopt(t *testing.T, etag string) (model.File, uint64) {
	alias := model.Alias{Object: "old/1.parquet", ID: r.ID(), ETag: etag}
	file := model.File{ID: alias.ID, Key: alias.Key(), Table: "wind", Span: at(1), Rows: 1, Bytes: 1}
	outcome := r.Apply(r.Encode(model.Change{AsOf: r.State.Position().Index, Add: []model.File{file}}))
	check(t, outcome.Err())
	return file, outcome.Index
}
