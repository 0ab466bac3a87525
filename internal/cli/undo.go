package cli

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/model"
)

// undoNotice is how long the command is silent before it says what it waits for.
const undoNotice = 5 * time.Second

// outagePause is far shorter than the lease that a failed attempt leaves, so that nothing is deleted between two.
const outagePause = time.Second

type undoCommand struct {
	Indexes []string `arg:"" name:"index" help:"The index of the order, as keelson history shows it. Several are taken back together."`
	DryRun  bool     `short:"n" help:"Say what would return, and change nothing."`
	Yes     bool     `short:"y" help:"Do not ask."`
	retriable
	remote
}

func (undoCommand) Help() string {
	return "The cluster keeps running, and every later write and delete stays. It works within the delete grace, and `keelson history` says until when. " +
		"It takes as long as it needs, whatever --timeout says. To interrupt it changes nothing, unless it has just finished."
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
	notify := sync.OnceFunc(func() {
		fmt.Fprintln(s.Err, "A writer is going through the log since the order. With millions of files that takes minutes. "+
			"It also waits for another undo, and for a bucket that is down, as `keelson status` would show.")
	})
	undo := func(dryRun bool) (*api.UndoResponse, error) {
		defer time.AfterFunc(undoNotice, notify).Stop()
		mayGoOn := dryRun && !c.DryRun && s.Interactive
		answer, err := s.Maintenance.Undo(ctx, connect.NewRequest(&api.UndoRequest{Id: c.id(), Indexes: indexes, DryRun: dryRun, StopGrace: mayGoOn}))
		if refusal := api.RefusalIn(err); refusal != nil && refusal.Reason == model.Unreachable { // It may be the bucket that is.
			return nil, fmt.Errorf("no node could do it: %w", refusal)
		}
		if err != nil {
			return nil, explain(err)
		}
		return answer.Msg, nil
	}
	if c.DryRun || !c.Yes {
		switch plan, err := undo(true); {
		case !c.DryRun && c.mayHaveCaused(err): // Only the undo itself can get the first answer.
		case !c.DryRun && recovery.CallsForAttempt(api.RefusalIn(err)):
			fmt.Fprintf(s.Err, "What would return cannot be shown: %v\n", err)
			if err := s.confirm(ctx, false, "Try the undo all the same, or its time may run out. It cannot be undone.", "undo"); err != nil {
				return unchanged(err)
			}
		case err != nil:
			return unchanged(err)
		case c.DryRun:
			return s.show(plan, func() {
				printUndo(s.Out, "This would undo", plan)
				fmt.Fprintln(s.Out, "Nothing was changed.")
			})
		default:
			printUndo(s.Err, "This will undo", plan)
			if err := s.confirm(ctx, false, "An undo cannot be undone.", "undo"); err != nil {
				return unchanged(err)
			}
		}
	}
	done, err := undo(false)
	if recovery.IsOutage(api.RefusalIn(err)) {
		fmt.Fprintf(s.Err, "Waiting for the bucket, since %v\n", err)
	}
	for recovery.IsOutage(api.RefusalIn(err)) && machine.Sleep(ctx, outagePause) {
		done, err = undo(false)
	}
	if err != nil {
		return c.failure(err)
	}
	return s.show(done, func() { printUndo(s.Out, fmt.Sprintf("Index %d has undone", done.Index), done) })
}

func printUndo(out io.Writer, verb string, undo *api.UndoResponse) {
	for _, order := range undo.Orders {
		fmt.Fprintf(out, "%s index %d, on %s: %s.\n", verb, order.Index, printable(order.Table), order.Action)
	}
	rows := newTable(out, "TABLE", "RETURNING", "IN PLACE OF", "NO LONGER HIDDEN IN", "RETENTION")
	for _, t := range undo.Tables {
		var keep any = "none"
		if t.Keep != nil {
			keep = t.Keep.AsDuration()
		}
		rows.row(t.Table, describeTotal(t.Returned), describeTotal(t.Withdrawn), describeTotal(t.Uncovered), keep)
	}
	rows.flush()
	for _, t := range undo.Tables {
		if t.Expiring.GetFiles() > 0 {
			fmt.Fprintf(out, "Warning: %s then keeps %s, so up to %s will expire.\n", printable(t.Table), formatDuration(t.Keep.AsDuration()), count(t.Expiring.Rows, "row"))
		}
	}
	if len(undo.Overtaken) > 0 {
		printFindings(out, "Commits that the delete had refused. If their senders left out the matching rows, those must be sent again", uint64(len(undo.Overtaken)), undo.Overtaken, describeOvertaken)
	}
}

func describeTotal(total *api.FileTotal) string {
	if total.GetFiles() == 0 {
		return ""
	}
	return fmt.Sprintf("%s of %s", count(total.Files, "file"), count(total.Rows, "row"))
}

func describeOvertaken(w *api.OvertakenWrite) string {
	return fmt.Sprintf("index %d at %s, to %s, with points from %s to %s",
		w.Index, formatCell(w.Time.AsTime().Truncate(time.Second)), printable(w.Table), formatCell(w.MinTime.AsTime()), formatCell(w.MaxTime.AsTime()))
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
// be fast. The grace is a length of time, so it then ends that much sooner by this clock.
func deadlineOf(order *api.Order, now time.Time) time.Time {
	lead := max(0, order.Time.AsTime().Sub(now))
	return order.UndoUntil.AsTime().Add(-lead)
}
