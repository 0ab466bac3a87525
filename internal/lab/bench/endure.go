package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/machine"
)

// endure is the long run, with series that churn and a standby. Every table but the widest rollup expires, so whatever still grows is a leak.
func (r *run) endure(ctx context.Context) error {
	if err := errors.Join(r.startFarm(ctx), r.keepLittle(ctx)); err != nil {
		return err
	}
	f := r.farm
	for _, t := range f.tiers[1:] { // A window that changes is made again from the whole of its source.
		if err := r.setRetention(ctx, r.Keep+t.width, t.source); err != nil {
			return err
		}
	}
	p := &pulse{}
	if err := r.startPods(ctx, p); err != nil {
		return err
	}
	var standby *region
	if first, ok := r.cluster.(*localCluster); ok {
		var err error
		standby, err = r.openRegion(ctx, first, p.noteMirrored)
		defer standby.close()
		if err == nil {
			err = p.awaitMirrored(ctx, time.Now())
		}
		if err != nil {
			return err
		}
	}
	r.background.Go(func() { f.showDashboards(ctx, f.askInfluxQL) })
	faults := r.possibleFaults()
	return r.underLoad(ctx, r.Pace, func(l *load) error {
		for turn, end := 0, time.Now().Add(r.Duration); ; turn++ {
			err := f.stretch(ctx, l, "endure", func(f *farm, ctx context.Context, row *Row) error {
				began := time.Now()
				defer p.forget(began)
				if err := f.weather(ctx, row, faults[turn%len(faults)]); err != nil || standby == nil {
					return err
				}
				return standby.addTo(ctx, row, p, began)
			})
			if r.forgetExpired(); err != nil || time.Now().After(end) {
				return err
			}
		}
	})
}

// addTo waits until the standby has all that is confirmed, and adds its size, its mirror's memory and its lag since a time.
func (g *region) addTo(ctx context.Context, row *Row, p *pulse, since time.Time) error {
	until := time.Now()
	if err := p.awaitMirrored(ctx, until); err != nil {
		return err
	}
	row.mib("standby", diskUsed(g.standby.Bucket.Data))
	row.latency("standby_lag", p.lags(since, until))
	if used := usageOf(Process{PID: g.standby.Mirror.PID()}); used != nil {
		row.mib("mirror_memory", used.memory)
	}
	return nil
}

func (r *run) possibleFaults() []Fault {
	faults := []Fault{Transfer}
	if _, ok := r.cluster.(*localCluster); ok {
		if faults = append(faults, Crash, Freeze, Terminate); r.Realistic {
			faults = append(faults, StallDisk, ThrottleBucket, CutBucket)
		}
	}
	return faults
}

// weather is one stretch of a long run: erasures and late points without a break, readers that come and go, and one fault.
func (f *farm) weather(ctx context.Context, row *Row, fault Fault) error {
	length := time.Duration(f.Windows) * f.tiers[0].width
	end := time.Now().Add(length)
	work, working := errgroup.WithContext(ctx)
	repeat := func(do func() error) {
		work.Go(func() (err error) {
			for err == nil && time.Now().Before(end) && machine.Sleep(working, f.Pause) {
				err = do()
			}
			return err
		})
	}
	var changes changeTrials
	var joins samples
	repeat(func() error { return errors.Join(f.writeLate(working, &changes), f.eraseTurbine(working, &changes)) })
	if _, ok := f.cluster.(*localCluster); ok {
		repeat(func() error { return f.visit(working, &joins) })
	}
	work.Go(func() error {
		machine.Sleep(working, rand.N(length*2/3))
		return f.afflictLeader(working, fault, rand.N(length/6))
	})
	err := work.Wait()
	row.add("minute", time.Since(f.began).Minutes())
	f.addFootprints(row)
	changes.addTo(row)
	row.spread("reader_ready", &joins)
	return err
}

// afflictLeader keeps a fault in force for a while. The first writer is frozen instead of restarted, which would hide a leak.
func (f *farm) afflictLeader(ctx context.Context, fault Fault, lasts time.Duration) error {
	leader, _, err := f.leader(ctx)
	if err != nil {
		return err
	}
	if leader.Name() == f.writers[0].Name() && (fault == Crash || fault == Terminate) {
		fault = Freeze
	}
	f.tell("%s of %s, for %v", fault, leader.Name(), lasts.Round(time.Millisecond))
	heal, err := f.cluster.Inject(ctx, fault, leader)
	if err != nil {
		return err
	}
	machine.Sleep(ctx, lasts)
	return heal()
}
