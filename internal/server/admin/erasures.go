package admin

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/server/health"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// listedErasures bounds the finished deletes in a list. An older one is still found by its index.
const listedErasures = 1000

// listedOriginals bounds the kept originals that one delete names. The next are named once those are gone.
const listedOriginals = 10_000

// ListDeletes implements api.MaintenanceServiceHandler.
func (s Maintenance) ListDeletes(ctx context.Context, req *connect.Request[api.ListDeletesRequest]) (*connect.Response[api.ListDeletesResponse], error) {
	view, read, err := s.node.Read(ctx, model.Freshness{MinIndex: req.Msg.Index})
	if err != nil {
		return nil, err
	}
	if view.Jobs().MayKnowOriginals() && view.HasStubs() {
		return nil, model.Refuse(model.Unreachable, "this reader does not hold the records of the adopted originals: ask a writer")
	}
	var listed []*logpb.Erasure
	finished, originals := 0, 1
	for erasure := range view.Jobs().Erasures() {
		reached := slices.ContainsFunc(erasure.Parts, func(part *logpb.Erasure_Part) bool { return health.Wanted(req.Msg.Table, part.Table) })
		if !reached || req.Msg.Index != 0 && req.Msg.Index != erasure.Delete.Index {
			continue
		}
		if listed = append(listed, erasure); erasure.Finished != 0 {
			finished++
		}
		if finished == listedErasures || req.Msg.Index != 0 {
			break
		}
	}
	if view.HasStubs() && slices.ContainsFunc(listed, tables.MaySpare) {
		return nil, model.Refuse(model.Unreachable, "this reader does not hold the files that show how far an old delete has come: ask a writer")
	}
	if req.Msg.Index != 0 {
		originals = listedOriginals
	}
	res := &api.ListDeletesResponse{Read: api.ReadOf(read), Deletes: health.DeletionsOf(view, listed, originals, tagValuesFor(ctx))}
	if req.Msg.Index != 0 && len(res.Deletes) == 0 {
		return nil, errNoDelete(view, req.Msg.Index)
	}
	if req.Msg.Index != 0 && len(res.Deletes[0].Originals) > 0 {
		s.nameRemnants(ctx, view, listed[0], res.Deletes[0])
	}
	res.Cluster, res.Time = view.Roster().Cluster, api.TimeOf(view.Clock().Wall)
	nameOrderers(view, res.Deletes)
	health.AwaitStandbys(res.Deletes, listed, s.monitor.Standbys(view))
	slices.SortFunc(res.Deletes, func(a, b *api.Deletion) int { return cmp.Compare(a.Index, b.Index) })
	return connect.NewResponse(res), nil
}

func nameOrderers(view *state.View, deletes []*api.Deletion) {
	by := map[uint64]string{}
	for order := range view.Jobs().Orders() {
		by[order.Index] = order.By
	}
	for _, d := range deletes {
		d.By = by[d.Index]
	}
}

func findErasure(work *tables.View, index uint64) *logpb.Erasure {
	for erasure := range work.Erasures() {
		if erasure.Delete.Index == index {
			return erasure
		}
	}
	return nil
}

func errNoDelete(view *state.View, index uint64) error {
	for order, undoneAt := range view.Jobs().History() {
		if order.Index == index && undoneAt != 0 {
			return model.Refuse(model.NotFound, "the order at index %d was undone at index %d, so it deletes nothing", index, undoneAt)
		}
	}
	return model.Refuse(model.NotFound, "no delete is remembered at index %d; `keelson history` shows the index of each", index)
}
