package health

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/api"
)

func TestAWrongClockIsNamedAndAStaleStateIsNot(t *testing.T) {
	now := time.Now()
	for _, c := range []struct {
		ahead, staleness time.Duration
		wrong            bool
	}{{30 * time.Second, 0, false}, {10 * time.Minute, 0, true}, {-10 * time.Minute, time.Hour, true}, {10 * time.Minute, 10 * time.Minute, false}} {
		var found problems
		found.inClock(&api.GetStatusResponse{Time: timestamppb.New(now.Add(c.ahead)), ClusterTime: timestamppb.New(now), Staleness: durationpb.New(c.staleness)})
		if len(found) > 0 != c.wrong {
			t.Errorf("%+v: %v", c, found)
		}
	}
}
