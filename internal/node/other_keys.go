package node

import (
	"context"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// keysTried is how many other keys must be silent too for the writer to be without the bucket.
const keysTried = 8

// otherKeys tells a writer that is cut off from one whose witness or ledger lies on an ailing machine of the store.
// Without it, the lead would go to whichever writer had last called a key on a sound one.
type otherKeys struct {
	*writer
	tries atomic.Uint64
	// usual is the time of the calls that needed no other key.
	usual machine.Usual
}

// try offers a write at a key that has not been used.
func (o *otherKeys) try(ctx context.Context, store bucket.Store) error {
	return discovery.TryWitness(ctx, store, o.self.ID, o.tries.Add(1))
}

// begin goes beside one call. For as long as that is slow to end, it tells the lead.Policy of each other key that answers.
// The function that it returns takes the call's end, and reports whether such an answer stands in its place.
func (o *otherKeys) begin(ctx context.Context) (end func(error) (reached bool)) {
	runtime := o.cfg.Runtime
	began, hedging := runtime.Now(), machine.Hedging{Delay: max(timers.Hedge, 2*o.usual.Time()), Most: keysTried}
	ctx, stop := context.WithCancel(ctx)
	trying, reached := runtime.NewGroup(), false
	trying.Go(func() {
		for pause := hedging.Delay; runtime.Sleep(ctx, pause) == nil; pause = timers.Witness / 2 {
			if reached {
				o.tell(func(c *voter.Core) { c.Lead.Calling() })
			}
			_, err := machine.Hedge(ctx, runtime, hedging, func(ctx context.Context, _ int) (none struct{}, _ error) {
				return none, o.try(ctx, o.node.records.Once())
			})
			if err != nil {
				reached = reached && ctx.Err() != nil
				return
			}
			reached = true
			o.tell(func(c *voter.Core) { c.Lead.Called(nil) })
		}
	})
	return func(err error) bool {
		stop()
		trying.Wait()
		if err == nil && !reached {
			o.usual.Observe(runtime.Now().Sub(began))
		}
		return reached
	}
}
