package admin

import (
	"context"
	"strings"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// certifyOldData refuses until all that levels below 6 have left is known to be sound.
func (s Cluster) certifyOldData(ctx context.Context) error {
	if view := s.node.Replica().View(); view.Level() >= level.Seven || !view.MayHoldOldData() {
		return nil
	}
	obstacles, err := s.node.CertifyOldData(ctx)
	if err == nil && len(obstacles) > 0 {
		return model.Refuse(model.Precondition, "the cluster cannot rise to level %d yet:\n  %s", level.Newest, strings.Join(obstacles, "\n  "))
	}
	return err
}

// doubtedIn returns the spans that the raise has doubted, and that nobody has vouched for. Only an operator can know about those.
func doubtedIn(view *state.View) (doubted []*api.DoubtedSpan) {
	for _, t := range view.Jobs().SortedTables() {
		for span := range t.Vouchable() {
			doubted = append(doubted, &api.DoubtedSpan{Table: t.Name, MinTime: api.TimeOf(span.Min), MaxTime: api.TimeOf(span.Max)})
		}
	}
	return doubted
}
