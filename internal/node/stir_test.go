package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func (c *cluster) awaitRest() {
	c.Helper()
	c.await("the writers rest", func() bool { return c.nodes["w1"].Rests() && c.nodes["w2"].Rests() && c.nodes["w3"].Rests() })
}

// Their witnesses would stand still for longer than the test waits.
func TestANodeAtAnotherEndpointJoinsWritersThatRest(t *testing.T) {
	need.Long(t)
	t.Parallel()
	for _, role := range []model.Role{model.Reader, model.Writer} {
		t.Run(string(role), func(t *testing.T) {
			c := newCluster(t, 3)
			c.awaitRest()
			c.place.Endpoint = "other"
			late := c.start("late", role)
			c.await("it has a leader", func() bool { return late.Status().Leader != "" })
		})
	}
}

func TestADamagedWriterThatNoneMissesSeesThatRestingWritersSave(t *testing.T) {
	need.Long(t)
	c := newCluster(t, 3)
	dir := filepath.Join(c.dir, "late")
	c.must(os.MkdirAll(dir, 0o700))
	c.must(os.WriteFile(filepath.Join(dir, "identity.json"), []byte("{"), 0o600))
	c.awaitRest()
	late := c.start("late", model.Writer)
	c.await("it has a leader", func() bool { return late.Status().Leader != "" })
}
