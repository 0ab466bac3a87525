package health

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

func TestAStandbyIsAProblemFromAMinuteBehind(t *testing.T) {
	for _, c := range []struct {
		standby *api.Standby
		want    string
	}{
		{&api.Standby{Index: 9, Lag: durationpb.New(time.Minute)}, ""},
		{&api.Standby{Index: 9, Lag: durationpb.New(61 * time.Second)}, "is 1m1s behind, and the loss of this bucket would lose that much. Its mirror may have stopped"},
		{&api.Standby{Lag: durationpb.New(time.Hour), Note: "run `keelson drop`"}, `has no whole copy yet. The last news: run \x60keelson drop\x60.`},
		{&api.Standby{Index: 9, Lag: durationpb.New(time.Second), Note: promotedNote}, "has been promoted, so this cluster takes no write"},
	} {
		var found problems
		found.inStandbys(&api.GetStatusResponse{Standbys: []*api.Standby{c.standby}})
		if (len(found) > 0) != (c.want != "") || len(found) > 0 && !strings.Contains(found[0].Message, c.want) {
			t.Errorf("%v gives %v", c.standby, found)
		}
	}
}

func TestNoDeleteIsErasedOnAStoreWhoseSignaturesLast(t *testing.T) {
	for takesLate, want := range map[bool]string{false: "erased", true: "removed"} {
		deletions := []*api.Deletion{{State: "pending"}, {State: "erased"}}
		if AwaitLateUploads(deletions, func() bool { return takesLate }); deletions[0].State != "pending" || deletions[1].State != want {
			t.Errorf("if it takes late uploads (%v), they are %v", takesLate, deletions)
		}
	}
}

func TestANodeWhoseClockIsBehindUnderstatesNoLagOnSlowDisks(t *testing.T) {
	view := statetest.New(t).State.View()
	ticked := time.Unix(0, view.Clock().Wall)
	report := discovery.StandbyReport{Index: 9, Wall: view.Clock().Wall}
	for passed, want := range map[time.Duration]time.Duration{8 * time.Second: 8 * time.Second, time.Hour: mostUnticked} {
		now := latestOf(ticked.Add(-time.Minute), ticked.Add(passed), view)
		if lag := lagBehind(view, model.Read{}, now, nil, report).AsDuration(); lag != want {
			t.Errorf("%v after the last tick by the bucket's clock, the lag is %v", passed, lag)
		}
	}
}
