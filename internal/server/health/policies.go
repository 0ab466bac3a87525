package health

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// PoliciesOf describes the policies of some tables. It leaves out what only files could tell that the node does not hold.
func PoliciesOf(look service.Look, tables []*tables.Table, now time.Time) (policies []*api.Policy) {
	view, _ := look()
	for _, t := range tables {
		if t.Retention != nil {
			policies = append(policies, retentionOf(look, t, now))
		}
		for r := range view.Jobs().RollupsOf(t.Name) {
			if !r.Cleared {
				policies = append(policies, rollupOf(look, r, now))
			}
		}
	}
	return policies
}

func retentionOf(look service.Look, t *tables.Table, now time.Time) *api.Policy {
	view, failure := look()
	lagged := now.Add(-view.Clock().Lag()) // the lag is a problem of its own
	late, heldBy := view.Jobs().RetentionLate(t, view.ForPlanning(), lagged)
	awaits := view.Jobs().RetentionAwaits(t, view.ForPlanning(), lagged)
	if awaits > late {
		late, heldBy = awaits, nil
	}
	policy := &api.Policy{
		Kind: jobs.KindName(jobs.Retention), Table: t.Name, Paused: t.Retention.Paused, Index: t.Retention.Index, Pattern: t.Retention.Pattern,
		Keep: durationpb.New(time.Duration(t.Retention.Keep)), Late: durationpb.New(late), AwaitsTakeBack: awaits > 0,
		Idle: durationpb.New(view.Jobs().Idle(jobs.Retention, t.Name, late, now)),
	}
	if heldBy != nil {
		policy.HeldBackBy, policy.Idle = heldBy.Into, durationpb.New(min(policy.Idle.AsDuration(), rollupIdle(view.Jobs(), heldBy, late, now)))
	}
	if failure() != nil {
		policy.Late, policy.Idle = nil, nil
	}
	return policy
}

func rollupOf(look service.Look, r *tables.Tier, now time.Time) *api.Policy {
	view, failure := look()
	work, counted := view.Jobs(), model.AllTime()
	counted.Min = work.WholeFrom(r, view.ForPlanning(), view.Clock().Wall)
	late := work.RollupLate(r, now)
	policy := &api.Policy{
		Kind: jobs.KindName(jobs.Rollup), Table: r.Source, Into: r.Into, Paused: r.Paused, Index: r.Index, Pattern: r.Pattern, Spec: r.Spec,
		Window: durationpb.New(time.Duration(r.Window)), Delay: durationpb.New(time.Duration(r.Delay)), Late: durationpb.New(late),
		Idle: durationpb.New(rollupIdle(work, r, late, now)),
	}
	if d := r.Details; d != nil {
		policy.Details = &api.Details{Integral: d.Integral, States: d.States, Percentiles: d.Percentiles}
	}
	if r.From != nil {
		policy.From = api.TimeOf(*r.From)
	}
	if until, _ := view.WholeUntil(r.Into, counted); failure() == nil {
		policy.WholeUntil = api.TimeOf(until)
	}
	// The lowest rollup that is as late is the one to look at.
	for below := work.Table(r.Source).Rollup; late > 0 && below != nil && !below.Cleared && work.RollupLate(below, now) == late; below = work.Table(below.Source).Rollup {
		policy.HeldBackBy = below.Into
	}
	return policy
}

// rollupIdle counts the progress of the rollups below as a rollup's own, since it may be waiting for them.
func rollupIdle(work *tables.View, r *tables.Tier, idle time.Duration, now time.Time) time.Duration {
	for ; r != nil && idle > 0; r = work.Table(r.Source).Rollup {
		idle = work.Idle(jobs.Rollup, r.Into, idle, now)
	}
	return idle
}
