package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// These scripts miss the 10 s of P4. Each also has a ceiling, so that its bug cannot grow unseen.

// handoverWithin is the time in which a leader that cannot maintain gives way.
const handoverWithin = 5 * time.Second

// overdue returns an error if the longest of some gaps breaks the promise.
func overdue(what string, gaps ...time.Duration) error {
	if worst := slices.Max(gaps); worst > leadWithin {
		return fmt.Errorf("%s for %v", what, worst)
	}
	return nil
}

// failTwoLeaders returns how long a rollup was due. The second fault begins too late for the ranking to see, so each
// leader gives way in its own time.
func (s *Script) failTwoLeaders(chores *scenario, sync time.Duration) time.Duration {
	chores.onAll(func(n *Node) { n.Sync = sync })
	chores.keepBusy(nil, 5*time.Second)
	first := s.Leader()
	first.StallDisk(true)
	var strike func()
	strike = func() {
		if second := s.Leader(); second != nil && second != first {
			second.OwnsNothing, second.BucketLatency = true, 600*time.Millisecond
		} else {
			s.After(clientPause, strike)
		}
	}
	strike()
	gap := chores.keepBusy([]*Node{first}, 20*time.Second).rollupGap
	s.demandWithin("a rollup was due", gap, leadWithin+handoverWithin)
	return gap
}

func TestASecondFaultyLeaderAddsOneHandover(t *testing.T) {
	need.Long(t)
	inSeeds(t, 20, func(s *Script, chores *scenario) { s.failTwoLeaders(chores, 400*time.Millisecond) })
}

// With syncs of 400 ms only about one seed in twenty is late, so these are a little slower.
func TestARollupIsNotLateBehindTwoFaultyLeaders(t *testing.T) {
	need.Long(t)
	t.Parallel()
	var gaps []time.Duration
	for seed := range uint64(20) {
		s := Start(t, Config{Writers: 5, Seed: seed})
		gaps = append(gaps, s.failTwoLeaders(s.withPolicies(), 550*time.Millisecond))
	}
	known.Bug(t, overdue("a rollup was due", gaps...), "a rollup was due")
}

// Each commit of a bare majority is a call to the bucket. With the trials and the takeover, twenty are in series.
func TestARollupIsNotLateBehindAFaultyLeaderOnASlowBucket(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const call = 500 * time.Millisecond
	var slow, throttled []time.Duration
	for seed := range uint64(21) {
		slow = append(slow, rollupGapBehind(t, seed, func(n *Node) { n.BucketLatency = call }, denySums))
		throttled = append(throttled, rollupGapBehind(t, seed, throttleAndSlow, denySums))
	}
	if slices.Max(slow) > handoverWithin+20*call {
		t.Errorf("on a slow bucket, rollups were due for %v", slow)
	}
	// A call of half that time takes as long with its second attempts. Those delay single runs by chance.
	if slices.Sort(throttled); throttled[len(throttled)/2] > handoverWithin+20*call {
		t.Errorf("on a bucket that throttles too, rollups were due for %v", throttled)
	}
	known.Bug(t, overdue("on a slow bucket, a rollup was due", slow...), "a rollup was due")
	known.Bug(t, overdue("on a bucket that throttles too, a rollup was due", throttled...), "a rollup was due")
}

// rollupGapAmongTheThrottled returns how long a rollup was due, when the bucket refuses a bare majority three requests in
// ten and its leader nine.
func rollupGapAmongTheThrottled(t *testing.T, seed uint64) time.Duration {
	return rollupGapBehind(t, seed, func(n *Node) { n.BucketThrottle = 0.3 }, func(n *Node) { n.BucketThrottle = 0.9 })
}

// About one seed in two hundred is late. So many are searched that none is by luck.
func TestARollupIsNeverLateBehindAThrottledLeaderOfThrottledWriters(t *testing.T) {
	need.Long(t)
	t.Parallel()
	var gaps [1536]time.Duration
	for from := 0; from < len(gaps) && slices.Max(gaps[:]) <= leadWithin; from += seedsAtOnce {
		sideBySide(t, from, seedsAtOnce, func(t *testing.T, seed uint64) { gaps[seed] = rollupGapAmongTheThrottled(t, seed) })
	}
	known.Bug(t, overdue("a rollup was due", gaps[:]...), "a rollup was due")
}

const seedsAtOnce = 32

// The followers' links are full too, which probably hides that they are quicker. Only some seeds are late.
func TestALeaderWithANarrowUplinkGivesWayInTimeOnAFullLink(t *testing.T) {
	need.Long(t)
	t.Parallel()
	var gap time.Duration
	for seed := uint64(0); seed < 100 && gap <= leadWithin; seed++ {
		s := Start(t, Config{Writers: 3, Seed: seed})
		chores := s.withPolicies()
		leader, followers := s.Writers()
		fillLink(chores, followers)
		s.Share([]*Node{leader}, s.Nodes, 40<<10)
		gap = chores.keepBusy([]*Node{leader}, 25*time.Second).saveGap
		s.demandWithin("nothing was saved", gap, 2*leadWithin)
	}
	known.Bug(t, overdue("nothing was saved", gap), "nothing was saved")
}

// The acknowledgements come in bursts there, and a burst passes for a heavy load, which need not wait for its turn.
func TestTheLedgerKeepsItsPaceOnAFullLink(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const seconds = 20
	var most int
	for seed := range uint64(3) {
		s := Start(t, Config{Writers: 5, Seed: seed})
		chores := s.withPolicies()
		leader, followers := s.Writers()
		onEach(followers[:2], (*Node).Pause)
		fillLink(chores, append(followers[2:], leader))
		chores.keepBusy(followers[:2], 5*time.Second) // This uses up the term's burst.
		before := s.LedgerWrites()
		chores.keepBusy(followers[:2], seconds*time.Second)
		most = max(most, s.LedgerWrites()-before)
	}
	var hasty error
	if paced := int(seconds*time.Second/timers.LedgerGap) + 1; most > paced {
		hasty = fmt.Errorf("the ledger was written %d times, and not %d", most, paced)
	}
	if most > (mostLedgerWrites+1)*seconds {
		t.Error(hasty)
	}
	known.Bug(t, hasty, "the ledger was written")
}
