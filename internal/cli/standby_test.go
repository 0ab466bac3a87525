package cli

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
)

func TestAnUnknownLagIsNotCalledZero(t *testing.T) {
	for lag, want := range map[*durationpb.Duration]string{
		durationpb.New(2 * time.Second): "up to index 64, at most 2s behind",
		nil:                             "up to index 64, and this node cannot tell how far behind that is",
	} {
		if got := describeStandby(&api.Standby{Index: 64, Lag: lag}); got != want {
			t.Errorf("a lag of %v gives %q, want %q", lag, got, want)
		}
	}
}
