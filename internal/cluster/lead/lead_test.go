package lead

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
)

const ms = time.Millisecond

type health = roster.Health

type pulse = peerpb.Pulse

// follower is an able follower of writer 1.
func follower(id uint64, h health, change ...func(*pulse)) Writer {
	w := Writer{ID: id, Present: true, Live: true, Current: true, Pulse: &pulse{Leader: 1, Eligible: true, Health: peerpb.NewHealth(h)}}
	for _, c := range change {
		c(w.Pulse)
	}
	return w
}

// leading returns the policy of writer 1, which has just won, and what it sees.
func leading(followers ...Writer) (*Policy, *Observation) {
	p, o := &Policy{now: time.Second}, &Observation{Now: time.Second, Term: 1, Leader: 1, Self: Writer{ID: 1}, Peers: followers, Working: true}
	o.Voters.New = []uint64{1}
	for _, w := range followers {
		o.Voters.New = append(o.Voters.New, w.ID)
	}
	p.Begin(o.Now, 1)
	return p, o
}

func TestRankPutsTheHealthyAndCurrentFirstAndIgnoresNoise(t *testing.T) {
	lagging := follower(3, health{})
	lagging.Current = false
	p, o := leading(follower(7, health{}, barredFrom(noMaintenance)), follower(2, health{Load: 2}), lagging, follower(4, health{CPU: 0.6}),
		follower(6, health{Disk: 0.01}), follower(5, health{Disk: 0.2}))
	var order []uint64
	for _, c := range p.rank(o) {
		order = append(order, c.ID)
	}
	if want := []uint64{5, 6, 4, 3, 2, 7}; !slices.Equal(order, want) {
		t.Fatalf("got %v, want %v", order, want)
	}
}

func barredFrom(h harm) func(*pulse) { return func(p *pulse) { p.Barred = uint32(h) } }

func crossing(d, trip time.Duration) func(*pulse) {
	return func(p *pulse) { p.Crossing, p.RoundTrip = int64(d), int64(trip) }
}

func hearsStray(p *pulse) { p.Stray = 9 }

func inDoubt(p *pulse) { p.DiskInDoubt, p.BucketInDoubt = true, true }

// verdict returns why a leader goes within a minute, and after how long. look gives what it sees at each moment.
func verdict(look func(since time.Duration) (results, Writer), outdone, coolingDown bool) (string, time.Duration) {
	p, o := leading(follower(2, health{}))
	for since := timers.Tick; since < time.Minute; since += timers.Tick {
		o.Now += timers.Tick
		if p.office.results, o.Peers[0] = look(since); outdone {
			p.office.results.outdone.Rival = 2
		}
		if _, why := p.office.judge(o, timers.Tick, p.rank(o), coolingDown); why != nil {
			return why.name, since - timers.Tick
		}
	}
	return "", 0
}

