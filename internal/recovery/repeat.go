package recovery

import (
	"cmp"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// repeater obeys the later deletes again, in the first state of an epoch.
type repeater struct{ *state.State }

// repeatAll notes in each delete what it could not do.
func (s repeater) repeatAll(deletes []Delete, p freezer) {
	s.Repeat(func() {
		for i := range deletes {
			if d := &deletes[i]; d.NotApplied == undone {
				s.UndoStanding(d.id())
			} else if !d.obeyed {
				d.TookBelow, d.Stands, d.Widened = false, false, nil
				// The rows that an earlier restore brought back may have been merged since.
				d.NotApplied = cmp.Or(s.repeat(d, p), d.NotApplied)
			}
		}
	})
}

// inheritHolds keeps every backup that the past knows of as good as it was.
func (s repeater) inheritHolds(index uint64, p *past, revived []*logpb.Hold) {
	s.InheritHolds(index, p.latest, append(p.newerHolds(), revived...)...)
	for _, order := range p.receipts {
		if order.GetReleaseHold() != nil {
			_ = s.obey(&logpb.Order{By: order.By, Action: order.Action}) // It may have ended already.
		}
	}
}

func (s repeater) repeat(d *Delete, p freezer) (shortfall string) {
	var err error
	switch early := s.Level() < level.Three; {
	case early && d.Drop:
		err = s.dropEarly(d)
	case early:
		err = s.deleteEarly(d, p)
	case d.Drop:
		err = s.drop(d)
	case d.root() != "":
		err = s.deleteFromRollup(d)
	default:
		err = s.delete(d)
	}
	if err != nil {
		return err.Error()
	}
	return ""
}

func deleteOrder(d *Delete, table string, rows *logpb.RowDelete) *logpb.Order {
	return &logpb.Order{By: d.By, Table: table, Action: &logpb.Order_Delete{Delete: rows}}
}

func clearOrder(d *Delete, table string, kind jobs.Kind, into string) *logpb.Order {
	return &logpb.Order{By: d.By, Table: table, Into: into, Action: &logpb.Order_Clear{Clear: kind}}
}

// drop first clears the table's rollups, as the later history had to. They outlive a drop, so no delete
// that reaches them may stand in for it.
func (s repeater) drop(d *Delete) error {
	view := s.View()
	var orders []*logpb.Order
	for rollup := range view.Jobs().RollupsOf(d.Table) {
		if rollup.Cleared || view.Jobs().Table(d.Table).Rollup != nil { // the drop of a middle tier is refused
			continue
		}
		if rollup.Owes() {
			s.Forgo(rollup.Into)
			d.Widened = append(d.Widened, rollup.Into)
		}
		orders = append(orders, clearOrder(d, d.Table, jobs.Rollup, rollup.Into))
	}
	return s.obey(append(orders, &logpb.Order{By: d.By, Table: d.Table, Action: &logpb.Order_Drop{Drop: d.id().Bytes()}})...)
}

// delete obeys a delete as it was ordered. The restored policies may refuse what the later ones allowed. The
// rows must go all the same, so it then deletes them in the way that the least can refuse.
func (s repeater) delete(d *Delete) error {
	refusal := s.obey(d.order(d.Cut))
	if refusal == nil {
		return nil
	}
	if err := s.obey(d.order(logpb.RowDelete_CUT_KEEP)); err != nil {
		return err
	}
	return fmt.Errorf("the table's rows are deleted, but a rollup may still count them: %w", refusal)
}

func (d *Delete) order(cut logpb.RowDelete_Cut) *logpb.Order {
	rows := d.rows(d.span(), d.Shard)
	rows.Cut, rows.Opaque = cut, d.Opaque
	return deleteOrder(d, d.Table, rows)
}

// deleteFromRollup leaves the raw rows if it can. Where the restored state has yet to make the windows, or has no such
// rollup, they would bring the series back, so it takes it from them, unless another rollup needs them.
func (s repeater) deleteFromRollup(d *Delete) error {
	restored := s.View().Jobs()
	if restored.Table(d.Table).Grain == d.Window && restored.Root(d.Table) == d.root() && s.obey(d.order(d.Cut)) == nil {
		s.noteSpared(d)
		return nil
	}
	if d.Stands = s.Level() >= level.Four && s.Stand(d.order(d.Cut), d.Window, d.Below); d.Stands {
		s.noteSpared(d)
		return s.checkCuts(d)
	}
	if windows := d.windows(d.Window); windows.Min <= windows.Max {
		rows := d.rows(windows, nil)
		rows.Cut, rows.Opaque = cmp.Or(d.Cut, logpb.RowDelete_CUT_KEEP), d.Opaque
		if err := s.DeleteBelow(deleteOrder(d, d.root(), rows), d.Table, d.Below); err != nil {
			return err
		}
		d.TookBelow = true
	}
	return s.checkCuts(d)
}

// noteSpared keeps what earlier restores have noted, as the merges of their rows may still be taken back.
func (s repeater) noteSpared(d *Delete) {
	windows, periods := d.windows(d.Window), rangesOf("", d.Spared)
	for file := range s.View().Files(model.Selection{Table: d.root(), Span: windows}) {
		if windows.Min <= windows.Max {
			periods = append(periods, rangeOf("", spans.Clip(tables.WholeWindows(file.Span, d.Window, true), windows)))
		}
	}
	d.Spared = nil
	for _, spared := range joined(periods) {
		d.Spared = append(d.Spared, spared.span())
	}
}

// checkCuts names the windows that a delete on a rollup could cut only because their rows had gone, if those are back.
func (s repeater) checkCuts(d *Delete) error {
	if d.Cut != logpb.RowDelete_CUT_UNSPECIFIED {
		return nil
	}
	for _, end := range []int64{d.span().Min, d.span().Max} {
		window := tables.WholeWindows(model.Span{Min: end, Max: end}, d.Window, true)
		if d.span().Covers(window) {
			continue
		}
		for _, table := range append([]string{d.Table}, d.Below...) {
			for range s.View().Files(model.Selection{Table: table, Span: window}) {
				return fmt.Errorf("it cuts the window at %s, whose rows had gone and are back in %q", spans.FormatTime(window.Min), table)
			}
		}
	}
	return nil
}

// dropEarly does below level 3 what a drop does. There, no delete reaches a cleared rollup.
func (s repeater) dropEarly(d *Delete) error {
	var orders []*logpb.Order
	table := s.View().Jobs().Table(d.Table)
	if len(table.Targets) > 0 {
		orders = append(orders, clearOrder(d, d.Table, jobs.Rollup, ""))
	}
	if table.Rollup != nil {
		orders = append(orders, clearOrder(d, table.Rollup.Source, jobs.Rollup, ""))
	}
	if table.Retention != nil {
		orders = append(orders, clearOrder(d, d.Table, jobs.Retention, ""))
	}
	return s.obey(append(orders, deleteOrder(d, d.Table, d.rows(d.span(), nil)))...)
}

// deleteEarly orders a delete on each table that it is to reach. Below level 3 it would get to no
// frozen window, and to no cleared rollup.
func (s repeater) deleteEarly(d *Delete, p freezer) error {
	restored := s.View().Jobs()
	orders := []*logpb.Order{deleteOrder(d, d.Table, d.rows(d.span(), d.Shard))}
	if windows := d.windows(d.Window); d.root() != "" && windows.Min <= windows.Max {
		d.TookBelow = true
		for _, table := range d.Below {
			orders = append(orders, deleteOrder(d, table, d.rows(windows, nil)))
		}
	}
	var kept []string
	if d.Above = p.above(d); len(d.Above) == 0 && d.root() == "" {
		var more []*logpb.Order
		more, kept = p.reachFrozen(restored, d)
		orders = append(orders, more...)
	}
	for _, table := range d.Above {
		grain := restored.Table(table).Grain
		if grain == 0 {
			continue
		}
		windows, direct := d.windows(grain), d.Shard == nil && (len(d.Tags) == 0 || !d.Opaque)
		remade := []model.Span{d.span()}
		if direct && windows.Min <= windows.Max {
			orders, remade = append(orders, deleteOrder(d, table, d.rows(windows, nil))), without(d.span(), windows)
		}
		for range remade {
			if d.Cut == logpb.RowDelete_CUT_UNSPECIFIED && restored.Table(table).Rollup == nil {
				kept = append(kept, table)
				break
			}
		}
	}
	if err := s.obey(orders...); err != nil || len(kept) == 0 {
		return err
	}
	return fmt.Errorf("the table's rows are deleted, but below level 3 %q may still count some in windows that are not made again", kept)
}

func (s repeater) obey(orders ...*logpb.Order) error {
	for _, order := range orders {
		command, err := encodeOrder(model.ID{}, order)
		if err != nil {
			return err
		}
		at := s.Position()
		if err := s.Apply(state.Entry{Index: at.Index + 1, Term: at.Term, Data: command}).Err(); err != nil {
			return err
		}
	}
	return nil
}

func encodeOrder(id model.ID, order *logpb.Order) ([]byte, error) {
	return state.EncodeJobs(id, &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: order}})
}
