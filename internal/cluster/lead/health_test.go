package lead

import (
	"math"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/timers"
)

// Copies of a request hide its failure from the call, and such a writer is no better off than its leader.
func TestRequestsThatFailWithinCallsLengthenAWritersLuck(t *testing.T) {
	var m Meter
	call := func(stumbles bool) time.Duration {
		m.Calling()
		m.Tick(Sample{Elapsed: timers.Tick, Awake: timers.Tick})
		if stumbles {
			m.Stumbled()
		}
		m.Called(nil)
		return m.luck()
	}
	spotless, once, _, thrice := call(false), call(true), call(true), call(true)
	if spotless > timers.ConfirmBucket || once <= timers.ConfirmBucket || thrice < timers.Forgotten {
		t.Errorf("luck lasts %v, %v after one failed request, and %v after three", spotless, once, thrice)
	}
	for range recentCalls {
		call(false)
	}
	if mended := m.luck(); mended != spotless {
		t.Errorf("luck lasts %v once the bucket has mended, want %v", mended, spotless)
	}
}

func TestOneQuickerCallToASlowBucketDoesNotShortenAWritersLuck(t *testing.T) {
	var m Meter
	for _, took := range []time.Duration{3 * time.Second, 1100 * time.Millisecond} {
		m.Calling()
		m.Tick(Sample{Elapsed: took, Awake: took})
		m.Called(nil)
	}
	if got, want := m.luck(), luckyFirstCalls*3*time.Second; got != want {
		t.Errorf("luck lasts %v, want %v", got, want)
	}
}

// While the leader is in doubt, a follower calls at each timers.Retry.
func TestAWriterWhoseRequestHasFailedSeldomGetsThroughByLuck(t *testing.T) {
	var m Meter
	m.Calling()
	m.Stumbled()
	m.Called(nil)
	if odds := math.Pow(0.7, float64(m.luck()/timers.Retry)); odds > 0.005 {
		t.Errorf("on a bucket that fails three calls in ten, its luck lasts with odds of %.4f", odds)
	}
}
