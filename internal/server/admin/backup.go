package admin

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

const (
	backupPieceBytes = 1 << 20
	// defaultBackupKeep is how long a backup's objects are held, unless it says otherwise.
	defaultBackupKeep = 7 * 24 * time.Hour
	// staleHoldPatience bounds the attempt to hold a stale backup, whose cluster probably has no majority.
	staleHoldPatience = 2 * time.Second
	// releasePatience bounds the attempt to release the hold of a backup that has failed.
	releasePatience = 2 * time.Second
)

// Backup holds the objects before it sends a byte, so no whole file exists whose objects are not held.
func (r Recovery) Backup(ctx context.Context, req *connect.Request[api.BackupRequest], stream *connect.ServerStream[api.BackupResponse]) error {
	view, _, err := r.node.Read(ctx, model.Freshness{Linearizable: !req.Msg.Stale})
	if err != nil {
		return err
	}
	first, err := r.beginBackup(ctx, view, req.Msg)
	if err == nil {
		err = r.sendBackup(ctx, view, req.Msg.Stale, first, stream)
	}
	if err != nil && first.GetHeld().GetId() != "" {
		return r.abandon(ctx, first.GetHeld().Id, err)
	}
	return err
}

// abandon releases the hold of a backup that has failed. Its caller may be gone, or may never have learnt the id.
// The release counts once it is saved, so it does not wait for the archive, whose outage may be the cause.
func (r Recovery) abandon(ctx context.Context, id string, cause error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releasePatience)
	defer cancel()
	request := &api.ReleaseBackupRequest{Id: model.NewIDAt(r.node.Now()).String(), Backup: id}
	_, _ = r.ReleaseBackup(ctx, connect.NewRequest(request)) // The error names the hold in any case.
	return fmt.Errorf("no backup was made, so take a new one; if `keelson backups` still lists %s as held, release it: %w", id, cause)
}

func (r Recovery) sendBackup(ctx context.Context, view *state.View, stale bool, first *api.BackupResponse, stream *connect.ServerStream[api.BackupResponse]) error {
	if err := stream.Send(first); err != nil {
		return err
	}
	pieces := bufio.NewWriterSize(pieceWriter{stream}, backupPieceBytes)
	if err := r.node.WriteSnapshot(ctx, pieces, view); err != nil {
		return err
	}
	if err := past.EndBackup(pieces, stale); err != nil {
		return err
	}
	return pieces.Flush()
}

type pieceWriter struct {
	stream *connect.ServerStream[api.BackupResponse]
}

func (w pieceWriter) Write(piece []byte) (int, error) {
	return len(piece), w.stream.Send(&api.BackupResponse{Piece: piece})
}

// beginBackup returns the first message. After an error, that names any hold which may have been placed.
func (r Recovery) beginBackup(ctx context.Context, view *state.View, req *api.BackupRequest) (*api.BackupResponse, error) {
	keep := defaultBackupKeep
	if req.Keep != nil {
		var err error
		if keep, err = api.ParseDuration("keep", req.Keep); err != nil {
			return nil, err
		}
	}
	notHeld := func(caveat string) (*api.BackupResponse, error) {
		return &api.BackupResponse{Hold: &api.BackupResponse_Held{Held: &api.BackupHold{Caveat: caveat}}}, nil
	}
	switch {
	case keep == 0:
		return notHeld("its objects are not held, so those that leave the catalog go after the delete grace")
	case view.Jobs().Halt() != "":
		return notHeld("the cluster is halted, so it can hold no objects, though it deletes none either")
	}
	id := model.NewIDAt(r.node.Now())
	hold := view.Jobs().HoldOf(id, req.Name, keep, view.Position().Index, jobs.Clock(view.Clock()))
	if view.Level() >= level.Seven && !view.Catalog().Paged() { // A hold that lists no table is for all of them.
		hold.Tables = view.Jobs().ListTables(nil, view.Tables())
	}
	if r.relayed {
		encoded, err := proto.Marshal(hold)
		return &api.BackupResponse{Hold: &api.BackupResponse_HoldWith{HoldWith: &api.HoldBackupRequest{Id: id.String(), Hold: encoded}}}, err
	}
	if req.Stale {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, staleHoldPatience)
		defer cancel()
	}
	held, err := r.hold(ctx, id.String(), hold)
	_, refused := errors.AsType[*model.Refusal](err)
	switch {
	case refused && req.Stale:
		return notHeld(jobs.Brief(fmt.Sprintf("its objects could not be held: %v", err)))
	case err != nil && req.Stale:
		held, err = &api.BackupHold{Id: id.String(), Caveat: jobs.Brief(fmt.Sprintf("its hold, %s, could not be confirmed: %v", id, err))}, nil
	case err != nil && !refused:
		held = &api.BackupHold{Id: id.String()}
	}
	return &api.BackupResponse{Hold: &api.BackupResponse_Held{Held: held}}, err
}

