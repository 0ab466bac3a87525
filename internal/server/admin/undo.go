package admin

import (
	"context"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/relay"
	"github.com/tidewell-grid/keelson/internal/rpc"
	"github.com/tidewell-grid/keelson/internal/server/access"
	"github.com/tidewell-grid/keelson/internal/server/health"
	"github.com/tidewell-grid/keelson/internal/server/peers"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// maxUndone bounds the orders that one undo names.
const maxUndone = 1024

// Undo implements api.MaintenanceServiceHandler.
func (s Maintenance) Undo(ctx context.Context, req *connect.Request[api.UndoRequest]) (*connect.Response[api.UndoResponse], error) {
	id, err := parseIDUnless(req.Msg.DryRun, req.Msg.Id)
	switch {
	case err != nil:
		return nil, err
	case len(req.Msg.Indexes) > maxUndone:
		return nil, model.Refuse(model.Invalid, "the undo names %d orders; the limit is %d", len(req.Msg.Indexes), maxUndone)
	case s.node.Status().Self.Role != model.Writer:
		return s.undoOnLeader(ctx, req.Msg)
	}
	view, err := s.node.Current(ctx)
	if err != nil {
		return nil, err
	}
	undo := recovery.Undo{
		Runtime: machine.System(), Store: s.store, Writer: s.node, Memory: s.node.Budget().Memory(model.RewriteMemory), CheckOriginal: s.checkOldOriginal,
		ID: model.ID(id), By: access.CallerName(ctx), Indexes: slices.Compact(slices.Sorted(slices.Values(req.Msg.Indexes))),
	}
	if req.Msg.DryRun {
		if req.Msg.StopGrace {
			defer undo.StopGrace(ctx)()
		}
		undone, err := undo.Rehearse(ctx)
		return respond(undoResponse(view, 0, undone), err)
	}
	order, err := undo.Run(ctx)
	if err == nil && !slices.Equal(order.GetUndo().Indexes, undo.Indexes) {
		err = model.Refuse(model.Invalid, "id %s was already used, at index %d, by an undo of other orders", undo.ID, order.Index)
	}
	if err == nil {
		s.leaveSpareReceipt(ctx, order.Index)
	}
	return respond(undoResponse(view, order.GetIndex(), order.GetUndo()), err)
}

// undoOnLeader is for a reader or a compactor. With credentials it cannot ask in its own name, and has relayed any token.
func (s Maintenance) undoOnLeader(ctx context.Context, req *api.UndoRequest) (*connect.Response[api.UndoResponse], error) {
	if s.relayed { // This reason makes a client go on to the writers.
		return nil, model.Refuse(model.Unreachable, "this node cannot vouch for a caller's certificate: send the undo to a writer, or send it with a token")
	}
	// An undo may take minutes, so only pings can tell that the leader has frozen.
	pinging := rpc.NewPatientTransport(nil, func() bool { return true })
	defer pinging.CloseIdleConnections()
	status, patient := s.node.Status(), &http.Client{Transport: relay.Within(s.node, pinging)}
	for _, writer := range s.node.Replica().Roster().Writers() {
		if writer.Name == status.Leader {
			return api.NewMaintenanceServiceClient(patient, s.writers.URL(writer.Address)).Undo(ctx, peers.RequestFrom(status.Self.Name, req))
		}
	}
	return nil, model.Refuse(model.NoMajority, "this node knows of no leader")
}

func undoResponse(view *state.View, index uint64, undone *logpb.Undone) *api.UndoResponse {
	res := &api.UndoResponse{Index: index}
	for order := range view.Jobs().Orders() {
		if slices.Contains(undone.GetIndexes(), order.Index) {
			res.Orders = slices.Insert(res.Orders, 0, orderOf(order))
		}
	}
	for _, t := range undone.GetTables() {
		table := &api.UndoneTable{Table: t.Name, Returned: totalOf(t.Returned), Withdrawn: totalOf(t.Withdrawn), Uncovered: totalOf(t.Uncovered), Expiring: totalOf(t.Expiring)}
		if t.Keep != 0 {
			table.Keep = durationpb.New(time.Duration(t.Keep))
		}
		res.Tables = append(res.Tables, table)
	}
	for _, w := range undone.GetOvertaken() {
		res.Overtaken = append(res.Overtaken, &api.OvertakenWrite{
			Index: w.Index, Time: api.TimeOf(w.At), Table: w.Table, MinTime: api.TimeOf(w.GetSpan().GetMinTime()), MaxTime: api.TimeOf(w.GetSpan().GetMaxTime()),
		})
	}
	return res
}

func totalOf(files *logpb.Undone_Files) *api.FileTotal {
	return &api.FileTotal{Files: files.GetFiles(), Rows: files.GetRows(), Bytes: files.GetBytes()}
}

func orderOf(o *logpb.Order) *api.Order {
	return &api.Order{Index: o.Index, Time: api.TimeOf(o.At), By: o.By, Table: o.Table, Action: health.DescribeOrder(o)}
}
