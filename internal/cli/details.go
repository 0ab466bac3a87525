package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// detailFlags are the options of a rollup that keep more of some fields.
type detailFlags struct {
	Integral    fieldNames `placeholder:"FIELD" help:"Keep what integral needs of this field, from now on."`
	States      fieldNames `placeholder:"FIELD" help:"Keep the time that this field spends in each of up to 32 values, from now on."`
	Percentiles fieldNames `placeholder:"FIELD" help:"Keep this field's percentiles to within 1%, from now on."`
	Forget      fieldNames `placeholder:"FIELD" help:"Keep none of those for this field any longer, unless this command names it for one."`
}

// fieldNames are parted by commas, with or without spaces. A backslash keeps a comma within a name.
type fieldNames []string

// Decode implements kong.MapperValue. It refuses an empty value, as from a variable that is not set, which would keep nothing.
func (f *fieldNames) Decode(ctx *kong.DecodeContext) error {
	var list string
	if err := ctx.Scan.PopValueInto("fields", &list); err != nil {
		return err
	}
	if strings.TrimSpace(list) == "" {
		return errors.New("it names no field")
	}
	for _, name := range kong.SplitEscaped(list, ',') {
		*f = append(*f, strings.TrimSpace(name))
	}
	return nil
}

func (f *detailFlags) details() *api.Details {
	if len(f.Integral)+len(f.States)+len(f.Percentiles) == 0 {
		return nil
	}
	return &api.Details{Integral: f.Integral, States: f.States, Percentiles: f.Percentiles}
}

func (f *detailFlags) forgotten() *api.Details {
	if len(f.Forget) == 0 {
		return nil
	}
	return &api.Details{Integral: f.Forget, States: f.Forget, Percentiles: f.Forget}
}

// noteUnknownFields shows a misspelt name now, and not once the points have gone. The order is saved, so nothing here may fail it.
func (f *detailFlags) noteUnknownFields(ctx context.Context, s *session, table string) {
	for _, field := range unknownFields(ctx, s, table, f.details()) {
		fmt.Fprintf(s.Err, "%s has no field %q so far. If that is misspelt, give the right name, and this one to --forget.\n", table, field)
	}
}

// unknownFields returns those that some details name, and that a table lacks although it has others. An embedded
// database may answer no InfluxQL, so a failure finds none.
func unknownFields(ctx context.Context, s *session, table string, details *api.Details) []string {
	if details == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	results, _, _ := s.InfluxQL(ctx, "SHOW FIELD KEYS FROM "+influxql.QuoteIdent(table), model.Freshness{})
	if len(results) == 0 || len(results[0].Series) == 0 {
		return nil
	}
	named := slices.Concat(details.Integral, details.States, details.Percentiles)
	slices.Sort(named)
	return slices.DeleteFunc(slices.Compact(named), func(field string) bool {
		return slices.ContainsFunc(results[0].Series[0].Values, func(row []any) bool { return row[0] == field })
	})
}
