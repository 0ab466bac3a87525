package bench

import (
	"context"
	"errors"
	"slices"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// degraded measures the load with every writer up, and then with one follower fewer each time, down
// to a bare majority.
func (r *run) degraded(ctx context.Context) (err error) {
	leader, term, err := r.leader(ctx)
	if err != nil {
		return err
	}
	l := r.startLoad(ctx, r.Pace)
	defer l.stop()
	followers := slices.DeleteFunc(slices.Clone(r.writers), func(n Node) bool { return n == leader })
	for up := len(r.writers); ; up-- {
		machine.Sleep(ctx, warmUp)
		s, failed := l.observeUnder(ctx, leader, term, func() error {
			machine.Sleep(ctx, r.Duration)
			return ctx.Err()
		})
		if failed != nil {
			return failed
		}
		row := Row{Scenario: "degraded"}
		row.count("writers_up", int64(up))
		if r.publish(s.fullRow(row)); up == roster.Majority(len(r.writers)) {
			return nil
		}
		restart, failed := r.cluster.Inject(ctx, Crash, followers[up-2])
		if failed != nil {
			return failed
		}
		defer func() { err = errors.Join(err, restart()) }()
	}
}
