package plan

import (
	"math"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// expiryRest gathers a steady expiry into one run a second.
	expiryRest = time.Second
	// searchRest is the least rest after a search that found nothing to expire.
	searchRest = 100 * time.Millisecond
	// batchRest leaves the log to clients between the batches of a large expiry or delete.
	batchRest = 20 * time.Millisecond
)

func expires(t *jobs.Table) bool { return Active(t.Retention) }

// planExpiry picks the oldest files that may be dropped, from one stretch of current rollups.
func planExpiry(t *turn) {
	if len(t.taken) > 0 {
		return
	}
	var stretch model.Span
	var drop []model.File
	for current, file := range t.view.Jobs().Expirable(t.table, t, t.view.Clock().Now) {
		if len(drop) > 0 && current != stretch || len(drop) == jobs.MaxFiles {
			break
		}
		stretch, drop = current, append(drop, file)
	}
	if len(drop) == 0 {
		t.dueAt(nextExpiry(t))
		t.rest = searchRest + time.Duration(t.read)*filePause
		return
	}
	job := t.newJob(jobs.HullOf(drop), t.table.Retention.Index)
	job.Drop, job.rest = drop, expiryRest
	if len(drop) == jobs.MaxFiles {
		job.rest = batchRest
	}
	job.rest += time.Duration(t.read-len(drop)) * filePause
	t.offer(job)
}

// nextExpiry returns an instant before which no further file passes the cutoff.
func nextExpiry(t *turn) int64 {
	keep, cutoff := t.table.Retention.Keep, jobs.Cutoff(t.table.Retention, t.view.Clock().Now)
	end := math.MaxInt64 - keep - 1
	for file := range t.Files(model.Selection{Table: t.table.Name, Span: model.Span{Min: cutoff, Max: math.MaxInt64}}) {
		if file.Span.Min >= cutoff {
			end = min(end, file.Span.Min)
			break
		}
		end = min(end, file.Span.Max)
	}
	return end + keep + 1
}
