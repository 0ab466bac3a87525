package restore_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// keeps reports whether a hold keeps the object of a file that has left the catalog.
func (r ruin) keeps(file model.File) bool {
	for tombstone := range r.State.View().Jobs().Held(jobs.Clock(r.State.Clock())) {
		if tombstone.Key == file.Key {
			return true
		}
	}
	return false
}

// rewrite replaces a file with a new one.
func (r ruin) rewrite(t *testing.T, file model.File) model.File {
	rewritten := r.upload(t, file.Table, file.Span)
	r.Commit([]model.File{rewritten}, []model.File{file})
	return rewritten
}

func (r ruin) releaseSweep(t *testing.T) {
	r.order(t, &logpb.Order{Action: &logpb.Order_HoldSweep{}})
	r.Pass(time.Millisecond)
}

// jump moves the clocks, with no time passing.
func (r ruin) jump(by time.Duration) {
	vouched := time.Unix(0, r.State.Clock().Now)
	r.Now = r.Now.Add(by)
	r.Apply(statetest.EncodeTick(r.State.Level(), state.Tick{Wall: r.Now, Vouched: vouched}))
}

// saveAhead is save while the clocks are an hour ahead.
func (r ruin) saveAhead(t *testing.T, span model.Span) model.File {
	r.jump(time.Hour)
	defer r.jump(-time.Hour)
	file := r.File("wind", "", span)
	file.Key, file.Bytes = "test/wind/"+file.ID.String(), 4
	must(r.store.Create(t.Context(), file.Key, []byte("rows")))
	r.Commit([]model.File{file}, nil)
	return file
}

// overwrite replaces an object, and returns what it held.
func (r ruin) overwrite(t *testing.T, key string, change func([]byte) []byte) []byte {
	body, etag, err := r.store.Get(t.Context(), key)
	check(t, err)
	must(r.store.Swap(t.Context(), key, change(slices.Clone(body)), etag))
	return body
}

func flipABit(body []byte) []byte {
	body[len(body)/2] ^= 1
	return body
}

func TestTheWayForwardIsHeldAfterABackupWithNoHoldOfItsOwn(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	shared := r.save(t, at(1))
	backup := r.backUp(t)
	r.save(t, at(2))
	r = r.restore(t, from(backup))
	if r.rewrite(t, shared); !r.keeps(shared) {
		t.Error("a file of both histories is not held")
	}
}

func TestTheWayForwardIsHeldPastASegmentThatIsPutBackLater(t *testing.T) {
	for name, behind := range map[string]uint64{"the newest": 0, "an earlier one": 1} {
		t.Run(name, func(t *testing.T) {
			r := newRuin(t)
			r.checkpoint(t)
			shared := r.save(t, at(1))
			for _, time := range []int64{2, 3} {
				r.archive(t)
				r.save(t, at(time))
			}
			r.archive(t)
			end := must(r.chain().End(t.Context()))
			key := r.chain().Key(end.Number - behind)
			sound := r.overwrite(t, key, flipABit)

			_, err := r.plan(t, toTheEnd)
			r = r.restore(t, restore.Request{To: refusal[*past.BrokenError](t, err).Good})
			if r.rewrite(t, shared); !r.keeps(shared) || r.report.Lossless || !r.report.DoubtsAll {
				t.Errorf("the old file is held: %v, after %+v", r.keeps(shared), r.report)
			}
			r.overwrite(t, key, func([]byte) []byte { return sound })
			r.restore(t, restore.Request{To: end.Last.Index}).shows(t, 1, 2, 3)
		})
	}
}

func TestHoldsOfAnEndedHistoryKeepFilesThatFastClocksNamed(t *testing.T) {
	for _, byBackup := range []bool{false, true} {
		r := newRuin(t)
		r.checkpoint(t)
		ahead := r.saveAhead(t, at(1))
		back := r.State.Position().Index
		r.save(t, at(2))
		if byBackup {
			r.hold(t, "later")
		}
		r = r.restore(t, restore.Request{To: back})
		if byBackup {
			r.releaseSweep(t)
		}
		if r.rewrite(t, ahead); !r.keeps(ahead) {
			t.Errorf("with a backup (%v), the file is not held", byBackup)
		}
	}
}

func TestASecondRestoreStillCountsWhatTheFirstGaveUp(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	back := r.State.Position().Index
	r.save(t, at(1))
	r = r.restore(t, restore.Request{To: back}).restore(t, toTheEnd)
	if got := must(past.Untaken(t.Context(), r.store, r.State.View())); got != 1 {
		t.Errorf("it counts %d objects", got)
	}
	r.releaseSweep(t)
	r = r.restore(t, toTheEnd)
	if got := must(past.Untaken(t.Context(), r.store, r.State.View())); got != 0 {
		t.Errorf("after a release it counts %d objects", got)
	}
}

func TestAnUndoOnTheWayForwardIsNotTooLate(t *testing.T) {
	for _, leftOut := range []bool{false, true} {
		r := newRuin(t)
		r.checkpoint(t)
		back := from(r.backUp(t))
		r.save(t, at(1))
		mistake := r.byMistake().erase(t, "wind", firstHour)
		r.save(t, at(2))
		if leftOut {
			back.Undo = []uint64{mistake}
		}
		forward := restore.Request{To: r.State.Position().Index}
		if r = r.restore(t, back).restore(t, forward); !leftOut {
			r.undo(t, mistake)
		}
		r.shows(t, 1, 2)
	}
}

func TestPointsAheadOfTheClockThatAreGivenUpAreDoubted(t *testing.T) {
	r := newRuin(t)
	r.setRollup(t, "hours")
	r.checkpoint(t)
	backup, now := r.backUp(t), time.Now().UnixNano()
	forecast, between, stray := at(now+5*hour), at(now+10*hour), at(now+15*hour)
	r.save(t, forecast)
	r.save(t, stray)
	plan := must(r.plan(t, from(backup)))
	r = r.apply(t, plan, restore.Options{})
	r.Pass(20 * time.Hour)
	for span, whole := range map[model.Span]bool{forecast: false, between: true, stray: false} {
		printed := slices.ContainsFunc(plan.InDoubt(), func(rows past.Range) bool {
			return rows.From.UnixNano() <= span.Min && span.Max <= rows.To.UnixNano()
		})
		if r.isWhole("hours", span) != whole || printed == whole {
			t.Errorf("at %v the rollup is whole: %v, and the ranges to vouch for are %v", span, r.isWhole("hours", span), plan.InDoubt())
		}
	}
}

func TestTheObjectsThatTheThirdReleaseMayNotHaveTakenBackAreCounted(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	r = r.restore(t, toTheEnd)
	r.lose(t, layout.ReportKey(2))
	must(r.store.Create(t.Context(), layout.ReportKey(2), []byte(`{"start": {"epoch": 2}, "unlisted": [{"key": "rows"}]}`)))
	if got := must(past.Untaken(t.Context(), r.store, r.State.View())); got != 1 {
		t.Errorf("%d objects stand in the way of the sweep", got)
	}
}
