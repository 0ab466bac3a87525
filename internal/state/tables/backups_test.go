package tables_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// beginBackup reads the state. The function that it returns places the hold.
func (p *planner) beginBackup() (hold func()) {
	view := p.State.View()
	h := view.Jobs().HoldOf(p.ID(), "nightly", 7*day, p.index(), jobs.Clock(view.Clock()))
	h.Tables = view.Jobs().ListTables(nil, view.Tables())
	return func() { p.must(p.order(&logpb.Order{Action: &logpb.Order_Hold{Hold: h}})) }
}

// fillAndEmpty deletes the only file of a new table.
func (p *planner) fillAndEmpty(table string) {
	p.add(table, p.minuteAgo(time.Hour))
	p.must(p.delete(table, model.AllTime()))
	p.purge(table)
}

// holdsOverLastDelete counts the holds that keep the last delete from being erased.
func (p *planner) holdsOverLastDelete() int {
	for erasure := range p.jobs().Erased() {
		return len(p.jobs().HoldsOver(erasure, jobs.Clock(p.State.View().Clock())))
	}
	p.t.Fatal("no delete has finished")
	return 0
}

// No time passes here, so only the order of the entries tells the backup from the deletes.
func TestABackupHoldsUpOnlyTheErasuresOfTablesThatItMayKeep(t *testing.T) {
	p := newPlanner(t)
	p.add("before", p.minuteAgo(time.Hour))
	hold := p.beginBackup()
	p.fillAndEmpty("between")
	hold()
	p.equal("the holds over a table that was emptied before the hold was placed", p.holdsOverLastDelete(), 1)
	for table, want := range map[string]int{"before": 1, "between": 1, "after": 0} {
		p.fillAndEmpty(table)
		p.equal("the holds over "+table, p.holdsOverLastDelete(), want)
	}
}

func TestABackupHoldsUpTheErasureOfATableThatAClientEmptiedBeforeItsHold(t *testing.T) {
	p := newPlanner(t)
	hold := p.beginBackup()
	p.Commit(nil, []model.File{p.add("between", p.minuteAgo(time.Hour))})
	hold()
	p.fillAndEmpty("between")
	p.equal("the holds over it", p.holdsOverLastDelete(), 1)
}
