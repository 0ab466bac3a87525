package replica_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

// apply follows an event as model.Event says to.
func apply(files []model.File, event model.Event) []model.File {
	files = slices.DeleteFunc(files, func(f model.File) bool {
		return slices.ContainsFunc(event.Remove, func(gone model.File) bool { return gone.ID == f.ID })
	})
	for i := range files {
		for _, d := range event.Deletes {
			if d.Shard == nil || *d.Shard == files[i].Shard {
				files[i].PendingDeletes = append(files[i].PendingDeletes, d)
			}
		}
		files[i].Expired = append(files[i].Expired, event.Expired...)
	}
	return append(files, event.Add...)
}

// hiddenMinutes says, for each file, in which minutes of a span it hides the rows of a turbine.
func hiddenMinutes(files []model.File, span model.Span) map[model.ID][]int64 {
	hidden := map[model.ID][]int64{}
	for _, f := range files {
		hidden[f.ID] = []int64{}
		for at := span.Min; at <= span.Max; at += int64(time.Minute) {
			if f.Hides(at, func(string) string { return "t7" }) {
				hidden[f.ID] = append(hidden[f.ID], (at-span.Min)/int64(time.Minute))
			}
		}
	}
	return hidden
}

// watcher follows table "wind", and after each command compares what it shows with a listing.
type watcher struct {
	*statetest.Log
	t       *testing.T
	replica *replica.Replica
	start   time.Time
	files   []model.File
	after   uint64
}

func watch(t *testing.T) *watcher {
	l, r := follow(t)
	return &watcher{Log: l, t: t, replica: r, start: l.Now.Truncate(time.Hour).Add(-2 * time.Hour), after: r.Position().Index}
}

func (w *watcher) minutes(from, to time.Duration) model.Span {
	return model.Span{Min: w.start.Add(from * time.Minute).UnixNano(), Max: w.start.Add(to*time.Minute).UnixNano() - 1}
}

func (w *watcher) send(id model.ID, command *logpb.JobsCommand) {
	w.t.Helper()
	data, err := state.EncodeJobs(id, command)
	if err == nil {
		err = w.Apply(data).Err()
	}
	if err != nil {
		w.t.Fatal(err)
	}
	var events []model.Event
	events, w.after, _ = w.replica.Watch("wind", w.after)
	for _, event := range events {
		received, _ := api.WatchResponseOf(event).Model()
		w.files = apply(w.files, received)
	}
	listed := slices.Collect(w.replica.View().Files(model.Selection{Table: "wind", Span: model.AllTime()}))
	if got, want := hiddenMinutes(w.files, w.minutes(0, 60)), hiddenMinutes(listed, w.minutes(0, 60)); !reflect.DeepEqual(got, want) {
		w.t.Fatalf("after %v the watcher hides %v, and a listing %v", command, got, want)
	}
}

func (w *watcher) order(o *logpb.Order) {
	w.send(w.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: o}})
}

// merge has a compaction claim and read a file, and returns the end of that job.
func (w *watcher) merge(input model.File) *logpb.JobEnd {
	claim := &logpb.Job{Id: w.ID().Bytes(), Kind: jobs.Compaction, Table: "wind", Shard: "a", MinTime: input.Span.Min, MaxTime: input.Span.Max, Outputs: []string{w.ID().String()}}
	w.send(w.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Claim{Claim: claim}})
	return &logpb.JobEnd{Id: claim.Id, Result: &logpb.JobResult{
		ReadIndex: w.replica.Position().Index, Rewritten: []*logpb.JobResult_Input{jobs.InputOf(input)},
		Outputs: []*logpb.JobResult_Output{{Key: claim.Outputs[0], Shard: "a", MinTime: input.Span.Min, MaxTime: input.Span.Max}},
	}}
}

// expire opens the expiry of the first five minutes, and returns the end of that job.
func (w *watcher) expire() *logpb.JobEnd {
	w.order(&logpb.Order{Table: "wind", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Retention, Keep: w.Now.UnixNano() - w.minutes(10, 11).Min}}})
	span := w.minutes(0, 5)
	expiry := &logpb.Job{Id: w.ID().Bytes(), Kind: jobs.Retention, Table: "wind", Cause: w.replica.Position().Index, MinTime: span.Min, MaxTime: span.Max}
	w.send(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Intent{Intent: &logpb.Intent{Term: w.Term, Jobs: []*logpb.Job{expiry}}}})
	return &logpb.JobEnd{Id: expiry.Id, Result: &logpb.JobResult{}}
}

func TestAWatcherHidesWhatAListingHides(t *testing.T) {
	w := watch(t)
	erase := func(span model.Span, shard *string) {
		w.order(&logpb.Order{Table: "wind", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{
			Id: w.ID().Bytes(), MinTime: span.Min, MaxTime: span.Max, Shard: shard, Tags: []*logpb.RowDelete_Tag{{Name: "turbine", Value: "t7"}},
		}}})
	}
	hour := w.minutes(0, 60)
	input := w.File("wind", "a", hour)
	w.Commit([]model.File{input, w.File("wind", "b", hour)}, nil)
	erase(w.minutes(50, 52), new("b"))

	// A compaction reads, a delete and an expiry come, and then its output lands.
	merged := w.merge(input)
	erase(w.minutes(40, 43), nil)
	w.send(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: w.expire()}})
	w.send(w.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: merged}})

	output := w.files[len(w.files)-1]
	if got := hiddenMinutes(w.files, hour)[output.ID]; output.Key != merged.Result.Outputs[0].Key || !slices.Equal(got, []int64{0, 1, 2, 3, 4, 40, 41, 42}) {
		t.Errorf("%s hides the minutes %v", output.Key, got)
	}
}

func TestAnEventIsTheNetEffectOfTheJobsThatLandTogether(t *testing.T) {
	for name, c := range map[string]struct {
		minutes time.Duration
		left    int
	}{"the second hides rows of the first's output": {60, 1}, "the second removes the first's output": {5, 0}} {
		t.Run(name, func(t *testing.T) {
			w := watch(t)
			input := w.File("wind", "a", w.minutes(0, c.minutes))
			w.Commit([]model.File{input}, nil)
			merged, expired := w.merge(input), w.expire()
			if c.left == 0 {
				id, _ := model.KeyID(merged.Result.Outputs[0].Key)
				expired.Result.Dropped = []*logpb.JobResult_Input{jobs.InputOf(model.File{ID: id, Span: input.Span})}
			}
			w.send(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Ends_{Ends: &logpb.JobsCommand_Ends{Ends: []*logpb.JobEnd{merged, expired}}}})
			if open := w.replica.View().Jobs().Open(); len(open) > 0 || len(w.files) != c.left {
				t.Errorf("the watcher has %d files, and %d jobs have not landed", len(w.files), len(open))
			}
		})
	}
}
