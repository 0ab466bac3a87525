package admin

import (
	"cmp"
	"context"
	"iter"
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

// listedOpenErasures bounds the pending and hidden deletes on a page.
const listedOpenErasures = 2000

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
	listed, next := pageOfErasures(view.Jobs().Erasures(), req.Msg)
	if view.HasStubs() && slices.ContainsFunc(listed, tables.MaySpare) {
		return nil, model.Refuse(model.Unreachable, "this reader does not hold the files that show how far an old delete has come: ask a writer")
	}
	originals := 1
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
	res.NextBeforeIndex = next
	nameOrderers(view, res.Deletes)
	s.monitor.AwaitStandbys(view, res.Deletes, listed)
	health.AwaitVersions(res.Deletes, listed, s.versions != nil && s.versions.KeepsVersions())
	health.AwaitLateUploads(res.Deletes, func() bool { return s.versions != nil && s.versions.TakesLateUploads(ctx) })
	slices.SortFunc(res.Deletes, func(a, b *api.Deletion) int { return cmp.Compare(a.Index, b.Index) })
	return connect.NewResponse(res), nil
}

// pageOfErasures takes the open deletes, newest first, and then the finished ones. If it leaves open ones out, it returns the
// index before which the next page lies. No delete is on two pages.
func pageOfErasures(all iter.Seq[*logpb.Erasure], req *api.ListDeletesRequest) (page []*logpb.Erasure, next uint64) {
	finished := 0
	for erasure := range all {
		switch {
		case erasure.Delete.Index < next || !isAskedFor(erasure, req):
		case req.Index != 0:
			return []*logpb.Erasure{erasure}, 0
		case erasure.Finished != 0:
			page = append(page, erasure)
			finished++
		case len(page) == listedOpenErasures:
			next = page[len(page)-1].Delete.Index
		default:
			page = append(page, erasure)
		}
		if finished == listedErasures {
			break
		}
	}
	return page, next
}

func isAskedFor(erasure *logpb.Erasure, req *api.ListDeletesRequest) bool {
	index := erasure.Delete.Index
	if req.Index != 0 && index != req.Index || req.BeforeIndex != 0 && index >= req.BeforeIndex {
		return false
	}
	return slices.ContainsFunc(erasure.Parts, func(part *logpb.Erasure_Part) bool { return health.Wanted(req.Table, part.Table) })
}

// nameOrderers completes the deletes that have no record, as far as their orders are remembered.
func nameOrderers(view *state.View, deletes []*api.Deletion) {
	by := map[uint64]string{}
	for order := range view.Jobs().Orders() {
		by[order.Index] = order.By
	}
	for _, d := range deletes {
		d.By = cmp.Or(d.By, by[d.Index])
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
	for order := range view.Jobs().Orders() {
		if slices.Contains(order.GetUndo().GetLeftOut(), index) {
			return model.Refuse(model.NotFound, "the order at index %d was undone at index %d, so it deletes nothing", index, order.Index)
		}
	}
	return model.Refuse(model.NotFound, "no delete is remembered at index %d; `keelson history` shows the index of each", index)
}
