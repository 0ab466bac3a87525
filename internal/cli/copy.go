package cli

import (
	"cmp"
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
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/state"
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
	source, err := c.sourceIn(backup.State.View(), span)
	if err != nil {
		return unchanged(err)
	}
	total, read := &api.CopyFilesResponse{}, 0
	progress := copyProgress{span: spans.Nowhere}
	window := durationpb.New(backup.State.View().Lineage(c.Table).Grain)
	for batch := range batchesOf(backup.State.View().Files(model.Selection{Table: c.Table, Span: span})) {
		request := &api.CopyFilesRequest{Id: model.NewID().String(), Into: c.Into, First: total.Files == 0, Files: api.FilesOf(batch), MinTime: from, MaxTime: to, Source: source}
		request.Window = window
		copied, err := s.Recovery.CopyFiles(ctx, connect.NewRequest(request))
		switch {
		case err != nil && request.First && api.RefusalIn(err) != nil:
			return unchanged(explain(err))
		case err != nil:
			return c.incomplete(explain(err))
		case source != nil && copied.Msg.DeletesThrough == 0:
			return fmt.Errorf("a node of an earlier release has copied files with their erased rows, so drop the table %q and copy it through an upgraded node", c.Into)
		}
		total.Files, total.Rows, read = total.Files+copied.Msg.Files, total.Rows+copied.Msg.Rows, read+len(batch)
		total.RepeatedDeletes = append(total.RepeatedDeletes, copied.Msg.RepeatedDeletes...)
		progress.add(batch, span, copied.Msg)
		fmt.Fprintf(s.Err, "Copied %s so far.\n", count(read, "file"))
	}
	if read == 0 {
		return fmt.Errorf("nothing was copied: the backup has no file of table %q in that time", c.Table)
	}
	if source != nil {
		if err := c.catchUp(ctx, s, &api.CopyFilesRequest{Id: model.NewID().String(), Into: c.Into, Window: window, Source: source}, progress, total); err != nil {
			return c.incomplete(err)
		}
	}
	return c.report(s, total)
}

func (c *backupsCopy) incomplete(cause error) error {
	return fmt.Errorf("the copy is not complete, so drop the table %q and copy it again: %w", c.Into, cause)
}

// copyProgress is the index through which every batch has repeated the deletes, and a span that has all their rows.
type copyProgress struct {
	through uint64
	span    model.Span
}

func (p *copyProgress) add(batch []model.File, span model.Span, copied *api.CopyFilesResponse) {
	p.through = cmp.Or(p.through, copied.DeletesThrough)
	if copied.Rows == 0 {
		return
	}
	for _, file := range batch {
		p.span = spans.Hull(p.span, spans.Clip(file.Span, span))
	}
}

// catchUp orders on the new table the deletes that were saved during the copy, which its earlier batches lack.
func (c *backupsCopy) catchUp(ctx context.Context, s *session, request *api.CopyFilesRequest, progress copyProgress, total *api.CopyFilesResponse) error {
	now, err := call(ctx, s, s.Recovery.CopyFiles, request)
	if err != nil {
		return err
	}
	if now.DeletesThrough == 0 {
		return errors.New("a node of an earlier release cannot say what was deleted meanwhile")
	}
	for _, index := range total.RepeatedDeletes {
		if !slices.ContainsFunc(now.LaterDeletes, func(d *api.PendingDelete) bool { return d.Index == index }) {
			return fmt.Errorf("it lacks the rows of the delete at index %d, which was undone meanwhile", index)
		}
	}
	for _, d := range now.LaterDeletes {
		span, err := api.ParseSpan(d.MinTime, d.MaxTime)
		if err != nil || d.Index <= progress.through || progress.span == spans.Nowhere || !span.Overlaps(progress.span) {
			continue // The span is empty if the delete keeps every window that it touches.
		}
		order := &api.DeleteRequest{Id: model.NewID().String(), Table: c.Into, Shard: d.Shard, Tags: d.Tags, MinTime: d.MinTime, MaxTime: d.MaxTime}
		saved, err := call(ctx, s, s.Maintenance.Delete, order)
		if err != nil {
			return err
		}
		total.RepeatedDeletes = append(total.RepeatedDeletes, d.Index)
		fmt.Fprintf(s.Err, "The delete at index %d came during the copy, so index %d repeats it on the new table. The count below may include its rows.\n", d.Index, saved.Index)
	}
	return nil
}

func (c *backupsCopy) sourceIn(backup *state.View, span model.Span) (*api.CopySource, error) {
	if c.UndoAll {
		return nil, nil
	}
	undo, err := recovery.CheckRemade(backup, c.Table, span, c.Undo)
	if err != nil {
		return nil, err
	}
	chain := recovery.ChainOf(backup, c.Table)
	return &api.CopySource{Index: backup.Position().Index, Tables: chain, Undo: undo, EarlierDeletes: recovery.DeletesFrom(backup, chain)}, nil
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
