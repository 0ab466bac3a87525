package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/api"
)

type queryCommand struct {
	Table string         `arg:"" help:"The table."`
	Field string         `arg:"" help:"The field to aggregate."`
	Every *time.Duration `placeholder:"DURATION" help:"One row for each window of this length, in place of one in all."`
	tagFlags
	readFlags
	remote
}

func (c *queryCommand) Run(ctx context.Context, s *session) error {
	tags, err := c.tags()
	if err != nil {
		return err
	}
	answer, err := call(ctx, s, s.Query.Query, &api.QueryRequest{
		Table: c.Table, Field: c.Field, Tags: tags, Every: optionalDuration(c.Every),
		MinTime: optionalTime(c.From), MaxTime: optionalTime(c.To),
		Linearizable: c.Linearizable, MinIndex: c.MinIndex, MaxStaleness: optionalDuration(c.MaxStaleness),
	})
	if err != nil {
		return err
	}
	return s.show(answer, func() {
		rows := newTable(s.Out, "TIME", "COUNT", "SUM", "MIN", "MAX", "MEAN")
		for _, r := range answer.Rows {
			rows.row(r.Time.AsTime(), r.Count, r.Sum, r.Min, r.Max, r.Sum/float64(r.Count))
		}
		rows.flush()
		fmt.Fprintf(s.Err, "%s (%s)\n", count(len(answer.Rows), "row"), describeRead(answer.Read.Model()))
	})
}
