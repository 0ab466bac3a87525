package voter

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

func TestTheGraceRunsWhileAnotherWriterCouldUndo(t *testing.T) {
	for name, other := range map[string]struct {
		reads      roster.UndoReads
		live, runs bool
	}{
		"it reads":           {roster.UndoReadsWork, true, true},
		"it did, and is out": {roster.UndoReadsWork, false, false},
		"it says nothing":    {roster.UndoReadsUnknown, true, false},
		"it fails too":       {roster.UndoReadsFail, true, false},
	} {
		member := roster.Member{ID: 2}
		c := Core{Unreadable: true}
		c.roster.Members = []roster.Member{member}
		c.peers.all = []*peer{{Member: member, now: new(time.Duration), connected: other.live, pulse: &peerpb.Pulse{Trusted: true, UndoReads: uint32(other.reads)}}}
		if c.nobodyReadsForUndo() == other.runs {
			t.Errorf("%s: the grace runs: %v", name, !other.runs)
		}
	}
}
