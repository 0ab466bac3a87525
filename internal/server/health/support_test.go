package health

import (
	"maps"
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

func TestWhatKeepsTheLevelFromRising(t *testing.T) {
	released, down := roster.Report{Live: true, Build: roster.Build{Level: 4}}, roster.Report{Build: servertest.NewestBuild}
	for _, c := range []struct {
		news map[uint64]roster.Report
		want string
		asks bool
	}{
		{nil, "", true},
		{map[uint64]roster.Report{2: released}, "on an older build: writer-2", false},
		{map[uint64]roster.Report{2: down}, "down, and voting: writer-2", false},
		{map[uint64]roster.Report{5: released}, "on an older build: reader-2", true},
		{map[uint64]roster.Report{5: {}}, "", true},
		{map[uint64]roster.Report{2: released, 3: down, 4: {Live: true}}, "on an older build: writer-2; down, and voting: writer-3; build not yet known: reader-1", false},
	} {
		members, reports := servertest.Rolled()
		maps.Copy(reports, c.news)
		status := &api.GetStatusResponse{Leader: servertest.Founder.Name, Level: 4, NewestLevel: 5, Members: MembersOf(members, reports)}
		if got := SupportIn(status).Obstacles(); got != c.want {
			t.Errorf("got %q, want %q", got, c.want)
		}
		if asks := slices.Contains(kindsOf(ProblemsOf(status)), unfinished); asks != c.asks {
			t.Errorf("with %q in the way, the status asks for the finish: %v", c.want, asks)
		}
		if status.Level = 5; slices.Contains(kindsOf(ProblemsOf(status)), unfinished) {
			t.Error("the status asks for a finish that is done")
		}
	}
}
