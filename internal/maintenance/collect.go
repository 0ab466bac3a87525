package maintenance

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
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

// slowCollection is the time of a batch beyond which a larger one might get no answer.
const slowCollection = 8 * time.Second

// slowBatchesPerTrial slow batches are answered before larger ones are tried, since a store may be as slow at any size.
// A trial that fails costs a timeout, so trials are rare.
const slowBatchesPerTrial = 32

// collectPace yields to ingest, which shares the bucket's limit. Once it has met that limit, it leaves a
// third of it free, and creeps from there: a limit may rise, but each meeting holds up a second's writes.
type collectPace struct {
	rate, comfortable int
	// slow counts the slow batches since the last one that got no answer.
	slow int
}

func newCollectPace() collectPace {
	return collectPace{rate: firstCollectRate, comfortable: garbage.MaxCollect}
}

func (p *collectPace) throttled() {
	p.rate, p.comfortable = max(p.rate/2, min(p.rate, minCollectRate)), max(p.rate*2/3, firstCollectRate/2)
}

// unanswered halves the request that ran out of time. It knows no floor, since a store may take any time over a key.
// The loss of a small batch says little about size, so one loss leaves an eighth of the largest request that was allowed.
func (p *collectPace) unanswered(keys int) {
	allowed := min(p.rate, bucket.MaxBatch)
	p.throttled()
	p.rate = max(min(keys, bucket.MaxBatch)/2, allowed/8, 1)
	p.slow = 0
}

// filled takes the time of a batch that the pace has cut short.
func (p *collectPace) filled(took time.Duration) {
	switch {
	case took > slowCollection && p.slow < slowBatchesPerTrial:
		p.slow++
	case p.rate < minCollectRate:
		p.rate *= 2
	default:
		p.rate = min(max(min(p.rate+p.rate/4, p.comfortable), p.rate+p.rate/200), garbage.MaxCollect)
	}
}

// collect deletes a second's worth of the objects whose grace has passed, and that no hold keeps.
func (l *leader) collect(ctx context.Context) time.Duration {
	start, view := l.Runtime.Now(), l.Replica.View()
	if len(l.obstacles(view, jobs.Collection, "")) > 0 {
		return idleRest
	}
	rest := idleRest
	fronts := view.Jobs().Collectable(clockOf(view))
	for _, batch := range fronts {
		full := extend(view, batch, max(l.collectPace.rate/len(fronts), 1))
		if batch.Below == 0 {
			continue
		}
		job := l.newJob(jobs.Collection, "", model.Span{})
		job.Collection = &logpb.Collection{Hold: batch.Hold, Below: batch.Below}
		var keys []string
		err := l.do(ctx, job, func(ctx context.Context, view *state.View, job *logpb.Job) effects {
			// Nothing is deleted before its intent is archived. So the archive always ends in a state whose objects all exist.
			if err := l.term.AwaitArchived(ctx, job.Index); err != nil {
				return effects{failure: err}
			}
			keys = doomed(view, jobs.BatchOf(job))
			return effects{result: &logpb.JobResult{}, deletes: keys, paced: l.collectPace.rate > minCollectRate}
		})
		switch {
		case errors.Is(err, context.DeadlineExceeded) && len(keys) > 0:
			l.collectPace.unanswered(len(keys))
		case errors.Is(err, bucket.ErrThrottled):
			l.collectPace.throttled()
		case err == nil && full:
			l.collectPace.filled(l.Runtime.Now().Sub(start))
		}
		rest = max(0, time.Second-l.Runtime.Now().Sub(start))
	}
	return rest
}

// extend lengthens an empty batch over the tombstones that are due, and reports whether the limit on its
// deletes ended it. Those that pass to a hold cost the bucket nothing, and each replica some time.
func extend(view *state.View, batch *logpb.Collection, deletes int) (full bool) {
	neededSince, passes := readingSince(view), jobs.MaxFiles
	for tombstone, held := range view.Jobs().Queued(batch) {
		if deletes == 0 || passes == 0 || tombstone.Number-batch.First == garbage.MaxCollect || !tombstone.Due(clockOf(view)) || tombstone.At >= neededSince {
			break
		}
		if batch.Below = tombstone.Number + 1; held {
			passes--
		} else {
			deletes--
		}
	}
	return deletes == 0
}

// doomed returns the keys that an open collection deletes. An orphan's grace is an operator's time to think
// again, so one is spared if the sweep could no longer condemn it. A later pass may find it again. An original is spared
// unless it was handed over.
func doomed(view *state.View, batch *logpb.Collection) (keys []string) {
	territory := territoryOf(view)
	for tombstone, held := range view.Jobs().Queued(batch) {
		if tombstone.Number >= batch.Below {
			break
		}
		spared := tombstone.Burial.GetOrphan() && (view.Jobs().Sweep().Held || !territory.holds(tombstone.Key) && !view.Jobs().CameWithMove(tombstone.Key))
		if !held && !spared && !model.IsKept(tombstone.Key) {
			keys = append(keys, tombstone.Key)
		}
		if !held && model.IsAlias(tombstone.Key) { // A mirror or a mending may have carried its bytes here.
			keys = append(keys, bucket.CarriedKey(tombstone.Key))
		}
	}
	return keys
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
