package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// Each gateway has podsPerGateway at a time. A pod reports once a second, and after podLife reports a new name takes its place.
	podsPerGateway = 200
	podLife        = 20
)

// pods are series that churn: no name ever returns. Their table and its rollup both expire.
type pods struct {
	*run
	tier
	// pulse takes each post as a beat.
	pulse *pulse
}

func (r *run) startPods(ctx context.Context, p *pulse) error {
	s := pods{r, tier{r.prefix + "_pods", r.prefix + "_pods_1", r.Window[0]}, p}
	if err := r.setRollup(ctx, s.tier); err != nil {
		return err
	}
	if err := r.setRetention(ctx, r.Keep, s.source, s.table); err != nil {
		return err
	}
	r.background.Go(func() { s.report(ctx) })
	return nil
}

// report posts once a second until ctx ends, and has each window checked when its last post is saved.
func (s pods) report(ctx context.Context) {
	var checks sync.WaitGroup
	defer checks.Wait()
	window, want := spanAround(time.Now().UnixNano(), s.width), total{}
	for post, due := 0, time.Now(); machine.Sleep(ctx, time.Until(due)); post, due = post+1, due.Add(time.Second) {
		if due.UnixNano() > window.Max {
			ended, saved := window, want
			checks.Go(func() { s.check(ctx, ended, saved) })
			window, want = spanAround(due.UnixNano(), s.width), total{}
		}
		lines, sum := s.spell(post, due)
		s.saveBeat(ctx, s.pulse, post, lines)
		want = want.plus(sum)
	}
}

// spell returns the lines of a post, and what they add up to.
func (s pods) spell(post int, at time.Time) (lines []byte, sum total) {
	for place := range s.Gateways * podsPerGateway {
		value := (place*31 + post*17) % 1000
		lines = fmt.Appendf(lines, "%s,pod=p%d-%d value=%d %d\n", s.source, place, (post+place)/podLife, value, at.UnixNano())
		sum = sum.plus(total{1, float64(value)})
	}
	return lines, sum
}

// check wants the table right in its first answer, and the rollup within the run's patience.
func (s pods) check(ctx context.Context, window model.Span, want total) {
	s.await(ctx, s.source, window, want, 0)
	s.await(ctx, s.table, window, want, s.Patience)
}

// await judges the first answer that is right, or else the one with which its patience ends.
func (s pods) await(ctx context.Context, table string, window model.Span, want total, patience time.Duration) {
	const staleness = time.Second
	for end := time.Now().Add(patience); machine.Sleep(ctx, staleness); {
		var got total
		err := s.callAny(ctx, s.readers, func(ctx context.Context, reader *keelsonNode) (err error) {
			got, err = reader.Total(ctx, table, "value", window, staleness)
			return err
		})
		if ctx.Err() == nil && (got == want || time.Now().After(end)) {
			s.verdicts.expect(got == want, func() string {
				return fmt.Sprintf("in %v, %s has %+v, but the saved points make %+v (error: %v)", window, table, got, want, err)
			})
			return
		}
	}
}
