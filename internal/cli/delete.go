package cli

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/api"
)

type deleteCommand struct {
	Table string    `arg:"" help:"The table."`
	From  time.Time `required:"" aliases:"min-time" placeholder:"TIME" help:"The earliest time, such as 2027-01-31, \"2027-01-31 14:30\" (UTC) or now-1h."`
	To    time.Time `required:"" aliases:"max-time" placeholder:"TIME" help:"The latest time, included. A date alone means its midnight."`
	Shard *string   `help:"Only this shard."`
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
	request := func(dryRun bool) *api.DeleteRequest {
		return &api.DeleteRequest{
			Id: c.id(), Table: c.Table, Shard: c.Shard, Tags: tags, DryRun: dryRun,
			MinTime: timestamppb.New(c.From), MaxTime: timestamppb.New(c.To),
		}
	}
	span := fmt.Sprintf("from %s to %s", formatCell(c.From), formatCell(c.To))
	if ok, err := c.allows(ctx, s, c.Table, "Deleting "+span, func() (rehearsal, error) {
		answer, err := call(ctx, s, s.Maintenance.Delete, request(true))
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
	return s.showf(saved, "Deleted %s, at index %d. `keelson job` lists the delete until no file holds its rows.", span, saved.Index)
}

func warnOfFrozenRollups(s *session, answer *api.DeleteResponse) {
	for _, table := range answer.GetFrozenRollups() {
		fmt.Fprintf(s.Err, "Warning: %s goes on counting some of these rows, in windows whose raw data has begun to expire. Delete from it too.\n", printable(table))
	}
}
