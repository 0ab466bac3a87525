package cli

import (
	"context"
	"fmt"
	"iter"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// One call copies up to so many files, or so many bytes and one more file.
const (
	copyBatchFiles = 64
	copyBatchBytes = 256 << 20
)

type backupsCopy struct {
	File  string     `arg:"" type:"path" help:"A file from keelson backup, whose objects are still held."`
	Table string     `arg:"" help:"The table in the backup."`
	Into  string     `required:"" placeholder:"TABLE" help:"The new table. It must have no rows and no policy."`
	From  *time.Time `aliases:"min-time" placeholder:"TIME" help:"The earliest time to copy."`
	To    *time.Time `aliases:"max-time" placeholder:"TIME" help:"The latest time to copy, included."`
}

func (backupsCopy) Help() string {
	return "The new table shows the rows as the backup had them, also those that have been deleted or have expired since. The cluster goes on running."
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
	total, read := &api.CopyFilesResponse{}, 0
	for batch := range batchesOf(backup.State.View().Files(model.Selection{Table: c.Table, Span: span})) {
		request := &api.CopyFilesRequest{Id: model.NewID().String(), Into: c.Into, First: read == 0, Files: api.FilesOf(batch), MinTime: from, MaxTime: to}
		request.Window = durationpb.New(backup.State.View().Lineage(c.Table).Grain)
		copied, err := s.Recovery.CopyFiles(ctx, connect.NewRequest(request))
		switch {
		case err != nil && read == 0 && api.RefusalIn(err) != nil:
			return unchanged(explain(err))
		case err != nil:
			return fmt.Errorf("the copy is not complete, so drop the table %q and copy it again: %w", c.Into, explain(err))
		}
		total.Files, total.Rows, read = total.Files+copied.Msg.Files, total.Rows+copied.Msg.Rows, read+len(batch)
		fmt.Fprintf(s.Err, "Copied %s so far.\n", count(read, "file"))
	}
	if read == 0 {
		return fmt.Errorf("nothing was copied: the backup has no file of table %q in that time", c.Table)
	}
	return s.showf(total, "Copied %s in %s into %s. Any rows that were deleted after the backup are among them.", count(total.Rows, "row"), count(total.Files, "file"), printable(c.Into))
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
