package restore

import (
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// repeater obeys the later deletes again, in the first state of an epoch.
type repeater struct{ *state.State }

// repeatAll notes in each delete what it could not do.
func (s repeater) repeatAll(deletes []past.Delete) {
	s.Repeat(func() {
		for i := range deletes {
			if d := &deletes[i]; d.IsRepeated() {
				d.NotApplied, d.Stands, d.Redacted, d.Widened = "", false, false, nil
				if err := s.repeat(d); err != nil {
					d.NotApplied = err.Error()
				}
				d.RepeatedAt = s.Position().Index
			}
		}
	})
}

func (s repeater) repeat(d *past.Delete) error {
	switch {
	case d.Drop:
		return s.drop(d)
	case d.TagKey != "" && s.Level() < level.Seven:
		return errors.New("its receipt is lost, and this state is from before the upgrade, so it cannot go by the hashes of its tags")
	case d.Record == nil:
		return s.repeatUnrecorded(d)
	}
	for _, rollup := range d.Resumes {
		s.resume(rollup)
	}
	repeated, err := s.RepeatDelete(d.Order(d.Cut))
	if d.Widened = repeated.Widened; err == nil && len(repeated.Kept) > 0 {
		err = fmt.Errorf("the table's rows are deleted, but the rollup %q still counts them: it cannot be made again, and its rows do not tell them from others", repeated.Kept[0])
	}
	return err
}

// resume sets a cleared rollup again. If that is refused, the delete that needs it is widened, and says so.
func (s repeater) resume(rollup string) {
	view := s.View()
	r := view.Jobs().Table(rollup).Rollup
	if r == nil || !r.Cleared {
		return
	}
	policy := &logpb.Policy{Kind: jobs.Rollup, Into: rollup, Window: r.Window, Delay: r.Delay}
	if view.Jobs().CheckResumable(r.Source, policy, view) == nil {
		_ = s.obey(ownOrder(&logpb.Order{Table: r.Source, Action: &logpb.Order_Set{Set: policy}}))
	}
}

func clearOrder(d *past.Delete, table string, kind jobs.Kind, into string) *logpb.Order {
	return &logpb.Order{By: d.By, Table: table, Into: into, Action: &logpb.Order_Clear{Clear: kind}}
}

// drop first clears the table's rollups, as the later history had to. They outlive a drop, so no delete
// that reaches them may stand in for it.
func (s repeater) drop(d *past.Delete) error {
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
	return s.obey(append(orders, &logpb.Order{By: d.By, Table: d.Table, Record: d.Recorded(), Revocable: d.Revocable, Action: &logpb.Order_Drop{Drop: d.ParsedID().Bytes()}})...)
}

func (s repeater) obey(orders ...*logpb.Order) error { return past.Obey(s.State, orders...) }
