package server

import (
	"context"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

func (s maintenanceService) GetReadable(ctx context.Context, req *connect.Request[api.GetReadableRequest]) (*connect.Response[api.GetReadableResponse], error) {
	span, err := api.ParseSpan(req.Msg.MinTime, nil)
	if err != nil {
		return nil, err
	}
	selection := model.Selection{Table: req.Msg.Table, Span: span}
	view, _, err := s.node.Select(ctx, selection, model.Freshness{Linearizable: true})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&api.GetReadableResponse{Readable: s.node.CanRead(view, selection)}), nil
}

// checkReadable refuses a rollup of a table from a time on, if every writer says that it cannot read it.
// One that does not answer may be able to. If it is not, the windows stay due and are named.
func (s maintenanceService) checkReadable(ctx context.Context, view *state.View, table string, from *int64) error {
	selection, self := model.Selection{Table: table, Span: model.AllTime()}, s.node.Status().Self
	if from != nil {
		selection.Span.Min = *from
	}
	if s.node.CanRead(view, selection) {
		return nil
	}
	for _, writer := range view.Roster().Writers() {
		if writer.ID == self.ID {
			continue
		}
		question := requestFrom(self.Name, &api.GetReadableRequest{Table: table, MinTime: api.TimeOf(selection.Span.Min)})
		answer, err := api.NewMaintenanceServiceClient(s.writers.client, s.writers.scheme+writer.Address).GetReadable(ctx, question)
		if mayRead := err != nil || answer.Msg.Readable; mayRead {
			return nil
		}
	}
	return model.Refuse(model.Precondition, "no writer can read the files of table %q, so its rollup would never land, and would hold its retention back: "+
		"give the writers an executor for that format", table)
}
