package e2e_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

func TestWritersOnACopyWithNoWitnessTakePointsOnceItsLostFilesAreDropped(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 3, Readers: 1})
	c.write("wind", readings(hoursAgo(2), 5))
	lost := c.files("wind", c.leader())[0].Key
	c.checkSameState()
	c.killWriters()
	absent := []string{lost}
	for witness, err := range bucket.Objects(c.ctx(), c.objects(), layout.WitnessPrefix) {
		c.check(err)
		absent = append(absent, witness.Key)
	}
	c.check(c.objects().Delete(c.ctx(), absent))

	writers, later := c.Nodes(model.Writer), readings(hoursAgo(1), 5)
	for _, w := range writers {
		c.check(w.Start())
	}
	for _, w := range writers {
		c.eventually("status names the object", func(context.Context) error {
			return c.try("status", "--url", w.URL()).is(3, "may be an older copy", lost)
		})
		if c.postLines(c.ctx(), w, lineProtocol("wind", later)) == nil {
			t.Fatalf("%s has taken points", w.Name)
		}
	}
	c.eventually("a reader names it too", func(context.Context) error {
		return c.try("status", "--url", c.Nodes(model.Reader)[0].URL()).is(3, "may be an older copy", "maintenance_stuck")
	})
	c.try("audit").expect(t, 3, "drop-file wind "+lost)
	c.keelson("drop-file", "wind", lost)
	for _, w := range writers {
		c.check(w.WaitReady(c.ctx()))
	}
	c.write("wind", later)
	c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, later))
}
