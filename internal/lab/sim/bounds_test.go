package sim

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// This script holds the bound that docs/promises.md gives for disks on which 10 s are not enough.

func (s *Script) demandWithin(what string, took, limit time.Duration) {
	s.t.Helper()
	if took > limit {
		s.t.Errorf("%s for %v, and not %v", what, took, limit)
	}
}

// The followers give up at different moments, and a vote may wait for several syncs. Neither may cost a second ballot,
// which only writers that rank each other differently still do. A rollup then needs three more commits.
func TestAMinorityThatIsLostAmongSlowDisksCostsOnlyTheSyncs(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const seeds, sync = 8, 1800 * time.Millisecond
	var terms uint64
	for seed := range uint64(seeds) {
		s := Start(t, Config{Writers: 5, Seed: seed})
		chores := s.withPolicies()
		chores.onAll(func(n *Node) { n.Sync = sync })
		chores.keepBusy(nil, 13*time.Second)
		leader, followers := s.Writers()
		s.Send(leader, s.write(keptTable, 2*window, 0)).Succeeds(leadWithin)
		exiles, term, began, landed := []*Node{leader, followers[0]}, s.LastTerm().Term, s.now, len(s.data.rolledUp[keptTable])
		onEach(exiles, (*Node).Pause)
		s.demandWithin("nothing was saved", chores.keepBusy(exiles, 12*time.Second).saveGap, 8*sync)
		s.Await("a rollup lands", began+16*sync-s.now, func() bool { return len(s.data.rolledUp[keptTable]) > landed })
		terms += s.LastTerm().Term - term
	}
	if terms > seeds+1 {
		t.Errorf("%d failovers took %d terms", seeds, terms)
	}
}
