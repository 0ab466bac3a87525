package tables_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

func TestTheRaiseToEightMakesAgainTheUpperWindowsWhoseSourceIsLeft(t *testing.T) {
	p := plannerAt(t, level.Seven)
	old, recent := spans.Window(p.Now.Add(-9*day).UnixNano(), int64(time.Hour)), spans.Window(p.Now.Add(-3*day).UnixNano(), int64(time.Hour))
	p.must(p.rollUp("raw", "minutes", time.Minute))
	p.must(p.rollUp("minutes", "hours", time.Hour))
	p.add("raw", minute(old, 0))
	p.add("raw", minute(recent, 0))
	p.land("minutes")
	p.land("hours")
	p.expire("raw", 5*day)
	p.expire("minutes", 5*day)

	p.must(p.Apply(state.EncodeRaise(level.Eight)).Err())
	p.must(p.jobs().Verify())
	isDue := func(table string, span model.Span) bool { return p.jobs().Table(table).Rollup.InputIndex(span) != 0 }
	p.equal("due: the minutes, the old hour and the recent one", []bool{isDue("minutes", model.AllTime()), isDue("hours", old), isDue("hours", recent)}, []bool{false, false, true})
	p.land("hours")
	for _, hour := range []model.Span{old, recent} {
		p.equal("the files of an hour", len(p.files("hours", hour)), 1)
		p.equal("it is whole", slices.Equal(p.jobs().Coverage("hours", hour, p.Now.UnixNano()).Whole, []model.Span{hour}), true)
	}
}

// A query that needs an outdated window is refused.
func TestTheRaiseToEightOutdatesNoWindowBehindANewRetention(t *testing.T) {
	p := plannerAt(t, level.Seven)
	p.UndoWindow = time.Hour
	p.Pass(time.Second)
	hour := spans.Window(p.Now.Add(-9*day).UnixNano(), int64(time.Hour))
	p.must(p.rollUp("raw", "minutes", time.Minute))
	p.must(p.rollUp("minutes", "hours", time.Hour))
	p.add("raw", minute(hour, 0))
	p.land("minutes")
	p.land("hours")
	p.expire("raw", 5*day)
	p.mistake(&logpb.Order{Table: "minutes", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Retention, Keep: int64(5 * day)}}})
	p.veil("minutes", hour)
	current := func() error {
		if outdated := p.jobs().Coverage("hours", hour, p.Now.UnixNano()).Outdated; len(outdated) > 0 {
			return fmt.Errorf("the hours %v are outdated", outdated)
		}
		return nil
	}
	p.must(current())
	p.must(p.Apply(state.EncodeRaise(level.Eight)).Err())
	known.Bug(t, current(), "are outdated")
	p.land("hours")
	p.must(current())
}

func TestTheRaiseToEightDoubtsTheWindowsThatAnOldDeleteSpared(t *testing.T) {
	for _, repeated := range []bool{false, true} {
		p := plannerAt(t, level.Six)
		hour := spans.Window(p.Now.Add(-9*day).UnixNano(), int64(time.Hour))
		p.must(p.rollUp("raw", "minutes", time.Minute))
		p.must(p.rollUp("raw", "hours", time.Hour))
		p.add("raw", minute(hour, 0))
		p.land("minutes")
		p.land("hours")
		p.expire("raw", 5*day)
		p.must(p.delete("hours", hour))
		if repeated {
			p.must(p.delete("raw", hour))
		}
		p.Upgrade()
		p.must(p.jobs().Verify())
		p.equal("the minutes may count deleted points", len(p.jobs().Coverage("minutes", hour, p.Now.UnixNano()).Surplus) > 0, !repeated)
	}
}