func TestTheLeadMovesOnlyToAWriterThatDoesBetter(t *testing.T) {
	sick := func(h health) results {
		return results{Health: h, noBucket: h.Bucket >= 1, stalled: h.Disk == 1 || h.Disk >= 9}
	}
	other := func(h health, change ...func(*pulse)) Writer { return follower(2, h, change...) }
	sound, batch := other(health{}), results{batchWait: 4 * time.Second, batchBytes: 5 << 20}
	for name, tc := range map[string]struct {
		own                  results
		successor            Writer
		outdone, coolingDown bool
		want                 string
		after                time.Duration
	}{
		"all is well":                      {own: sick(health{Disk: 0.9}), successor: sound, outdone: true},
		"its disk hangs":                   {own: sick(health{Disk: 1}), successor: sound, want: "disk", after: timers.Confirm},
		"all disks are slow":               {own: sick(health{Disk: 3}), successor: other(health{Disk: 1})},
		"it hangs among slow disks":        {own: sick(health{Disk: 16}), successor: other(health{Disk: 4}), want: "disk", after: timers.Confirm},
		"its bucket fails":                 {own: sick(health{Bucket: 1}), successor: sound, want: "bucket", after: timers.ConfirmBucket},
		"the other has failed too, before": {own: sick(health{Bucket: 3}), successor: other(health{Bucket: 2}), want: "bucket", after: timers.ConfirmBucket},
		"its bucket is slow":               {own: results{usualCall: 600 * ms}, successor: other(health{Bucket: 0.1}), want: "bucket", after: timers.ConfirmBucket},
		"all buckets are slow":             {own: results{usualCall: 600 * ms}, successor: other(health{Bucket: 0.3})},
		"its entries are stuck":            {own: results{stuck: true}, successor: other(health{Load: 4}), want: "links", after: timers.ConfirmLinks},
		"they are slow on long links":      {own: batch, successor: other(health{}, crossing(10*ms, 400*ms)), want: "links", after: timers.ConfirmLinks + 800*ms},
		"its links are narrow":             {own: batch, successor: other(health{}, crossing(10*ms, 0)), want: "links", after: timers.ConfirmLinks},
		"a second of that is enough": {
			own: results{batchWait: time.Second, batchBytes: 5 << 20}, successor: other(health{}, crossing(10*ms, 0)), want: "links", after: timers.ConfirmLinks,
		},
		"it does not reach a writer":     {own: results{behind: true}, successor: other(health{}, hearsStray), want: "links", after: timers.ConfirmLinks},
		"that costs nothing":             {successor: other(health{}, hearsStray)},
		"it has tried that":              {own: results{behind: true}, successor: other(health{}, hearsStray), coolingDown: true},
		"most buckets are slow":          {own: results{usualCall: 600 * ms, usualBucket: 0.6}, successor: sound},
		"all links are narrow":           {own: batch, successor: other(health{}, crossing(200*ms, 0))},
		"all links are long":             {own: results{batchWait: 2 * time.Second, batchBytes: 100}, successor: other(health{}, crossing(10*ms, 800*ms))},
		"the other has not yet tried":    {own: sick(health{Disk: 9, Bucket: 9}), successor: other(health{}, inDoubt)},
		"only a slow one has the bucket": {own: sick(health{Bucket: 9}), successor: other(health{Disk: 2}), want: "bucket", after: timers.ConfirmBucket},
		"its maintenance fails":          {own: results{behind: true}, successor: sound, outdone: true, coolingDown: true, want: "maintenance", after: timers.Tick},
		"it would fail for anyone":       {own: results{behind: true}, successor: sound},
		"the other could not maintain":   {own: sick(health{Disk: 4}), successor: other(health{}, barredFrom(noMaintenance))},
		"that beats a dead disk":         {own: sick(health{Disk: 10}), successor: other(health{}, barredFrom(noMaintenance)), want: "disk", after: timers.Confirm},
		"and a lost bucket":              {own: sick(health{Bucket: 2}), successor: other(health{}, barredFrom(noMaintenance)), want: "bucket", after: timers.ConfirmBucket},
		"the other saved nothing":        {own: sick(health{Bucket: 2}), successor: other(health{}, barredFrom(noSaves))},
		"nor does the leader":            {own: results{stuck: true}, successor: other(health{}, barredFrom(noSaves)), want: "links", after: timers.ConfirmLinks},
		"its disk is merely slow":        {own: sick(health{Disk: 4}), successor: sound, want: "disk", after: timers.Confirm},
		"and the other has no bucket":    {own: sick(health{Disk: 4}), successor: other(health{}, func(p *pulse) { p.BucketInDoubt = true })},
		"it is loaded":                   {own: sick(health{Load: 1}), successor: other(health{Load: 0.5}), want: "load", after: timers.Confirm},
		"the load followed the lead":     {own: sick(health{Load: 2}), successor: sound, coolingDown: true},
		"the other's disk is worse":      {own: sick(health{Load: 2}), successor: other(health{Disk: 2})},
		"the other is merely loaded":     {own: sick(health{Disk: 3}), successor: other(health{Load: 2}), want: "disk", after: timers.Confirm},
		"all lack the bucket too": {
			own: sick(health{Disk: 1, Bucket: 60}), successor: other(health{Bucket: 60}, func(p *pulse) { p.BucketInDoubt = true }), want: "disk", after: timers.Confirm,
		},
	} {
		t.Run(name, func(t *testing.T) {
			got, after := verdict(func(time.Duration) (results, Writer) { return tc.own, tc.successor }, tc.outdone, tc.coolingDown)
			if got != tc.want || after != tc.after {
				t.Fatalf("got %q after %v, want %q after %v", got, after, tc.want, tc.after)
			}
		})
	}
}

