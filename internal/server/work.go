package server

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

var policyKinds = []jobs.Kind{jobs.Retention, jobs.Rollup}

func (s maintenanceService) ListPolicies(ctx context.Context, req *connect.Request[api.ListPoliciesRequest]) (*connect.Response[api.ListPoliciesResponse], error) {
	return list(ctx, s.Server, func(view *state.View, read *api.Read) *api.ListPoliciesResponse {
		return &api.ListPoliciesResponse{Policies: policiesOf(view, req.Msg.Table, time.Now()), Read: read}
	})
}

func (s maintenanceService) ListJobs(ctx context.Context, req *connect.Request[api.ListJobsRequest]) (*connect.Response[api.ListJobsResponse], error) {
	return list(ctx, s.Server, func(view *state.View, read *api.Read) *api.ListJobsResponse {
		res := jobsOf(view, req.Msg.Table, time.Now())
		res.Read = read
		return res
	})
}

func (s maintenanceService) ListRuns(ctx context.Context, req *connect.Request[api.ListRunsRequest]) (*connect.Response[api.ListRunsResponse], error) {
	return list(ctx, s.Server, func(view *state.View, read *api.Read) *api.ListRunsResponse {
		return &api.ListRunsResponse{Runs: runsOf(view, req.Msg), Forgotten: view.Jobs().ForgottenRuns(), Read: read}
	})
}

func (s maintenanceService) ListOrders(ctx context.Context, req *connect.Request[api.ListOrdersRequest]) (*connect.Response[api.ListOrdersResponse], error) {
	return list(ctx, s.Server, func(view *state.View, read *api.Read) *api.ListOrdersResponse {
		res := &api.ListOrdersResponse{Read: read}
		for o := range view.Jobs().Orders() {
			if wanted(req.Msg.Table, o.Table) {
				res.Orders = append(res.Orders, &api.Order{Index: o.Index, Time: api.TimeOf(o.At), By: o.By, Table: o.Table, Action: describeOrder(o)})
			}
		}
		slices.Reverse(res.Orders)
		return res
	})
}

// list answers with what build makes of the node's own state.
func list[T any](ctx context.Context, s *Server, build func(*state.View, *api.Read) *T) (*connect.Response[T], error) {
	asked := time.Now()
	view, read, err := s.node.Read(ctx, model.Freshness{})
	if err == nil {
		err = s.building.Acquire(ctx, 1)
	}
	if err != nil {
		return nil, err
	}
	defer s.building.Release(1)
	return connect.NewResponse(build(view, api.ReadOf(aged(read, asked)))), nil
}

// wanted reports whether a table passes a filter, which is empty for all.
func wanted(filter, table string) bool { return filter == "" || filter == table }

func policiesOf(view *state.View, table string, now time.Time) (policies []*api.Policy) {
	for t := range view.Jobs().Tables() {
		for _, kind := range policyKinds {
			p := t.Policy(kind)
			if p == nil || !wanted(table, t.Name) {
				continue
			}
			policy := &api.Policy{Kind: jobs.KindName(kind), Table: t.Name, Into: p.Into, Paused: p.Paused, Index: p.Index, Late: durationpb.New(view.Jobs().Late(t, kind, view, now))}
			if kind == jobs.Retention {
				policy.Keep = durationpb.New(time.Duration(p.Keep))
			} else {
				policy.Window, policy.Delay = durationpb.New(time.Duration(p.Window)), durationpb.New(time.Duration(p.Delay))
				policy.UncountedFiles = t.Uncounted
			}
			policies = append(policies, policy)
		}
	}
	return policies
}

