package adoption

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/model"
)

// findUnmatched reads outlines until each ignored name has matched. One object may well lack a column that others have.
func (r *run) findUnmatched(ctx context.Context, objects []*listed) error {
	locator, ok := r.Executor.(model.Locator)
	if !ok {
		return nil
	}
	r.unmatched = slices.Clone(r.Mapping.Ignored)
	for some := range slices.Chunk(objects, comparedAtOnce) {
		if len(r.unmatched) == 0 {
			break
		}
		var trials []*outlined // They are copies, since a failure here is no verdict.
		for _, o := range some {
			if o.outcome == adoptable || o.outcome == adoptedBefore {
				trials = append(trials, &outlined{listed: &listed{Object: o.Object}})
			}
		}
		err := each(ctx, trials, comparedAtOnce, func(ctx context.Context, o *outlined) error {
			return r.outline(ctx, locator, o, r.readerOf(o.listed))
		})
		if err != nil {
			return err
		}
		for _, o := range trials {
			if o.outcome == adoptable {
				r.unmatched = slices.DeleteFunc(r.unmatched, func(name string) bool { return !slices.Contains(o.Unmatched, name) })
			}
		}
	}
	return nil
}

// checkIgnored refuses an object that would give the table a new column, while an ignored name may be its misspelling.
func (r *run) checkIgnored(schema *model.Schema, c *candidate) verdict {
	if len(r.unmatched) == 0 {
		return verdict{}
	}
	known := slices.Collect(schema.Known().All())
	if !slices.ContainsFunc(c.original.Columns, func(name string) bool { return !slices.Contains(known, name) }) {
		return verdict{}
	}
	return refusal(fmt.Sprintf("no file in the folder has the column %q, so the one that is to be ignored may become a field: correct that --ignore, or leave it out", r.unmatched[0]))
}
