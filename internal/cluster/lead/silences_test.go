package lead

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/timers"
)

func TestALeaderAsksForMorePatienceOnlyWhileItsMaintenanceComputes(t *testing.T) {
	var p Policy
	for _, step := range []struct {
		at        time.Duration
		computing bool
		want      time.Duration
	}{{0, false, timers.MinSilence}, {time.Second, true, timers.ShortPause}, {1500 * time.Millisecond, false, timers.ShortPause}, {2 * time.Second, false, timers.MinSilence}} {
		var pulse peerpb.Pulse
		p.now = step.at
		p.Tick(Sample{Elapsed: timers.Tick, Computing: step.computing})
		if p.Report(&pulse); time.Duration(pulse.Patience) != step.want {
			t.Errorf("at %v it asks for %v, want %v", step.at, time.Duration(pulse.Patience), step.want)
		}
	}
}
