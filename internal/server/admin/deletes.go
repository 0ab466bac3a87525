package admin

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/server/health"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// The orders that take rows away on purpose: a delete, a reopen and a drop.

// Delete implements api.MaintenanceServiceHandler.
func (s Maintenance) Delete(ctx context.Context, req *connect.Request[api.DeleteRequest]) (*connect.Response[api.DeleteResponse], error) {
	d, err := parseDelete(req.Msg)
	if err != nil {
		return nil, err
	}
	order := &logpb.Order{Table: req.Msg.Table, Action: &logpb.Order_Delete{Delete: d}}
	if len(d.Tags) > 0 {
		view, err := s.beforeTaggedDelete(ctx, order)
		if err != nil {
			return nil, err
		}
		d.Opaque = req.Msg.Spec != "" || !s.writersKeepTags(ctx, view, order.Table)
	}
	if err := s.fitToCopy(ctx, order); err != nil {
		return nil, err
	}
	if err := s.askForRecord(ctx, req.Msg.Id, order, req.Msg.Erase); err != nil {
		return nil, err
	}
	if err := s.screenSpec(order, req.Msg.Spec); err != nil {
		return nil, err
	}
	if err := s.screenDelete(ctx, order); err != nil {
		return nil, err
	}
	if req.Msg.DryRun {
		return respond(dryRun(ctx, s, order, s.dryRunDelete))
	}
	index, view, err := s.orderAndSee(ctx, req.Msg.Id, order)
	if err != nil {
		return nil, err
	}
	res := &api.DeleteResponse{Index: index, Backups: health.BackupsOf(view, order.Table, index)}
	if d.Cut == logpb.RowDelete_CUT_KEEP {
		res.FrozenRollups = health.KeptBy(view.Jobs(), findErasure(view.Jobs(), index).GetParts())
	}
	return connect.NewResponse(res), nil
}

// screenDelete refuses a delete from a rollup that the log would take at level 7, and that would take more than it names.
func (s Maintenance) screenDelete(ctx context.Context, order *logpb.Order) error {
	view := s.node.Replica().View()
	if view == nil || view.Level() != level.Seven || view.Jobs().Table(order.Table).Rollup == nil {
		return nil
	}
	_, err := dryRun(ctx, s, order, func(_ context.Context, view *state.View, order *logpb.Order) ([]tables.Reach, error) {
		if view.Answered(model.ID(order.GetDelete().Id)) { // The log has the first answer to a retry.
			return nil, nil
		}
		return view.Jobs().Mended().Check(order, view, jobs.Clock(view.Clock()))
	})
	return err
}

// screenSpec refuses the spec of a delete unless every node can know of specs, and this one's executor takes it.
func (s Maintenance) screenSpec(order *logpb.Order, spec string) error {
	if spec != "" && order.Record == nil {
		return model.Refuse(model.Precondition, "a spec needs the upgrade to be finished: run `keelson upgrade finish`")
	}
	return s.node.CheckSpec(model.SpecChecker.CheckDeleteSpec, order.Table, spec)
}

// askForRecord gives a delete or a drop the rules of level 7, once the cluster is there. A retry must have the same
// body as its first attempt, which may have been saved before the raise or after this node's view.
func (s Maintenance) askForRecord(ctx context.Context, idText string, order *logpb.Order, erase bool) (err error) {
	view := s.node.Replica().View()
	if view == nil || view.Level() < level.Seven {
		if view, err = s.beforeOrder(ctx, order); err != nil {
			return err
		}
	}
	if id, _ := api.ParseID("id", idText); view.Level() >= level.Seven && !savedWithNoRecord(view, id) {
		order.Record, order.Revocable = &logpb.DeleteRecord{}, !erase
	}
	return nil
}

func savedWithNoRecord(view *state.View, id model.ID) bool {
	if view.Roster().RecordedAfter() == 0 { // Every order has had one.
		return false
	}
	for order := range view.Jobs().Orders() {
		if bytes.Equal(order.GetDelete().GetId(), id[:]) || bytes.Equal(order.GetDrop(), id[:]) {
			return order.Record == nil
		}
	}
	return false
}

