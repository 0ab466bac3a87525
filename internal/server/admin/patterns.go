package admin

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// markPattern marks the policy of an order whose table is a pattern for new tables.
func (s Maintenance) markPattern(ctx context.Context, order *logpb.Order) error {
	if !strings.Contains(order.Table, tables.Wildcard) {
		return nil
	}
	view, err := s.beforeOrder(ctx, order)
	if err != nil {
		return err
	}
	listed, failure := s.node.Fetching(ctx, view, 1)
	pattern, refusal := listed.Jobs().MeansPattern(order.Table, order.GetSet(), listed)
	if err := cmp.Or(failure(), refusal); err != nil {
		return err
	}
	if pattern && view.Level() < level.Seven {
		return model.Refuse(model.Precondition, "no table is named %q, and the cluster takes patterns only after `keelson upgrade finish`", order.Table)
	}
	order.GetSet().Pattern = pattern
	return nil
}

// EditPatterns implements api.MaintenanceServiceHandler.
func (s Maintenance) EditPatterns(ctx context.Context, req *connect.Request[api.EditPatternsRequest]) (*connect.Response[api.OrderResponse], error) {
	edits := &logpb.PatternEdits{}
	for _, asked := range req.Msg.Edits {
		edit, err := parseEdit(asked)
		if err == nil {
			err = s.node.CheckSpec(model.SpecChecker.CheckRollupSpec, edit.Table, edit.GetSet().GetSpec())
		}
		if err != nil {
			return nil, err
		}
		edits.Edits = append(edits.Edits, edit)
	}
	order := &logpb.Order{Revocable: !req.Msg.Erase, Action: &logpb.Order_Patterns{Patterns: edits}}
	view, err := s.beforeOrder(ctx, order)
	if err != nil {
		return nil, err
	}
	if view.Level() < level.Eight { // That is what an older node answers too.
		return nil, connect.NewError(connect.CodeUnimplemented, errors.New("the cluster changes several patterns in one order only after `keelson upgrade finish`"))
	}
	return ordered(s.order(ctx, req.Msg.Id, order))
}

func parseEdit(edit *api.EditPatternsRequest_Edit) (*logpb.Order, error) {
	switch change := edit.GetChange().(type) {
	case *api.EditPatternsRequest_Edit_Retention:
		return parseRetention(change.Retention)
	case *api.EditPatternsRequest_Edit_Rollup:
		return parseRollup(change.Rollup)
	case *api.EditPatternsRequest_Edit_Clear:
		return parseChange(change.Clear, toClear)
	}
	return nil, model.Refuse(model.Invalid, "an edit must have a retention, a rollup or a clear")
}
