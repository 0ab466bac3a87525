package lead

import (
	"math"
	"time"

	"github.com/tidewell-grid/keelson/internal/timers"
)

// barGrowth is how many times longer a bar lasts for each repeat.
const barGrowth = 6

// memory is the one record of failure: how often this writer has lately given way for lack of results.
// The others read it in its pulse. It grows with each repeat, and is cleared by leading with results for
// timers.Forgiven, by a restart, or after timers.Forgotten.
//
// What a writer's measures show, such as a lost bucket, bars it from nothing once they show that it has ended.
type memory struct {
	// mild counts its mild failures, and unseen those of each harm that only leading showed.
	mild   int
	unseen [noSaves + 1]int
	// at is when the last of any was, or when it last had to call off a handover.
	at time.Duration
	// gaveUp is when the last grave one was, or zero, and hidden is its harm if only leading showed that.
	gaveUp time.Duration
	hidden harm
	// explained is set if its padding has since been lost or slow, and so will show when that fault has ended.
	explained bool
}

func (m *memory) note(now time.Duration, mild bool, hidden harm) {
	if m.at = now; mild {
		m.mild++
	}
	if !mild || hidden != slowService {
		m.gaveUp, m.hidden, m.explained = now, hidden, false
		m.unseen[hidden]++
	}
}

// bar returns the least harm of which this writer may relieve a leader. Otherwise one with a quick disk
// whose entries do not get out would be given the lead again and again. One that saved nothing is barred
// for a step longer while its padding does not show that its links work. If it does, the writer is worth
// a try a step sooner for a leader that maintains nothing.
func (m *memory) bar(now time.Duration, linksWork bool) harm {
	within := func(step int) bool {
		return ratio(now-m.gaveUp, timers.FirstBar) < math.Pow(barGrowth, float64(m.unseen[m.hidden]-1+step))
	}
	switch {
	case m.hidden == noSaves && (within(-1) && !m.explained || !linksWork && within(1)):
		return noSaves
	case m.hidden != slowService && within(0):
		return noMaintenance
	}
	return slowService
}

// rest returns how much later than the others a writer that has failed stands. Its log is likely the longest, so it
// would win again if it did not wait. It stands in the end, since it may hold the only log that can win.
// The rest shrinks, so that of two such writers the one that failed last stands last.
func (m *memory) rest(now time.Duration) time.Duration {
	if m.gaveUp == 0 {
		return 0
	}
	return time.Duration(float64(timers.Rest) * max(0, 1-ratio(now-m.gaveUp, timers.Forgiven)))
}

// coolDown is how long a leader bears a mild failing. It doubles with each of those that any writer remembers.
func coolDown(o *Observation) time.Duration {
	failures := o.Self.GetFailures()
	for _, w := range o.Peers {
		failures += w.GetFailures()
	}
	if failures == 0 {
		return 0
	}
	return min(timers.FirstCoolDown<<min(failures-1, 16), timers.MaxCoolDown)
}
