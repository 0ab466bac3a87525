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
		if err := s.checkLost(ctx, file); err != nil {
			return nil, err
		}
	}
	if live {
		if err := checkEndsNoUndo(view, file); err != nil {
			return nil, err
		}
	}
	return ordered(s.order(ctx, req.Msg.Id, order))
}

// checkEndsNoUndo refuses a loss that would cost the sound rows which an order only hides.
func checkEndsNoUndo(view *state.View, file model.File) error {
	work := view.Jobs()
	for _, order := range work.UndosEndedByLoss(file.Table, file.Span) {
		if !work.Table(file.Table).HidesAll(&file) && work.Blocker(order, view, view.Clock().Now) == "" {
			return model.Refuse(model.Precondition, "the order at index %d could then no longer be undone: first run `keelson undo %[1]d`, or make it final with `keelson job deletes --erase %[1]d`", order.Index)
		}
	}
	return nil
}

// checkLost refuses to give up a file whose bytes are in the bucket, or whose end would delete an object that is sound.
func (s Maintenance) checkLost(ctx context.Context, file model.File) error {
	key := model.ObjectKey(file.Key)
	found, err := s.lookFor(ctx, file)
	switch {
	case err != nil:
		return model.Refuse(model.Unreachable, "the bucket does not say whether it has %s: %v", key, err)
	case found == bucket.Readable, found == bucket.Locked:
		return model.Refuse(model.Precondition, "the object %s is in the bucket; if it is damaged, say so, and it will be deleted", key)
	case found == bucket.Recognized:
		return model.Refuse(model.Precondition, "the object %s is a copy of the adopted bytes, and can now be read; `keelson audit` recognizes every such copy", key)
	case found != bucket.Vacant && !model.IsKept(file.Key):
		return model.Refuse(model.Precondition, "the key %s was handed over, so the object that is now there could be deleted with the file: move it to another key first", key)
	}
	return nil
}

func (s Maintenance) lookFor(ctx context.Context, file model.File) (bucket.Recognition, error) {
	if alias, adopted := model.ParseAlias(file.Key); adopted {
		return bucket.Recognize(ctx, s.store, alias, int64(file.Bytes))
	}
	_, err := s.store.GetRange(ctx, file.Key, 0, 1)
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrRange) {
		return bucket.Vacant, nil
	}
	return bucket.Readable, err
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
