package adoption

import (
	"testing"
	"time"
)

func TestThePaceYieldsWhileTheCoresAreBusy(t *testing.T) {
	p, now := pace{rate: mostRate}, time.Unix(1, 0)
	perSecond := func(lateness time.Duration) (objects int) {
		const settling, measured = 10 * time.Second, 10
		for began := now; now.Sub(began) < settling+measured*time.Second; {
			if pause := p.admit(now); pause > 0 {
				now = now.Add(pause + lateness)
				p.woke(now)
			}
			if now.Sub(began) >= settling {
				objects++
			}
		}
		return objects / measured
	}
	if busy := perSecond(2 * lateWake); busy > leastRate || busy < leastRate/4 {
		t.Errorf("%d objects a second are read on busy cores", busy)
	}
	if idle := perSecond(lateWake / 4); idle > mostRate+1 || idle < mostRate*99/100 {
		t.Errorf("%d objects a second are read on idle cores", idle)
	}
}

func TestBatchesAreAsSmallAsKeepsThePace(t *testing.T) {
	var b batching
	for _, took := range []time.Duration{20 * time.Millisecond, 200 * time.Millisecond, 3 * time.Millisecond} {
		for range 40 {
			b.saved(took)
		}
		if needed := int(mostRate * took.Seconds()); b.size() < needed || b.size() > max(2*needed, leastBatch) {
			t.Errorf("changes that take %v have %d files, and need %d", took, b.size(), needed)
		}
	}
	if b.saved(time.Minute); b.size() > leastBatch {
		t.Errorf("after one stall a change has %d files", b.size())
	}
}
