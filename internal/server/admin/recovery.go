package admin

import (
	"context"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/internal/recovery/audit"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// maxFindings bounds each list of an audit.
const maxFindings = 1000

// MarkState implements api.RecoveryServiceHandler.
func (r Recovery) MarkState(ctx context.Context, req *connect.Request[api.MarkStateRequest]) (*connect.Response[api.MarkStateResponse], error) {
	id, err := api.ParseID("id", req.Msg.Id)
	if err != nil {
		return nil, err
	}
	at, err := r.node.Propose(ctx, state.EncodeMark(id))
	return connect.NewResponse(&api.MarkStateResponse{Index: at.Index}), err
}

// GetStateHash implements api.RecoveryServiceHandler.
func (r Recovery) GetStateHash(ctx context.Context, req *connect.Request[api.GetStateHashRequest]) (*connect.Response[api.GetStateHashResponse], error) {
	view, _, err := r.node.Read(ctx, model.Freshness{MinIndex: req.Msg.Index})
	if err != nil {
		return nil, err
	}
	mark := view.MarkAt(req.Msg.Index)
	if mark == nil {
		return nil, model.Refuse(model.NotFound, "index %d is not one of the latest marks", req.Msg.Index)
	}
	res := &api.GetStateHashResponse{Name: r.node.Status().Self.Name, Hash: fmt.Sprintf("%016x", mark.Hash)}
	if mark.VerdictHash != nil {
		res.VerdictHash = fmt.Sprintf("%016x", mark.GetVerdictHash())
	}
	return connect.NewResponse(res), nil
}

// AuditBucket implements api.RecoveryServiceHandler.
func (r Recovery) AuditBucket(ctx context.Context, _ *connect.Request[api.AuditBucketRequest]) (*connect.Response[api.AuditBucketResponse], error) {
	select {
	case r.auditing <- struct{}{}:
		defer func() { <-r.auditing }()
	default:
		return nil, model.Refuse(model.Overloaded, "this node is already auditing the bucket")
	}
	before, err := r.node.ReadWhole(ctx, model.Freshness{Linearizable: true})
	if err != nil {
		return nil, err
	}
	res := &api.AuditBucketResponse{Index: before.Position().Index, Files: uint64(before.Catalog().Len()), SweepHeld: before.Jobs().Sweep().Held}
	claims := maintenance.NewClaims(before, r.store)
	res.SweptPrefixes = claims.Prefixes()
	inventory, err := audit.Take(ctx, machine.System(), r.store, before, func(o bucket.Object) error {
		swept, err := claims.Sweeps(ctx, o)
		switch {
		case swept:
			res.OrphanCount, res.OrphanBytes, res.Orphans = res.OrphanCount+1, res.OrphanBytes+uint64(o.Size), noted(res.Orphans, o.Key)
		case before.Jobs().Barred(o.Key, jobs.Clock(before.Clock())):
			res.StrayCount, res.StrayBytes, res.Strays = res.StrayCount+1, res.StrayBytes+uint64(o.Size), noted(res.Strays, o.Key)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	// A file that left the catalog during the listing may rightly have lost its object.
	after, err := r.node.ReadWhole(ctx, model.Freshness{Linearizable: true})
	if err != nil {
		return nil, err
	}
	absentHeld, err := inventory.AbsentHeld(ctx, r.store, after)
	if err != nil {
		return nil, err
	}
	res.MissingHeldCount = uint64(len(absentHeld))
	for _, file := range absentHeld[:min(len(absentHeld), maxFindings)] {
		res.MissingHeld = append(res.MissingHeld, model.ObjectKey(file.Key))
		res.MissingHeldFiles = append(res.MissingHeldFiles, &api.File{Key: file.Key, Bytes: file.Bytes})
	}
	res.Objects, res.RecognizedCount = inventory.Objects, uint64(len(inventory.Recognized))
	res.Recognized = inventory.Recognized[:min(len(inventory.Recognized), maxFindings)]
	res.Locked = inventory.Locked[:min(len(inventory.Locked), maxFindings)]
	res.Unrecognized = inventory.Unrecognized[:min(len(inventory.Unrecognized), maxFindings)]
	for file, size := range inventory.Mismatches() {
		switch _, live := after.Catalog().Lookup(file.Table, file.ID, file.Span); {
		case live && size == audit.Absent:
			res.MissingCount, res.Missing = res.MissingCount+1, noted(res.Missing, api.FilesOf([]model.File{file})[0])
		case live:
			res.WrongSizeCount, res.WrongSize = res.WrongSizeCount+1, noted(res.WrongSize, api.FilesOf([]model.File{file})[0])
		}
	}
	return connect.NewResponse(res), nil
}

// SetSweptPrefix implements api.RecoveryServiceHandler.
func (r Recovery) SetSweptPrefix(ctx context.Context, req *connect.Request[api.SetSweptPrefixRequest]) (*connect.Response[api.OrderResponse], error) {
	prefix := strings.TrimSpace(req.Msg.Prefix)
	if prefix == "" || strings.Contains(prefix, "://") {
		return nil, model.Refuse(model.Invalid, `prefix must be a folder within the cluster's own prefix, such as "data/", or "/" for all of it`)
	}
	prefix = strings.TrimPrefix(strings.Trim(strings.TrimPrefix(prefix, "./"), "/")+"/", "/")
	order := &logpb.Order{Action: &logpb.Order_SweptPrefix{SweptPrefix: &logpb.SweptPrefix{Prefix: prefix, Swept: req.Msg.Swept}}}
	return ordered(r.order(ctx, req.Msg.Id, order))
}

// GetUntaken implements api.RecoveryServiceHandler.
func (r Recovery) GetUntaken(ctx context.Context, _ *connect.Request[api.GetUntakenRequest]) (*connect.Response[api.GetUntakenResponse], error) {
	view, _, err := r.node.Read(ctx, model.Freshness{Linearizable: true})
	if err != nil {
		return nil, err
	}
	objects, err := past.Untaken(ctx, r.store, view)
	return respond(&api.GetUntakenResponse{Objects: objects}, err)
}

func noted[T any](findings []T, finding T) []T {
	if len(findings) == maxFindings {
		return findings
	}
	return append(findings, finding)
}