func TestALeaderWithNoBucketGivesWayToAnImperfectWriterAndNotToALuckyOne(t *testing.T) {
	for share, within := range map[int]time.Duration{1: 0, 3: 6 * time.Second, 7: 2 * time.Second} {
		why, after := verdict(func(since time.Duration) (results, Writer) {
			throttled := int(since/timers.Retry)%10 >= share
			return results{Health: health{Bucket: 60}, noBucket: true}, follower(2, health{Bucket: failedCall}, func(p *pulse) { p.BucketInDoubt = throttled })
		}, false, false)
		if (why != "") != (within > 0) || after > within {
			t.Errorf("with %d calls in 10 getting through: got %q after %v", share, why, after)
		}
	}
}

// Both are stopped for 400 ms at a time, and so count an eighth of each wait for the bucket.
func TestAWriterThatHardlyRunsSeemsToHaveNoBetterBucket(t *testing.T) {
	if why, after := verdict(func(since time.Duration) (results, Writer) {
		hang := (since % (3 * time.Second)).Seconds()
		return results{Health: health{Bucket: hang}, noBucket: hang > 0.25, peakBucket: hang}, follower(2, health{CPU: 3.1, Bucket: hang / 8})
	}, false, false); why != "" {
		t.Errorf("the bucket hangs for all, and the leader gives way to a starved follower for %s after %v", why, after)
	}
	if why, _ := verdict(func(time.Duration) (results, Writer) {
		return results{Health: health{CPU: 3.1, Bucket: 0.9 / 8}, usualBucket: 0.9}, follower(2, health{Bucket: 0.9})
	}, false, false); why != "cpu" {
		t.Errorf("the bucket is slow for all, and a starved leader's verdict is %q", why)
	}
}

func TestAMomentOfResultsStartsTheWaitAgain(t *testing.T) {
	if why, after := verdict(func(since time.Duration) (results, Writer) {
		return results{stuck: since%time.Second != 0, noBucket: since%time.Second != 0}, follower(2, health{})
	}, false, false); why != "" {
		t.Fatalf("a leader that commits and reaches the bucket every second goes for %s after %v", why, after)
	}
}

func TestOutagesAddUpOnlyAgainstAWriterWithNoTrouble(t *testing.T) {
	for peak, want := range map[float64]string{0: "bucket", failedCall / 2: ""} {
		if why, _ := verdict(func(since time.Duration) (results, Writer) {
			return results{noBucket: since%time.Second < 500*ms, peakBucket: failedCall}, follower(2, health{Bucket: peak})
		}, false, false); why != want {
			t.Errorf("beside a writer whose peak is %v: got %q", peak, why)
		}
	}
}

func TestADiskIsNoQuickerThanMostAre(t *testing.T) {
	p, o := leading(follower(2, health{Disk: 2}), follower(3, health{}))
	o.Self.Pulse = &pulse{Health: peerpb.NewHealth(health{Disk: 3})}
	for _, c := range p.rank(o) {
		if c.health.Disk != 2 {
			t.Errorf("writer %d counts as %v", c.ID, c.health.Disk)
		}
	}
}

func TestAWriteHasStalledOnlyIfItIsFarSlowerThanTheLast(t *testing.T) {
	for _, c := range []struct {
		last, wait time.Duration
		want       bool
	}{{ms, 200 * ms, false}, {ms, timers.SlowDisk, true}, {300 * ms, time.Second, false}, {300 * ms, 1300 * ms, true}, {time.Hour, timers.DeadDisk, true}} {
		var m Meter
		m.Wrote(c.last)
		if m.Tick(Sample{Elapsed: timers.Tick, DiskWait: c.wait}); m.stalled != c.want {
			t.Errorf("%+v: got %v", c, m.stalled)
		}
	}
}

func TestTheCoolDownDoublesAndIsForgotten(t *testing.T) {
	p, o := leading(follower(2, health{}))
	p.End()
	for _, want := range []time.Duration{0, 2, 4, 8, 16, 32, 64, 120, 120} {
		if p.Report(o.Peers[0].Pulse); coolDown(o) != want*time.Second {
			t.Fatalf("after %d failures: got %v, want %d s", p.memory.mild, coolDown(o), want)
		}
		p.memory.note(o.Now, true, slowService)
		p.memory.note(o.Now, false, noSaves) // This cannot be the load, and adds nothing.
	}
	o.Now += timers.Forgotten
	if p.Decide(o); p.memory != (memory{}) {
		t.Fatal("they are never forgotten")
	}
}

