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

func TestAWatcherHidesWhatAListingHides(t *testing.T) {
	l, r := follow(t)
	minutes := func(from, to time.Duration) model.Span {
		start := l.Now.Truncate(time.Hour).Add(-2 * time.Hour)
		return model.Span{Min: start.Add(from * time.Minute).UnixNano(), Max: start.Add(to*time.Minute).UnixNano() - 1}
	}
	hour := minutes(0, 60)
	var watched []model.File
	after := r.Position().Index
	send := func(id model.ID, command *logpb.JobsCommand) {
		t.Helper()
		data, err := state.EncodeJobs(id, command)
		if err == nil {
			err = l.Apply(data).Err()
		}
		if err != nil {
			t.Fatal(err)
		}
		var events []model.Event
		events, after, _ = r.Watch("wind", after)
		for _, event := range events {
			received, _ := api.WatchResponseOf(event).Model()
			watched = apply(watched, received)
		}
		listed := slices.Collect(r.View().Files(model.Selection{Table: "wind", Span: model.AllTime()}))
		if got, want := hiddenMinutes(watched, hour), hiddenMinutes(listed, hour); !reflect.DeepEqual(got, want) {
			t.Fatalf("after %v the watcher hides %v, and a listing %v", command, got, want)
		}
	}
	order := func(o *logpb.Order) { send(l.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: o}}) }
	erase := func(span model.Span, shard *string) {
		order(&logpb.Order{Table: "wind", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{
			Id: l.ID().Bytes(), MinTime: span.Min, MaxTime: span.Max, Shard: shard, Tags: []*logpb.RowDelete_Tag{{Name: "turbine", Value: "t7"}},
		}}})
	}

	input := l.File("wind", "a", hour)
	l.Commit([]model.File{input, l.File("wind", "b", hour)}, nil)
	erase(minutes(50, 52), new("b"))

	// A compaction reads, a delete and an expiry come, and then its output lands.
	claim := &logpb.Job{Id: l.ID().Bytes(), Kind: jobs.Compaction, Table: "wind", Shard: "a", MinTime: hour.Min, MaxTime: hour.Max, Outputs: []string{l.ID().String()}}
	send(l.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Claim{Claim: claim}})
	read := r.Position().Index
	erase(minutes(40, 43), nil)
	order(&logpb.Order{Table: "wind", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Retention, Keep: l.Now.UnixNano() - minutes(10, 11).Min}}})
	expiry := &logpb.Job{Id: l.ID().Bytes(), Kind: jobs.Retention, Table: "wind", Cause: r.Position().Index, MinTime: hour.Min, MaxTime: minutes(0, 5).Max}
	send(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Intent{Intent: &logpb.Intent{Term: l.Term, Jobs: []*logpb.Job{expiry}}}})
	send(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Id: expiry.Id, Result: &logpb.JobResult{}}}})
	send(l.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Id: claim.Id, Result: &logpb.JobResult{
		ReadIndex: read, Rewritten: []*logpb.JobResult_Input{jobs.InputOf(input)},
		Outputs: []*logpb.JobResult_Output{{Key: claim.Outputs[0], Shard: "a", MinTime: hour.Min, MaxTime: hour.Max}},
	}}}})

	output := watched[len(watched)-1]
	if got := hiddenMinutes(watched, hour)[output.ID]; output.Key != claim.Outputs[0] || !slices.Equal(got, []int64{0, 1, 2, 3, 4, 40, 41, 42}) {
		t.Errorf("%s hides the minutes %v", output.Key, got)
	}
}
