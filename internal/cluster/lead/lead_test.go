package lead

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

const ms = time.Millisecond

type health = roster.Health

func TestRankPutsTheHealthyAndCurrentFirstAndIgnoresNoise(t *testing.T) {
	candidates := []Candidate{
		{ID: 1, Health: health{Load: 2}}, {ID: 2, Lagging: true}, {ID: 3, Health: health{CPU: 0.6}},
		{ID: 5, Health: health{Disk: 0.01}}, {ID: 4, Health: health{Disk: 0.2}},
	}
	Rank(candidates)
	var order []uint64
	for _, c := range candidates {
		order = append(order, c.ID)
	}
	if want := []uint64{4, 5, 3, 2, 1}; !slices.Equal(order, want) {
		t.Fatalf("got %v, want %v", order, want)
	}
}

func TestTheLeadMovesOnlyToAWriterThatDoesBetter(t *testing.T) {
	for name, tc := range map[string]struct {
		own       Results
		successor Candidate
		want      string
		after     time.Duration
	}{
		"all is well":                    {Results{Health: health{Disk: 0.9}}, Candidate{Maintains: true}, "", 0},
		"its disk hangs":                 {Results{Health: health{Disk: 1}}, Candidate{}, "disk", timers.Confirm},
		"all disks are slow":             {Results{Health: health{Disk: 3}}, Candidate{Health: health{Disk: 1}}, "", 0},
		"it hangs among slow disks":      {Results{Health: health{Disk: 16}}, Candidate{Health: health{Disk: 4}}, "disk", timers.Confirm},
		"its bucket fails":               {Results{Health: health{Bucket: 1}}, Candidate{}, "bucket", timers.ConfirmBucket},
		"the other was only lucky":       {Results{Health: health{Bucket: 3}}, Candidate{Health: health{Bucket: failedCall}}, "", 0},
		"it was only unlucky":            {Results{Health: health{Bucket: 60}}, Candidate{Health: health{Bucket: failedCall}}, "", 0},
		"changes wait for its bucket":    {Results{Health: health{Bucket: 8}, LedgerWait: 8 * time.Second}, Candidate{Health: health{Bucket: 2}}, "bucket", timers.ConfirmBucket},
		"its entries are stuck":          {Results{Stuck: true}, Candidate{Health: health{Load: 4}}, "links", timers.ConfirmLinks},
		"its links are narrow":           {Results{BatchWait: time.Second, BatchBytes: 5 << 20}, Candidate{Crossing: 10 * ms}, "links", timers.ConfirmLinks},
		"all links are narrow":           {Results{BatchWait: 4 * time.Second, BatchBytes: 5 << 20}, Candidate{Crossing: 200 * ms}, "", 0},
		"the other has not yet tried":    {Results{Health: health{Disk: 9, Bucket: 9}}, Candidate{Doubts: Doubts{Disk: true, Bucket: true}}, "", 0},
		"only a slow one has the bucket": {Results{Health: health{Bucket: 9}}, Candidate{Health: health{Disk: 2}}, "bucket", timers.ConfirmBucket},
		"its maintenance fails":          {Results{Behind: true, CoolingDown: true}, Candidate{Maintains: true}, "maintenance", timers.Confirm},
		"it would fail for anyone":       {Results{Behind: true}, Candidate{}, "", 0},
		"the other could not maintain":   {Results{Health: health{Disk: 4}}, Candidate{Doubts: Doubts{Maintenance: true}}, "", 0},
		"that beats a dead disk":         {Results{Health: health{Disk: 10}}, Candidate{Doubts: Doubts{Maintenance: true}}, "disk", timers.Confirm},
		"it is loaded":                   {Results{Health: health{Load: 1}}, Candidate{Health: health{Load: 0.5}}, "load", timers.Confirm},
		"the load followed the lead":     {Results{Health: health{Load: 2}, CoolingDown: true}, Candidate{}, "", 0},
		"the other's disk is worse":      {Results{Health: health{Load: 2}}, Candidate{Health: health{Disk: 2}}, "", 0},
		"the other is merely loaded":     {Results{Health: health{Disk: 3}}, Candidate{Health: health{Load: 2}}, "disk", timers.Confirm},
		"all lack the bucket too":        {Results{Health: health{Disk: 1, Bucket: 60}}, Candidate{Health: health{Bucket: 60}}, "disk", timers.Confirm},
	} {
		t.Run(name, func(t *testing.T) {
			var judge Judge
			got, after := "", time.Duration(0)
			for now := time.Second; now < time.Minute && got == ""; now += timers.Tick {
				if _, why := judge.Review(now, tc.own, []Candidate{tc.successor}); why != nil {
					got, after = why.Name, now-time.Second
				}
			}
			if got != tc.want || after != tc.after {
				t.Fatalf("got %q after %v, want %q after %v", got, after, tc.want, tc.after)
			}
		})
	}
}

func TestAMomentOfResultsStartsTheWaitAgain(t *testing.T) {
	var judge Judge
	for now := time.Second; now < time.Minute; now += timers.Tick {
		if _, why := judge.Review(now, Results{Stuck: now%time.Second != 0}, []Candidate{{}}); why != nil {
			t.Fatalf("a leader that commits every second goes at %v", now)
		}
	}
}

func TestTheCoolDownDoublesAndIsForgotten(t *testing.T) {
	now := time.Unix(1e9, 0)
	terms := []roster.Term{{ForHealth: true, Since: now.Add(-time.Hour)}, {Since: now}}
	for _, want := range []time.Duration{0, 2, 4, 8, 16, 32, 64, 120, 120} {
		if got := CoolDown(terms, now); got != want*time.Second {
			t.Fatalf("after %d terms: got %v, want %d s", len(terms), got, want)
		}
		terms = append(terms, roster.Term{ForHealth: true, Since: now})
	}
}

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
		if got := e.Stand(step.now, step.rank, step.allies); got != step.want {
			t.Fatalf("%+v: got %v", step, got)
		}
	}
	if e.Voted(1100*ms, 0); e.Stand(1150*ms, 0, 4) || !e.Stand(1160*ms, 0, 4) {
		t.Fatal("a vote did not get exactly its ballot")
	}
}

func TestALeaderThatGaveUpStandsLateAndThenAsBefore(t *testing.T) {
	var e Election
	e.GaveUp(time.Second)
	if e.Stand(time.Second, 0, 0) || !e.Stand(time.Second+timers.Rest, 0, 0) {
		t.Fatal("it did not wait exactly its rest")
	}
	if e.Heard(time.Minute); !e.Stand(time.Minute, 0, 0) {
		t.Fatal("it still waits a minute later")
	}
}

func TestPatienceLearnsFromNearMissesOnly(t *testing.T) {
	var e Election
	never := func() bool { return false }
	if e.Survived(0, 5*time.Second); !e.Gone(timers.MinSilence, never) {
		t.Fatal("a real fault taught patience")
	}
	if e.Survived(0, 120*ms); e.Gone(230*ms, never) || !e.Gone(240*ms, never) {
		t.Fatalf("its patience is %v after a silence of 120 ms", e.Patience(0))
	}
	if always := func() bool { return true }; e.Gone(timers.MaxSilence-ms, always) || !e.Gone(timers.MaxSilence, always) {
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
	m.Called(nil)
	run(halfLife, Sample{})
	near("the present, after a success", m.Present.Strain(), 0)
	near("the peak, a half-life later", m.Peak().Strain(), maxPeak/2)
}
