package maintenance

import (
	"context"
	"encoding/hex"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// followErasures takes the last steps of the deletes that have finished.
func (l *leader) followErasures(ctx context.Context) time.Duration {
	l.hashErased(ctx)
	if settle := func() error { return l.settleErased(ctx) }; !l.choreRuns[forgettingNames].Load() && settle() != nil {
		l.startChore(ctx, forgettingNames, settle)
	}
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

// settleErased has the bucket's records forget those values too, and notes whether old versions are left to wait for.
func (l *leader) settleErased(ctx context.Context) error {
	view := l.Replica.View()
	if view.Level() < level.Eight {
		return nil
	}
	due := view.ToSettle()
	if len(due) == 0 {
		return nil
	}
	if err := past.ForgetNames(ctx, l.Runtime, l.Bucket, view, due); err != nil {
		return err
	}
	settled := &logpb.JobsCommand_Settled{}
	for _, d := range due {
		settled.Indexes = append(settled.Indexes, d.Index)
	}
	if l.Versions != nil && l.Versions.KeepsVersions() {
		settled.VersionsUntil = max(l.Bucket.Time().UnixNano(), view.Clock().Wall) + int64(dateSlack)
	}
	l.noteSettled(ctx, settled)
	return nil
}

func (l *leader) noteSettled(ctx context.Context, settled *logpb.JobsCommand_Settled) {
	_, _ = l.commit(ctx, &logpb.JobsCommand{Change: &logpb.JobsCommand_Note_{Note: &logpb.JobsCommand_Note{Settled: settled}}}) // the next turn tries again
}
