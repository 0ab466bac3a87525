package e2e_test

import (
	"context"
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func TestOneWriterCannotShortenTheGrace(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 3, Readers: 1})
	shorten := func(writers ...*local.Node) {
		for _, n := range writers {
			n.Flags = append(slices.Clip(n.Flags), shortGrace...)
			c.switchTo(n.Binary, n)
		}
	}
	writers := c.Nodes(model.Writer)
	shorten(writers[0])
	c.leadWith(writers[0])
	c.checkSameState() // The new leader's first tick has been applied.
	for _, n := range c.Nodes() {
		c.eventually(n.Name+" names the setting", func(context.Context) error {
			return c.try("status", "--url", n.URL()).is(3, "delete grace 15m", "settings_differ", "writer-1 has 2s")
		})
	}

	// A voter that is down may not agree.
	c.check(writers[2].Stop())
	shorten(writers[1])
	c.checkSameState()
	c.try("status").expect(t, 3, "delete grace 15m")

	shorten(writers[2])
	c.eventually("the grace is short", func(context.Context) error { return c.try("status").is(0, "delete grace 2s") })
}
