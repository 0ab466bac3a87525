package voter

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
)

func TestOnlyEntriesOlderThanRecentHaveAged(t *testing.T) {
	const perSecond, recent = 100, 2 * time.Minute
	var l Log
	for at := time.Duration(0); at < 10*time.Minute; at += timers.Tick {
		index := uint64(at * perSecond / time.Second)
		oldest := uint64(max(0, at-recent) * perSecond / time.Second)
		if aged := l.mark(logMark{at, index}, recent); aged > oldest || aged+perSecond < oldest {
			t.Fatalf("at %v entries through %d have aged, want just short of %d", at, aged, oldest)
		}
	}
	if len(l.marks) > 122 {
		t.Fatalf("%d marks are kept", len(l.marks))
	}
}
