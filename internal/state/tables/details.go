package tables

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// A detail that a window lacks can never be recovered once its points have gone. So an order only adds to a rollup's
// details, unless it names some to forget, and one that leaves an option out loses nothing.

// A rollup keeps each detail of up to maxDetailFields, whose names have up to maxFieldBytes.
const maxDetailFields, maxFieldBytes = 256, 255

// FieldDetails returns those that the rollup's own policy asks for.
func (r *Tier) FieldDetails() model.Details {
	d := r.GetDetails()
	return model.Details{Integral: d.GetIntegral(), States: d.GetStates(), Percentiles: d.GetPercentiles()}
}

// changeDetails returns nil if none is left.
func changeDetails(old, added, removed *logpb.Details) *logpb.Details {
	change := func(of func(*logpb.Details) []string) []string {
		kept := slices.DeleteFunc(slices.Clone(of(old)), func(field string) bool { return slices.Contains(of(removed), field) })
		return slices.Compact(slices.Sorted(slices.Values(append(kept, of(added)...))))
	}
	changed := &logpb.Details{
		Integral:    change((*logpb.Details).GetIntegral),
		States:      change((*logpb.Details).GetStates),
		Percentiles: change((*logpb.Details).GetPercentiles),
	}
	if proto.Size(changed) == 0 {
		return nil
	}
	return changed
}

// hasMore reports whether some details have one that the others lack.
func hasMore(details, others *logpb.Details) bool { return changeDetails(details, nil, others) != nil }

// detailsAfter returns what the rollup of a table keeps once an order has set it.
func (v *View) detailsAfter(table string, order *logpb.Policy) (*logpb.Details, error) {
	if order.Details == nil && order.Forget == nil {
		return v.ownDetails(table, order), nil
	}
	if err := checkDetails(order.Details); err != nil {
		return nil, err
	}
	if err := checkDetails(order.Forget); err != nil {
		return nil, err
	}
	if t := v.Table(table); t.Rollup != nil || t.IsCopyOfRollup() {
		return nil, v.checkInherited(table, order)
	}
	details := changeDetails(v.ownDetails(table, order), order.Details, order.Forget)
	return details, checkDetails(details)
}

func (v *View) ownDetails(table string, order *logpb.Policy) *logpb.Details {
	if r := v.Table(order.Into).Rollup; r != nil && r.Source == table {
		return r.Details
	}
	return nil
}

func checkDetails(d *logpb.Details) error {
	for _, fields := range [][]string{d.GetIntegral(), d.GetStates(), d.GetPercentiles()} {
		if len(fields) > maxDetailFields {
			return model.Refuse(model.Invalid, "a rollup keeps the integral, the states and the percentiles of up to %d fields each, and not of %d", maxDetailFields, len(fields))
		}
		if slices.ContainsFunc(fields, func(field string) bool { return field == "" || len(field) > maxFieldBytes }) {
			return model.Refuse(model.Invalid, "the name of a field must have from 1 to %d bytes", maxFieldBytes)
		}
	}
	return nil
}

// checkInherited lets the rollup of a rollup name only what it gets anyway.
func (v *View) checkInherited(table string, order *logpb.Policy) error {
	lowest, inherited := table, (*logpb.Details)(nil)
	for r := range v.chain(table) {
		lowest, inherited = r.Into, r.Details
	}
	if order.Forget == nil && !hasMore(order.Details, inherited) {
		return nil
	}
	return model.Refuse(model.Precondition, "table %q holds windows, and a rollup of it keeps the integrals, states and percentiles that those have: "+
		"set them on the rollup that fills %q from raw points", table, lowest)
}

// makeAgain has the windows made once more that can be: those that are whole, and that the target's retention has not taken.
func (s *State) makeAgain(r *Tier, env jobs.Env) {
	var windows []model.Span
	for whole := range r.windows.Whole().Spans(model.AllTime()) {
		windows = slices.AppendSeq(windows, r.windows.Taken().Gaps(whole, r.Window))
	}
	for _, span := range windows {
		s.markData(s.Table(r.Into).Rollup, span, env)
	}
}
