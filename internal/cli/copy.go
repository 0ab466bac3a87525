package cli

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/recovery/copies"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// One call copies up to so many files, or so many bytes and one more file.
const (
	copyBatchFiles = 64
	copyBatchBytes = 256 << 20
)

type backupsCopy struct {
	File    string     `arg:"" type:"path" help:"A file from keelson backup, whose objects are still held."`
	Table   string     `arg:"" help:"The table in the backup."`
	Into    string     `required:"" placeholder:"TABLE" help:"The new table. It must have no rows and no policy."`
	From    *time.Time `aliases:"min-time" placeholder:"TIME" help:"The earliest time to copy."`
	To      *time.Time `aliases:"max-time" placeholder:"TIME" help:"The latest time to copy, included."`
	Undo    []uint64   `xor:"undo" placeholder:"INDEX" help:"Also copy the rows of the delete at this index of keelson history."`
	UndoAll bool       `xor:"undo" help:"Copy the rows as the backup had them, also those that have been erased since."`
}

func (backupsCopy) Help() string {
	return "The new table shows the rows as the backup had them, also those that have expired or been dropped since. Later deletes are repeated, unless you name them with --undo. The cluster goes on running."
}

func (c *backupsCopy) Run(ctx context.Context, s *session) error {
	from, to := optionalTime(c.From), optionalTime(c.To)
	span, err := api.ParseSpan(from, to)
	if err != nil {
		return usageError("%w", err)
	}
	backup, err := readBackup(c.File)
	if err != nil {
		return err
	}
	stored := backup.State.View()
	source, err := c.sourceIn(ctx, s, backup.State, span)
	if err != nil {
		return unchanged(err)
	}
	total, read := &api.CopyFilesResponse{}, 0
	var files []copiedFile
	window := durationpb.New(backup.State.View().Lineage(c.Table).Grain)
	for batch := range batchesOf(backup.State.View().Files(model.Selection{Table: c.Table, Span: span})) {
		request := c.newRequest(stored)
		request.First, request.Files, request.MinTime, request.MaxTime, request.Source = total.Files == 0, api.FilesOf(batch), from, to, source
		request.Window, request.ShowsDeleted = window, len(c.Undo) > 0
		copied, err := s.Recovery.CopyFiles(ctx, connect.NewRequest(request))
		switch {
		case err != nil && request.First && api.RefusalIn(err) != nil:
			return unchanged(explain(err))
		case err != nil:
			return c.incomplete(explain(err))
		}
		total.Files, total.Rows, read = total.Files+copied.Msg.Files, total.Rows+copied.Msg.Rows, read+len(batch)
		total.RepeatedDeletes = append(total.RepeatedDeletes, copied.Msg.RepeatedDeletes...)
		for _, file := range batch {
			files = append(files, copiedFile{spans.Clip(file.Span, span), copied.Msg.DeletesThrough})
		}
		fmt.Fprintf(s.Err, "Copied %s so far.\n", count(read, "file"))
	}
	if read == 0 {
		return fmt.Errorf("nothing was copied: the backup has no file of table %q in that time", c.Table)
	}
	if source != nil {
		if err := c.checkDeletes(ctx, s, source, window, files, total.RepeatedDeletes); err != nil {
			return err
		}
	}
	return c.report(s, total)
}

func (c *backupsCopy) newRequest(backup *state.View) *api.CopyFilesRequest {
	origin := copies.OriginOf(backup)
	return &api.CopyFilesRequest{Id: model.NewID().String(), Into: c.Into, BackupIndex: origin.Index, BackupEpoch: origin.Epoch, BackupNonce: origin.Nonce}
}

func (c *backupsCopy) incomplete(cause error) error {
	return fmt.Errorf("the copy is not complete, so drop the table %q with --erase, and copy it again: %w", c.Into, cause)
}

// copiedFile is the span of a file that was copied, and the index through which it has had the deletes.
type copiedFile struct {
	span    model.Span
	through uint64
}

