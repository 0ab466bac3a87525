package admin

import (
	"context"
	"math"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/server/peers"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// GetReadable implements api.MaintenanceServiceHandler.
func (s Maintenance) GetReadable(ctx context.Context, req *connect.Request[api.GetReadableRequest]) (*connect.Response[api.GetReadableResponse], error) {
	span, err := api.ParseSpan(req.Msg.MinTime, nil)
	if err != nil {
		return nil, err
	}
	selection := model.Selection{Table: req.Msg.Table, Span: span}
	view, _, err := s.node.Select(ctx, selection, model.Freshness{Linearizable: true})
	if err != nil {
		return nil, err
	}
	readable, err := s.node.CanRead(ctx, view, selection)
	return respond(&api.GetReadableResponse{Readable: readable, KeepsTags: new(s.node.KeepsTags())}, err)
}

// checkReadable refuses a rollup of a table from a time on, if every writer says that it cannot read it.
// One that does not answer may be able to. If it is not, the windows stay due and are named.
func (s Maintenance) checkReadable(ctx context.Context, view *state.View, table string, from *int64) error {
	selection, self := model.Selection{Table: table, Span: model.AllTime()}, s.node.Status().Self
	if from != nil {
		selection.Span.Min = *from
	}
	if readable, err := s.node.CanRead(ctx, view, selection); readable || err != nil {
		return err
	}
	for _, writer := range view.Roster().Writers() {
		if writer.ID == self.ID {
			continue
		}
		answer, err := s.askReadable(ctx, writer, table, selection.Span.Min)
		if mayRead := err != nil || answer.Msg.Readable; mayRead {
			return nil
		}
	}
	return model.Refuse(model.Precondition, "no writer can read the files of table %q, so its rollup would never land, and would hold its retention back: "+
		"give the writers an executor for that format", table)
}

// writersKeepTags reports whether the rollups that the writers make carry the tags of what they count. Only a writer
// makes any, and another node may run another program. If no writer can say, the node's own has to do.
func (s Maintenance) writersKeepTags(ctx context.Context, view *state.View, table string) bool {
	if s.node.Status().Self.Role == model.Writer {
		return s.node.KeepsTags()
	}
	writers := view.Roster().Writers()
	answers := make(chan *bool, len(writers))
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	for _, writer := range writers {
		go func() {
			answer, err := s.askReadable(ctx, writer, table, math.MaxInt64)
			if err != nil {
				answers <- nil
				return
			}
			answers <- answer.Msg.KeepsTags
		}()
	}
	for range writers {
		if keeps := <-answers; keeps != nil {
			return *keeps
		}
	}
	return s.node.KeepsTags()
}

// askPatience bounds the wait for the first of all writers to answer.
const askPatience = 5 * time.Second

func (s Maintenance) askReadable(ctx context.Context, writer roster.Member, table string, from int64) (*connect.Response[api.GetReadableResponse], error) {
	question := peers.RequestFrom(s.node.Status().Self.Name, &api.GetReadableRequest{Table: table, MinTime: api.TimeOf(from)})
	return api.NewMaintenanceServiceClient(s.writers.Client, s.writers.URL(writer.Address)).GetReadable(ctx, question)
}
