package server

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

var newestBuild = roster.Build{Version: "test", Level: uint32(level.Newest)}

// rolled returns a fleet at level 1 whose members all run this build. Its writers have the ids 1 to
// 3, and its readers 4 and 5.
func rolled() (roster.Roster, map[uint64]roster.Report) {
	members, reports := fleet(3, 2)
	members.Level = level.One
	for id := range reports {
		reports[id] = roster.Report{Live: true, Build: newestBuild}
	}
	return members, reports
}

func TestWhatKeepsTheLevelFromRising(t *testing.T) {
	released, down := roster.Report{Live: true}, roster.Report{Build: newestBuild}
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
		{map[uint64]roster.Report{2: released, 3: down, 4: released}, "on an older build: writer-2; down, and voting: writer-3; build not yet known: reader-1", false},
	} {
		members, reports := rolled()
		maps.Copy(reports, c.news)
		status := &api.GetStatusResponse{Leader: founder.Name, Level: 1, NewestLevel: 2, Members: membersOf(members, reports)}
		if got := supportIn(status).obstacles(); got != c.want {
			t.Errorf("got %q, want %q", got, c.want)
		}
		if asks := slices.Contains(kindsOf(problemsOf(status)), unfinished); asks != c.asks {
			t.Errorf("with %q in the way, the status asks for the finish: %v", c.want, asks)
		}
		if status.Level = 2; slices.Contains(kindsOf(problemsOf(status)), unfinished) {
			t.Error("the status asks for a finish that is done")
		}
	}
}

// A writer that has just started has no news of the learners, which is no sign that they are down.
func TestTheFinishWaitsForNewsOfALearner(t *testing.T) {
	t.Parallel()
	members, reports := rolled()
	r := startWith(t, members)
	delete(reports, 5)
	hear := func(reader map[uint64]roster.Report) {
		r.solo.change(func(s *solo) { s.news.Near, s.news.Fleet = reports, reader })
	}
	hear(nil)
	defer time.AfterFunc(newsInterval, func() { hear(map[uint64]roster.Report{5: {Live: true}}) }).Stop()
	_, err := r.FinishUpgrade(t.Context(), nil)
	if r.expectRefusal(err, model.Precondition); err == nil || !strings.Contains(err.Error(), "reader-2") || r.getStatus().Level != 1 {
		t.Fatalf("with an old reader: %v", err)
	}

	hear(map[uint64]roster.Report{5: {Live: true, Build: newestBuild}})
	first, err := r.FinishUpgrade(t.Context(), nil)
	r.check(err)
	again, err := r.FinishUpgrade(t.Context(), nil)
	r.check(err)
	if first.Msg.Level != uint32(level.Newest) || again.Msg.Index != first.Msg.Index || r.getStatus().AppliedIndex != first.Msg.Index {
		t.Errorf("the finish gave %v, and then %v", first.Msg, again.Msg)
	}
}
