package maintenance

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/machine"
)

func TestABatchOfDeletesShrinksUntilItIsAnswered(t *testing.T) {
	need.Long(t)
	const files = 400
	for _, perKey := range []time.Duration{200 * time.Millisecond, 5 * time.Second} {
		t.Run(perKey.String(), func(t *testing.T) {
			scenario(t, func(c *cluster) {
				for i := range files {
					c.write("raw", point(-48*time.Hour+time.Duration(i), "a", 1))
				}
				c.retain("raw", time.Hour)
				c.elect(func(n *node) {
					n.around = func(ctx context.Context, op, batch string, call func() error) error {
						var keys time.Duration
						if op == "delete" {
							_, _ = fmt.Sscan(batch, &keys)
						}
						if err := machine.System().Sleep(ctx, keys*perKey); err != nil {
							return err
						}
						return call()
					}
				})
				c.until("the objects are deleted", 8*time.Minute+files*perKey, func() bool { return len(c.files("raw"))+c.buriedData() == 0 })
			})
		})
	}
}

func TestLostDeletesDoNotLeaveOneKeyABatch(t *testing.T) {
	pace := newCollectPace()
	pace.unanswered(1)
	if pace.rate < 100 {
		t.Errorf("one lost delete leaves batches of %d", pace.rate)
	}
	for range 10 {
		pace.unanswered(1)
	}
	for range slowBatchesPerTrial + 7 {
		pace.filled(slowCollection + time.Second)
	}
	if pace.rate < 100 {
		t.Errorf("many slow answers leave batches of %d", pace.rate)
	}
}