func TestABarGrowsWithRepeatsAndResultsClearIt(t *testing.T) {
	p, o := leading(follower(2, health{}))
	for _, want := range []time.Duration{10 * time.Second, time.Minute, 6 * time.Minute} {
		p.memory.note(o.Now, false, noMaintenance)
		if p.memory.bar(o.Now+want-ms, false) != noMaintenance || p.memory.bar(o.Now+want, false) != slowService {
			t.Fatalf("failure %d does not bar it for %v", p.memory.unseen[noMaintenance], want)
		}
	}
	p.Called(nil)
	for range timers.Forgiven / timers.Tick {
		o.Now += timers.Tick
		p.Decide(o)
	}
	if p.memory != (memory{}) {
		t.Fatalf("it remembers %+v", p.memory)
	}
}

func TestPaddingGrowsOnlyWhileItCrossesAtOnce(t *testing.T) {
	for rate, want := range map[int][]int{20_000: {4 << 10}, 250_000: {4 << 10, 16 << 10}, 1e9: {4 << 10, 16 << 10, 64 << 10, 256 << 10}} {
		var l padding
		var sent []int
		_, o := leading(follower(2, health{}))
		for arrives := time.Duration(0); o.Now < paddingLife; o.Now += timers.Tick {
			if o.Now >= arrives {
				o.Peers[0].YourPadding = int64(l.sent)
			}
			for _, a := range l.next(o, 0, true, false) {
				sent, arrives = append(sent, a.Bytes), o.Now+time.Duration(a.Bytes)*time.Second/time.Duration(rate)
			}
		}
		if !slices.Equal(sent, want) {
			t.Errorf("at %d bytes a second it sent %v, want %v", rate, sent, want)
		}
	}
}

func TestTheRoundTripIsThatOfTheNearestMajority(t *testing.T) {
	_, o := leading(follower(2, health{}), follower(3, health{}), follower(4, health{}), follower(5, health{}))
	for i, away := range []time.Duration{time.Hour, 30 * ms, 800 * ms, 0} {
		o.Peers[i].Away = away
	}
	for i, want := range []time.Duration{30 * ms, 800 * ms, timers.MaxRoundTrip} {
		if got := o.roundTrip(); got != want {
			t.Errorf("got %v, want %v", got, want)
		}
		o.Peers[3-i].Present = false
	}
}

func noRest(time.Duration) time.Duration { return 0 }

func TestCandidatesStandInTurnAndAskEachNewAlly(t *testing.T) {
	var e Election
	for _, step := range []struct {
		now          time.Duration
		rank, allies int
		want         bool
	}{
		{1000 * ms, 2, 0, false}, {1030 * ms, 2, 0, false}, {1040 * ms, 2, 0, true},
		{1040 * ms, 2, 0, false}, {1040 * ms, 2, 1, true}, {1070 * ms, 2, 1, false}, {1080 * ms, 2, 1, true},
	} {
		if got := e.stand(step.now, 0, noRest, step.rank, step.allies); got != step.want {
			t.Fatalf("%+v: got %v", step, got)
		}
	}
	if e.Voted(1100*ms, 0, 0); e.stand(1150*ms, 0, noRest, 0, 4) || !e.stand(1160*ms, 0, noRest, 0, 4) {
		t.Fatal("a vote did not get exactly its ballot")
	}
}

func TestALeaderThatGaveUpStandsLateAndThenAsBefore(t *testing.T) {
	var e Election
	var m memory
	m.note(time.Second, false, noSaves)
	if e.stand(time.Second, 0, m.rest, 0, 0) || !e.stand(time.Second+timers.Rest, 0, m.rest, 0, 0) {
		t.Fatal("it did not wait exactly its rest")
	}
	if e.Heard(time.Minute); !e.stand(time.Minute, 0, m.rest, 0, 0) {
		t.Fatal("it still waits a minute later")
	}
}

