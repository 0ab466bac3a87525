package restore_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

// runFor gives an order a second, under clocks that are wrong by an offset, and returns the last one's index.
func (r ruin) runFor(t *testing.T, seconds int, offset time.Duration) uint64 {
	for range seconds {
		r.Now = r.Now.Add(time.Second)
		r.Apply(statetest.EncodeTick(r.State.Level(), state.Tick{Wall: r.Now.Add(offset), Vouched: r.Now, Elapsed: time.Second}))
		r.retain(t, "wind", hour+int64(r.State.Position().Index))
	}
	return r.State.Position().Index
}

func TestATimeIsExactOrRefusedWhereTheClocksHaveJumped(t *testing.T) {
	for name, c := range map[string]struct{ during, after time.Duration }{
		"right":                 {},
		"ahead, and put right":  {during: 10 * time.Minute},
		"a little ahead":        {during: 4 * time.Second},
		"behind, and put right": {during: -10 * time.Minute},
		"ahead for good":        {10 * time.Minute, 10 * time.Minute},
		"behind for good":       {-10 * time.Minute, -10 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRuin(t)
			r.checkpoint(t)
			r.runFor(t, 3, 0)
			want := r.runFor(t, 15, c.during)
			when := r.Now.Add(time.Second / 2)
			r.runFor(t, 2, c.during)
			r.checkpoint(t)
			r.runFor(t, 10, c.after)

			plan, err := r.plan(t, restore.Request{ToTime: when})
			if c.during == 0 {
				if err != nil || plan.Source.Index != want {
					t.Errorf("got %+v, %v; want index %d", plan, err, want)
				}
			} else if inexact := refusal[*past.InexactError](t, err); want < inexact.Earliest || want > inexact.Latest {
				t.Errorf("it names %+v, and the index is %d", inexact, want)
			}
		})
	}
}

func TestATimeBeforeAnEpochsFirstCheckpointIsFoundFromItsSeed(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	r = r.restore(t, toTheEnd)
	r.save(t, at(1))
	when := r.Now.Add(time.Millisecond)
	r.save(t, at(2))
	r.checkpoint(t)
	r.restore(t, restore.Request{ToTime: when}).shows(t, 1)
}

func TestATimeThatNoArchiveCoversIsRefused(t *testing.T) {
	r := newRuinAt(t, level.Four)
	r.checkpoint(t)
	r.save(t, at(1))
	when := r.Now.Add(time.Millisecond)
	r.Pass(time.Second)
	r.checkpoint(t)
	_, err := r.plan(t, restore.Request{ToTime: when})
	expectRefusal(t, err, "lacks the entries")
}

// slowClock is a machine whose clock is an hour behind.
type slowClock struct{ machine.Runtime }

func (s slowClock) Wall() time.Time { return s.Runtime.Wall().Add(-time.Hour) }

func TestARestoreOnASlowClockDoubtsUpToTheBucketsTime(t *testing.T) {
	r := newRuin(t)
	r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "seconds", Window: int64(time.Second)}}})
	r.checkpoint(t)
	good, lost := r.State.Position().Index, at(r.Now.Add(30*time.Second).UnixNano())
	r.Pass(30 * time.Second)
	r.save(t, lost)
	r.archive(t)
	r.overwrite(t, r.chain().Key(2), flipABit)
	slow := restore.Config{Runtime: slowClock{machine.System()}, Store: r.store}
	r = r.apply(t, must(restore.Plan(t.Context(), slow, restore.Request{To: good})), restore.Options{})
	if r.isWhole("seconds", lost) {
		t.Errorf("the window of the lost point is whole, after %+v", r.report)
	}
}

func TestARequestFromAFastClockHidesNoLaterOneThatWasInTime(t *testing.T) {
	for _, fast := range []time.Duration{100 * time.Millisecond, 2 * time.Second} {
		r := newRuin(t)
		r.checkpoint(t)
		first, second := r.upload(t, "wind", at(1)), r.upload(t, "wind", at(2))
		check(t, r.Apply(must(state.EncodeCommit(model.Change{ID: r.IDAt(r.Now.Add(fast)), Add: []model.File{first}}))).Err())
		r.Commit([]model.File{second}, nil)
		when := r.Now.Add(time.Millisecond)
		r.Now = r.Now.Add(200 * time.Millisecond)
		r.save(t, at(3))
		r.restore(t, restore.Request{ToTime: when}).shows(t, 1, 2)
	}
}

// savedBetweenTicks saves a point 0.2 s after a tick, under an id of some time after that tick, and returns its index.
func (r ruin) savedBetweenTicks(t *testing.T, id time.Duration) (index uint64, tick time.Time) {
	r.checkpoint(t)
	file := r.upload(t, "wind", at(1))
	tick, r.Now = r.Now, r.Now.Add(200*time.Millisecond)
	outcome := r.Apply(must(state.EncodeCommit(model.Change{ID: r.IDAt(tick.Add(id)), Add: []model.File{file}})))
	check(t, outcome.Err())
	r.Pass(50 * time.Millisecond)
	return outcome.Index, tick
}

func TestARestoreToATimeKeepsNoCommitThatWasSavedLater(t *testing.T) {
	r := newRuin(t)
	_, tick := r.savedBetweenTicks(t, 0)
	r.restore(t, restore.Request{ToTime: tick.Add(100 * time.Millisecond)}).shows(t)
}

func TestARestoreToATimeKeepsACommitWhoseIDIsALittleAhead(t *testing.T) {
	r := newRuin(t)
	_, tick := r.savedBetweenTicks(t, 240*time.Millisecond)
	r.restore(t, restore.Request{ToTime: tick.Add(210 * time.Millisecond)}).shows(t, 1)
}

func TestATimeBesideACommitThatTellsNoneIsRefused(t *testing.T) {
	r := newRuin(t)
	r.recorder.Now = nil
	index, tick := r.savedBetweenTicks(t, 0)
	_, err := r.plan(t, restore.Request{ToTime: tick.Add(100 * time.Millisecond)})
	inexact := refusal[*past.InexactError](t, err)
	if inexact.Earliest >= index || inexact.Latest != index {
		t.Errorf("it names %+v, and the commit is at %d", inexact, index)
	}
	for range 5 {
		r.Pass(time.Second)
	}
	r.restore(t, restore.Request{ToTime: tick.Add(4 * time.Second)}).shows(t, 1)
}
