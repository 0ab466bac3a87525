package plan

import (
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
)

// StillDue reports whether the work of a table's job that has failed is still to be done. A setback outlives
// the policy or the delete that caused it.
func StillDue(view *state.View, failed *logpb.Job) bool {
	switch t := view.Jobs().Table(failed.Table); failed.Kind {
	case jobs.Retention:
		return expires(t) && t.Retention.Index == failed.Cause
	case jobs.Rollup:
		r := view.Jobs().RollupOf(failed)
		return r.Active() && r.InputIndex(spans.Of(failed)) != 0
	default:
		return t.NeedsRewrite(failed, view)
	}
}
