package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// archivePause spaces the attempts of an undo that waits for the archive.
const archivePause = time.Second

type undoCommand struct {
	Indexes []string `arg:"" name:"index" help:"The index of the order, as keelson history shows it. Several are taken back together."`
	DryRun  bool     `short:"n" help:"Say what would return, and change nothing."`
	Yes     bool     `short:"y" help:"Do not ask."`
	retriable
	remote
}

func (undoCommand) Help() string {
	return "The cluster keeps running, and every later write and delete stays. It works until the order is final, and `keelson history` says when that is."
}

func (c *undoCommand) Run(ctx context.Context, s *session) error {
	var indexes []uint64
	for text := range strings.FieldsSeq(strings.ReplaceAll(strings.Join(c.Indexes, " "), ",", " ")) {
		index, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return usageError("%q is not an index; `keelson history` shows that of each order", text)
		}
		indexes = append(indexes, index)
	}
	undo := func(dryRun bool) (*api.UndoResponse, error) {
		return call(ctx, s, s.Maintenance.Undo, &api.UndoRequest{Id: c.id(), Indexes: indexes, DryRun: dryRun})
	}
	if c.DryRun || !c.Yes {
		switch plan, err := undo(true); {
		case !c.DryRun && c.mayHaveCaused(err): // Only the undo itself can get the first answer.
		case err != nil:
			return unchanged(err)
		case c.DryRun:
			return s.show(plan, func() {
				printPlannedUndo(s.Out, "This would undo", plan)
				fmt.Fprintln(s.Out, "Nothing was changed.")
			})
		default:
			printPlannedUndo(s.Err, "This will undo", plan)
			if err := s.confirm(ctx, false, "An undo cannot be undone.", "undo"); err != nil {
				return unchanged(err)
			}
		}
	}
	done, err := undo(false)
	if awaitsArchive(ctx, s, err, indexes) {
		fmt.Fprintln(s.Err, "The undo has taken effect. Waiting for the bucket's archive, without which a restore would lack it.")
	}
	for awaitsArchive(ctx, s, err, indexes) && machine.Sleep(ctx, archivePause) {
		done, err = undo(false)
	}
	if err != nil {
		return c.failure(err)
	}
	return s.show(done, func() {
		printUndone(s.Out, fmt.Sprintf("Index %d has undone", done.Index), done)
		warnOfLoss(s.Out, done)
	})
}

// awaitsArchive reports whether an undo that has had no answer is in the history all the same.
func awaitsArchive(ctx context.Context, s *session, failure error, indexes []uint64) bool {
	if failure == nil || api.RefusalIn(failure) != nil || errors.Is(failure, model.ErrOutcomeExpired) || len(indexes) == 0 {
		return false
	}
	listed, _ := call(ctx, s, s.Maintenance.ListOrders, &api.ListOrdersRequest{Index: indexes[0]})
	return slices.ContainsFunc(listed.GetOrders(), func(order *api.Order) bool { return order.UndoneAt != 0 })
}

func printUndone(out io.Writer, verb string, undo *api.UndoResponse) {
	for _, order := range undo.Orders {
		fmt.Fprintf(out, "%s index %d, on %s: %s.\n", verb, order.Index, printable(order.Table), order.Action)
	}
}

func printPlannedUndo(out io.Writer, verb string, undo *api.UndoResponse) {
	printUndone(out, verb, undo)
	rows := newTable(out, "TABLE", "NO LONGER HIDDEN IN", "RETENTION")
	for _, t := range undo.Tables {
		var keep any = "none"
		if t.Keep != nil {
			keep = t.Keep.AsDuration()
		}
		rows.row(t.Table, describeTotal(t.Uncovered), keep)
	}
	rows.flush()
	warnOfLoss(out, undo)
}

func warnOfLoss(out io.Writer, undo *api.UndoResponse) {
	for _, t := range undo.Tables {
		if t.Expiring.GetFiles() > 0 {
			fmt.Fprintf(out, "Warning: %s then keeps %s, so up to %s will expire. A longer retention within the undo window shows them again.\n", printable(t.Table), formatDuration(t.Keep.AsDuration()), count(t.Expiring.Rows, "row"))
		}
	}
}

func describeTotal(total *api.FileTotal) string {
	if total.GetFiles() == 0 {
		return ""
	}
	return fmt.Sprintf("%s of %s", count(total.Files, "file"), count(total.Rows, "row"))
}

// offerUndo tells how to take back the order at an index, if that can be done. The order is saved, so nothing here may fail it.
func offerUndo(ctx context.Context, s *session, index uint64) {
	listed, _ := call(ctx, s, s.Maintenance.ListOrders, &api.ListOrdersRequest{Index: index})
	for _, order := range listed.GetOrders() {
		if order.Index == index && order.UndoUntil != nil {
			fmt.Fprintf(s.Err, "If that was a mistake, run `keelson undo %d` before %s.\n", index, formatCell(deadlineOf(order, time.Now()).Truncate(time.Second)))
		}
	}
}

// deadlineOf is for an order that has just been given. If this machine's clock has yet to reach its time, the writers' may
// be fast. The window is a length of time, so it then ends that much sooner by this clock.
func deadlineOf(order *api.Order, now time.Time) time.Time {
	lead := max(0, order.Time.AsTime().Sub(now))
	return order.UndoUntil.AsTime().Add(-lead)
}
