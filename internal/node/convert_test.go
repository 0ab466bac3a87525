package node_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// oldSite has a bucket that a release has claimed at a level. Package e2e converts what the releases really left.
func oldSite(t *testing.T, at level.Level) *cluster {
	t.Parallel()
	store := bucket.NewMemory(time.Now)
	c := newSite(t, store, 3)
	c.must(discovery.Replace(t.Context(), store, discovery.Claim{Cluster: discovery.Cluster{ID: "old", Epoch: 1}, ExpectWriters: 3, Level: at}, ""))
	return c
}

func TestAnOldClusterServesOnlyOnceItsWritersHaveConvertedIt(t *testing.T) {
	for at := level.Oldest; at < level.Served; at++ {
		t.Run(fmt.Sprint("level ", at), func(t *testing.T) {
			c := oldSite(t, at)
			reader := c.start("r1", model.Reader)
			c.await("the reader says what to do", func() bool { return strings.Contains(reader.Status().Waiting, "--convert") })
			unasked, err := c.open("w1", model.Writer, filepath.Join(c.dir, "w1"))
			c.must(err)
			if err := <-unasked.ended; !strings.Contains(fmt.Sprint(err), "--convert") {
				t.Fatalf("a writer that was not asked to convert ended with %v", err)
			}
			unasked.stop()

			c.converts = true
			for _, name := range []string{"w1", "w2", "w3"} {
				c.start(name, model.Writer)
			}
			c.awaitReady()
			c.save(c.leader())
			c.checkSaved()
			if members := reader.replica.Roster(); members.Level != level.Newest || members.Raised != 3 {
				t.Errorf("the cluster reached level %d at index %d, and not by its first command", members.Level, members.Raised)
			}
		})
	}
}

func TestTheFlagToConvertFinishesNoRoll(t *testing.T) {
	c := oldSite(t, level.Served)
	c.converts = true
	for range 2 {
		for _, name := range []string{"w1", "w2", "w3"} {
			c.start(name, model.Writer)
		}
		c.awaitReady()
		c.save(c.leader())
		if at := c.nodes[c.leader()].replica.Roster().Level; at != level.Served {
			t.Fatalf("the cluster is at level %d", at)
		}
		for _, name := range []string{"w1", "w2", "w3"} {
			c.stop(name)
		}
	}
}