func jobsOf(view *state.View, table string, now time.Time) *api.ListJobsResponse {
	work, clock := view.Jobs(), view.Clock()
	res := &api.ListJobsResponse{
		Halted: work.Halt(), SweepHeld: work.Sweep().Held, Tombstones: work.TombstoneCount(),
		CollectionLate: durationpb.New(work.CollectionLate(clock.Grace, now)), ClockBehind: durationpb.New(clock.Lag()),
	}
	for setback := range work.Setbacks(jobs.Clock(clock)) {
		job := jobOf(setback.Job, "failing")
		job.Id = model.ID(setback.Id).String()
		job.StuckOn, job.Attempts, job.NextAttempt = setback.Failure, setback.Attempts, api.TimeOf(jobs.NextAttempt(setback))
		if jobs.Parked(setback) {
			job.State = "parked"
		}
		res.Jobs = append(res.Jobs, job)
	}
	for _, job := range work.Open() {
		res.Jobs = append(res.Jobs, jobOf(job, "open"))
	}
	for t := range work.Tables() {
		for _, d := range t.Deletes {
			job := jobOf(&logpb.Job{Id: d.Record.Id, Kind: jobs.Delete, Table: t.Name, MinTime: d.Span.Min, MaxTime: d.Span.Max, At: d.Record.At}, "pending")
			if d.Record.Foreign > 0 {
				job.StuckOn = fmt.Sprintf("files that this database cannot rewrite: %d", d.Record.Foreign)
			}
			res.Jobs = append(res.Jobs, job)
		}
	}
	res.Jobs = slices.DeleteFunc(res.Jobs, func(job *api.Job) bool { return !wanted(table, job.Table) })
	return res
}

func jobOf(job *logpb.Job, state string) *api.Job {
	out := &api.Job{Id: model.ID(job.Id).String(), Kind: jobs.KindName(job.Kind), Table: job.Table, State: state, Node: job.Node, Term: job.Term, Since: api.TimeOf(job.At)}
	if job.Table != "" {
		out.MinTime, out.MaxTime = api.TimeOf(job.MinTime), api.TimeOf(job.MaxTime)
	}
	return out
}

func runsOf(view *state.View, req *api.ListRunsRequest) (runs []*api.Run) {
	for r := range view.Jobs().Runs() {
		if r.Index <= req.AfterIndex || req.Latest > 0 && len(runs) == int(req.Latest) {
			break
		}
		if wanted(req.Table, r.Table) {
			runs = append(runs, &api.Run{
				Kind: jobs.KindName(r.Kind), Table: r.Table, WindowStart: api.TimeOf(r.MinTime), WindowEnd: api.TimeOf(r.MaxTime), InputIndex: r.InputIndex,
				Term: r.Term, Node: r.Node, Index: r.Index, Landed: api.TimeOf(r.At), Files: r.Files, Bytes: r.Bytes,
			})
		}
	}
	slices.Reverse(runs)
	return runs
}

func describeOrder(order *logpb.Order) string {
	switch action := order.Action.(type) {
	case *logpb.Order_Set:
		if p := action.Set; p.Kind == jobs.Rollup {
			return fmt.Sprintf("set rollup: into %q, window %s, delay %s", p.Into, time.Duration(p.Window), time.Duration(p.Delay))
		}
		return fmt.Sprintf("set retention: keep %s", time.Duration(action.Set.Keep))
	case *logpb.Order_Clear:
		return "clear " + jobs.KindName(action.Clear)
	case *logpb.Order_Pause:
		return "pause " + jobs.KindName(action.Pause)
	case *logpb.Order_Resume:
		return "resume " + jobs.KindName(action.Resume)
	case *logpb.Order_Delete:
		return describeDelete(action.Delete)
	case *logpb.Order_ConfirmClock:
		return "confirm the clock: " + jobs.FormatTime(action.ConfirmClock)
	case *logpb.Order_Retry:
		return "retry job " + model.ID(action.Retry).String()
	}
	if order.GetHoldSweep() {
		return "hold the sweep"
	}
	return "release the sweep"
}

func describeDelete(d *logpb.RowDelete) string {
	terms := []string{fmt.Sprintf("delete: from %s to %s", jobs.FormatTime(d.MinTime), jobs.FormatTime(d.MaxTime))}
	if d.Shard != nil {
		terms = append(terms, fmt.Sprintf("shard %q", *d.Shard))
	}
	for _, tag := range d.Tags {
		terms = append(terms, fmt.Sprintf("%q=%q", tag.Name, tag.Value))
	}
	return strings.Join(terms, ", ")
}
