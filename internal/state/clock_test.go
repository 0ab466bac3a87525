package state_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

const year = 365 * 24 * time.Hour

type clockStep struct {
	name string
	data []byte
	want time.Duration
}

func checkDestructiveTime(t *testing.T, l *statetest.Log, start time.Time, steps []clockStep) {
	t.Helper()
	for _, step := range steps {
		mustSave(t, l.Apply(step.data))
		if got := time.Duration(l.State.View().Clock().Now - start.UnixNano()); got != step.want {
			t.Fatalf("%s: at %v, want %v", step.name, got, step.want)
		}
	}
}

func TestDestructiveTimeNeedsTwoSources(t *testing.T) {
	l := statetest.New(t)
	start, s := l.Now, time.Second
	tick := func(wall, bucket, elapsed time.Duration) []byte {
		return state.Tick{Wall: start.Add(wall), Vouched: start.Add(bucket), Elapsed: elapsed}.Encode(level.Served)
	}
	checkDestructiveTime(t, l, start, []clockStep{
		{"follows the wall", tick(s, 0, s), s},
		{"the voters alone gain nothing", tick(year, 2*s, s), 2 * s},
		{"the bucket alone gains nothing", tick(3*s, year, s), 3 * s},
		{"elapsed time alone gains nothing", tick(3*s, 3*s, year), 3 * s},
		{"never goes back", tick(-year, -year, s), 3 * s},
		{"an outage counts nothing", tick(time.Hour, time.Hour, 0), 3 * s},
		{"negative time counts nothing", tick(time.Hour, time.Hour, -time.Hour), 3 * s},
		{"catches up no faster than time passes", tick(time.Hour, time.Hour, s), 5 * s},
		{"and only as far as the bucket", tick(time.Hour, 16*s, 10*s), 16 * s},
		{"runs on with no word from the bucket", state.Tick{Wall: start.Add(time.Hour), Elapsed: s}.Encode(level.Served), 17 * s},
		{"jumps as far as the operator says", confirmClock(l, start.Add(time.Minute)), time.Minute},
		{"but not past the voters", confirmClock(l, start.Add(year)), time.Hour},
		{"does not overflow", tick(2*time.Hour, 2*time.Hour, math.MaxInt64), 2 * time.Hour},
	})
}

func TestDestructiveTimeGoesOnOnceEveryClockHasBeenSetBack(t *testing.T) {
	for at, perMinute := range map[level.Level]time.Duration{level.Three: 0, level.Four: 30 * time.Second} {
		l := statetest.NewAt(t, at)
		start, m := l.Now, time.Minute
		tick := func(wall, elapsed time.Duration) []byte { return statetest.Tick(at, start.Add(wall), elapsed) }
		checkDestructiveTime(t, l, start, []clockStep{
			{"the jump counts nothing", tick(-10*m, m), 0},
			{"goes on at half speed", tick(-9*m, m), perMinute},
			{"elapsed time alone gains nothing", tick(-9*m, year), perMinute},
			{"the voters alone gain nothing", tick(-5*m, 0), perMinute},
			{"follows the wall once that is ahead", tick(5*m, 10*m), 5 * m},
		})
	}
}

func TestDestructiveTimeAtLevel2(t *testing.T) {
	l := statetest.NewAt(t, level.Two)
	start := l.Now
	tick := func(wall, elapsed time.Duration) []byte { return statetest.Tick(level.Two, start.Add(wall), elapsed) }
	checkDestructiveTime(t, l, start, []clockStep{
		{"follows the wall", tick(time.Second, time.Second), time.Second},
		{"a jump counts twice the time spent", tick(year, time.Second), 3 * time.Second},
		{"never goes back", tick(-year, time.Second), 3 * time.Second},
		{"an outage counts nothing", tick(time.Hour, 0), 3 * time.Second},
		{"negative time counts nothing", tick(time.Hour, -time.Hour), 3 * time.Second},
		{"jumps as far as the operator says", confirmClock(l, start.Add(time.Minute)), time.Minute},
		{"but not past the voters", confirmClock(l, start.Add(year)), time.Hour},
		{"does not overflow", tick(2*time.Hour, math.MaxInt64), 2 * time.Hour},
	})
}

func TestAnAncientTimeConfirmsNothing(t *testing.T) {
	l := statetest.New(t)
	order, before := confirmClock(l, time.Date(1700, 1, 1, 0, 0, 0, 0, time.UTC)), l.State.View().Clock()
	if l.Apply(order); l.State.View().Clock() != before || state.CheckProposal(level.Three, order) == nil {
		t.Errorf("it may be proposed, or has moved the clock to %+v", l.State.View().Clock())
	}
}

