package tables_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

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
	p.must(current())
	p.land("hours")
	p.must(current())
}

// threeTiers has one point, which each of its rollups has counted at level 7.
func threeTiers(t *testing.T) (p *planner, window model.Span) {
	p = plannerAt(t, level.Seven)
	p.UndoWindow = time.Hour
	p.Pass(time.Second)
	window = spans.Window(p.Now.Add(-9*day).UnixNano(), int64(day))
	p.must(p.rollUp("raw", "minutes", time.Minute))
	p.must(p.rollUp("minutes", "hours", time.Hour))
	p.must(p.rollUp("hours", "days", day))
	p.add("raw", minute(window, 0))
	for _, tier := range []string{"minutes", "hours", "days"} {
		p.land(tier)
	}
	return p, window
}

var clearDays = &logpb.Order{Table: "hours", Into: "days", Action: &logpb.Order_Clear{Clear: jobs.Rollup}}

func TestTheRaiseToEightSpoilsNoClearedRollup(t *testing.T) {
	p, window := threeTiers(t)
	p.must(p.order(proto.CloneOf(clearDays)))
	p.must(p.Apply(state.EncodeRaise(level.Eight)).Err())
	p.land("hours")
	staysWhole := func() {
		t.Helper()
		coverage := p.jobs().Coverage("days", window, p.Now.UnixNano())
		p.equal("the whole days", coverage.Whole, []model.Span{window})
		p.equal("those that may count deleted points", len(coverage.Surplus), 0)
	}
	staysWhole()
	for _, table := range []string{"raw", "minutes", "hours"} {
		p.expire(table, 5*day)
	}
	p.must(p.jobs().Verify())
	staysWhole()
}

func TestTheRaiseToEightPassesOverNoUpperWindowThatCanComeBack(t *testing.T) {
	for name, hide := range map[string]func(*planner) (bringBack func()){
		"cleared": func(p *planner) func() {
			p.must(p.order(proto.CloneOf(clearDays)))
			return func() { p.must(p.rollUp("hours", "days", day)) }
		},
		"dropped": func(p *planner) func() {
			drop := p.mistake(&logpb.Order{Table: "days", Action: &logpb.Order_Drop{Drop: p.ID().Bytes()}})
			return func() { p.must(p.undo(drop)) }
		},
		"in doubt": func(p *planner) func() {
			p.State.DoubtAll()
			return func() {}
		},
	} {
		t.Run(name, func(t *testing.T) {
			p, window := threeTiers(t)
			p.expire("raw", 5*day)
			p.expire("minutes", 5*day)
			bringBack := hide(p)
			p.must(p.Apply(state.EncodeRaise(level.Eight)).Err())
			bringBack()
			p.must(p.jobs().Verify())
			p.equal("the day is due", p.jobs().Table("days").Rollup.InputIndex(window) != 0, true)
		})
	}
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
