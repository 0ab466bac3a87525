package e2e_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// nextWindow writes a minute that has had no data, and waits for the rollups of all so far.
func (c cluster) nextWindow(points []point) []point {
	c.t.Helper()
	fresh := readings(hoursAgo(3).Add(time.Duration(len(points))*time.Minute), 1)
	c.write("wind", fresh)
	points = append(points, fresh...)
	c.awaitRollups(c.client(c.Running()...), "wind_1m", points)
	return points
}

func TestMaintenanceFollowsTheLeadThroughKillsAndRestarts(t *testing.T) {
	need.Long(t)
	c := start(t, local.Config{Writers: 3, Readers: 2, Compactors: 1})
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	points := c.nextWindow(nil)
	for range 3 {
		leader := c.leader()
		leader.Kill()
		points = c.nextWindow(points)
		c.check(leader.Start())
		c.check(c.WaitReady(c.ctx()))
	}

	for _, n := range c.Nodes() {
		c.check(n.Stop())
	}
	for _, n := range c.Nodes() {
		c.check(n.Start())
	}
	c.check(c.WaitReady(c.ctx()))
	points = c.nextWindow(points)

	// A writer that has led before must take maintenance up again.
	for _, writer := range c.Nodes(model.Writer) {
		c.eventually("the lead moves", func(context.Context) error { return c.try("transfer", writer.Name).is(0) })
		points = c.nextWindow(points)
	}
	c.checkRunsOnce()
}

func TestMaintenanceMovesOffALeaderThatTheBucketRefuses(t *testing.T) {
	config := local.Config{Writers: 3}
	rig := fault.Attach(&config, fault.Layers{Bucket: true})
	t.Cleanup(rig.Close)
	c := start(t, config)
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	sick := c.leader()
	defer rig.Bucket.Inject(fault.BucketFault{Node: sick.Name, Effect: fault.Reject, Status: http.StatusForbidden}).Lift()

	healthy := c.client(c.writersBut(sick)...)
	c.check(c.postLines(c.ctx(), c.writersBut(sick)[0], lineProtocol("wind", readings(hoursAgo(2), 1))))
	c.eventually("the window lands on another writer", func(ctx context.Context) error {
		landed, err := healthy.Maintenance.ListRuns(ctx, connect.NewRequest(&api.ListRunsRequest{}))
		if err == nil && (len(landed.Msg.Runs) != 1 || landed.Msg.Runs[0].Node == sick.Name) {
			err = fmt.Errorf("runs: %v", landed.Msg.Runs)
		}
		return err
	})
}
