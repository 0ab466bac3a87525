package maintenance

import (
	"context"
	"iter"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// expiryRest gathers a steady expiry into one run a second.
	expiryRest = time.Second
	// searchRest, for each table, keeps the searches for expired files to 1,000 a second in all.
	searchRest = time.Millisecond
	// batchRest leaves the log to clients between the batches of a large expiry or delete.
	batchRest = 20 * time.Millisecond
)

// expire drops a table's expired files, batch by batch.
func (l *leader) expire(ctx context.Context, table string, _ *lane) time.Duration {
	for {
		view := l.Replica.View()
		t, files := view.Jobs().Table(table), &meter{view: view}
		if !active(t.Retention) || len(l.obstacles(view, jobs.Retention, table)) > 0 {
			return obstacleRest
		}
		span, dropped := planExpiry(view.Jobs().Expirable(t, files, view.Clock().Now))
		files.files -= len(dropped)
		if len(dropped) == 0 {
			return files.rest(idleRest + time.Duration(view.Jobs().TableCount())*searchRest)
		}
		job := l.newJob(jobs.Retention, table, span, t.Retention.Index)
		if err := l.do(ctx, job, landing(&logpb.JobResult{Dropped: dropped})); err != nil {
			return files.rest(idleRest)
		}
		if len(dropped) < jobs.MaxFiles || l.Runtime.Sleep(ctx, files.rest(batchRest)) != nil {
			return files.rest(expiryRest)
		}
	}
}

// planExpiry picks the oldest files that may be dropped, from one stretch of current rollups.
func planExpiry(expirable iter.Seq2[model.Span, model.File]) (span model.Span, dropped []*logpb.JobResult_Input) {
	var stretch model.Span
	for current, file := range expirable {
		if len(dropped) == 0 {
			stretch, span = current, file.Span
		}
		if current != stretch || len(dropped) == jobs.MaxFiles {
			break
		}
		span, dropped = jobs.Hull(span, file.Span), append(dropped, jobs.InputOf(file))
	}
	return span, dropped
}
