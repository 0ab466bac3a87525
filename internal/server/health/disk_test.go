package health

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
)

func TestStatusNamesTheDiskOfAWriterThatIsStillHeard(t *testing.T) {
	for silence, want := range map[time.Duration]string{time.Millisecond: "its disk is full", time.Minute: "down or cut off"} {
		report := &api.Report{Silence: durationpb.New(silence), Health: &api.Health{Disk: 20}}
		var p problems
		p.inWriters(&api.GetStatusResponse{FailureTolerance: new(int32(0)), Members: []*api.Member{{Name: "w1", Voter: true, Report: report}}})
		if got := fmt.Sprint(p); !strings.Contains(got, want) {
			t.Errorf("after %v of silence: got %s, want %q", silence, got, want)
		}
	}
}
