package admin

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/model"
)

// certifyOldData refuses until all that levels below 6 have left is known to be sound. It returns the spans that the raise
// will doubt, since only an operator can know about those.
func (s Cluster) certifyOldData(ctx context.Context) (doubted []*api.DoubtedSpan, _ error) {
	if view := s.node.Replica().View(); view.Level() == level.Newest || !view.MayHoldOldData() {
		return nil, nil
	}
	obstacles, err := s.node.CertifyOldData(ctx)
	if err != nil {
		return nil, err
	}
	if len(obstacles) > 0 {
		return nil, model.Refuse(model.Precondition, "the cluster cannot rise to level %d yet:\n  %s", level.Newest, strings.Join(obstacles, "\n  "))
	}
	view := s.node.Replica().View()
	vouchable := view.Jobs().Vouchable(view.OldDoubts())
	for _, table := range slices.Sorted(maps.Keys(vouchable)) {
		for _, span := range vouchable[table] {
			doubted = append(doubted, &api.DoubtedSpan{Table: table, MinTime: api.TimeOf(span.Min), MaxTime: api.TimeOf(span.Max)})
		}
	}
	return doubted, nil
}
