package node_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

func TestAWriterThatLagsBehindTheFinishRefusesNoOrderForItsLevel(t *testing.T) {
	store := bucket.NewMemory(time.Now)
	claim := discovery.Claim{Cluster: discovery.Cluster{ID: "old", Epoch: 1}, ExpectWriters: 3, Level: level.Served}
	if err := discovery.Replace(t.Context(), store, claim, ""); err != nil {
		t.Fatal(err)
	}
	c := newClusterIn(t, store, 3)
	lagging := c.follower()
	c.stop(lagging)
	c.await("the upgrade is finished", func() bool {
		_, err := c.nodes[c.leader()].Propose(t.Context(), state.EncodeRaise(level.Newest))
		return err == nil
	})
	n, command := c.start(lagging, model.Writer), c.orderOfTheNewestLevel()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); runtime.Gosched() {
		if at, err := n.Propose(t.Context(), command); at.Index != 0 {
			return
		} else if refusedFor(err, model.Precondition) {
			t.Fatalf("the order got %v", err)
		}
	}
	t.Error("the order never reached the log")
}

func TestADirectoryIsUpgradedWithItsCluster(t *testing.T) {
	need.Long(t)
	store := bucket.NewMemory(time.Now)
	claim := discovery.Claim{Cluster: discovery.Cluster{ID: "old", Epoch: 1}, ExpectWriters: 3, Level: level.Served}
	if err := discovery.Replace(t.Context(), store, claim, ""); err != nil {
		t.Fatal(err)
	}
	c := newClusterIn(t, store, 3)
	names := slices.Collect(maps.Keys(c.nodes))
	c.save(c.leader())
	_, err := c.nodes[c.leader()].Propose(t.Context(), state.EncodeRaise(level.Newest))
	c.must(err)
	c.await("the claim is raised", func() bool {
		claim, err := discovery.ReadClaim(t.Context(), store)
		return err == nil && claim.Level == level.Newest
	})
	for _, name := range names {
		c.await(name+" has marked its directory", func() bool {
			c.save(name)
			identity, err := os.ReadFile(filepath.Join(c.dir, name, "identity.json"))
			return err == nil && strings.Contains(string(identity), fmt.Sprint(`"version":`, level.Newest))
		})
	}
	for _, name := range names {
		c.stop(name)
	}
	for _, name := range names {
		c.start(name, model.Writer)
	}
	c.awaitReady()
	c.checkSaved()
	if aside, _ := filepath.Glob(filepath.Join(c.dir, "*", "set-aside")); len(aside) > 0 {
		t.Errorf("sound directories were set aside: %v", aside)
	}
}

func TestAnEmptyVolumeInADataDirectoryIsNoDamage(t *testing.T) {
	c := newCluster(t, 1)
	for _, name := range []string{"log", "snapshot"} {
		c.must(os.MkdirAll(filepath.Join(c.dir, "w9", name, "lost+found"), 0o700))
	}
	c.start("w9", model.Writer)
	c.awaitReady()
	if aside, _ := filepath.Glob(filepath.Join(c.dir, "*", "set-aside")); len(aside) > 0 {
		t.Errorf("empty volumes were set aside: %v", aside)
	}
}
