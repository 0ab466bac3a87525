package cli

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

func TestAStaleNodeDoesNotUnderstateAStandbysLag(t *testing.T) {
	standby := &api.Standby{Index: 64, Lag: durationpb.New(2 * time.Second)}
	for staleness, want := range map[time.Duration]string{
		0:                      "up to index 64, at most 2s behind",
		10 * time.Second:       "up to index 64, at most 12s behind",
		model.UnknownStaleness: "up to index 64, and this node cannot tell how far behind that is",
	} {
		if got := describeStandby(standby, model.Read{Staleness: staleness}); got != want {
			t.Errorf("a node that is %v stale says %q, want %q", staleness, got, want)
		}
	}
}
