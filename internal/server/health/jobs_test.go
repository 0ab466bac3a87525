package health

import (
	"testing"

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
		if isSpent(view.Jobs(), job, view) != want {
			t.Errorf("%v is not %t", job, want)
		}
	}
}
