package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
)

// aimTime is how long before a fault the leader is looked up.
const aimTime = 300 * time.Millisecond

// whenDue returns the scenario that measures the maintenance gap. In each trial a fault strikes the leader just as
// a window falls due, when it has the most to lose. The gap lasts until that window is whole on a reader.
func whenDue(fault Fault) func(*farm, context.Context, *Row) error {
	return func(f *farm, ctx context.Context, row *Row) error {
		t := f.tally.Load()
		for range f.Trials {
			if err := f.strike(ctx, t, fault); err != nil {
				return err
			}
		}
		row.count("trials", int64(f.Trials))
		row.spread("maintenance_gap", &t.gaps[0])
		for i := 1; i < len(f.tiers); i++ {
			row.spread(fmt.Sprint("tier", i+1, "_gap"), &t.gaps[i])
		}
		return nil
	}
}

// strike keeps a fault in force until every window that was due at it has been timed and checked.
func (f *farm) strike(ctx context.Context, t *farmTally, fault Fault) error {
	leader, due, err := f.aim(ctx)
	if err != nil {
		return err
	}
	wanted := make([]int, len(f.tiers))
	for i, tier := range f.tiers {
		if due.Add(-rollupDelay).UnixNano()%int64(tier.width) == 0 {
			wanted[i] = t.gaps[i].count() + 1
		}
	}
	t.struck.Store(due.UnixNano())
	machine.Sleep(ctx, time.Until(due))
	heal, err := f.cluster.Inject(ctx, fault, leader)
	if err != nil {
		return err
	}
	for i, n := range wanted {
		awaitCount(ctx, &t.gaps[i], n)
	}
	if err := errors.Join(heal(), ctx.Err()); err != nil {
		return err
	}
	// The writer's return may cost a term too.
	_, _, err = f.leader(ctx)
	machine.Sleep(ctx, f.Pause)
	return err
}

// aim returns shortly before a window of the first tier is due, with the cluster whole.
func (f *farm) aim(ctx context.Context) (leader Node, due time.Time, err error) {
	for err == nil && !time.Now().Before(due) {
		due = f.nextDue()
		machine.Sleep(ctx, time.Until(due)-aimTime)
		leader, _, err = f.leader(ctx)
	}
	return leader, due, err
}