// fitToCopy gives whole windows to a delete from the copy of a rollup. That is done before the log, so it holds at every level.
func (s Maintenance) fitToCopy(ctx context.Context, order *logpb.Order) error {
	view, d := s.node.Replica().View(), order.GetDelete()
	if view == nil {
		return nil
	}
	listed, failure := s.node.Fetching(ctx, view, 1)
	if !view.Jobs().Table(order.Table).IsCopyOfRollup() {
		if spans.Of(d) == model.AllTime() || d.Shard != nil && *d.Shard != model.RollupShard { // It cuts no window.
			return nil
		}
		return cmp.Or(listed.Jobs().CheckWindowsKnown(order.Table, listed), failure())
	}
	span, err := listed.Jobs().SpanInCopy(order.Table, d, listed)
	d.MinTime, d.MaxTime = span.Min, span.Max
	return cmp.Or(err, failure())
}

// beforeTaggedDelete is beforeOrder, which a writer whose rollups keep their tags can do without.
func (s Maintenance) beforeTaggedDelete(ctx context.Context, order *logpb.Order) (*state.View, error) {
	if view := s.node.Replica().View(); view != nil && s.node.Status().Self.Role == model.Writer && s.node.KeepsTags() {
		return view, nil
	}
	return s.beforeOrder(ctx, order)
}

func parseDelete(req *api.DeleteRequest) (*logpb.RowDelete, error) {
	span, err := parseRange("a delete", req.MinTime, req.MaxTime)
	if err != nil {
		return nil, err
	}
	cut, known := health.Cuts[strings.ToLower(req.CutWindows)]
	if !known {
		return nil, model.Refuse(model.Invalid, `cutWindows is %.64q; it must be "widen" or "keep", or be left out`, req.CutWindows)
	}
	id, err := parseIDUnless(req.DryRun, req.Id)
	d := &logpb.RowDelete{Id: id, MinTime: span.Min, MaxTime: span.Max, Shard: req.Shard, Cut: cut}
	if _, reserved := req.Tags[model.SpecTag]; reserved {
		return nil, model.Refuse(model.Invalid, "the tag %q is reserved for a delete's spec", model.SpecTag)
	}
	tags := map[string]string{}
	if maps.Copy(tags, req.Tags); req.Spec != "" {
		tags[model.SpecTag] = req.Spec
	}
	for _, name := range slices.Sorted(maps.Keys(tags)) {
		d.Tags = append(d.Tags, &logpb.RowDelete_Tag{Name: name, Value: tags[name]})
	}
	return d, err
}

// parseRange demands both ends, so that a forgotten field destroys nothing.
func parseRange(what string, minTime, maxTime *timestamppb.Timestamp) (model.Span, error) {
	if minTime == nil || maxTime == nil {
		return model.Span{}, model.Refuse(model.Invalid, "%s needs both minTime and maxTime", what)
	}
	return api.ParseSpan(minTime, maxTime)
}

func parseIDUnless(dryRun bool, text string) (_ []byte, err error) {
	var id model.ID
	if !dryRun {
		id, err = api.ParseID("id", text)
	}
	return id[:], err
}

func (s Maintenance) dryRunDelete(ctx context.Context, view *state.View, order *logpb.Order) (*api.DeleteResponse, error) {
	if !order.Revocable { // It also destroys the rows that an undo could bring back.
		view = view.ForPlanning()
	}
	d := order.GetDelete()
	reaches, err := view.Jobs().Check(order, view, jobs.Clock(view.Clock()))
	if err != nil {
		return nil, err
	}
	impacts, err := s.rehearseDelete(ctx, view, d, reaches)
	if err != nil {
		return nil, err
	}
	res := &api.DeleteResponse{Impact: impacts[0], Rollups: impacts[1:]}
	res.Backups = health.BackupsOf(view, order.Table, view.Position().Index+1)
	var parts []*logpb.Erasure_Part
	for _, reach := range reaches {
		parts = append(parts, &logpb.Erasure_Part{Table: reach.Table, Kept: len(reach.Kept) > 0})
	}
	res.FrozenRollups = health.KeptBy(view.Jobs(), parts)
	return res, nil
}

