package server

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

func TestAListedFileHasNoFieldThatAMemberMayRefuse(t *testing.T) {
	for _, at := range []level.Level{level.Three, level.Four} {
		members, change := roster.Found("test", 1, servertest.Founder, 1), servertest.Adding("wind", 1)
		members.Level, change.Add[0].Striping = at, model.Striping{Tag: "turbine", Stripes: 1}
		r := startWith(t, members)
		saved, err := r.node.Commit(t.Context(), change)
		r.check(err)
		page, err := r.catalog().ListFiles(t.Context(), connect.NewRequest(&api.ListFilesRequest{Table: "wind"}))
		r.check(err)
		if file := page.Msg.Files[0]; (file.Striping != nil) != (at == level.Four) {
			t.Errorf("at level %d: %v", at, file)
		}
		watch, err := r.catalog().Watch(t.Context(), connect.NewRequest(&api.WatchRequest{Table: "wind", AfterIndex: saved.Index - 1}))
		r.check(err)
		for watch.Receive() && len(watch.Msg().Add) == 0 {
			continue
		}
		r.check(watch.Err())
		if file := watch.Msg().Add[0]; (file.Striping != nil) != (at == level.Four) {
			t.Errorf("watched at level %d: %v", at, file)
		}
		_ = watch.Close()
	}
}
