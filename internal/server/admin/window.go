package admin

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/server/access"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// DeclareWindow implements api.MaintenanceServiceHandler.
//
// It saves the origin that a new copy has, and not an order, since the finish of an upgrade waits for it and level 6 has no
// such order. A change with no file must complete a schema, so it has one that is too old to change anything.
func (s Maintenance) DeclareWindow(ctx context.Context, req *connect.Request[api.DeclareWindowRequest]) (*connect.Response[api.OrderResponse], error) {
	table := req.Msg.Table
	id, badID := api.ParseID("id", req.Msg.Id)
	window, badWindow := api.ParseDuration("window", req.Msg.Window)
	if err := cmp.Or(badID, model.ValidateTable(table), badWindow); err != nil {
		return nil, err
	}
	view, _, err := s.node.Read(ctx, model.Freshness{Linearizable: true})
	if err != nil {
		return nil, err
	}
	listed, failure := s.node.Fetching(ctx, view, 1)
	refusal := listed.Jobs().CheckWindow(table, window, listed)
	if err := cmp.Or(failure(), refusal); err != nil && !view.Answered(id) {
		return nil, err
	}
	at, err := s.node.Commit(ctx, model.Change{
		ID: id, AsOf: view.Position().Index, Durability: model.Archived,
		Origins: map[string]string{table: tables.OriginOfCopy(window)},
		Schemas: map[string]model.SchemaChange{table: {CompleteAsOf: 1}},
	})
	if err == nil {
		s.logger.Info("declared the windows of a copy", "table", table, "window", window, "by", access.CallerName(ctx))
	}
	return ordered(at.Index, err)
}

func (s Maintenance) checkDropOfOldCopy(ctx context.Context, table string) error {
	view := s.node.Replica().View()
	if view == nil {
		return nil
	}
	listed, failure := s.node.Fetching(ctx, view, 1)
	return cmp.Or(listed.Jobs().CheckMayLoseWindows(table, listed), failure())
}
