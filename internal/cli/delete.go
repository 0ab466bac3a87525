package cli

import (
	"context"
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
	retriable
	remote
}

func (c *deleteCommand) Run(ctx context.Context, s *session) error {
	tags, err := c.tags()
	if err != nil {
		return err
	}
	saved, err := call(ctx, s, s.Maintenance.Delete, &api.DeleteRequest{
		Id: c.id(), Table: c.Table, Shard: c.Shard, Tags: tags,
		MinTime: timestamppb.New(c.From), MaxTime: timestamppb.New(c.To),
	})
	if err != nil {
		return c.failure(err)
	}
	return s.showf(saved, "Deleted at index %d. Reads omit the rows from now on, and the leader removes them from the bucket.", saved.Index)
}
