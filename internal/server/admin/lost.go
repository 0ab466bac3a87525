package admin

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// DropLostFile implements api.MaintenanceServiceHandler.
func (s Maintenance) DropLostFile(ctx context.Context, req *connect.Request[api.DropLostFileRequest]) (*connect.Response[api.OrderResponse], error) {
	named, err := api.ParseFiles("file", []*api.File{req.Msg.GetFile()})
	if err != nil {
		return nil, err
	}
	order := &logpb.Order{Table: named[0].Table, Action: &logpb.Order_Lost{Lost: jobs.InputOf(named[0])}}
	view, err := s.beforeOrder(ctx, order)
	if err != nil {
		return nil, err
	}
	file, live, err := s.lookup(ctx, view, named[0])
	if err != nil {
		return nil, err
	}
	// A file that is not live is left to the log, which may have an earlier answer for the id.
	if live && !req.Msg.Damaged {
		switch _, err := s.store.GetRange(ctx, file.Key, 0, 1); {
		case err == nil:
			return nil, model.Refuse(model.Precondition, "the object %s is in the bucket; if it is damaged, say so, and it will be deleted", file.Key)
		case !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, bucket.ErrRange):
			return nil, model.Refuse(model.Unreachable, "the bucket does not say whether it has %s: %v", file.Key, err)
		}
	}
	return ordered(s.order(ctx, req.Msg.Id, order))
}

// lookup returns the live file that has the table, id and span of another.
func (s Maintenance) lookup(ctx context.Context, view *state.View, named model.File) (_ model.File, live bool, _ error) {
	view, failure := s.node.Fetching(ctx, view, 1)
	for file := range view.Files(model.Selection{Table: named.Table, Span: model.Span{Min: named.Span.Min, Max: named.Span.Min}}) {
		if file.ID == named.ID && file.Span == named.Span {
			return file, true, nil
		}
	}
	return model.File{}, false, failure()
}
