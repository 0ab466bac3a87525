package server

import (
	"bufio"
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/recovery"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

const (
	backupPieceBytes = 1 << 20
	// maxFindings bounds each list of an audit.
	maxFindings = 1000
)

type recoveryService struct {
	s     *Server
	store bucket.Store
	// auditing holds an item while an audit runs, since one takes memory for every key.
	auditing chan struct{}
}

func (r recoveryService) Backup(ctx context.Context, req *connect.Request[api.BackupRequest], stream *connect.ServerStream[api.BackupResponse]) error {
	view, _, err := r.s.node.Read(ctx, model.Freshness{Linearizable: !req.Msg.Stale})
	if err != nil {
		return err
	}
	pieces := bufio.NewWriterSize(pieceWriter{stream}, backupPieceBytes)
	if err := snapshot.Write(pieces, view); err != nil {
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

func (r recoveryService) MarkState(ctx context.Context, req *connect.Request[api.MarkStateRequest]) (*connect.Response[api.MarkStateResponse], error) {
	id, err := api.ParseID("id", req.Msg.Id)
	if err != nil {
		return nil, err
	}
	at, err := r.s.node.Propose(ctx, state.EncodeMark(id))
	return connect.NewResponse(&api.MarkStateResponse{Index: at.Index}), err
}

func (r recoveryService) GetStateHash(ctx context.Context, req *connect.Request[api.GetStateHashRequest]) (*connect.Response[api.GetStateHashResponse], error) {
	view, _, err := r.s.node.Read(ctx, model.Freshness{MinIndex: req.Msg.Index})
	if err != nil {
		return nil, err
	}
	mark := view.MarkAt(req.Msg.Index)
	if mark == nil {
		return nil, model.Refuse(model.NotFound, "index %d is not one of the latest marks", req.Msg.Index)
	}
	res := &api.GetStateHashResponse{Name: r.s.node.Status().Self.Name, Hash: fmt.Sprintf("%016x", mark.Hash)}
	if mark.VerdictHash != nil {
		res.VerdictHash = fmt.Sprintf("%016x", mark.GetVerdictHash())
	}
	return connect.NewResponse(res), nil
}

func (r recoveryService) AuditBucket(ctx context.Context, _ *connect.Request[api.AuditBucketRequest]) (*connect.Response[api.AuditBucketResponse], error) {
	select {
	case r.auditing <- struct{}{}:
		defer func() { <-r.auditing }()
	default:
		return nil, model.Refuse(model.Overloaded, "this node is already auditing the bucket")
	}
	before, _, err := r.s.node.Read(ctx, model.Freshness{Linearizable: true})
	if err != nil {
		return nil, err
	}
	res := &api.AuditBucketResponse{Index: before.Position().Index, Files: uint64(before.Catalog().Len()), SweepHeld: before.Jobs().Sweep().Held}
	inventory, err := recovery.TakeInventory(ctx, r.store, before, func(o bucket.Object) {
		if before.Jobs().Barred(o.Key, jobs.Clock(before.Clock())) {
			res.OrphanCount, res.OrphanBytes, res.Orphans = res.OrphanCount+1, res.OrphanBytes+uint64(o.Size), noted(res.Orphans, o.Key)
		}
	})
	if err != nil {
		return nil, err
	}
	// A file that left the catalog during the listing may rightly have lost its object.
	after, _, err := r.s.node.Read(ctx, model.Freshness{Linearizable: true})
	if err != nil {
		return nil, err
	}
	res.Objects = inventory.Objects
	for file, size := range inventory.Mismatches() {
		switch _, live := after.Catalog().Lookup(file.Table, file.ID, file.Span); {
		case live && size == recovery.Absent:
			res.MissingCount, res.Missing = res.MissingCount+1, noted(res.Missing, api.FilesOf([]model.File{file})[0])
		case live:
			res.WrongSizeCount, res.WrongSize = res.WrongSizeCount+1, noted(res.WrongSize, api.FilesOf([]model.File{file})[0])
		}
	}
	return connect.NewResponse(res), nil
}

func noted[T any](findings []T, finding T) []T {
	if len(findings) == maxFindings {
		return findings
	}
	return append(findings, finding)
}
