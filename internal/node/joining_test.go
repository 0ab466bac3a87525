package node_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

var threeWriters = []string{"w1", "w2", "w3"}

// copyBucket returns a site on a copy of the bucket, at another endpoint but under the same name, so
// that only the witnesses can tell. It shares the cluster's directories.
func (c *cluster) copyBucket() *cluster {
	site := newSite(c.T, bucket.NewMemory(time.Now), c.writers)
	site.place.Endpoint, site.dir, site.saved = "copy", c.dir, c.saved
	site.sameStore = true // An operator who says so wrongly is left to the checks of an older copy.
	for _, key := range c.keys("") {
		if body, _, err := c.bucket.Get(c.Context(), key); err == nil {
			site.put(key, body)
		}
	}
	return site
}

func (c *cluster) keys(prefix string) (keys []string) {
	for o, err := range bucket.Objects(c.Context(), c.bucket, prefix) {
		c.must(err)
		keys = append(keys, o.Key)
	}
	return keys
}

func (c *cluster) put(key string, body []byte) {
	_, etag, _ := c.bucket.Get(c.Context(), key)
	_, err := bucket.Replace(c.Context(), c.bucket, key, body, etag)
	c.must(err)
}

func (c *cluster) startWriters(names ...string) {
	for _, name := range names {
		c.start(name, model.Writer)
	}
}

func (c *cluster) stopAll() {
	for name := range c.nodes {
		c.stop(name)
	}
}

func (c *cluster) awaitWaiting(name, phrase string) {
	c.Helper()
	c.await(name+" says "+phrase, func() bool { return strings.Contains(c.nodes[name].Status().Waiting, phrase) })
}

func TestNoNodeOnACopyOfTheBucketJoinsTheOriginal(t *testing.T) {
	need.Long(t)
	c := newCluster(t, 3)
	c.start("r1", model.Reader)
	c.save("r1")
	c.checkSaved()
	moved := c.follower()
	c.stop(moved)
	c.stop("r1")

	staging := c.copyBucket()
	staging.startWriters(moved, "staging-1", "staging-2")
	staging.start("r1", model.Reader)
	staging.start("staging-reader", model.Reader)
	staging.start("staging-compactor", model.Compactor)
	staging.awaitWaiting(moved, "keelson restore")
	staging.awaitWaiting("staging-1", "keelson restore")
	for name, n := range staging.nodes {
		if leader := n.Status().Leader; leader != "" {
			t.Errorf("%s follows %s", name, leader)
		}
	}
	for _, m := range c.nodes[c.leader()].replica.Roster().Members {
		if strings.HasPrefix(m.Name, "staging") {
			t.Errorf("%s has joined", m.Name)
		}
	}

	staging.stopAll()
	c.startWriters(moved)
	c.save(moved)
	c.checkSaved()
}

// A mirror's witnesses change as the original's do, so only its name gives it away.
func TestNoNodeOnAMirrorOfTheBucketJoinsTheOriginal(t *testing.T) {
	need.Long(t)
	c := newCluster(t, 1)
	mirror := newSite(t, c.bucket, 1)
	mirror.place.Prefix = "mirror/"
	reader := mirror.start("r1", model.Reader)
	mirror.awaitReady()
	if _, joined := c.nodes["w1"].replica.Roster().Named("r1"); joined || reader.Status().Leader != "" {
		t.Fatal("the reader has joined")
	}
}

func TestAnotherEndpointOfTheBucketIsNoCopy(t *testing.T) {
	need.Long(t)
	c := newCluster(t, 3)
	c.stop("w3")
	c.place.Endpoint, c.sameStore = "other", true
	c.startWriters("w3", "w4")
	c.start("r1", model.Reader)
	c.awaitReady()
	c.save("r1")
	c.checkSaved()

	c.stop("w3")
	c.place.Endpoint = "dead"
	c.bucket.down.Store(true)
	c.startWriters("w3")
	c.awaitReady()
}

