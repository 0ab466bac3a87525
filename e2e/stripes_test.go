package e2e_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// The compactor has only its role's credential.
func TestCompactionStripesATableSoThatAnErasureRewritesOnePart(t *testing.T) {
	need.Long(t)
	c := start(t, local.Config{Writers: 1, Compactors: 1, TLS: true})
	cl, from := c.client(), hoursAgo(2)
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	var points []point
	for second := range time.Duration(8) {
		batch := readings(from.Add(second*time.Second), 1)
		points = append(points, batch...)
		for i := range 40_000 {
			batch = append(batch, point{fmt.Sprint("t", i%2000), batch[0].at.Add(time.Duration(i)), float64(rand.Int64N(1 << 40))})
		}
		c.write("wind", batch)
	}
	var striped []model.File
	c.eventually("the table is in stripes", func(ctx context.Context) (err error) {
		striped, err = list(ctx, cl, "wind")
		if err == nil && (len(striped) > 4 || slices.ContainsFunc(striped, func(f model.File) bool { return f.Span.Max-f.Span.Min < int64(7*time.Second) })) {
			err = fmt.Errorf("it has %d files", len(striped))
		}
		return err
	})
	c.try("policy").expect(t, 0, "turbine")

	late := point{"north", from.Add(time.Minute - 1), 7}
	c.write("wind", []point{late})
	c.awaitRollups(cl, "wind_1m", append(points, late))

	c.keelson("delete", "wind", "--from", "2000-01-01", "--to", "now", "--tag", "turbine=east", "--wait", "--yes")
	points = slices.DeleteFunc(append(points, late), func(p point) bool { return p.turbine == "east" })
	c.check(holdsExactly(c.ctx(), cl, "wind", time.Second, points))
	c.awaitRollups(cl, "wind_1m", points)
	left := c.files("wind")
	kept := slices.DeleteFunc(slices.Clone(striped), func(f model.File) bool {
		return !slices.ContainsFunc(left, func(other model.File) bool { return other.ID == f.ID })
	})
	if len(striped) < 4 || len(kept) < len(striped)-2 { // The late point may have joined another.
		t.Errorf("%d of %d files were kept", len(kept), len(striped))
	}
}
