package admin

import (
	"cmp"
	"context"
	"strings"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// markPattern marks the policy of an order whose table is a pattern for new tables.
func (s Maintenance) markPattern(ctx context.Context, order *logpb.Order) error {
	if !strings.Contains(order.Table, tables.Wildcard) {
		return nil
	}
	view, err := s.beforeOrder(ctx, order)
	if err != nil {
		return err
	}
	listed, failure := s.node.Fetching(ctx, view, 1)
	pattern, refusal := listed.Jobs().MeansPattern(order.Table, order.GetSet(), listed)
	if err := cmp.Or(failure(), refusal); err != nil {
		return err
	}
	if pattern && view.Level() < level.Seven {
		return model.Refuse(model.Precondition, "no table is named %q, and the cluster takes patterns only after `keelson upgrade finish`", order.Table)
	}
	order.GetSet().Pattern = pattern
	return nil
}