// checkDeletes fails if a delete was saved or undone after files were copied that it may reach. It orders no
// delete on the new table, since that would also take what clients have written there meanwhile.
func (c *backupsCopy) checkDeletes(ctx context.Context, s *session, source *api.CopySource, window *durationpb.Duration, files []copiedFile, repeated []uint64) error {
	now, err := call(ctx, s, s.Recovery.CopyFiles, &api.CopyFilesRequest{Id: model.NewID().String(), Into: c.Into, Window: window, Source: source})
	if err != nil {
		return c.incomplete(err)
	}
	for _, index := range repeated {
		if !slices.ContainsFunc(now.LaterDeletes, func(d *api.PendingDelete) bool { return d.Index == index }) {
			return c.incomplete(fmt.Errorf("it lacks the rows of the delete at index %d, which was undone meanwhile", index))
		}
	}
	var missed []string
	for _, d := range now.LaterDeletes {
		span, err := api.ParseSpan(d.MinTime, d.MaxTime) // It is empty if the delete has kept every window that it touches.
		if err == nil && slices.ContainsFunc(files, func(f copiedFile) bool { return f.through < d.Index && f.span.Overlaps(span) }) {
			missed = append(missed, fmt.Sprint("index ", d.Index))
		}
	}
	if len(missed) > 0 {
		return fmt.Errorf("every file is copied, but %q may have rows that were deleted during the copy, at %s of `keelson history`: delete those rows from it too, or copy again into another table",
			c.Into, strings.Join(missed, " and "))
	}
	return nil
}

// sourceIn describes the table for the cluster, and first shows in the backup the hidden rows that are wanted.
func (c *backupsCopy) sourceIn(ctx context.Context, s *session, backup *state.State, span model.Span) (*api.CopySource, error) {
	stored := backup.View()
	chain := copies.ChainOf(stored, c.Table)
	undo, err := c.unhide(ctx, s, backup, copies.HiddenIn(stored, chain))
	if err == nil {
		err = copies.CheckUnhidden(stored, backup.View(), c.Table, span)
	}
	if err != nil || c.UndoAll {
		return nil, err
	}
	undo, err = copies.CheckRemade(backup.View(), c.Table, span, undo)
	if err != nil {
		return nil, err
	}
	chain = copies.ChainOf(backup.View(), c.Table) // The drop of a rollup may have been undone.
	return &api.CopySource{Index: stored.Position().Index, Tables: chain, Undo: undo, EarlierDeletes: copies.DeletesFrom(stored, chain)}, nil
}

// unhide asks the cluster which of a backup's hidden deletes it has undone. It returns the part of --undo that names none of them.
func (c *backupsCopy) unhide(ctx context.Context, s *session, backup *state.State, hidden []*logpb.RowDelete) ([]uint64, error) {
	if len(hidden) == 0 {
		return c.Undo, nil
	}
	request := c.newRequest(backup.View())
	for _, d := range hidden {
		request.HiddenDeletes = append(request.HiddenDeletes, d.Id)
	}
	now, err := call(ctx, s, s.Recovery.CopyFiles, request)
	if err != nil {
		return nil, err
	}
	return copies.Unhide(backup, hidden, now.UndoneDeletes, c.Undo)
}

func (c *backupsCopy) report(s *session, total *api.CopyFilesResponse) error {
	slices.Sort(total.RepeatedDeletes)
	total.RepeatedDeletes = slices.Compact(total.RepeatedDeletes)
	copied := fmt.Sprintf("Copied %s in %s into %s.", count(total.Rows, "row"), count(total.Files, "file"), printable(c.Into))
	var flags strings.Builder
	for _, index := range total.RepeatedDeletes {
		fmt.Fprintf(&flags, " --undo %d", index)
	}
	switch {
	case flags.Len() == 0 && total.Rows == 0:
		return errors.New("nothing was copied: the backup shows no row of that table in that time. If it hides them for an order that was not final, name that with --undo")
	case flags.Len() == 0:
		return s.showf(total, "%s", copied)
	case total.Rows == 0:
		return fmt.Errorf("nothing was copied: every row has been deleted since the backup. To get them back, add%s", flags.String())
	}
	return s.showf(total, "%s\nThe rows of later deletes are left out. To get those of a mistaken one, copy again with its part of:%s", copied, flags.String())
}

func batchesOf(files iter.Seq[model.File]) iter.Seq[[]model.File] {
	return func(yield func([]model.File) bool) {
		var batch []model.File
		var bytes uint64
		for file := range files {
			if batch, bytes = append(batch, file), bytes+file.Bytes; len(batch) == copyBatchFiles || bytes >= copyBatchBytes {
				if !yield(batch) {
					return
				}
				batch, bytes = nil, 0
			}
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}
