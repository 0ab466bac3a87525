package cli

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/tidewell-grid/keelson/api"
)

type queryCommand struct {
	Table   string         `arg:"" help:"The table. With no field, statements of InfluxQL."`
	Field   string         `arg:"" optional:"" help:"The field to aggregate."`
	Every   *time.Duration `placeholder:"DURATION" help:"One row for each window of this length, in place of one in all."`
	GroupBy []string       `placeholder:"TAG" help:"Rows of their own for each value of these tags."`
	Rounded bool           `help:"Take a rollup's old windows though they may have rounded integers of 2^53 or more, or count strings as numbers."`
	Out     string         `type:"path" placeholder:"FILE" help:"Write the rows of one statement of InfluxQL to a .csv or .parquet file, however many they are."`
	tagFlags
	readFlags
	remote
}

func (c *queryCommand) Run(ctx context.Context, s *session) error {
	tags, err := c.tags()
	if err != nil {
		return err
	}
	if c.Field == "" {
		return c.runInfluxQL(ctx, s, len(tags) > 0)
	}
	if c.Out != "" {
		return usageError(`--out takes InfluxQL in quotes, as in: keelson query --out wind.parquet 'SELECT * FROM wind'`)
	}
	c.GroupBy = tagNames(c.GroupBy)
	request := &api.QueryRequest{
		Table: c.Table, Field: c.Field, Tags: tags, GroupBy: c.GroupBy, Exact: true, Rounded: c.Rounded, Every: optionalDuration(c.Every),
		MinTime: optionalTime(c.From), MaxTime: optionalTime(c.To),
		Linearizable: c.Linearizable, MinIndex: c.MinIndex, MaxStaleness: optionalDuration(c.MaxStaleness),
	}
	answer, err := call(ctx, s, s.Query.Query, request)
	if err != nil {
		return err
	}
	return s.show(answer, func() {
		var heads []any
		for _, name := range c.GroupBy {
			heads = append(heads, name)
		}
		rows := newTable(s.Out, append(heads, "TIME", "COUNT", "SUM", "MIN", "MAX", "MEAN")...)
		for _, r := range answer.Rows {
			var cells []any
			for _, name := range c.GroupBy {
				cells = append(cells, r.Tags[name])
			}
			rows.row(append(cells, cellsOfRow(r)...)...)
		}
		rows.flush()
		if slices.ContainsFunc(answer.Rows, (*api.Row).GetStringsUnknown) {
			fmt.Fprintln(s.Err, "A mean that ends in ? counts windows from before an upgrade, which did not record their strings. It takes any strings for zeros.")
		}
		read := answer.Read.Model()
		if answer.WholeUntil != nil {
			read.WholeUntil = answer.WholeUntil.AsTime()
		}
		fmt.Fprintf(s.Err, "%s (%s)\n", count(len(answer.Rows), "row"), describeRead(read))
	})
}

// cellsOfRow leaves strings out of all but the count.
func cellsOfRow(r *api.Row) []any {
	numbers := r.Count - r.Strings
	if numbers == 0 {
		return []any{r.Time.AsTime(), r.Count, "", "", "", ""}
	}
	var mean any = r.Sum / float64(numbers)
	if r.StringsUnknown {
		mean = fmt.Sprintf("%.6g?", mean)
	}
	return []any{r.Time.AsTime(), r.Count, inFull(r.Sum, r.ExactSum), inFull(r.Min, r.ExactMin), inFull(r.Max, r.ExactMax), mean}
}

// inFull shows every digit of what may be an integer, where a table would round it.
func inFull(value float64, exact string) any {
	switch {
	case exact != "":
		return exact
	case value == math.Trunc(value) && math.Abs(value) < 0x1p105:
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return value
}
