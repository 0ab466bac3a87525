package lead

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/timers"
)

// starvedFor pauses a writer, lets it run, and returns for how much of that time it was starved.
func (m *Meter) starvedFor(pause, awake time.Duration) (starved time.Duration) {
	m.Tick(Sample{Elapsed: pause, Awake: timers.Tick})
	for range awake / timers.Tick {
		if m.Starved() {
			starved += timers.Tick
		}
		m.Tick(Sample{Elapsed: timers.Tick, Awake: timers.Tick})
	}
	return starved
}

func TestAWriterThatWakesFromAFreezeIsNotStarved(t *testing.T) {
	var m Meter
	for pause := 100 * time.Millisecond; pause < time.Hour; pause *= 2 {
		if starved := m.starvedFor(pause, 10*time.Second); starved > 0 {
			t.Errorf("after a freeze of %v it was starved for %v", pause, starved)
		}
	}
}

func TestAWriterThatKeepsBeingPausedIsStarved(t *testing.T) {
	for pause, awake := range map[time.Duration]time.Duration{
		80 * time.Millisecond: 20 * time.Millisecond, 300 * time.Millisecond: 300 * time.Millisecond, 2 * time.Second: 2 * time.Second, 10 * time.Second: 200 * time.Millisecond,
	} {
		var m Meter
		for range 20 {
			m.starvedFor(pause, awake)
		}
		if starved := m.starvedFor(pause, awake); starved != awake {
			t.Errorf("between pauses of %v it was starved for %v of %v", pause, starved, awake)
		}
		if starved := m.starvedFor(pause, time.Minute); starved > 4*time.Second {
			t.Errorf("after the last pause of %v it was starved for %v", pause, starved)
		}
	}
}