func TestAClockThatAnAncientTimeHasWrappedIsMended(t *testing.T) {
	for _, ancient := range []int64{math.MinInt64 + int64(year), math.MinInt64} {
		l := statetest.NewAt(t, level.Three)
		l.Pass(time.Second)
		stamp := l.State.View().Clock().Now
		l.Apply(confirmClock(l, time.Unix(0, ancient)))
		if l.Pass(time.Second); l.State.View().Clock().Now > 0 {
			t.Fatal("level 3 no longer decides as its release does")
		}
		l.State = throughSnapshot(t, l.State)
		l.State.Convert()
		for waited := time.Duration(0); waited < roster.DefaultGrace+time.Minute; waited += time.Second {
			l.Now = l.Now.Add(time.Second)
			l.Apply(state.Tick{Wall: l.Now, Elapsed: time.Second}.Encode(level.Served))
			if clock := l.State.View().Clock(); waited < roster.DefaultGrace && (garbage.Tombstone{At: stamp}).Due(jobs.Clock(clock)) {
				t.Fatalf("an object goes after %v", waited)
			}
		}
		if clock := l.State.View().Clock(); clock.Now != l.Now.UnixNano() || !(garbage.Tombstone{At: stamp}).Due(jobs.Clock(clock)) {
			t.Errorf("the clock is %+v", clock)
		}
		l.Commit(l.Traffic(1), nil)
	}
}

func TestAClusterFoundedWithWrongClocksStartsAtTheBucketsTime(t *testing.T) {
	l := statetest.New(t)
	l.State = statetest.Genesis()
	if l.Apply(state.Tick{Wall: l.Now.Add(year)}.Encode(level.Served)); l.State.View().Started() {
		t.Fatal("the voters alone started the clock")
	}
	l.Apply(state.Tick{Wall: l.Now.Add(year), Vouched: l.Now}.Encode(level.Served))
	if now := l.State.View().Clock().Now; now != l.Now.UnixNano() {
		t.Fatalf("the clock starts at %v", time.Unix(0, now))
	}
	l.Commit(l.Traffic(1), nil)
}

func TestIDsWorkWhileTheClocksAreWrongAndOnceTheyArePutRight(t *testing.T) {
	for _, wrong := range []time.Duration{year, -year} {
		l := statetest.New(t)
		l.Now = l.Now.Add(time.Hour)
		l.Apply(state.Tick{Wall: l.Now.Add(wrong), Vouched: l.Now, Elapsed: time.Hour}.Encode(level.Served))
		mustSave(t, l.Apply(state.EncodeMark(l.IDAt(l.State.View().Clock().Present()))))
		l.Pass(time.Second)
		l.Commit(l.Traffic(1), nil)
	}
}

func TestIDsWorkAfterARestoreOnAMachineWhoseClockIsFast(t *testing.T) {
	l := statetest.New(t)
	l.State.BeginEpoch(state.Epoch{Number: 2, Position: model.Position{Index: 1e9, Term: l.Term}, Began: l.Now.Add(10 * time.Minute)}, nil)
	l.Pass(time.Second)
	mustSave(t, l.Apply(state.EncodeMark(l.IDAt(l.State.View().Clock().Present()))))
}

// Each history draws outages, new terms, jumps of both clocks, confirmations and other graces. A
// file that is removed just before any tick is known to be gone when the next is proposed.
func TestNoClockShortensAGrace(t *testing.T) {
	type removal struct {
		stamp     int64
		goneAt    time.Time
		grace     time.Duration
		ticksLeft int
	}
	for seed := range uint64(30) {
		l, random := statetest.New(t), rand.New(rand.NewPCG(seed, 0))
		truth, skew, grace := l.Now, time.Duration(0), 10*time.Second
		var waiting []removal
		for step := range 700 {
			waiting = append(waiting, removal{stamp: l.State.View().Clock().Now, grace: grace, ticksLeft: 2})
			elapsed := time.Duration(random.Int64N(int64(500 * time.Millisecond)))
			truth = truth.Add(elapsed)
			switch draw := random.IntN(60); {
			case step >= 500: // All is right again, so the graces must end.
				skew = max(0, skew)
			case draw == 0:
				skew = time.Duration(random.Int64N(int64(2*time.Hour))) - time.Hour
			case draw == 1:
				l.Now = l.State.View().Clock().Present()
				mustSave(t, l.Apply(confirmClock(l, truth.Add(year))))
			case draw == 2:
				truth, elapsed, l.Term = truth.Add(time.Minute), 0, l.Term+1
			case draw == 3:
				l.State = throughSnapshot(t, l.State)
			}
			if step == 500 {
				skew = 2 * time.Hour
			}
			l.Apply(state.Tick{Wall: truth.Add(skew), Vouched: truth.Add(skew), Elapsed: elapsed, Settings: roster.Settings{Grace: grace}}.Encode(level.Served))
			clock, rest := l.State.View().Clock(), waiting[:0]
			for _, r := range waiting {
				if r.ticksLeft--; r.ticksLeft >= 0 {
					r.goneAt = truth
				}
				if r.stamp+int64(clock.Grace) > clock.Now {
					rest = append(rest, r)
				} else if waited := truth.Sub(r.goneAt); waited < r.grace {
					t.Fatalf("seed %d, step %d: an object goes after %v of %v", seed, step, waited, r.grace)
				}
			}
			waiting = rest
		}
		if waited := truth.Sub(waiting[0].goneAt); waited > grace+time.Second {
			t.Errorf("seed %d: an object has waited %v of %v", seed, waited, grace)
		}
	}
}

