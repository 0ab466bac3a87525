package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/recovery"
)

type restoreCommand struct {
	place
	From          string `type:"path" placeholder:"FILE" help:"A file from keelson backup. The default is the newest checkpoint in the bucket."`
	ExpectWriters int    `placeholder:"N" help:"How many writers must vote before the restored cluster takes changes. The default is what the old one was founded with."`
	DryRun        bool   `short:"n" help:"Report what would be lost, and change nothing."`
	Yes           bool   `short:"y" help:"Do not ask."`
	JSON          bool   `env:"KEELSON_JSON" help:"Print the report as JSON, with its lists in full."`
}

func (c *restoreCommand) Run(ctx context.Context, console *Console) error {
	if c.ExpectWriters < 0 || c.ExpectWriters >= roster.MaxWriters {
		return usageError("--expect-writers must be from 1 to %d", roster.MaxWriters-1)
	}
	restore, err := c.survey(ctx, console)
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	text := console.Out
	if c.JSON {
		text = console.Err
	}
	printLosses(text, restore.Report)
	if c.DryRun {
		fmt.Fprintln(text, "Nothing was changed.")
	} else {
		if err := console.confirm(ctx, c.Yes, "This ends the old cluster for good.", "restore"); err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		}
		if err := restore.Apply(ctx, c.ExpectWriters); err != nil {
			return fmt.Errorf("the restore did not finish, and is safe to run again: %w", err)
		}
		printNextSteps(text, restore.Start)
	}
	if c.JSON {
		return json.NewEncoder(console.Out).Encode(restore.Report)
	}
	return nil
}

func (c *restoreCommand) survey(ctx context.Context, console *Console) (*recovery.Restore, error) {
	store, err := bucket.Open(ctx, bucket.Config{URL: c.Bucket, Endpoint: c.S3Endpoint})
	var source *state.State
	if err == nil && c.From != "" {
		source, err = readBackup(c.From)
	}
	if err != nil {
		return nil, err
	}
	fmt.Fprintln(console.Err, "Checking that the cluster has stopped, and listing the bucket.")
	return recovery.Survey(ctx, store, source, recovery.Quiet)
}

func printLosses(out io.Writer, r recovery.Report) {
	fmt.Fprintf(out, "Cluster %s goes back to index %d, at %s, with %s.\n", r.Cluster, r.Source.Index, r.Source.Time.Format(time.RFC3339), count(r.Files, "file"))
	fmt.Fprintf(out, "The old cluster reached at least index %d. Whatever it saved after index %d is lost:\n", r.Reached, r.Source.Index)
	fmt.Fprintln(out, "new files, changes of policy, and deletes, whose rows may be visible again.")
	if r.Newer != nil {
		fmt.Fprintf(out, "The bucket holds a newer checkpoint, of index %d at %s. Leave out --from to use it.\n", r.Newer.Index, r.Newer.Time.Format(time.RFC3339))
	}
	printFindings(out, "Files that are left out, because their objects have been deleted since", uint64(len(r.Missing)), r.Missing, func(f recovery.MissingFile) string {
		return fmt.Sprintf("%s  (%s, %s to %s)", printable(f.Key), count(f.Rows, "row"), formatCell(f.MinTime), formatCell(f.MaxTime))
	})
	printFindings(out, "Objects that the catalog will not list, which hold the rows written or compacted since", uint64(len(r.Unlisted)), r.Unlisted, func(o recovery.Object) string {
		return fmt.Sprintf("%s  (%s, written %s)", printable(o.Key), formatBytes(uint64(o.Bytes)), o.Modified.Format(time.RFC3339))
	})
}

func printNextSteps(out io.Writer, start recovery.Point) {
	fmt.Fprintf(out, `Restored as epoch %d, from index %d and term %d. The full report is %s in the bucket.
Next:
  1. Start the writers as usual. Old data directories are set aside, and readers reload by themselves.
  2. Repeat the lost deletes and changes of policy, and write the lost data again.
  3. Run keelson job confirm-clock now, so that retention catches up.
  4. Run keelson job release-sweep once the unlisted objects may be deleted.
`, start.Epoch, start.Index, start.Term, recovery.ReportKey(start.Epoch))
}
