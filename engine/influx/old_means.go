package influx

import (
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// checkOldMeans refuses a mean of windows from below level 3, until an operator has vouched for them. Such a window
// has the same bytes whether one of its points was a string or a zero.
func (s *selection) checkOldMeans(r *read) error {
	for _, in := range r.inputs {
		if r.subquery != nil || in.function != "mean" || !isField(in.field) || !s.snapshot.State().Coverage(r.table, r.span).TextsUnknown {
			continue
		}
		for _, m := range r.members {
			for _, row := range m.rows.Of(in.field.Val) {
				if row.MayCountTexts() {
					return model.Refuse(query.Inexact, "the row at %s counts windows from before an upgrade, which did not record how many of their points are strings: "+
						"if no field had both strings and numbers then, say so with `keelson policy vouch` for the raw table, once the upgrade is finished", points.FormatTime(row.Start))
				}
			}
		}
	}
	return nil
}
