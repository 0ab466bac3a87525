package admin

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery/copies"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// maxCopiedFiles bounds one call, whose copies must be committed within the id horizon.
const maxCopiedFiles = 256

// partsPerRewrite of a copy fit in the memory for one rewrite. Each is held twice, and may outgrow its share of the original.
const partsPerRewrite = 4

// CopyFiles implements api.RecoveryServiceHandler.
func (r Recovery) CopyFiles(ctx context.Context, req *connect.Request[api.CopyFilesRequest]) (*connect.Response[api.CopyFilesResponse], error) {
	id, files, span, err := parseCopy(req.Msg)
	if err != nil {
		return nil, err
	}
	view, _, err := r.node.Read(ctx, model.Freshness{Linearizable: true})
	if err != nil {
		return nil, err
	}
	if view.Answered(id) { // New copies could not be committed under this id, and what became of the first is not known here.
		return nil, model.Refuse(model.Conflict, "the id %s has been used; drop the table %q with --erase, and copy it again", id, req.Msg.Into)
	}
	origin := copies.Origin{Epoch: req.Msg.BackupEpoch, Index: req.Msg.BackupIndex, Nonce: req.Msg.BackupNonce}
	if err := origin.Check(ctx, r.store, view); err != nil {
		return nil, err
	}
	if req.Msg.First {
		if err := r.checkNew(ctx, req.Msg.Into); err != nil {
			return nil, err
		}
	}
	if len(files) > 0 && req.Msg.First && view.Level() >= level.Eight {
		if err := r.noteCopy(ctx, view, req.Msg, files[0].Table); err != nil {
			return nil, err
		}
		// A delete from before the note does not name this copy, so it has to be repeated.
		if view, _, err = r.node.Read(ctx, model.Freshness{Linearizable: true}); err != nil {
			return nil, err
		}
	}
	res := &api.CopyFilesResponse{UndoneDeletes: copies.UndoneAmong(req.Msg.HiddenDeletes, req.Msg.BackupIndex, view)}
	if req.Msg.Source != nil {
		deletes, err := sourceOf(req.Msg).LaterDeletes(view)
		if err != nil {
			return nil, err
		}
		res.DeletesThrough, res.RepeatedDeletes = view.Position().Index, copies.Repeat(deletes, files, span)
		if len(files) == 0 {
			for _, d := range deletes {
				res.LaterDeletes = append(res.LaterDeletes, api.PendingDeleteOf(d))
			}
		}
	}
	executor, objects := r.node.Format()
	copier := copies.Copier{Runtime: machine.System(), Executor: executor, Objects: objects, Store: r.store, Now: r.node.Now}
	copier.PartBytes = uint64(r.node.Budget().Memory(model.RewriteMemory).Size() / partsPerRewrite)
	copies, err := copier.Copy(ctx, files, span, req.Msg.Into)
	if err == nil && len(copies) > 0 {
		err = r.saveCopies(ctx, model.Change{ID: id, Add: copies, Origins: originsOfCopy(req.Msg)}, partOfCopy(req.Msg.First))
	}
	res.Files = uint64(len(copies))
	for _, file := range copies {
		res.Rows += file.Rows
	}
	return respond(res, err)
}

func sourceOf(req *api.CopyFilesRequest) copies.Source {
	return copies.Source{Index: req.Source.Index, Tables: req.Source.Tables, Window: req.Window.AsDuration(), Undo: req.Source.Undo, Earlier: req.Source.EarlierDeletes}
}

func (r Recovery) checkNew(ctx context.Context, table string) error {
	view, _, err := r.node.Read(ctx, model.Freshness{Linearizable: true})
	if err != nil {
		return err
	}
	view, failure := r.node.Fetching(ctx, view, 1)
	return cmp.Or(checkNew(view, table), failure())
}

// noteCopy records where the rows of a new table come from, before any is saved.
func (r Recovery) noteCopy(ctx context.Context, view *state.View, req *api.CopyFilesRequest, table string) error {
	copied := &logpb.TableCopy{Into: req.Into, Sources: req.Source.GetTables(), HasDeleted: req.Source == nil || req.ShowsDeleted || sourceOf(req).PassesOverDeletes(view)}
	if len(copied.Sources) == 0 {
		copied.Sources = copies.ChainOf(view, table)
	}
	note := &logpb.JobsCommand_Note{TableCopy: copied}
	command, err := state.EncodeJobs(model.NewIDAt(r.node.Now()), &logpb.JobsCommand{Change: &logpb.JobsCommand_Note_{Note: note}})
	if err == nil {
		_, err = r.node.Propose(ctx, command)
	}
	return err
}

func (r Recovery) saveCopies(ctx context.Context, change model.Change, part state.CopyPart) error {
	command, err := state.EncodeCopy(change, part)
	if err == nil {
		_, err = r.node.Propose(ctx, command)
	}
	return err
}

// partOfCopy lets an undo name a copy that only its mistake allowed.
func partOfCopy(first bool) state.CopyPart {
	if first {
		return state.FirstOfCopy
	}
	return state.RestOfCopy
}

func originsOfCopy(req *api.CopyFilesRequest) map[string]string {
	if window := req.Window.AsDuration(); window > 0 {
		return map[string]string{req.Into: tables.OriginOfCopy(window)}
	}
	return nil
}

func parseCopy(req *api.CopyFilesRequest) (id model.ID, files []model.File, span model.Span, err error) {
	if len(req.Files) > maxCopiedFiles {
		return id, nil, span, model.Refuse(model.Invalid, "the call has %d files; the limit is %d", len(req.Files), maxCopiedFiles)
	}
	if id, err = api.ParseID("id", req.Id); err == nil {
		err = model.ValidateTable(req.Into)
	}
	if err == nil {
		files, err = api.ParseFiles("files", req.Files)
	}
	if err == nil {
		span, err = api.ParseSpan(req.MinTime, req.MaxTime)
	}
	return id, files, span, err
}

// checkNew refuses a table with rows, among which the copies would rank by another history, or with a policy, which
// could expire them or refuse them.
func checkNew(view *state.View, table string) error {
	for range view.Files(model.Selection{Table: table, Span: model.AllTime()}) {
		return cmp.Or[error](view.CheckNotBeingEmptied(table), model.Refuse(model.Precondition, "table %q has files; copy into a new table", table))
	}
	if view.Jobs().InRollup(table) || view.Jobs().Table(table).Retention != nil {
		return model.Refuse(model.Precondition, "table %q has a policy; copy into a new table", table)
	}
	return nil
}
