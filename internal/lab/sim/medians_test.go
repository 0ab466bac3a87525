package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// These scripts judge the median of many seeds, on a store that throttles by chance.

func TestAThrottlingOfAllDoesNotHideThatTheLeaderIsDenied(t *testing.T) {
	need.Long(t)
	t.Parallel()
	var gaps []time.Duration
	for seed := range uint64(21) {
		gaps = append(gaps, rollupGapBehind(t, seed, func(n *Node) { n.BucketThrottle = 0.3 }, denySums))
	}
	const handover, rollup = 5 * time.Second, time.Second
	if slices.Sort(gaps); gaps[len(gaps)/2] > handover+rollup { // Throttling delays single runs by chance.
		t.Errorf("rollups were due for %v", gaps)
	}
}

// A throttled call is sent again after a pause, so each round of the trials takes many calls' time.
func TestADeniedLeaderGivesWayOnABucketThatIsThrottledAndSlow(t *testing.T) {
	need.Long(t)
	t.Parallel()
	if err := deniedLeadersStay(t, 21, func(s *Script) *Change { return s.write(keptTable, 2*window, 0) }); err != nil {
		t.Error(err)
	}
}

// deniedLeadersStay has a write make a rollup due, which the leader may not upload.
func deniedLeadersStay(t *testing.T, seeds uint64, write func(*Script) *Change) error {
	var times []time.Duration
	for seed := range seeds {
		s := Start(t, Config{Writers: 3, Seed: seed})
		chores := s.withPolicies()
		leader, began := s.Leader(), s.now
		chores.onAll(throttleAndSlow)
		denySums(leader)
		s.Send(leader, write(s))
		s.Until(time.Minute, time.Millisecond, func() bool { return s.Leader() != leader })
		times = append(times, s.now-began)
	}
	const handover, roundTrips = 5 * time.Second, 3 * time.Second
	if slices.Sort(times); times[len(times)/2] > handover+roundTrips { // Throttling delays single runs by chance.
		return fmt.Errorf("it led on for %v", times)
	}
	return nil
}

func TestALeaderThatIsDeniedALargeJobGivesWayOnAThrottledBucket(t *testing.T) {
	need.Long(t)
	t.Parallel()
	err := deniedLeadersStay(t, 21, func(s *Script) *Change {
		rows, at := make([]row, 6<<20/rowBytes), s.trueTime().Add(-2*window).UnixNano()
		for i := range rows {
			rows[i] = row{at, s.dice.Uint64()}
		}
		id, output := s.newID(), encodeRows(rows)
		file := output.File(id, s.keyOf(keptTable, id), keptTable)
		must(s.store.Create(t.Context(), file.Key, output.Body))
		return s.commit(model.Change{Add: []model.File{file}}, func() {
			for _, r := range rows {
				s.data.rows[keptTable][r] = true
			}
		})
	})
	if err != nil {
		t.Error(err)
	}
}
