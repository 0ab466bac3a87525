package admin

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/server/access"
	"github.com/tidewell-grid/keelson/internal/server/health"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Undo implements api.MaintenanceServiceHandler.
func (s Maintenance) Undo(ctx context.Context, req *connect.Request[api.UndoRequest]) (*connect.Response[api.UndoResponse], error) {
	id, err := parseIDUnless(req.Msg.DryRun, req.Msg.Id)
	if err != nil {
		return nil, err
	}
	indexes := slices.Compact(slices.Sorted(slices.Values(req.Msg.Indexes)))
	order := &logpb.Order{Action: &logpb.Order_Revoke{Revoke: &logpb.Undone{Id: id, Indexes: indexes}}}
	view, err := s.beforeUndo(ctx, order)
	if err != nil {
		return nil, err
	}
	if view.Level() == level.Seven && !view.Answered(model.ID(id)) { // There the log takes some undos that are not exact.
		listed, failure := s.node.Fetching(ctx, view, 1)
		if refusal := view.Jobs().Mended().CheckUndo(indexes, listed, view.Clock().Now); refusal != nil && failure() == nil {
			return nil, refusal
		}
	}
	res := &api.UndoResponse{Orders: ordersAt(ctx, view, indexes)}
	if res.Index = undoneByRestore(view, indexes); res.Index != 0 {
		return respond(res, nil)
	}
	res.Tables, err = s.rehearseUndo(ctx, view, indexes, req.Msg.DryRun)
	if req.Msg.DryRun {
		return respond(res, err)
	}
	res.Index, err = s.order(ctx, req.Msg.Id, order) // The log judges it, and has the first answer to a retry. A failed rehearsal costs only the report.
	return respond(res, err)
}

// undoneByRestore returns the index at which a restore has undone the last of some orders, or zero unless it has undone all. An
// operator who asks for that undo has what they want.
func undoneByRestore(view *state.View, indexes []uint64) (last uint64) {
	undoneAt := map[uint64]uint64{}
	for order := range view.Jobs().Orders() {
		if order.By != past.Restorer {
			continue
		}
		for _, index := range order.GetUndo().GetLeftOut() {
			undoneAt[index] = order.Index
		}
	}
	for _, index := range indexes {
		if undoneAt[index] == 0 {
			return 0
		}
		last = max(last, undoneAt[index])
	}
	return last
}

// Erase implements api.MaintenanceServiceHandler.
func (s Maintenance) Erase(ctx context.Context, req *connect.Request[api.EraseRequest]) (*connect.Response[api.OrderResponse], error) {
	order := &logpb.Order{Action: &logpb.Order_Finalize{Finalize: req.Msg.Index}}
	if _, err := s.beforeUndo(ctx, order); err != nil {
		return nil, err
	}
	return ordered(s.order(ctx, req.Msg.Id, order))
}

// beforeUndo is beforeOrder for one that needs an undo window.
func (s Maintenance) beforeUndo(ctx context.Context, order *logpb.Order) (*state.View, error) {
	view, err := s.beforeOrder(ctx, order)
	if err == nil && view.Level() < level.Seven {
		return nil, model.Refuse(model.Precondition, "at level %d this build has no undo window, and takes every order for final. Only release b27aac5c can undo one there, within the delete grace: see `keelson upgrade`", view.Level())
	}
	return view, err
}

// rehearseUndo counts the files that would expire, and if asked those that would show more rows, which may be millions.
func (s Maintenance) rehearseUndo(ctx context.Context, view *state.View, indexes []uint64, hidden bool) (all []*api.UndoneTable, _ error) {
	listed, failure := s.node.Fetching(ctx, view, 1)
	if refusal := view.Jobs().CheckUndo(indexes, listed, view.Clock().Now); refusal != nil {
		return nil, refusal
	}
	isUndone := func(d model.Delete) bool { return slices.Contains(indexes, d.Index) }
	for _, undoing := range view.Jobs().Rehearse(indexes) {
		t, table := view.Jobs().Table(undoing.Table), &api.UndoneTable{Table: undoing.Table, Uncovered: &api.FileTotal{}, Expiring: &api.FileTotal{}}
		if hidden && undoing.Hidden != spans.Nowhere {
			for file := range listed.Files(model.Selection{Table: undoing.Table, Span: undoing.Hidden}) {
				if slices.ContainsFunc(file.PendingDeletes, isUndone) || undoing.Retention != t.Retention && t.Veils(file.Span) {
					addTo(table.Uncovered, &file)
				}
			}
		}
		if policy := undoing.Retention; policy != nil {
			table.Keep = durationpb.New(time.Duration(policy.Keep))
		}
		isDropped := undoing.Hidden == model.AllTime() && view.Lineage(t.Name).DropIsRevocable
		if policy := undoing.Retention; policy != nil && !policy.Paused && (policy != t.Retention || isDropped) {
			for file := range listed.Files(model.Selection{Table: undoing.Table, Span: view.Jobs().Past(t, policy, view.Clock().Wall)}) {
				addTo(table.Expiring, &file)
			}
		}
		all = append(all, table)
	}
	if err := failure(); err != nil {
		return nil, err
	}
	return all, nil
}

func addTo(total *api.FileTotal, file *model.File) {
	total.Files++
	total.Rows += file.Rows
	total.Bytes += file.Bytes
}

func orderOf(ctx context.Context, o *logpb.Order) *api.Order {
	return &api.Order{Index: o.Index, Time: api.TimeOf(o.At), By: o.By, Table: o.Table, Action: health.DescribeOrder(o, tagValuesFor(ctx))}
}

// tagValuesFor keeps the names that deletes have taken from all but administrators.
func tagValuesFor(ctx context.Context) health.TagValues {
	return health.TagValues(access.CallerOf(ctx).May(model.AdminRight))
}

// askForWindow makes a change of policy revocable, unless it is to be final at once. A retry must have the same body as its
// first attempt. So an id that may be from before the raise to level 7, and has been answered, goes as it did then.
func (s Maintenance) askForWindow(ctx context.Context, idText string, order *logpb.Order, erase bool) (err error) {
	view := s.node.Replica().View()
	if view == nil || view.Level() < level.Seven {
		if view, err = s.beforeOrder(ctx, order); err != nil {
			return err
		}
	}
	id, _ := api.ParseID("id", idText)
	order.Revocable = !erase && view.Level() >= level.Seven && !view.AnsweredBefore(id, view.Roster().RecordedAfter())
	return nil
}
