package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/model"
)

// runInfluxQL serves the form of the command that has one argument.
func (c *queryCommand) runInfluxQL(ctx context.Context, s *session, hasTags bool) error {
	switch {
	case len(strings.Fields(c.Table)) < 2:
		return usageError(`give a table and a field, or InfluxQL in quotes, as in: keelson query 'SELECT mean(power) FROM turbines'`)
	case hasTags || c.Every != nil || len(c.GroupBy) > 0 || c.Rounded || c.From != nil || c.To != nil:
		return usageError("InfluxQL takes no flags for its tags, times or groups: put them in the statement")
	}
	fresh := model.Freshness{Linearizable: c.Linearizable, MinIndex: c.MinIndex, MaxStaleness: c.MaxStaleness}
	if c.Out != "" {
		return c.export(ctx, s, fresh)
	}
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	results, read, err := s.InfluxQL(ctx, c.Table, fresh)
	if err != nil {
		return explain(err)
	}
	rows := 0
	for _, result := range results {
		switch {
		case result.Error != "":
			return model.Refuse(model.Invalid, "%s", result.Error)
		case s.JSON:
			if err := json.NewEncoder(s.Out).Encode(result); err != nil {
				return err
			}
		}
		for _, message := range result.Messages {
			fmt.Fprintln(s.Err, "Warning:", message.Text)
		}
		var text bytes.Buffer
		for _, series := range result.Series {
			if !s.JSON {
				printSeries(&text, series, rows > 0)
			}
			rows += len(series.Values)
		}
		if _, err := text.WriteTo(s.Out); err != nil {
			return err
		}
	}
	fmt.Fprintf(s.Err, "%s (%s)\n", count(rows, "row"), describeRead(read))
	return nil
}

func printSeries(out io.Writer, series client.InfluxSeries, follows bool) {
	if follows {
		fmt.Fprintln(out)
	}
	if series.Name != "" {
		fmt.Fprint(out, printable(series.Name))
		for _, tag := range slices.Sorted(maps.Keys(series.Tags)) {
			fmt.Fprintf(out, " %s=%s", printable(tag), printable(series.Tags[tag]))
		}
		fmt.Fprintln(out)
	}
	var headings []any
	for _, column := range series.Columns {
		headings = append(headings, column)
	}
	rows := newTable(out, headings...)
	for _, values := range series.Values {
		for i, value := range values {
			if value == nil {
				values[i] = ""
			}
		}
		rows.row(values...)
	}
	rows.flush()
}