func TestPatienceLearnsFromAMajoritysNearMissesOnly(t *testing.T) {
	// after returns the patience that a leader of five asks for, once so many followers have been silent for so long.
	after := func(silent int, length time.Duration) time.Duration {
		var s silences
		o := &Observation{Now: time.Second, Voters: roster.Voters{New: []uint64{1, 2, 3, 4, 5}}, Self: Writer{ID: 1}}
		for id := range uint64(4) {
			o.Peers = append(o.Peers, Writer{ID: id + 2})
		}
		for end := o.Now + length; o.Now <= end; o.Now += timers.Tick {
			for i := range o.Peers {
				if i >= silent || o.Now == time.Second || o.Now == end {
					o.Peers[i].Answered = o.Now - timers.Tick
				}
			}
			s.length += timers.Tick
			s.review(o, timers.Tick)
		}
		return s.patience(o.Now - timers.Tick)
	}
	for name, c := range map[string][2]time.Duration{
		"a real fault":         {after(4, 5*time.Second), timers.MinSilence},
		"a minority's silence": {after(2, 120*ms), timers.MinSilence},
		"a majority's silence": {after(3, 120*ms), 240 * ms},
		"one lost heartbeat":   {after(4, 2*timers.Heartbeat), timers.MinSilence},
	} {
		if c[0] != c[1] {
			t.Errorf("after %s its patience is %v, want %v", name, c[0], c[1])
		}
	}
}

func TestAFollowerWaitsForAsLongAsItsLeaderAsks(t *testing.T) {
	var e Election
	waits := func(asked, want time.Duration) {
		t.Helper()
		if never := func() bool { return false }; e.gone(want-ms, 0, asked, never) || !e.gone(want, 0, asked, never) {
			t.Errorf("asked for %v, it does not wait %v", asked, want)
		}
	}
	waits(timers.MinSilence, timers.MinSilence)
	waits(240*ms, 240*ms)
	waits(time.Hour, timers.MaxSilence)
	waits(0, timers.ShortPause)
	e.paused = true
	waits(timers.MinSilence, timers.ShortPause)
	if always := func() bool { return true }; e.gone(timers.MaxSilence-ms, 0, 0, always) || !e.gone(timers.MaxSilence, 0, 0, always) {
		t.Fatal("among starved writers it does not wait the longest")
	}
}

func TestTheMeterRemembersAPeakAndCapsOnlyThat(t *testing.T) {
	var m Meter
	run := func(d time.Duration, s Sample) {
		for range d / timers.Tick {
			s.Elapsed, s.Awake = timers.Tick, timers.Tick
			m.Tick(s)
		}
	}
	near := func(what string, got, want float64) {
		t.Helper()
		if math.Abs(got-want) > 0.02*max(1, want) {
			t.Fatalf("%s: got %.2f, want %.2f", what, got, want)
		}
	}
	m.Calling()
	m.Called(errors.New("503"))
	near("one failed call", m.Peak().Bucket, failedCall)
	run(time.Minute, Sample{Load: math.NaN()})
	near("a minute of failure", m.Peak().Bucket, 60)
	m.Calling()
	m.Called(nil)
	run(halfLife, Sample{})
	near("the present, after a success", m.Present.Strain(), 0)
	near("the peak, a half-life later", m.Peak().Strain(), maxPeak/2)
}

func TestALeaderWhoseMemoryIsFullGivesWayOnlyIfAMajorityHasRoom(t *testing.T) {
	full := func(p *pulse) { p.Full = true }
	for want, other := range map[uint64]Writer{2: follower(2, health{}), 0: follower(2, health{}, full)} {
		p, o := leading(other, follower(3, health{CPU: 0.6}))
		o.Self.Pulse = &pulse{Full: true}
		var successor candidate
		for o.Now < 5*time.Second && successor.ID == 0 {
			o.Now += timers.Tick
			p.office.results.full = o.aloneFull(o.Self)
			successor, _ = p.office.judge(o, timers.Tick, p.rank(o), true)
		}
		if successor.ID != want {
			t.Errorf("the lead goes to %d, want %d", successor.ID, want)
		}
	}
	p, o := leading(follower(2, health{}, full), follower(3, health{CPU: 0.6}))
	if ranked := p.rank(o); ranked[0].ID != 3 {
		t.Errorf("the full writer comes first")
	}
}
