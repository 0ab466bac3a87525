package mirror

import (
	"context"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
)

// twoPages has the time of the oldest deletion on each.
type twoPages [2]time.Time

func (*twoPages) KeepsVersions() bool { return true }

func (*twoPages) TakesLateUploads(context.Context) bool { return false }

func (p *twoPages) OldestDeletion(_ context.Context, _, after string) (time.Time, string, error) {
	if after == "" {
		return p[0], "second", nil
	}
	return p[1], "", nil
}

func TestAPassIsReportedOnceTheVersionsThatWereOldAtItsEndHaveExpired(t *testing.T) {
	day := func(n int) time.Time { return time.Date(2027, 1, n, 0, 0, 0, 0, time.UTC) }
	pages := new(twoPages)
	m := &mirror{Config: Config{Runtime: machine.System(), Standby: Side{Versions: pages}}}
	m.held.Store(&holding{view: statetest.New(t).State.View()})
	m.erased.Store(new(swept))
	var wait versionWait
	for _, n := range []int{2, 4, 6} {
		wait.add(swept{StandbySweep: discovery.StandbySweep{Erased: uint64(n)}}, day(n))
	}
	for _, step := range []struct {
		pages  twoPages
		erased uint64
	}{{twoPages{day(1), day(9)}, 0}, {twoPages{day(3), day(2)}, 0}, {twoPages{day(3), day(9)}, 2}, {twoPages{day(9), day(5)}, 4}, {twoPages{}, 6}} {
		*pages, wait.due = step.pages, time.Time{}
		if m.awaitVersions(t.Context(), &wait); m.erased.Load().Erased != step.erased {
			t.Errorf("with deletions at %v it reports %d, and not %d", step.pages, m.erased.Load().Erased, step.erased)
		}
	}
}
