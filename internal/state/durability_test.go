package state_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

func TestAChangeWaitsForTheArchiveIfItTouchesTheExecutorsFiles(t *testing.T) {
	l := statetest.New(t)
	owns := func(f model.File) bool { return f.Shard == "own" }
	files := func(table, shard string) []model.File {
		return []model.File{l.File(table, shard, model.Span{Min: 1, Max: 2})}
	}
	own, foreign := files("points", "own"), files("other", "theirs")
	l.Commit(own, nil)
	l.Commit(foreign, nil)
	rollup := &logpb.Order{Table: "counted", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "sums", Window: 1e9}}}
	command, _ := state.EncodeJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: l.AsProposed(rollup)}})
	l.Apply(command)
	marked := files("counted", "own")
	marked[0].Key = model.Unsynced{Table: "counted", Span: marked[0].Span}.Mark(marked[0].Key)

	for name, c := range map[string]struct {
		change model.Change
		want   model.Durability
	}{
		"adding its own":                {model.Change{Add: files("points", "own")}, model.Archived},
		"adding another's":              {model.Change{Add: files("points", "theirs")}, model.Replicated},
		"adding both":                   {model.Change{Add: append(files("other", "theirs"), files("points", "own")...)}, model.Archived},
		"a write of points":             {model.Change{Add: files("other", "theirs"), AsOf: 1}, model.Archived},
		"removing its own":              {model.Change{Add: files("other", "theirs"), Remove: own}, model.Archived},
		"removing another's":            {model.Change{Remove: foreign}, model.Replicated},
		"the retry of its own removal":  {model.Change{Remove: files("points", "own")}, model.Archived},
		"the retry of another's":        {model.Change{Remove: files("other", "theirs")}, model.Replicated},
		"the retry of another's swap":   {model.Change{Add: files("empty", "theirs"), Remove: files("empty", "theirs")}, model.Replicated},
		"the retry of a last removal":   {model.Change{Remove: files("empty", "theirs")}, model.Archived},
		"asking to":                     {model.Change{Add: files("other", "theirs"), Durability: model.Archived}, model.Archived},
		"asking not to, under a rollup": {model.Change{Add: files("counted", "own"), Durability: model.Replicated}, model.Archived},
		"the same, with a marked key":   {model.Change{Add: marked, Durability: model.Replicated}, model.Replicated},
		"asking not to":                 {model.Change{Add: files("points", "own"), Durability: model.Replicated}, model.Replicated},
	} {
		c.change.ID = l.ID()
		if got := l.State.View().Durability(l.Encode(c.change), c.change.Durability, owns); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
	if got := l.State.View().Durability(state.EncodeReserve(l.ID()), model.DefaultDurability, owns); got != model.Replicated {
		t.Errorf("a reservation: got %d", got)
	}
}
