package tables_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// withUndoWindow returns a planner whose orders can be undone for an hour.
func withUndoWindow(t testing.TB) *planner {
	p := newPlanner(t)
	p.UndoWindow = time.Hour
	p.Pass(time.Second)
	return p
}

// mistake gives an order that can be undone, and returns its index.
func (p *planner) mistake(order *logpb.Order) uint64 {
	p.t.Helper()
	order.Revocable = true
	p.must(p.order(order))
	return p.index()
}

func (p *planner) undo(indexes ...uint64) error {
	return p.order(&logpb.Order{Action: &logpb.Order_Revoke{Revoke: &logpb.Undone{Id: p.ID().Bytes(), Indexes: indexes}}})
}

// expirable counts the files that retention may destroy.
func (p *planner) expirable(table string) (count int) {
	for range p.jobs().Expirable(p.jobs().Table(table), p.State.View(), p.Now.UnixNano()) {
		count++
	}
	return count
}

func TestAnUndoThatShortensARetentionDestroysNothingForAnotherWindow(t *testing.T) {
	for name, order := range map[string]*logpb.Order{
		"a longer one": {Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Retention, Keep: int64(30 * day)}}},
		"a pause":      {Action: &logpb.Order_Pause{Pause: jobs.Retention}},
		"a clear":      {Action: &logpb.Order_Clear{Clear: jobs.Retention}},
	} {
		t.Run(name, func(t *testing.T) {
			p := withUndoWindow(t)
			p.add("raw", p.minuteAgo(2*day))
			p.must(p.retain("raw", day))
			order.Table = "raw"
			mistake := p.mistake(order)
			p.Pass(59 * time.Minute)
			p.must(p.undo(mistake))
			p.equal("the retention", p.jobs().Table("raw").Retention.Keep, int64(day))
			p.Pass(time.Hour)
			p.equal("the files that may go a window after the undo", p.expirable("raw"), 0)
			p.equal("the order can be undone again", p.undo(mistake) == nil, false)
			p.Pass(time.Hour)
			p.equal("the files that may go in the end", p.expirable("raw"), 1)
		})
	}
}

func TestAnOrderIsBlockedOnlyByWhatCannotBeUndone(t *testing.T) {
	p := withUndoWindow(t)
	blocker := func(index uint64) string {
		return p.jobs().Blocker(p.jobs().Revocable(index), p.State.View(), p.Now.UnixNano())
	}
	first := p.mistake(&logpb.Order{Table: "raw", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Retention, Keep: int64(day)}}})
	drop := p.mistake(&logpb.Order{Table: "raw", Action: &logpb.Order_Drop{Drop: p.ID().Bytes()}})
	p.equal("before a drop that can be undone", blocker(first), "")
	p.must(p.order(&logpb.Order{Action: &logpb.Order_Finalize{Finalize: drop}}))
	p.equal("before one that is final", blocker(first), `the order "drop" on table "raw"`)
}

func TestAnOrderJustAfterTheFinishGetsTheWritersWindow(t *testing.T) {
	for _, window := range []time.Duration{0, 30 * day} {
		p := plannerAt(t, level.Six)
		p.UndoWindow = window
		p.Upgrade()
		mistake := p.mistake(&logpb.Order{Table: "raw", Action: &logpb.Order_Drop{Drop: p.ID().Bytes()}})
		p.Pass(0)
		p.Pass(window * 9 / 10)
		p.equal("it can be undone near the end of its window", p.jobs().Revocable(mistake) != nil, window > 0)
		p.Pass(window / 10)
		p.equal("it can be undone after that", p.jobs().Revocable(mistake) != nil, false)
	}
}
