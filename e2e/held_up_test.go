package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// The client keeps its connection open, as InfluxDB's for JavaScript do after a timeout.
func TestAWriteThatWaitedThroughAPauseUndoesNoCorrection(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 3, Readers: 1})
	leader := c.leader()
	others := slices.DeleteFunc(c.Nodes(model.Writer, model.Reader), func(n *local.Node) bool { return n == leader })
	for i, paused := range others[1:] {
		table := fmt.Sprint("wind", i)
		c.eventually("it takes points", func(ctx context.Context) error { return c.postLines(ctx, paused, "other kw=1 1") })
		paused.Freeze()
		c.eventually("the signal has stopped every thread", func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			if _, err := paused.Status(ctx); err == nil {
				return errors.New("it still answers")
			}
			return nil
		})
		first := make(chan error)
		go func() { first <- c.postLines(c.ctx(), paused, table+" kw=1 1") }()
		time.Sleep(1500 * time.Millisecond)
		c.eventually("the correction is saved", func(ctx context.Context) error { return c.postLines(ctx, leader, table+" kw=555 1") })
		paused.Thaw()
		if <-first == nil {
			t.Errorf("%s saved the write that had waited", paused.Name)
		}
		c.try("query", table, "kw", "--linearizable").expect(t, 0, "555")
	}
}