func TestAWritersDirectoryStaysInItsPlace(t *testing.T) {
	for name, c := range map[string]struct {
		prefix, endpoint string
		sameStore        bool
		refusal          string
	}{
		"another prefix":                    {"new/", "", false, "Correct the bucket"},
		"another prefix, on the same store": {"new/", "copy", true, "Correct the bucket"},
		"another endpoint":                  {"", "copy", false, "--same-store"},
	} {
		t.Run(name, func(t *testing.T) {
			home := newSettledCluster(t)
			home.stopAll()
			copied := home.copyBucket()
			copied.place.Prefix, copied.place.Endpoint, copied.sameStore = copied.place.Prefix+c.prefix, c.endpoint, c.sameStore
			copied.startWriters(threeWriters...)
			copied.awaitMostToRefuse(c.refusal)
			copied.stopAll()
			home.startWriters(threeWriters...)
			home.save("w1")
			home.checkSaved()
		})
	}
}

func TestAWriterIsToldOnlyOnceThatAnEndpointIsItsStores(t *testing.T) {
	c := newSettledCluster(t)
	c.stopAll()
	c.place.Endpoint = "other"
	for _, c.sameStore = range []bool{true, false} {
		c.startWriters(threeWriters...)
		c.save("w1")
		c.checkSaved()
		for _, name := range threeWriters {
			c.await(name+" has recorded its bucket", func() bool {
				identity, _ := os.ReadFile(filepath.Join(c.dir, name, "identity.json"))
				return strings.Contains(string(identity), " at other")
			})
		}
		c.stopAll()
	}
}

