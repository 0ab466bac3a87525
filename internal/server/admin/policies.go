package admin

import (
	"cmp"
	"context"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/server/health"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// SetRetention implements api.MaintenanceServiceHandler.
func (s Maintenance) SetRetention(ctx context.Context, req *connect.Request[api.SetRetentionRequest]) (*connect.Response[api.SetRetentionResponse], error) {
	order, err := parseRetention(req.Msg)
	if err != nil {
		return nil, err
	}
	res := &api.SetRetentionResponse{}
	if req.Msg.DryRun {
		res.Impact, err = dryRun(ctx, s, order, s.rehearseRetention)
	} else {
		res.Index, err = s.setPolicy(ctx, req.Msg.Id, order, req.Msg.Erase)
	}
	return respond(res, err)
}

func parseRetention(req *api.SetRetentionRequest) (*logpb.Order, error) {
	keep, err := parseDuration("keep", req.Keep)
	return &logpb.Order{Table: req.Table, IfIndex: req.IfIndex, Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Retention, Keep: keep}}}, err
}

// SetRollup implements api.MaintenanceServiceHandler.
func (s Maintenance) SetRollup(ctx context.Context, req *connect.Request[api.SetRollupRequest]) (*connect.Response[api.SetRollupResponse], error) {
	order, err := parseRollup(req.Msg)
	if err != nil {
		return nil, err
	}
	id, err := api.ParseID("id", req.Msg.Id)
	if err != nil {
		return nil, err
	}
	view, err := s.beforeOrder(ctx, order)
	if err == nil && !view.Answered(id) {
		err = s.screenRollup(ctx, view, order)
	}
	if err != nil {
		return nil, err
	}
	index, err := s.setPolicy(ctx, req.Msg.Id, order, false)
	return respond(&api.SetRollupResponse{Index: index}, err)
}

func parseRollup(req *api.SetRollupRequest) (_ *logpb.Order, err error) {
	policy := &logpb.Policy{Kind: jobs.Rollup, Into: req.Into, Spec: req.Spec, Details: parseDetails(req.Details), Forget: parseDetails(req.Forget)}
	if policy.Window, err = parseDuration("window", req.Window); err == nil && req.Delay != nil {
		policy.Delay, err = parseDuration("delay", req.Delay)
	}
	if err == nil && req.From != nil {
		policy.From = new(int64)
		*policy.From, err = api.ParseTime("from", req.From)
	}
	return &logpb.Order{Table: req.Table, IfIndex: req.IfIndex, Action: &logpb.Order_Set{Set: policy}}, err
}

// parseDetails returns nil for none.
func parseDetails(d *api.Details) *logpb.Details {
	if proto.Size(d) == 0 {
		return nil
	}
	return &logpb.Details{Integral: d.Integral, States: d.States, Percentiles: d.Percentiles}
}

// screenRollup refuses a rollup for what the log does not judge: that it would leave rows uncounted, or that no writer can read its table.
func (s Maintenance) screenRollup(ctx context.Context, view *state.View, order *logpb.Order) error {
	policy := order.GetSet()
	if (policy.Details != nil || policy.Forget != nil) && view.Level() < level.Seven {
		return model.Refuse(model.Precondition, "at level %d a rollup keeps no integral, states or percentiles: run `keelson upgrade finish` first", view.Level())
	}
	if err := s.node.CheckSpec(model.SpecChecker.CheckRollupSpec, order.Table, policy.Spec); err != nil {
		return err
	}
	if view.Jobs().Standing(order.Table, policy) != nil {
		return nil
	}
	if err := view.Jobs().Table(order.Table).CheckRollupOfCopy(policy); err != nil {
		return err
	}
	listed, failure := s.node.Fetching(ctx, view, 1)
	if err := cmp.Or(listed.Jobs().CheckWindowsKnown(order.Table, listed), listed.Jobs().CheckResumable(order.Table, policy, listed), failure()); err != nil {
		return err
	}
	return s.checkReadable(ctx, view, order.Table, policy.From)
}

// setPolicy returns the index to give as ifIndex. It is an earlier one if the policy was already as ordered.
func (s Maintenance) setPolicy(ctx context.Context, id string, order *logpb.Order, erase bool) (uint64, error) {
	if err := s.markPattern(ctx, order); err != nil {
		return 0, err
	}
	if err := s.askForWindow(ctx, id, order, erase); err != nil {
		return 0, err
	}
	index, view, err := s.orderAndSee(ctx, id, order)
	if err != nil {
		return 0, err
	}
	return lastSet(view, order, index)
}

