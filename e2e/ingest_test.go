package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	influxdb "github.com/influxdata/influxdb-client-go/v2"
	"github.com/influxdata/influxdb-client-go/v2/api/write"
	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/model"
)

func TestTheMainJobSurvivesTheLeadersDeath(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 5, Readers: 2, Compactors: 1, Flags: shortGrace})
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m", "--delay", "0")
	readers := c.client(c.Nodes(model.Reader)...)

	old, recent := readings(hoursAgo(50), 120), readings(hoursAgo(1), 480)
	points := slices.Concat(old, recent)
	writeAndKillTheLeaderMidway(c, points)
	for _, reader := range c.Nodes(model.Reader) {
		c.check(holdsExactly(c.ctx(), c.client(reader), "wind", time.Second, points))
	}
	c.awaitRollups(readers, "wind_1m", points)

	// A delete shows at once, and then leaves the files, the bucket and the rollups.
	from, to := recent[0].at.Add(90*time.Second), recent[0].at.Add(200*time.Second)
	holdingDeleted := overlapping(c.files("wind"), from, to)
	c.keelson("delete", "wind", "--tag", "turbine=east", "--yes", "--from", from.Format(time.RFC3339), "--to", to.Format(time.RFC3339))
	recent = slices.DeleteFunc(recent, func(p point) bool { return p.turbine == "east" && !p.at.Before(from) && !p.at.After(to) })
	points = slices.Concat(old, recent)
	c.check(holdsExactly(c.ctx(), readers, "wind", time.Second, points))
	c.awaitGone(holdingDeleted)
	c.eventually("no delete is pending", func(ctx context.Context) error {
		files, err := list(ctx, readers, "wind")
		if slices.ContainsFunc(files, func(f model.File) bool { return len(f.PendingDeletes) > 0 }) {
			return errors.New("a file has one")
		}
		return err
	})
	c.check(holdsExactly(c.ctx(), readers, "wind", time.Second, points))
	c.awaitRollups(readers, "wind_1m", points)

	// Retention takes the old points and their objects, and leaves their rollups.
	expired := overlapping(c.files("wind"), old[0].at, old[len(old)-1].at)
	c.keelson("policy", "retention", "wind", "1d", "--yes")
	c.awaitGone(expired)
	c.eventually("only recent points are left", func(ctx context.Context) error {
		return holdsExactly(ctx, readers, "wind", time.Second, recent)
	})
	c.check(holdsExactly(c.ctx(), readers, "wind_1m", time.Minute, points))
	c.checkRunsOnce()
	if len(holdingDeleted) == 0 || len(expired) == 0 {
		t.Errorf("watched %d files with deleted rows and %d expired ones", len(holdingDeleted), len(expired))
	}
}

// writeAndKillTheLeaderMidway has every point acknowledged through the InfluxDB client. Batches go
// to all the writers at once, and one that fails is sent again to the next.
func writeAndKillTheLeaderMidway(c cluster, points []point) {
	var writers []influxdb.Client
	for _, n := range c.Nodes(model.Writer) {
		writer := influxdb.NewClientWithOptions(n.URL(), "", influxdb.DefaultOptions().SetUseGZip(len(writers)%2 == 0))
		defer writer.Close()
		writers = append(writers, writer)
	}
	batches := slices.Collect(slices.Chunk(points, 5*len(turbineNames)))
	leader := c.leader()
	var acknowledged, retries atomic.Int64
	sending, ctx := errgroup.WithContext(c.ctx())
	sending.SetLimit(2 * len(writers))
	for turn, batch := range batches {
		sending.Go(func() error {
			err := local.Poll(ctx, func(ctx context.Context) error {
				err := writers[turn%len(writers)].WriteAPIBlocking("tidewell", "farm").WritePoint(ctx, influxPoints(batch)...)
				if err != nil {
					turn++
					retries.Add(1)
				}
				return err
			})
			if acknowledged.Add(1) == int64(len(batches)/2) {
				leader.Kill()
			}
			return err
		})
	}
	c.check(sending.Wait())
	if retries.Load() == 0 {
		c.check(fmt.Errorf("no write noticed the death of %s", leader.Name))
	}
}

func influxPoints(points []point) []*write.Point {
	converted := make([]*write.Point, len(points))
	for i, p := range points {
		converted[i] = influxdb.NewPoint("wind", map[string]string{"turbine": p.turbine}, map[string]any{"power": p.power}, p.at)
	}
	return converted
}

func overlapping(files []model.File, from, to time.Time) []model.File {
	return slices.DeleteFunc(files, func(f model.File) bool {
		return !f.Span.Overlaps(model.Span{Min: from.UnixNano(), Max: to.UnixNano()})
	})
}
