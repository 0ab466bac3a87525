package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/machine"
)

const deletePollInterval = 200 * time.Millisecond

const ownCopies = "Erasure covers every standby. A copy from `keelson mirror --once`, a removed standby and a bucket that a promotion has left are yours to erase."

type jobDeletes struct {
	Index  uint64 `arg:"" optional:"" help:"Print a report of only the delete that was saved at this index."`
	Before uint64 `placeholder:"INDEX" help:"List only the deletes that were saved before this index. A list has at most 2,000 that are pending or hidden."`
	Erase  bool   `help:"Make the order at that index final now, so that it cannot be undone, and its rows are removed. It may be any order that keelson history offers to undo."`
	Yes    bool   `short:"y" help:"Do not ask."`
	anyTable
	retriable
}

func (c *jobDeletes) Run(ctx context.Context, s *session) error {
	if c.Erase {
		return c.erase(ctx, s)
	}
	listed, err := call(ctx, s, s.Maintenance.ListDeletes, &api.ListDeletesRequest{Table: c.Table, Index: c.Index, BeforeIndex: c.Before})
	if err != nil {
		return err
	}
	return s.show(listed, func() {
		if c.Index != 0 {
			printDeletion(s.Out, listed.Deletes[0])
			printRecord(s.Out, listed)
			return
		}
		rows := newTable(s.Out, "INDEX", "TABLE", "STATE", "ROWS REMOVED", "SELECTS", "WAITS FOR")
		for _, d := range listed.Deletes {
			rows.row(d.Index, d.Table, d.State, d.Tables[0].Rows, d.Selects, d.WaitsFor)
		}
		rows.flush()
		if listed.NextBeforeIndex != 0 {
			fmt.Fprintf(s.Out, "Earlier deletes are pending or hidden too. To list them, add --before %d.\n", listed.NextBeforeIndex)
		}
		if slices.ContainsFunc(listed.Deletes, func(d *api.Deletion) bool { return d.State == "erased" }) {
			fmt.Fprintln(s.Out, ownCopies)
		}
	})
}

func (c *jobDeletes) erase(ctx context.Context, s *session) error {
	if c.Index == 0 {
		return usageError("--erase needs the index of an order; `keelson history` shows that of each")
	}
	listed, err := call(ctx, s, s.Maintenance.ListOrders, &api.ListOrdersRequest{Index: c.Index})
	if err != nil {
		return unchanged(err)
	}
	warning := fmt.Sprintf("This makes index %d final at once, so that it cannot be undone.", c.Index)
	for _, o := range listed.Orders {
		warning = fmt.Sprintf("Index %d is on %s: %s. This makes it final at once, so that it cannot be undone.", o.Index, printable(o.Table), o.Action)
	}
	if err := s.confirm(ctx, c.Yes, warning, "erase"); err != nil {
		return unchanged(err)
	}
	return order(ctx, s, &c.retriable, s.Maintenance.Erase, &api.EraseRequest{Id: c.id(), Index: c.Index}, fmt.Sprintf("Made index %d final", c.Index))
}

// awaitDelete waits until the delete is hidden, or if it is final until it is removed.
func awaitDelete(ctx context.Context, s *session, index uint64) error {
	for told := ""; ; {
		listed, err := call(ctx, s, s.Maintenance.ListDeletes, &api.ListDeletesRequest{Index: index})
		if err != nil {
			return fmt.Errorf("the delete is saved, but its progress is unknown: %w", err)
		}
		d := listed.Deletes[0]
		if d.Finished != nil || d.State == "hidden" && d.UndoUntil != nil {
			return s.show(d, func() { printDeletion(s.Out, d) })
		}
		if d.WaitsFor != told {
			told = d.WaitsFor
			fmt.Fprintf(s.Err, "It waits for %s.\n", printable(told))
		}
		machine.Sleep(ctx, deletePollInterval)
	}
}

func printDeletion(out io.Writer, d *api.Deletion) {
	fmt.Fprintf(out, "The delete at index %d, %s, is %s.\n", d.Index, printable(d.Selects), d.State)
	for _, t := range d.Tables {
		if d.UndoUntil == nil {
			fmt.Fprintf(out, "It has removed %s from %s.\n", count(t.Rows, "row"), printable(t.Table))
		}
		if t.Kept {
			fmt.Fprintf(out, "Windows of %s that it cut were kept, and still count deleted rows.\n", printable(t.Table))
		}
	}
	if d.BlockedBy != "" {
		fmt.Fprintf(out, "It can no longer be undone, because of %s.\n", printable(d.BlockedBy))
	} else if d.UndoUntil != nil {
		fmt.Fprintf(out, "It can be undone until %s.\n", formatCell(d.UndoUntil.AsTime().Truncate(time.Second)))
	}
	switch {
	case d.WaitsFor != "":
		fmt.Fprintf(out, "Objects in the bucket may still hold its rows: it waits for %s.\n", printable(d.WaitsFor))
	case len(d.Copies) > 0:
		fmt.Fprintln(out, "No object of the tables that it has reached holds its rows.\n"+ownCopies)
	default:
		fmt.Fprintln(out, "No object in the bucket holds its rows.\n"+ownCopies)
	}
	for _, table := range d.Copies {
		fmt.Fprintf(out, "It has not reached %s, which was copied from a backup and MAY HAVE ITS ROWS. Delete them there too, unless you have.\n", printable(table))
	}
	for _, key := range d.Originals {
		fmt.Fprintf(out, "Kept original: %s\n", printable(key))
	}
}

// printRecord completes the account of one delete, so that it can be kept as a record.
func printRecord(out io.Writer, listed *api.ListDeletesResponse) {
	d := listed.Deletes[0]
	line := func(what, value string) {
		if value != "" {
			fmt.Fprintf(out, "%-12s%s\n", what+":", value)
		}
	}
	when := func(t *timestamppb.Timestamp) string {
		if t == nil {
			return ""
		}
		return formatCell(t.AsTime().Truncate(time.Second))
	}
	fmt.Fprintln(out)
	line("Cluster", listed.Cluster)
	line("Table", printable(d.Table))
	line("Ordered by", printable(d.By))
	line("Saved", when(d.Saved))
	line("Final", when(d.Final))
	line("Removed", when(d.Finished))
	line("Reported", when(listed.Time))
	if d.TagKey != "" {
		fmt.Fprintf(out, "To check that a hash is that of a value, run: printf %%s VALUE | openssl dgst -sha256 -hmac %s\n", d.TagKey)
	}
}
