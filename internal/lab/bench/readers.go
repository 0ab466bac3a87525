package bench

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/machine"
)

// The scenarios in this file add readers.

// join starts a reader with an empty disk, and waits until it lists what was saved before it started.
func (r *run) join(ctx context.Context, took *samples) (Node, error) {
	began := time.Now()
	reader, err := r.cluster.AddReader(ctx)
	if err != nil {
		return nil, err
	}
	err = r.catchUp(ctx, reader)
	took.add(time.Since(began))
	return reader, err
}

// cold joins one reader at a time.
func (r *run) cold(ctx context.Context) error {
	return r.underLoad(ctx, r.Pace, func(l *load) error {
		var took samples
		var memory, peak float64
		s, err := l.observe(ctx, func() error {
			for range r.Trials {
				reader, err := r.join(ctx, &took)
				if err != nil {
					return err
				}
				machine.Sleep(ctx, r.Pause)
				if u := usageOf(reader.Process()); u != nil {
					memory, peak = max(memory, u.memory), max(peak, u.peakMemory)
				}
				if err := r.cluster.RemoveReader(ctx, reader); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		row := Row{"cold", []Figure{{"trials", float64(r.Trials)}}}
		row.spread("ready", &took)
		if memory > 0 {
			row.mib("memory", memory)
			row.mib("peak_memory", peak)
		}
		r.publish(s.row(row))
		return nil
	})
}

// churn has readers join at even intervals through each stretch. Each stays for a sixth of the
// stretch once it is ready, and is then killed. A calm stretch comes first, to compare with.
func (r *run) churn(ctx context.Context) error {
	const longestCalm = 30 * time.Second
	return r.underLoad(ctx, r.Pace, func(l *load) error {
		calm, err := l.observeFor(ctx, min(r.Duration, longestCalm))
		if err != nil {
			return err
		}
		r.publish(calm.fullRow(Row{Scenario: "calm"}))
		var took samples
		s, err := l.observe(ctx, func() error {
			visits, ctx := errgroup.WithContext(ctx)
			for i := 0; i < r.Churn && ctx.Err() == nil; i++ {
				visits.Go(func() error { return r.visit(ctx, &took) })
				machine.Sleep(ctx, r.Duration/time.Duration(r.Churn))
			}
			return visits.Wait()
		})
		if err != nil {
			return err
		}
		row := Row{"churn", []Figure{{"joins", float64(r.Churn)}}}
		row.spread("ready", &took)
		r.publish(s.fullRow(row))
		return nil
	})
}

func (r *run) visit(ctx context.Context, took *samples) error {
	const longestStay = 20 * time.Second
	reader, err := r.join(ctx, took)
	if err != nil {
		return err
	}
	machine.Sleep(ctx, min(r.Duration/6, longestStay))
	return r.cluster.RemoveReader(ctx, reader)
}

// fleet measures the same load as the readers grow in number.
func (r *run) fleet(ctx context.Context) error {
	for _, size := range r.Fleet {
		if err := r.growTo(ctx, size); err != nil {
			return err
		}
		err := r.underLoad(ctx, r.Pace, func(l *load) error {
			last := l.readers[len(l.readers)-1].Process()
			before := usageOf(last)
			s, err := l.observeFor(ctx, r.Duration)
			if err != nil {
				return err
			}
			row := s.fullRow(Row{"fleet", []Figure{{"readers", float64(len(l.readers))}}})
			if u := usageOf(last).since(before); u != nil {
				row.add("reader_cores", u.cpu.Seconds()/s.length.Seconds())
				row.mib("reader_read_per_s", u.read/s.length.Seconds())
			}
			r.publish(row)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *run) growTo(ctx context.Context, size int) error {
	const joiningAtOnce = 16
	r.tell("growing to %d readers", size)
	joined := make([]Node, max(0, size-len(r.readers)))
	joins, ctx := errgroup.WithContext(ctx)
	joins.SetLimit(joiningAtOnce)
	for i := range joined {
		joins.Go(func() (err error) {
			joined[i], err = r.join(ctx, &samples{})
			return err
		})
	}
	if err := joins.Wait(); err != nil {
		return err
	}
	r.readers = slices.Concat(r.readers, joined)
	return nil
}
