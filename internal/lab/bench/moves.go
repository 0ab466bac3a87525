package bench

import (
	"bufio"
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"
)

// moves hands the lead on once for each trial, and counts the elections that nobody asked for. A new leader
// starts on all of its maintenance at once, just when its followers are least patient with it.
func (f *farm) moves(ctx context.Context, row *Row) error {
	_, first, err := f.leader(ctx)
	if err != nil {
		return err
	}
	waits := f.consensusWaits(ctx)
	for range f.Trials {
		if err := f.moveLead(ctx, time.Now().Add(f.Pause)); err != nil {
			return err
		}
	}
	time.Sleep(f.Pause)
	_, last, err := f.leader(ctx)
	row.count("moves", int64(f.Trials))
	row.count("unasked_terms", int64(last-first)-int64(f.Trials))
	waits(row)
	return err
}

// consensusWaits returns a function that adds how late the writers' consensus loops have been since, if they tell.
// Each figure is the upper bound of a histogram's bucket.
func (r *run) consensusWaits(ctx context.Context) func(*Row) {
	before := r.lateTicks(ctx)
	return func(row *Row) {
		ticks := r.lateTicks(ctx)
		all := ticks[math.Inf(1)] - before[math.Inf(1)]
		if all <= 0 {
			return
		}
		bounds := slices.Sorted(maps.Keys(ticks))
		within := func(share float64) float64 {
			i := slices.IndexFunc(bounds, func(bound float64) bool { return ticks[bound]-before[bound] >= share*all })
			return 1000 * min(bounds[i], 60) // JSON has no infinity.
		}
		row.add("consensus_wait_p999_ms", within(0.999))
		row.add("consensus_wait_max_ms", within(1))
		// A follower may stand for election after that long.
		row.add("consensus_waits_over_40ms", all-(ticks[0.04]-before[0.04]))
	}
}

// lateTicks returns, for each bound in seconds, how many ticks of all writers were no later than that.
func (r *run) lateTicks(ctx context.Context) map[float64]float64 {
	ticks := map[float64]float64{}
	for _, writer := range r.writers {
		node := writer.(*keelsonNode)
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.url+"/metrics", nil)
		if err != nil {
			continue
		}
		response, err := node.Do(request)
		if err != nil {
			continue
		}
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			var bound, count float64
			if _, err := fmt.Sscanf(lines.Text(), `keelson_consensus_wait_seconds_bucket{le="%g"} %g`, &bound, &count); err == nil {
				ticks[bound] += count
			}
		}
		response.Body.Close()
	}
	return ticks
}
