package health

import (
	"cmp"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

func TestAFailureIsListedOnlyWhileItHasLeftWork(t *testing.T) {
	log := statetest.New(t)
	log.Commit([]model.File{log.File("wind", "north", model.Span{Max: 9})}, nil)
	view := log.State.View()
	for job, want := range map[*logpb.Job]bool{
		{Kind: jobs.Rollup, Table: "wind", MaxTime: 9}:                   false,
		{Kind: jobs.Rollup, Table: "wind", MaxTime: 9, Void: true}:       true,
		{Kind: jobs.Compaction, Table: "wind", MaxTime: 9}:               false,
		{Kind: jobs.Compaction, Table: "wind", MinTime: 10, MaxTime: 19}: true,
	} {
		if isSpent(view.Jobs(), job, view, 0) != want {
			t.Errorf("%v is not %t", job, want)
		}
	}
}

func TestAFailedMergeOfExpiredFilesIsNotListed(t *testing.T) {
	log := statetest.New(t)
	log.Commit([]model.File{log.File("wind", "north", model.Span{Max: 9})}, nil)
	order := &logpb.Order{Table: "wind", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Retention, Keep: int64(time.Hour)}}}
	command, err := state.EncodeJobs(log.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: order}})
	if err = cmp.Or(err, log.Apply(command).Err()); err != nil {
		t.Fatal(err)
	}
	view, merge := log.State.View(), &logpb.Job{Kind: jobs.Compaction, Table: "wind", MaxTime: 9}
	for now, want := range map[time.Duration]bool{time.Hour: false, time.Hour + 10: true} {
		if isSpent(view.Jobs(), merge, view, int64(now)) != want {
			t.Errorf("at %v it is not %t", now, want)
		}
	}
}