func TestAnObjectKeepsTheGraceUnderWhichItsFileWasRemoved(t *testing.T) {
	l := statetest.New(t)
	files := l.Traffic(1)
	l.Commit(files, nil)
	l.Commit(nil, files)
	stamp := l.State.View().Clock().Now
	l.Pass(time.Second)
	for waited := time.Second; waited <= roster.DefaultGrace; waited += 250 * time.Millisecond {
		clock := l.State.View().Clock()
		if due := stamp+int64(clock.Grace) <= clock.Now; due != (waited == roster.DefaultGrace) {
			t.Fatalf("after %v it is due: %v", waited, due)
		}
		if running := len(l.State.View().Summary().Graces.Running); running > 40 {
			t.Fatalf("after %v there are %d countdowns", waited, running)
		}
		l.Now = l.Now.Add(250 * time.Millisecond)
		l.Apply(state.Tick{Wall: l.Now, Elapsed: 250 * time.Millisecond, Settings: roster.Settings{Grace: time.Second}}.Encode(level.Served))
	}
}

func TestALongGraceUnderWhichNothingWasRemovedHoldsUpNothing(t *testing.T) {
	l := statetest.New(t)
	pass := func(ticks int, grace time.Duration) {
		for range ticks {
			l.Now = l.Now.Add(time.Second)
			l.Apply(state.Tick{Wall: l.Now, Elapsed: time.Second, Settings: roster.Settings{Grace: grace}}.Encode(level.Served))
		}
	}
	files := l.Traffic(1)
	l.Commit(files, nil)
	pass(3, 360*time.Hour)
	pass(1, time.Second)
	l.Commit(nil, files)
	stamp := l.State.View().Clock().Now
	pass(4, time.Second)
	if clock := l.State.View().Clock(); stamp+int64(clock.Grace) > clock.Now {
		t.Errorf("an object that was removed under a grace of 1 s waits for %v", l.State.View().Summary().Graces.Running)
	}
}

func TestAHoldThatIsPlacedWhileTheClocksAreSetBackLastsAsLong(t *testing.T) {
	l, keep := statetest.New(t), time.Minute
	pass := func(seconds int, slow time.Duration) {
		for range seconds {
			l.Now = l.Now.Add(time.Second)
			l.Apply(state.Tick{Wall: l.Now.Add(-slow), Vouched: l.Now, Elapsed: time.Second}.Encode(level.Served))
		}
	}
	pass(70, 10*time.Minute)
	view := l.State.View()
	hold := view.Jobs().HoldOf(l.ID(), "backup", keep, view.Position().Index, jobs.Clock(view.Clock()))
	command, err := state.EncodeJobs(l.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: &logpb.Order{Action: &logpb.Order_Hold{Hold: hold}}}})
	if err != nil {
		t.Fatal(err)
	}
	mustSave(t, l.Apply(command))
	if at := l.State.View().Jobs().Hold(hold.Id).At; at < view.Clock().Present().UnixNano() {
		t.Errorf("after a restore it would not keep the ids of the last %v", view.Clock().Present().Sub(time.Unix(0, at)))
	}
	for _, c := range []struct {
		seconds int
		stands  bool
	}{{59, true}, {3, false}} {
		pass(c.seconds, 0)
		if view = l.State.View(); garbage.Stands(view.Jobs().Hold(hold.Id), view.Clock().Now) != c.stands {
			t.Errorf("after %d s more it stands: %v", c.seconds, !c.stands)
		}
	}
}

func TestAnObjectUnderALongGraceHoldsUpNoLaterOne(t *testing.T) {
	l := statetest.New(t)
	pass := func(ticks int, grace time.Duration) {
		for range ticks {
			l.Now = l.Now.Add(time.Second)
			l.Apply(state.Tick{Wall: l.Now, Elapsed: time.Second, Settings: roster.Settings{Grace: grace}}.Encode(level.Served))
		}
	}
	first, second := l.Traffic(1), l.Traffic(1)
	l.Commit(slices.Concat(first, second), nil)
	pass(1, 360*time.Hour)
	l.Commit(nil, first)
	pass(3, 360*time.Hour)
	pass(1, time.Second)
	l.Commit(nil, second)
	stamp := l.State.View().Clock().Now
	pass(4, time.Second)
	var wrong error
	if clock := l.State.View().Clock(); stamp+int64(clock.Grace) > clock.Now {
		wrong = errors.New("an object that was removed under a grace of 1 s waits for the one before it")
	}
	known.Bug(t, wrong, "waits for the one before it")
}
