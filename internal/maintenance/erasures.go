package maintenance

import (
	"context"
	"encoding/hex"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// followErasures takes the last steps of the deletes that have finished.
func (l *leader) followErasures(ctx context.Context) time.Duration {
	l.hashErased(ctx)
	return l.checkOriginals(ctx)
}

// hashErased has the state forget the values of the tags of the deletes that have been erased.
func (l *leader) hashErased(ctx context.Context) {
	view := l.Replica.View()
	if view.Level() < level.Seven {
		return
	}
	hash := view.Jobs().ToHash(view.Settings(), clockOf(view))
	if hash == nil {
		return
	}
	if hash.Key == "" {
		var key [16]byte
		_, _ = l.Runtime.Read(key[:]) // It never fails.
		hash.Key = hex.EncodeToString(key[:])
	}
	_, _ = l.commit(ctx, &logpb.JobsCommand{Change: &logpb.JobsCommand_HashTags_{HashTags: hash}}) // the next turn tries again
}
