package cli

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/api"
)

type deleteCommand struct {
	Table string  `arg:"" help:"The table."`
	From  moment  `required:"" aliases:"min-time" placeholder:"TIME" help:"The earliest time, such as 2027-01-31, \"2027-01-31 14:30\" (UTC) or now-1h."`
	To    moment  `required:"" aliases:"max-time" placeholder:"TIME" help:"The latest time, included. A date alone means its midnight."`
	Shard *string `help:"Only this shard."`
	tagFlags
	guard
	retriable
	remote
}

func (c *deleteCommand) Run(ctx context.Context, s *session) error {
	tags, err := c.tags()
	if err != nil {
		return err
	}
	from, to := c.time(c.From), c.time(c.To)
	request := func(dryRun bool) *api.DeleteRequest {
		return &api.DeleteRequest{
			Id: c.id(), Table: c.Table, Shard: c.Shard, Tags: tags, DryRun: dryRun,
			MinTime: timestamppb.New(from), MaxTime: timestamppb.New(to),
		}
	}
	span, matchless := fmt.Sprintf("from %s to %s", formatCell(from), formatCell(to)), false
	if ok, err := c.allows(ctx, s, &c.retriable, c.Table, "Deleting "+span, func() (rehearsal, error) {
		answer, err := call(ctx, s, s.Maintenance.Delete, request(true))
		if err == nil {
			matchless = warnOfNoMatch(s, impactsOf(answer))
		}
		if c.DryRun {
			warnOfFrozenRollups(s, answer)
		}
		return answer, err
	}); !ok {
		return err
	}
	saved, err := call(ctx, s, s.Maintenance.Delete, request(false))
	if err != nil {
		return c.failure(err)
	}
	warnOfFrozenRollups(s, saved)
	if matchless && c.fresh {
		return s.showf(saved, "Saved the delete %s, at index %d, although it matched no row.", span, saved.Index)
	}
	return s.showf(saved, "Deleted %s, at index %d. `keelson job` lists the delete until no file holds its rows.", span, saved.Index)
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

func warnOfFrozenRollups(s *session, answer *api.DeleteResponse) {
	for _, table := range answer.GetFrozenRollups() {
		fmt.Fprintf(s.Err, "Warning: %s goes on counting some of these rows, in windows whose raw data has begun to expire. Delete from it too.\n", printable(table))
	}
}
