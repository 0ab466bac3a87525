package trust

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/timers"
)

const writeTime = 40 * time.Millisecond

// writesUnder offers a full batch in each writeTime for a while, and counts the writes that the pace allows.
func writesUnder(p *pace, from, until time.Duration, outcome error) (writes int) {
	var waiting uint64
	for now := from; now < until; now += writeTime {
		if waiting += fullBatch; p.allows(now, waiting) {
			p.started(now, 1)
			p.ended(now+writeTime, outcome)
			writes, waiting = writes+1, 0
		}
	}
	return writes
}

func TestAHeavyLoadWaitsForNoGapForHoursAndAddsUnderAMillionVersionsADay(t *testing.T) {
	const quickFor, day = 2 * time.Hour, 24 * time.Hour
	var p pace
	first := writesUnder(&p, 0, quickFor, nil)
	if want := int(quickFor / writeTime); first != want {
		t.Errorf("%d writes followed each other, and not %d", first, want)
	}
	if all := first + writesUnder(&p, quickFor, day, nil); all > 750_000 {
		t.Errorf("%d writes on the first day", all)
	}
	if later := writesUnder(&p, day, day+time.Hour, nil); later > 6*3600 {
		t.Errorf("%d writes in an hour of the second day", later)
	}
}

func TestAHeavyLoadDoesNotHurryWritesThatFail(t *testing.T) {
	var p pace
	writesUnder(&p, 0, time.Minute, ErrBusy)
	if writes := writesUnder(&p, time.Minute, 2*time.Minute, ErrBusy); writes > int(time.Minute/timers.LedgerGap) {
		t.Errorf("%d writes in a minute", writes)
	}
}

func TestAModerateLoadKeepsToTheGap(t *testing.T) {
	p := pace{start: time.Minute, next: time.Minute + timers.LedgerGap}
	for entries := range uint64(20) {
		if p.allows(p.start+time.Duration(entries)*10*time.Millisecond, entries) {
			t.Errorf("%d entries at 100 a second hurry a write", entries)
		}
	}
}
