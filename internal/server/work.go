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

func (s maintenanceService) ListJobs(ctx context.Context, req *connect.Request[api.ListJobsRequest]) (*connect.Response[api.ListJobsResponse], error) {
	return list(ctx, s.Server, func(view *state.View, read *api.Read) *api.ListJobsResponse {
		res := jobsOf(view, pendingDeletes(view.Jobs(), time.Now()), req.Msg.Table, time.Now())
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
		var askers askers
		for o := range view.Jobs().Orders() {
			if namesAsker(o) {
				askers = append(askers, o)
			} else if wanted(req.Msg.Table, o.Table) {
				res.Orders = append(res.Orders, &api.Order{Index: o.Index, Time: api.TimeOf(o.At), By: o.By, Table: o.Table, Action: describeOrder(o)})
			}
		}
		if slices.Reverse(res.Orders); req.Msg.Table == "" {
			res.Orders = withMemberEvents(res.Orders, view.Roster(), askers)
		}
		return res
	})
}

// list answers with what build makes of the node's own state.
func list[T any](ctx context.Context, s *Server, build func(*state.View, *api.Read) *T) (*connect.Response[T], error) {
	return listAs(ctx, s, model.Freshness{}, build)
}

// listAs is list for a request that has the read options.
func listAs[T any](ctx context.Context, s *Server, fresh model.Freshness, build func(*state.View, *api.Read) *T) (*connect.Response[T], error) {
	asked := time.Now()
	view, read, err := s.node.ReadCatalog(ctx, fresh)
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

func jobsOf(view *state.View, deletes []*api.Job, table string, now time.Time) *api.ListJobsResponse {
	work, clock := view.Jobs(), view.Clock()
	res := &api.ListJobsResponse{
		Halted: work.Halt(), SweepHeld: work.Sweep().Held, Tombstones: work.TombstoneCount(),
		CollectionLate: durationpb.New(work.CollectionLate(clock.Grace, now.Add(-clock.Lag()))), ClockBehind: durationpb.New(clock.Lag()),
	}
	for setback := range work.Setbacks(jobs.Clock(clock)) {
		if work.Moot(setback, view) {
			continue
		}
		job := jobOf(setback.Job, "failing")
		job.Id = model.ID(setback.Id).String()
		job.StuckOn, job.Attempts, job.NextAttempt = setback.Failure, setback.Attempts, api.TimeOf(work.NextAttempt(setback))
		if jobs.Parked(setback) {
			job.State = "parked"
		}
		res.Jobs = append(res.Jobs, job)
	}
	for _, job := range work.Open() {
		res.Jobs = append(res.Jobs, jobOf(job, "open"))
	}
	res.Jobs = append(res.Jobs, deletes...)
	res.Jobs = slices.DeleteFunc(res.Jobs, func(job *api.Job) bool { return !wanted(table, job.Table) && job.Into != table })
	return res
}

func jobOf(job *logpb.Job, state string) *api.Job {
	out := &api.Job{Id: model.ID(job.Id).String(), Kind: jobs.KindName(job.Kind), Table: job.Table, Into: job.Into, State: state, Node: job.Node, Term: job.Term, Since: api.TimeOf(job.At)}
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
				Into: r.Into, Striping: api.StripingOf(jobs.StripingOf(r)), Rows: r.Rows, Revision: r.Revision,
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
			return describeRollup(p)
		}
		return fmt.Sprintf("set retention: keep %s", time.Duration(action.Set.Keep))
	case *logpb.Order_Clear:
		return "clear " + namePolicy(action.Clear, order.Into)
	case *logpb.Order_Pause:
		return "pause " + namePolicy(action.Pause, order.Into)
	case *logpb.Order_Resume:
		return "resume " + namePolicy(action.Resume, order.Into)
	case *logpb.Order_StripeTag:
		return fmt.Sprintf("stripe by %q", action.StripeTag)
	case *logpb.Order_Delete:
		return "delete: " + describeDelete(action.Delete)
	case *logpb.Order_Reopen:
		return "reopen: " + describeSpan(jobs.SpanOf(action.Reopen))
	case *logpb.Order_Vouch:
		return "vouch: " + describeSpan(jobs.SpanOf(action.Vouch))
	case *logpb.Order_Lost:
		return "drop the lost file " + model.ID(action.Lost.Id).String()
	case *logpb.Order_Priority:
		return fmt.Sprintf("set the priority of %s to %d", action.Priority.Name, action.Priority.Priority)
	case *logpb.Order_Drop:
		return "drop the table"
	case *logpb.Order_ConfirmClock:
		return "confirm the clock: " + jobs.FormatTime(action.ConfirmClock)
	case *logpb.Order_Hold:
		return fmt.Sprintf("back up as %q, and hold the objects for %s", action.Hold.Name, time.Duration(action.Hold.Keep))
	case *logpb.Order_ReleaseHold:
		return "release backup " + model.ID(action.ReleaseHold).String()
	case *logpb.Order_SweptPrefix:
		if !action.SweptPrefix.Swept {
			return fmt.Sprintf("stop sweeping under %q", action.SweptPrefix.Prefix)
		}
		return fmt.Sprintf("sweep under %q", action.SweptPrefix.Prefix)
	case *logpb.Order_Retry:
		return "retry job " + model.ID(action.Retry).String()
	}
	if order.GetHoldSweep() {
		return "hold the sweep"
	}
	return "release the sweep"
}

func describeRollup(p *logpb.Policy) string {
	text := fmt.Sprintf("set rollup: into %q, window %s, delay %s", p.Into, time.Duration(p.Window), time.Duration(p.Delay))
	if p.From != nil {
		text += ", from " + jobs.FormatTime(*p.From)
	}
	return text
}

func namePolicy(kind jobs.Kind, into string) string {
	if into == "" {
		return jobs.KindName(kind)
	}
	return fmt.Sprintf("%s into %q", jobs.KindName(kind), into)
}

func describeSpan(span model.Span) string {
	if span == model.AllTime() {
		return "all time"
	}
	return fmt.Sprintf("from %s to %s", jobs.FormatTime(span.Min), jobs.FormatTime(span.Max))
}

func describeDelete(d *logpb.RowDelete) string {
	terms := []string{describeSpan(jobs.SpanOf(d))}
	if d.Shard != nil {
		terms = append(terms, fmt.Sprintf("shard %q", *d.Shard))
	}
	for _, tag := range d.Tags {
		terms = append(terms, fmt.Sprintf("%q=%q", tag.Name, tag.Value))
	}
	for name, cut := range cuts {
		if name != "" && cut == d.Cut {
			terms = append(terms, name+" cut windows")
		}
	}
	return strings.Join(terms, ", ")
}
