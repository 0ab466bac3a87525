package history

import (
	"context"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/model"
)

// logAtLevel saves a write as the release of the cluster's level did, so that a history can begin at an old one.
type logAtLevel struct{ *node }

func (l logAtLevel) Reserve(ctx context.Context) (uint64, error) {
	if l.Level() < int(level.Four) {
		return 0, nil
	}
	return l.node.Reserve(ctx)
}

func (l logAtLevel) Commit(ctx context.Context, change model.Change) (model.Position, error) {
	if l.Level() < int(level.Three) {
		change.NotAfter, change.Origins = 0, nil
	}
	return l.node.Commit(ctx, change)
}
