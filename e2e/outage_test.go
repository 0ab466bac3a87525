package e2e_test

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func TestTheCatalogOutlastsABucketOutage(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 3, Readers: 1})
	points := readings(hoursAgo(2), 90)
	c.write("wind", points)
	l := c.startLoad()

	c.Bucket.Kill()
	// The order is saved and takes effect, but only the archive could confirm it.
	c.try("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m", "--timeout", "20s").expect(t, 1, "the outcome is unknown", "archive does not have it yet")
	c.eventually("status blames the bucket", func(context.Context) error { return c.try("status").is(3, "sick: bucket") })
	if err := c.postLines(c.ctx(), c.leader(), lineProtocol("unsaved", points)); err == nil {
		t.Error("ingest was acknowledged with no bucket")
	}

	c.check(c.StartBucket(c.ctx()))
	c.awaitRollups(c.client(c.Nodes(model.Reader)...), "wind_1m", points)
	l.checkSaved()
}

func TestAClusterResumesAfterEveryProcessIsKilled(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 3, Readers: 1, Compactors: 1})
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	points := readings(hoursAgo(2), 90)
	c.write("wind", points)
	for _, n := range c.Nodes() {
		n.Kill()
	}
	c.Bucket.Kill()
	const outage = 6 * time.Second
	time.Sleep(outage)

	c.check(c.Start(c.ctx()))
	// Left alone, destructive time would need as long as the outage to catch up.
	c.keelson("job", "confirm-clock", "now")
	work, err := c.client(c.leader()).Maintenance.ListJobs(c.ctx(), connect.NewRequest(&api.ListJobsRequest{}))
	c.check(err)
	if behind := work.Msg.ClockBehind.AsDuration(); behind > outage/2 {
		t.Errorf("after the confirmation, deletion runs %v behind", behind)
	}
	reader := c.client(c.Nodes(model.Reader)...)
	c.check(holdsExactly(c.ctx(), reader, "wind", time.Second, points))
	c.awaitRollups(reader, "wind_1m", points)
	c.checkRunsOnce()
}
