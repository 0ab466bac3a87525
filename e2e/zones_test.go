package e2e_test

import (
	"context"
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/model"
)

func TestTheCommandsSayWhatTheLossOfAZoneWouldDo(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 3, Readers: 1})
	writers := c.Nodes(model.Writer)
	place := func(n *local.Node, zone string) {
		n.Flags = append(slices.Clip(n.Flags), "--zone", zone)
		c.switchTo(n.Binary, n)
	}
	for i, zone := range []string{"north-a", " North-A\r", "north-b"} {
		place(writers[i], zone)
	}
	for _, n := range c.Nodes() {
		c.eventually(n.Name+" names the zone", func(context.Context) error {
			return c.try("status", "--url", n.URL()).is(3, "2 up in north-a, 1 up in north-b; the loss of zone north-a would", "zone_critical")
		})
	}

	place(writers[1], "north-c")
	c.eventually("no zone is critical", func(context.Context) error { return c.try("status").is(0, "1 up in north-c\n") })
	c.try("member", "safe-to-stop", writers[0].Name, "--wait", "1m").expect(t, 0, "While it is away, the loss of zone north-b or north-c would")
}
