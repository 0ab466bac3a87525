package tables_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

func TestTheCopyOfARollupTakesNoRawFileAndExpiresByItsWindows(t *testing.T) {
	p := plannerAt(t, level.Six)
	p.must(p.writeFrom(tables.OriginOfCopy(time.Hour), 0, "copy"))
	p.refused(p.write("copy", p.minuteAgo(day)), model.Precondition, "copy of a rollup")
	p.equal("its grain", p.jobs().ExpiryGrain(p.jobs().Table("copy")), int64(time.Hour))
}

// withEarlierPointInOlderCopy returns the copy's file of windows.
func (p *planner) withEarlierPointInOlderCopy() model.File {
	start := p.minuteAgo(day).Min
	windows := p.File("copy", model.RollupShard, model.Span{Min: start, Max: start})
	p.Commit([]model.File{windows}, nil)
	p.add("copy", p.minuteAgo(2*day))
	return windows
}

func (p *planner) doorTakes(table string) bool {
	view := p.State.View()
	_, reason := p.jobs().Policy(table, view, jobs.Clock(view.Clock())).Door.Closed(p.minuteAgo(time.Hour))
	return reason == nil
}

func TestTheRaiseFindsAnOlderCopyBehindAnEarlierRawPoint(t *testing.T) {
	p := plannerAt(t, level.Five)
	windows := p.withEarlierPointInOlderCopy()
	p.add("wind", p.minuteAgo(day))
	p.Commit([]model.File{p.File("dropped", model.RollupShard, p.minuteAgo(day))}, nil)
	p.must(p.order(&logpb.Order{Table: "dropped", Action: &logpb.Order_Drop{Drop: p.ID().Bytes()}}))
	p.must(p.Apply(state.EncodeRaise(level.Six)).Err())
	for table, isCopy := range map[string]bool{"copy": true, "wind": false, "dropped": false} {
		p.equal(table+" is an older copy", p.jobs().Lineage(table).OldCopy, isCopy)
		p.equal(table+" takes writes", p.doorTakes(table), !isCopy)
	}

	p.Commit(nil, []model.File{windows})
	p.equal("with no window left, it is an older copy", p.jobs().Lineage("copy").OldCopy, false)
	p.equal("with no window left, it takes writes", p.doorTakes("copy"), true)
}

func TestTheFinishFindsAnOlderCopyBehindMoreRawFilesThanTheRaiseReads(t *testing.T) {
	p := plannerAt(t, level.Five)
	p.withEarlierPointInOlderCopy()
	for i := range 1000 {
		p.add("copy", p.minuteAgo(2*day))
		p.add(fmt.Sprint("other", i), p.minuteAgo(day))
	}
	p.must(p.Apply(state.EncodeRaise(level.Six)).Err())
	p.equal("the raise has marked it", p.jobs().Lineage("copy").OldCopy, false)
	p.equal("the finish, which asks this of every table, finds it", p.jobs().IsOldCopy("copy", p.State.View()), true)
	p.must(p.jobs().CheckWindow("copy", time.Minute, p.State.View()))
	p.must(p.writeFrom(tables.OriginOfCopy(time.Minute), 0, "copy"))
	p.equal("once its window is declared, it takes writes", p.doorTakes("copy"), false)
}