// Reopen implements api.MaintenanceServiceHandler.
func (s Maintenance) Reopen(ctx context.Context, req *connect.Request[api.ReopenRequest]) (*connect.Response[api.ReopenResponse], error) {
	span, err := parseRange("a reopen", req.Msg.MinTime, req.Msg.MaxTime)
	if err != nil {
		return nil, err
	}
	order := &logpb.Order{Table: req.Msg.Table, Action: &logpb.Order_Reopen{Reopen: &logpb.Span{MinTime: span.Min, MaxTime: span.Max}}}
	if err := s.screenReopen(ctx, req.Msg.Id, order); err != nil {
		return nil, err
	}
	if err := s.askForWindow(ctx, req.Msg.Id, order, req.Msg.Erase); err != nil {
		return nil, err
	}
	if !req.Msg.DryRun {
		index, err := s.order(ctx, req.Msg.Id, order)
		return respond(&api.ReopenResponse{Index: index}, err)
	}
	return respond(dryRun(ctx, s, order, s.dryRunReopen))
}

func (s Maintenance) dryRunReopen(ctx context.Context, view *state.View, order *logpb.Order) (*api.ReopenResponse, error) {
	rollups, err := s.rehearse(ctx, view, order)
	if err != nil {
		return nil, err
	}
	res := &api.ReopenResponse{Rollups: rollups}
	if res.Impact, err = s.measureReach(ctx, view, tables.Reach{Table: order.Table}); err != nil {
		return nil, err
	}
	for _, rollup := range rollups {
		rollup.Large = rollup.Files > 0 // its rows may be all that is left of the span
		res.Impact.Large = res.Impact.Large || rollup.Large
	}
	return res, nil
}

// screenReopen refuses what the log would take. It leaves a retry to the log, which has its first answer.
func (s Maintenance) screenReopen(ctx context.Context, idText string, order *logpb.Order) error {
	view, err := s.beforeOrder(ctx, order)
	if err != nil {
		return err
	}
	if id, err := api.ParseID("id", idText); err == nil && view.Answered(id) {
		return nil
	}
	return view.Jobs().CheckReload(order.Table, spans.Of(order.GetReopen()), jobs.Clock(view.Clock()))
}

// DropTable implements api.MaintenanceServiceHandler.
func (s Maintenance) DropTable(ctx context.Context, req *connect.Request[api.DropTableRequest]) (*connect.Response[api.DropTableResponse], error) {
	id, err := parseIDUnless(req.Msg.DryRun, req.Msg.Id)
	if err != nil {
		return nil, err
	}
	order := &logpb.Order{Table: req.Msg.Table, Action: &logpb.Order_Drop{Drop: id}}
	if err := s.checkDropOfOldCopy(ctx, order.Table); err != nil {
		return nil, err
	}
	if err := s.askForRecord(ctx, req.Msg.Id, order, req.Msg.Erase); err != nil {
		return nil, err
	}
	if !req.Msg.DryRun {
		index, err := s.order(ctx, req.Msg.Id, order)
		return respond(&api.DropTableResponse{Index: index}, err)
	}
	impacts, err := dryRun(ctx, s, order, s.rehearse)
	if err != nil {
		return nil, err
	}
	if impacts[0].TableFiles == 0 && s.node.Replica().View().Jobs().Table(order.Table).Name == "" {
		return nil, model.Refuse(model.NotFound, "table %q has no file and no policy", order.Table)
	}
	return connect.NewResponse(&api.DropTableResponse{Impact: impacts[0]}), nil
}

// rehearse measures each table that an order reaches.
func (s Maintenance) rehearse(ctx context.Context, view *state.View, order *logpb.Order) (impacts []*api.Impact, _ error) {
	reaches, err := view.Jobs().Check(order, view, jobs.Clock(view.Clock()))
	for i := 0; i < len(reaches) && err == nil; i++ {
		var impact *api.Impact
		if impact, err = s.measureReach(ctx, view, reaches[i]); err == nil {
			impacts = append(impacts, impact)
		}
	}
	return impacts, err
}