// lastSet returns where the policy of an order that was applied at an index had then last been set. That is the same
// in every later view, so a retry gets the first answer.
func lastSet(view *state.View, order *logpb.Order, applied uint64) (uint64, error) {
	if standing := view.Jobs().Standing(order.Table, order.GetSet()); standing != nil && standing.Index <= applied {
		return standing.Index, nil
	}
	for past := range view.Jobs().Orders() {
		if set := past.GetSet(); past.Index <= applied && past.Table == order.Table && set.GetKind() == order.GetSet().Kind && set.Into == order.GetSet().Into {
			return past.Index, nil
		}
	}
	return 0, model.ErrOutcomeExpired
}

// SetStripe implements api.MaintenanceServiceHandler.
func (s Maintenance) SetStripe(ctx context.Context, req *connect.Request[api.SetStripeRequest]) (*connect.Response[api.OrderResponse], error) {
	if req.Msg.Tag == "" {
		return nil, model.Refuse(model.Invalid, "tag is empty")
	}
	return ordered(s.order(ctx, req.Msg.Id, &logpb.Order{Table: req.Msg.Table, Action: &logpb.Order_StripeTag{StripeTag: req.Msg.Tag}}))
}

// TrustCompactors implements api.MaintenanceServiceHandler.
func (s Maintenance) TrustCompactors(ctx context.Context, req *connect.Request[api.TrustCompactorsRequest]) (*connect.Response[api.OrderResponse], error) {
	return ordered(s.order(ctx, req.Msg.Id, &logpb.Order{Table: req.Msg.Table, Action: &logpb.Order_TrustCompactors{TrustCompactors: !req.Msg.Revoke}}))
}

// ClearPolicy implements api.MaintenanceServiceHandler.
func (s Maintenance) ClearPolicy(ctx context.Context, req *connect.Request[api.PolicyRequest]) (*connect.Response[api.OrderResponse], error) {
	return s.changePolicy(ctx, req.Msg, toClear)
}

func toClear(o *logpb.Order, kind jobs.Kind) { o.Action = &logpb.Order_Clear{Clear: kind} }

// PausePolicy implements api.MaintenanceServiceHandler.
func (s Maintenance) PausePolicy(ctx context.Context, req *connect.Request[api.PolicyRequest]) (*connect.Response[api.OrderResponse], error) {
	return s.changePolicy(ctx, req.Msg, func(o *logpb.Order, kind jobs.Kind) { o.Action = &logpb.Order_Pause{Pause: kind} })
}

// ResumePolicy implements api.MaintenanceServiceHandler.
func (s Maintenance) ResumePolicy(ctx context.Context, req *connect.Request[api.PolicyRequest]) (*connect.Response[api.OrderResponse], error) {
	return s.changePolicy(ctx, req.Msg, func(o *logpb.Order, kind jobs.Kind) { o.Action = &logpb.Order_Resume{Resume: kind} })
}

func (s Maintenance) changePolicy(ctx context.Context, req *api.PolicyRequest, act func(*logpb.Order, jobs.Kind)) (*connect.Response[api.OrderResponse], error) {
	order, err := parseChange(req, act)
	if err == nil {
		err = s.askForWindow(ctx, req.Id, order, req.Erase)
	}
	if err != nil {
		return nil, err
	}
	return ordered(s.order(ctx, req.Id, order))
}

func parseChange(req *api.PolicyRequest, act func(*logpb.Order, jobs.Kind)) (*logpb.Order, error) {
	order := &logpb.Order{Table: req.Table, IfIndex: req.IfIndex, Into: req.Into}
	switch kind := strings.ToLower(req.Kind); {
	case kind == jobs.KindName(jobs.Rollup):
		act(order, jobs.Rollup)
	case kind != jobs.KindName(jobs.Retention):
		return nil, model.Refuse(model.Invalid, `kind is %.64q; it must be "retention" or "rollup"`, req.Kind)
	case req.Into != "":
		return nil, model.Refuse(model.Invalid, "into names a rollup, and kind is %q", req.Kind)
	default:
		act(order, jobs.Retention)
	}
	return order, nil
}

// ListPolicies implements api.MaintenanceServiceHandler.
func (s Maintenance) ListPolicies(ctx context.Context, req *connect.Request[api.ListPoliciesRequest]) (*connect.Response[api.ListPoliciesResponse], error) {
	return list(ctx, s.node, func(view *state.View, read *api.Read) *api.ListPoliciesResponse {
		tables := []*tables.Table{view.Jobs().Table(req.Msg.Table)}
		if req.Msg.Table == "" {
			tables = view.Jobs().SortedTables()
		}
		res := &api.ListPoliciesResponse{Policies: health.PoliciesOf(s.node.Cached(view), tables, time.Now()), Read: read, Origins: map[string]string{}}
		for _, t := range tables {
			if t.Origin != "" {
				res.Origins[t.Name] = t.Origin
			}
			if t.TrustsCompactors {
				res.TrustedCompactors = append(res.TrustedCompactors, t.Name)
			}
			if t.StripeTag != "" {
				res.Stripes = append(res.Stripes, &api.Stripe{Table: t.Name, Tag: t.StripeTag})
			}
		}
		return res
	})
}