func TestALostClaimFoundsNoSecondClusterAndIsPutBack(t *testing.T) {
	need.Long(t)
	for name, lose := range map[string]func(*cluster){
		"deleted":     func(c *cluster) { c.must(c.bucket.Delete(c.Context(), []string{layout.ClaimKey})) },
		"overwritten": func(c *cluster) { c.put(layout.ClaimKey, []byte("notes")) },
		"with the witnesses and the ledger": func(c *cluster) {
			c.must(c.bucket.Delete(c.Context(), append(append(c.keys("_keelson/writers/"), c.keys("_keelson/ledger/")...), layout.ClaimKey)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			c.save("w1")
			c.await("there is a head", func() bool { return len(c.keys("_keelson/head")) > 0 })
			c.stopAll()
			lose(c)
			c.startWriters("w4")
			c.awaitWaiting("w4", "is lost")
			c.startWriters("w1", "w2")
			c.awaitReady()
			c.save("w4")
			c.checkSaved()
		})
	}
}

func TestACorrectedNumberOfWritersHoldsUntilTheClusterHasFormed(t *testing.T) {
	t.Parallel()
	c := newSite(t, bucket.NewMemory(time.Now), 5)
	c.startWriters(threeWriters...)
	for _, name := range threeWriters {
		c.awaitWaiting(name, "waiting for 5 writers; 3 vote")
	}
	for _, c.writers = range []int{3, 7} {
		c.stopAll()
		c.startWriters(threeWriters...)
		c.save("w1")
		c.checkSaved()
		if expected := c.nodes["w1"].replica.Roster().ExpectWriters; expected != 3 {
			t.Fatalf("given %d, the cluster expects %d writers", c.writers, expected)
		}
	}
}

func TestADamagedDirectoryStaysUntilTheClusterSavesWithoutIt(t *testing.T) {
	need.Long(t)
	for _, part := range []string{"log", "snapshot", "identity.json"} {
		t.Run(part, func(t *testing.T) {
			c := newCluster(t, 3)
			c.save("w1")
			c.checkSaved()
			old := c.nodes["w2"].Status().Self.ID
			c.stopAll()
			c.copyDir("w1", "sound")
			for _, name := range []string{"w1", "w2"} {
				c.must(os.RemoveAll(filepath.Join(c.dir, name, part)))
			}
			c.startWriters(threeWriters...)
			c.awaitWaiting("w1", "stays in place")
			c.awaitWaiting("w2", "stays in place")
			before := c.witnessedByW3()
			c.await("the sound writer has long run", func() bool { return c.witnessedByW3() >= before+4 })
			if aside, _ := filepath.Glob(filepath.Join(c.dir, "*", "set-aside")); len(aside) > 0 {
				t.Fatalf("with no majority, these were set aside: %v", aside)
			}

			c.stop("w1")
			c.copyDir("sound", "w1")
			c.startWriters("w1")
			c.awaitReplaced("w2", old)
			c.checkSaved()
		})
	}
}

// witnessedByW3 counts the writes of a writer's witness.
func (c *cluster) witnessedByW3() uint64 {
	witnesses, err := discovery.AllWitnesses(c.Context(), machine.System(), c.bucket)
	c.must(err)
	for _, w := range witnesses {
		if w.Name == "w3" && w.Address == c.nodes["w3"].Status().Self.Address {
			return w.Count
		}
	}
	return 0
}

func TestARestoreSetsADamagedDirectoryAside(t *testing.T) {
	for _, part := range []string{"log", "identity.json"} {
		t.Run(part, func(t *testing.T) {
			c := newCluster(t, 1)
			c.save("w1")
			backup := c.backUp()
			c.stopAll()
			c.must(os.RemoveAll(filepath.Join(c.dir, "w1", part)))
			c.startWriters("w1")
			c.awaitWaiting("w1", "stays in place")
			c.restore(backup, 0)
			c.awaitReady()
			c.checkSaved()
		})
	}
}

func TestOnlyAChangedSettingCorrectsTheNumberThatARestoreGave(t *testing.T) {
	c := newCluster(t, 1)
	backup := c.backUp()
	c.stopAll()
	c.restore(backup, 3)
	c.startWriters("w1", "w2")
	c.awaitWaiting("w1", "waiting for 3 writers; 2 vote")
	c.awaitWaiting("w2", "waiting for 3 writers; 2 vote")
	c.stopAll()
	c.writers = 2
	c.startWriters("w1", "w2")
	c.awaitReady()
}

// backUp returns the first writer's state, and puts an object in the bucket for each saved file.
func (c *cluster) backUp() *state.State {
	for _, id := range c.saved {
		c.put("t/"+id.String(), nil)
	}
	var stream bytes.Buffer
	c.must(snapshot.Write(&stream, c.nodes["w1"].replica.View()))
	backup, err := snapshot.Read(&stream)
	c.must(err)
	return backup
}

func (c *cluster) restore(from *state.State, expectWriters int) {
	var request restore.Request
	if from != nil {
		request = restore.Request{From: &past.Backup{State: from}}
	}
	plan, err := restore.Plan(c.Context(), restore.Config{Runtime: machine.System(), Store: c.bucket}, request)
	c.must(err)
	c.must(plan.Apply(c.Context(), restore.Options{ExpectWriters: expectWriters}))
}

// A first state that was made now would have this process's address, and so differ from the real one.
func TestAnEarlyCopyOfTheFounderMakesNoSecondFirstState(t *testing.T) {
	c := newSite(t, bucket.NewMemory(time.Now), 1)
	c.bucket.down.Store(true)
	c.start("w1", model.Writer)
	c.awaitWaiting("w1", "looking for the cluster")
	c.copyDir("w1", "early")
	c.bucket.down.Store(false)
	c.await("the witness names a saved entry", func() bool {
		witnesses, err := discovery.AllWitnesses(c.Context(), machine.System(), c.bucket)
		return err == nil && len(witnesses) > 0 && witnesses[0].Commit.Index > 0
	})
	c.stop("w1")
	c.copyDir("early", "w1")

	n := c.start("w1", model.Writer)
	c.awaitWaiting("w1", "this disk lacks entry")
	if members := n.replica.Roster().Members; len(members) > 0 {
		t.Fatalf("it has founded the cluster again, with %v", members)
	}
}
