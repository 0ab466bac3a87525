package health

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

func TestAFollowerThatMissesAWriterLeavesSilentReadersToTheLeader(t *testing.T) {
	for name, c := range map[string]struct {
		answering              string
		hearsAll, leaderLostIt bool
		want                   []string
	}{
		"a follower that misses a writer": {answering: "follower"},
		"one that hears all":              {answering: "follower", hearsAll: true, want: []string{readersLost}},
		"the leader":                      {answering: "leader", want: []string{readersLost}},
		"the leader has recorded a loss":  {answering: "follower", leaderLostIt: true, want: []string{readersLost}},
	} {
		writer := func(name string, live bool) *api.Member {
			return &api.Member{Name: name, Role: string(model.Writer), Voter: true, Report: &api.Report{Live: live}}
		}
		status := &api.GetStatusResponse{Name: c.answering, Leader: "leader", FailureTolerance: new(int32), Members: []*api.Member{
			writer("leader", true), writer("follower", true), writer("third", c.hearsAll),
			{Name: "reader-1", Role: string(model.Reader), Report: &api.Report{Silence: durationpb.New(100 * time.Second)}},
		}}
		if c.leaderLostIt {
			status.Lost = []*api.LostMember{{Name: "reader-2", Role: string(model.Reader)}}
		}
		var found problems
		found.inLearners(status)
		if got := kindsOf(found); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
