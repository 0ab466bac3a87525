package maintenance

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// The pace of deletion, in keys a second. It starts below the 3,500 writes that S3 promises for one
// prefix, rises by a quarter with each full batch, and halves when the bucket pushes back.
const (
	firstCollectRate = 3000
	minCollectRate   = 250
)

// collect deletes a second's worth of the objects whose grace has passed.
func (l *leader) collect(ctx context.Context) time.Duration {
	start, view := l.Runtime.Now(), l.Replica.View()
	if len(l.obstacles(view, jobs.Collection, "")) > 0 {
		return idleRest
	}
	job := l.newJob(jobs.Collection, "", model.Span{})
	var keys []string
	reading := readingSince(view)
	for tombstone := range view.Jobs().Tombstones() {
		if len(keys) == l.collectRate || !tombstone.Due(clockOf(view)) || tombstone.At >= reading {
			break
		}
		keys, job.CollectBelow = append(keys, tombstone.Key), tombstone.Number+1
	}
	if len(keys) == 0 {
		return idleRest
	}
	err := l.do(ctx, job, func(context.Context, *state.View, *logpb.Job) effects {
		return effects{result: &logpb.JobResult{}, deletes: keys, paced: l.collectRate > minCollectRate}
	})
	switch {
	case errors.Is(err, bucket.ErrThrottled) || errors.Is(err, context.DeadlineExceeded):
		l.collectRate = max(l.collectRate/2, minCollectRate)
	case err == nil && len(keys) == l.collectRate:
		l.collectRate = min(l.collectRate+l.collectRate/4, jobs.MaxCollect)
	}
	return max(0, time.Second-l.Runtime.Now().Sub(start))
}

// readingSince returns when the oldest rollup that is still getting on began, by the clock of tombstones.
// It may read any file that was live then. Without this, one that outlasts the grace loses its inputs to
// each compaction, and never lands.
func readingSince(view *state.View) int64 {
	since, clock := int64(math.MaxInt64), view.Clock()
	for _, job := range view.Jobs().Open() {
		if job.Kind == jobs.Rollup && job.Term == view.Position().Term && setbackOf(view, job) == nil {
			since = min(since, job.At-(clock.Wall-clock.Now))
		}
	}
	return since
}
