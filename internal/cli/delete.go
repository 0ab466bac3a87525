package cli

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/api"
)

// spanFlags are the range of a change. Both are required, so that a forgotten one destroys nothing.
type spanFlags struct {
	From moment `required:"" aliases:"min-time" placeholder:"TIME" help:"The earliest time, such as 2027-01-31, \"2027-01-31 14:30\" (UTC) or now-1h."`
	To   moment `required:"" aliases:"max-time" placeholder:"TIME" help:"The latest time, included. A date alone means its midnight."`
}

func (f spanFlags) resolve(r *retriable) (from, to *timestamppb.Timestamp, text string) {
	first, last := r.time(f.From), r.time(f.To)
	return timestamppb.New(first), timestamppb.New(last), fmt.Sprintf("from %s to %s", formatCell(first), formatCell(last))
}

type deleteCommand struct {
	Table string `arg:"" help:"The table."`
	spanFlags
	Shard *string `help:"Only this shard."`
	tagFlags
	Spec       string `placeholder:"TEXT" help:"Only the rows that an embedded database picks by this text, such as a condition in SQL."`
	CutWindows string `enum:"refuse,widen,keep" default:"refuse" help:"If the range takes a part of a rollup's window that cannot be made again: refuse, widen the delete to that whole window of the rollup, or keep the window as it is."`
	Wait       bool   `help:"Wait until no answer counts the rows. If the delete is final, wait until no live file holds them, and say how many were removed."`
	guard
	retriable
	remote
}

func (c *deleteCommand) Run(ctx context.Context, s *session) error {
	tags, err := c.tags()
	if err != nil {
		return err
	}
	if c.CutWindows == "refuse" {
		c.CutWindows = ""
	}
	from, to, span := c.resolve(&c.retriable)
	request := func(dryRun bool) *api.DeleteRequest {
		return &api.DeleteRequest{Id: c.id(), Table: c.Table, Shard: c.Shard, Tags: tags, Spec: c.Spec, MinTime: from, MaxTime: to, CutWindows: c.CutWindows, DryRun: dryRun, Erase: c.Erase}
	}
	matchless := false
	if ok, err := c.allows(ctx, s, &c.retriable, c.Table, "Deleting "+span, func() (rehearsal, error) {
		answer, err := call(ctx, s, s.Maintenance.Delete, request(true))
		if err == nil && (c.fresh || c.DryRun) { // An earlier attempt may have taken the rows.
			matchless = warnOfNoMatch(s, impactsOf(answer))
		}
		if c.DryRun {
			warnOfCopies(s, answer)
		}
		return answer, err
	}); !ok {
		return err
	}
	saved, err := call(ctx, s, s.Maintenance.Delete, request(false))
	if err != nil {
		return c.undoableFailure(s, err)
	}
	warnOfCopies(s, saved)
	if c.Wait {
		fmt.Fprintf(s.Err, "The delete is saved at index %d, and reads omit its rows.\n", saved.Index)
		offerUndo(ctx, s, saved.Index)
		return awaitDelete(ctx, s, saved.Index)
	}
	defer offerUndo(ctx, s, saved.Index)
	if matchless && c.fresh {
		return s.showf(saved, "Saved the delete %s, at index %d, although it matched no row.", span, saved.Index)
	}
	return s.showf(saved, "Deleted %s, at index %[2]d. `keelson job deletes %[2]d` tells when no object holds its rows.", span, saved.Index)
}

// warnOfNoMatch warns of a delete that is likely a slip, and reports whether it surely matches no row.
func warnOfNoMatch(s *session, impacts []*api.Impact) (certain bool) {
	if slices.ContainsFunc(impacts, func(i *api.Impact) bool { return i.GetFiles() > 0 && (i.Match == nil || i.Match.Rows > 0) }) {
		return false
	}
	certain = !slices.ContainsFunc(impacts, func(i *api.Impact) bool { return i.GetFiles() > 0 && !i.Match.Complete })
	if certain {
		fmt.Fprintln(s.Err, "Warning: no row matches this delete.")
	} else {
		fmt.Fprintln(s.Err, "Warning: no row matches this delete in the files that could be searched, which are not all.")
	}
	for _, field := range impacts[0].GetMatch().GetFields() {
		fmt.Fprintf(s.Err, "%q is a field, and a delete picks rows only by their tags.\n", field)
	}
	return certain
}

// warnOfCopies names what the delete does not reach.
func warnOfCopies(s *session, answer *api.DeleteResponse) {
	for _, backup := range answer.GetBackups() {
		fmt.Fprintf(s.Err, "Warning: backup %s may keep the rows in the bucket. `keelson backups release` ends that.\n", printable(backup))
	}
	for _, table := range answer.GetFrozenRollups() {
		fmt.Fprintf(s.Err, "Warning: %s goes on counting some of these rows, in windows whose raw data has expired.\n", printable(table))
	}
}