// HoldBackup implements api.RecoveryServiceHandler.
func (r Recovery) HoldBackup(ctx context.Context, req *connect.Request[api.HoldBackupRequest]) (*connect.Response[api.BackupHold], error) {
	var hold logpb.Hold
	if proto.Unmarshal(req.Msg.Hold, &hold) != nil {
		return nil, model.Refuse(model.Invalid, "hold is not what Backup sent")
	}
	return respond(r.hold(ctx, req.Msg.Id, &hold))
}

// hold places a hold.
func (s *operator) hold(ctx context.Context, id string, hold *logpb.Hold) (*api.BackupHold, error) {
	order := &logpb.Order{Action: &logpb.Order_Hold{Hold: hold}}
	if err := tables.ValidateOrder(order); err != nil {
		return nil, err
	}
	index, err := s.order(ctx, id, order)
	if err == nil {
		err = s.node.Replica().WaitApplied(ctx, index)
	}
	if err != nil {
		return nil, err
	}
	view := s.node.Replica().View()
	placed := view.Jobs().Hold(hold.Id)
	if placed == nil {
		return &api.BackupHold{Caveat: "its hold has ended already"}, nil
	}
	return backupOf(placed, 0, view), nil
}

// ListBackups implements api.RecoveryServiceHandler.
func (r Recovery) ListBackups(ctx context.Context, _ *connect.Request[api.ListBackupsRequest]) (*connect.Response[api.ListBackupsResponse], error) {
	view, read, err := r.node.Read(ctx, model.Freshness{})
	if err != nil {
		return nil, err
	}
	res := &api.ListBackupsResponse{Read: api.ReadOf(read)}
	for hold, objects := range view.Jobs().Holds(jobs.Clock(view.Clock())) {
		res.Backups = append(res.Backups, backupOf(hold, objects, view))
	}
	return connect.NewResponse(res), nil
}

func backupOf(hold *logpb.Hold, objects uint64, view *state.View) *api.BackupHold {
	backup := &api.BackupHold{
		Id: model.ID(hold.Id).String(), Name: hold.Name, Index: hold.Index, By: hold.By,
		Time: api.TimeOf(hold.At), Until: api.TimeOf(hold.Until), Objects: objects,
	}
	if hold.Lost { // Its time has become a bound on its keys, which may be far later.
		backup.Time = api.TimeOf(min(hold.At, model.ID(hold.Id).Timestamp().UnixNano()))
	}
	switch {
	case !garbage.Stands(hold, view.Clock().Now+1): // one that is released stands until the next tick
		backup.Caveat = "its hold has ended, and its objects are being deleted"
	case hold.Late:
		backup.Caveat = "its hold came after the delete grace, or the bucket is a partial copy, so some of its objects may be gone"
	}
	return backup
}

// ReleaseBackup implements api.RecoveryServiceHandler.
func (r Recovery) ReleaseBackup(ctx context.Context, req *connect.Request[api.ReleaseBackupRequest]) (*connect.Response[api.OrderResponse], error) {
	backup, err := api.ParseID("backup", req.Msg.Backup)
	if err != nil {
		return nil, err
	}
	return ordered(r.order(ctx, req.Msg.Id, &logpb.Order{Action: &logpb.Order_ReleaseHold{ReleaseHold: backup[:]}}))
}
