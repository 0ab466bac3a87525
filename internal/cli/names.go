package cli

import (
	"context"
	"fmt"

	"github.com/tidewell-grid/keelson/api"
)

type fieldsCommand struct {
	Table string `arg:"" help:"The table."`
	tagFlags
	readFlags
	remote
}

func (c *fieldsCommand) Run(ctx context.Context, s *session) error {
	tags, err := c.tags()
	if err != nil {
		return err
	}
	answer, err := call(ctx, s, s.Query.ListFields, &api.ListFieldsRequest{
		Table: c.Table, Tags: tags, MinTime: optionalTime(c.From), MaxTime: optionalTime(c.To),
		Linearizable: c.Linearizable, MinIndex: c.MinIndex, MaxStaleness: optionalDuration(c.MaxStaleness),
	})
	if err != nil {
		return err
	}
	return s.show(answer, func() {
		names := newTable(s.Out, "NAME", "KIND")
		for _, name := range answer.Fields {
			names.row(name, "field")
		}
		for _, name := range answer.Tags {
			names.row(name, "tag")
		}
		names.flush()
		fmt.Fprintf(s.Err, "%s, %s (%s)\n", count(len(answer.Fields), "field"), count(len(answer.Tags), "tag"), describeRead(answer.Read.Model()))
	})
}

type valuesCommand struct {
	Table string `arg:"" help:"The table."`
	Name  string `arg:"" help:"The name of the tag."`
	tagFlags
	readFlags
	remote
}

func (c *valuesCommand) Run(ctx context.Context, s *session) error {
	tags, err := c.tags()
	if err != nil {
		return err
	}
	answer, err := call(ctx, s, s.Query.ListTagValues, &api.ListTagValuesRequest{
		Table: c.Table, Tag: c.Name, Tags: tags, MinTime: optionalTime(c.From), MaxTime: optionalTime(c.To),
		Linearizable: c.Linearizable, MinIndex: c.MinIndex, MaxStaleness: optionalDuration(c.MaxStaleness),
	})
	if err != nil {
		return err
	}
	return s.show(answer, func() {
		for _, value := range answer.Values {
			fmt.Fprintln(s.Out, printable(value))
		}
		fmt.Fprintf(s.Err, "%s (%s)\n", count(len(answer.Values), "value"), describeRead(answer.Read.Model()))
	})
}
