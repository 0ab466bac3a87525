package recovery

import (
	"cmp"
	"fmt"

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
func (s repeater) repeatAll(deletes []Delete) {
	s.Repeat(func() {
		for i := range deletes {
			if d := &deletes[i]; !d.Earlier && d.NotApplied != undoneByOperator {
				d.NotApplied, d.Stands, d.Sealed, d.Widened = "", false, false, nil
				if err := s.repeat(d); err != nil {
					d.NotApplied = err.Error()
				}
				d.RepeatedAt = s.Position().Index
			}
		}
	})
}

func (s repeater) repeat(d *Delete) error {
	switch {
	case d.Drop:
		return s.drop(d)
	case d.root() != "":
		return s.deleteFromRollup(d)
	}
	return s.delete(d)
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

// deleteFromRollup leaves the raw rows. Where the restored state has yet to make the windows, or has no such rollup,
// they would bring the series back, so the delete stands. Only if it cannot does it take the series from them.
//
// It also takes them where a redo meets a restore that did, since the log goes on from that.
func (s repeater) deleteFromRollup(d *Delete) error {
	tookBefore := d.TookBelow
	d.TookBelow = false
	restored := s.View().Jobs()
	if restored.Table(d.Table).Grain == d.Window && restored.Root(d.Table) == d.root() && s.obey(d.order(d.Cut)) == nil {
		view := s.View()
		d.Sealed = view.Jobs().ShowsAny(view, d.Below, d.windows(d.Window))
		return nil
	}
	d.Stands = !tookBefore && s.Stand(d.order(d.Cut), d.Window, d.Below)
	if d.Stands {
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

func (s repeater) obey(orders ...*logpb.Order) error {
	for _, order := range orders {
		command, err := state.EncodeJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: order}})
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
