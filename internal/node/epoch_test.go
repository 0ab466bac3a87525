package node_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// newSettledCluster has three writers whose addresses never change, and whose directories know the bucket.
func newSettledCluster(t *testing.T) *cluster {
	t.Parallel()
	c := newSite(t, bucket.NewMemory(time.Now), 3)
	c.must(discovery.Replace(t.Context(), c.bucket, discovery.Claim{Cluster: discovery.Cluster{ID: "settled", Epoch: 1}, ExpectWriters: 3, Level: level.Newest}, ""))
	c.sockets = map[string]*os.File{}
	c.startWriters(threeWriters...)
	c.awaitReady()
	c.save("w1")
	c.checkSaved()
	for _, name := range threeWriters {
		c.await(name+" has recorded its bucket", func() bool {
			identity, _ := os.ReadFile(filepath.Join(c.dir, name, "identity.json"))
			return bytes.Contains(identity, []byte(`"bucket"`))
		})
	}
	return c
}

func (c *cluster) order(through string) error {
	command, err := state.EncodeJobs(model.NewID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{
		Order: &logpb.Order{Action: &logpb.Order_HoldSweep{HoldSweep: true}},
	}})
	c.must(err)
	_, err = c.nodes[through].Propose(c.Context(), command)
	return err
}

// restartEnded restores a backup, and starts the writers on their old directories while the bucket is down.
func (c *cluster) restartEnded() {
	backup := c.backUp()
	c.stopAll()
	c.restore(backup, 0)
	c.bucket.down.Store(true)
	c.startWriters(threeWriters...)
	c.leader()
	for name, n := range c.nodes { // Until then it refuses for want of a majority, which shows nothing of the epoch.
		c.await(name+" knows the leader", func() bool { return n.Status().Leader != "" })
	}
}

func (c *cluster) awaitRestored() {
	for name, n := range c.nodes {
		c.await(name+" is in the restored epoch", func() bool { return n.replica.Roster().Epoch == 2 && n.Status().Waiting == "" })
	}
}

// checkNoCommit demands that each writer refuse a change, and a read, for want of the bucket. On a busy machine a
// majority may also be silent for a moment. The tests of refusals in package voter have a steady clock.
func (c *cluster) checkNoCommit() {
	c.Helper()
	for name, n := range c.nodes {
		c.await(name+" follows a leader", func() bool { return n.Status().Leader != "" && n.Status().Waiting == "" })
	}
	for name, n := range c.nodes { // Only now has one that ran on heard the others.
		c.await(name+" blames the bucket", func() bool {
			_, command := c.newChange()
			_, err := n.Propose(c.Context(), command)
			if !refusedFor(err, model.NoMajority) {
				c.Fatalf("a commit through %s got %v", name, err)
			}
			return strings.Contains(err.Error(), "bucket")
		})
		if err := c.order(name); !refusedFor(err, model.NoMajority) && !refusedFor(err, model.Unreachable) {
			c.Errorf("an order through %s got %v", name, err)
		}
		if _, err := n.ReadIndex(c.Context()); !refusedFor(err, model.NoMajority) {
			c.Errorf("a read through %s got %v", name, err)
		}
	}
}

func TestAnEndedClusterWithNoBucketConfirmsNoCommit(t *testing.T) {
	need.Long(t)
	c := newSettledCluster(t)
	c.restartEnded()
	c.checkNoCommit()
	c.bucket.down.Store(false)
	c.awaitRestored()
	c.checkSaved()
}

func TestAWriterThatRunsOnThroughARestoreVouchesForNoCommit(t *testing.T) {
	need.Long(t)
	c := newSettledCluster(t)
	backup := c.backUp()
	c.stop("w1")
	c.stop("w2")
	restored := c.copyBucket() // It stands for the same bucket, from which w3 is cut off.
	restored.place, restored.sockets = c.place, c.sockets
	c.bucket.down.Store(true)
	restored.restore(backup, 0)
	c.startWriters("w1", "w2")
	c.checkNoCommit()
	c.stopAll()
	restored.startWriters(threeWriters...)
	restored.awaitRestored()
	restored.saved = c.saved
	restored.checkSaved()
}

func TestWritersThatStartInTheMiddleOfARestoreConfirmNoCommit(t *testing.T) {
	need.Long(t)
	c := newSettledCluster(t)
	c.startInMidRestore(c.checkEnded)
}

// A restore deletes the witnesses, so a writer whose log names no segment yet takes the bucket for an older copy.
func TestWritersThatMissObjectsInTheMiddleOfARestoreBlameTheRestore(t *testing.T) {
	need.Long(t)
	c := newSettledCluster(t)
	c.startInMidRestore(func() {
		for name, n := range c.nodes {
			c.awaitWaiting(name, "a restore has ended this cluster")
			c.must(n.NoteObjectsLost())
		}
		time.Sleep(10 * timers.Tick) // The Core hears of it at a tick.
		c.checkEnded()
	})
}

// checkEnded demands that each writer refuse a change, and a read, as one of an ended cluster.
func (c *cluster) checkEnded() {
	for name, n := range c.nodes {
		_, command := c.newChange()
		if _, err := n.Propose(c.Context(), command); err == nil {
			c.Errorf("%s has confirmed a commit", name)
		}
		c.awaitWaiting(name, "a restore has ended this cluster")
		if _, err := n.Propose(c.Context(), command); !refusedFor(err, model.NoMajority) {
			c.Errorf("a commit through %s got %v", name, err)
		}
		if _, err := n.ReadIndex(c.Context()); !refusedFor(err, model.NoMajority) {
			c.Errorf("a read through %s got %v", name, err)
		}
	}
}

// startInMidRestore starts the old writers when a restore has done all but its last step, and takes that step after the check.
func (c *cluster) startInMidRestore(check func()) {
	backup := c.backUp()
	c.stopAll()
	claim, _, err := c.bucket.Get(c.Context(), layout.ClaimKey)
	c.must(err)
	c.restore(backup, 0)
	restored, _, err := c.bucket.Get(c.Context(), layout.ClaimKey)
	c.must(err)
	c.put(layout.ClaimKey, claim) // A restore writes it last.
	c.startWriters(threeWriters...)
	check()
	c.put(layout.ClaimKey, restored)
	c.awaitRestored()
	c.checkSaved()
}

// These writers see just what those of an ended cluster do.
func TestWritersThatStartedWithoutTheBucketTakeOrdersOnceItIsBack(t *testing.T) {
	need.Long(t)
	c := newSettledCluster(t)
	c.stopAll()
	c.bucket.down.Store(true)
	c.startWriters(threeWriters...)
	c.checkNoCommit()
	for name, n := range c.nodes {
		if view, label := n.replica.Read(time.Now()); view.Catalog().Len() != len(c.saved) || label.Staleness != model.UnknownStaleness {
			t.Errorf("%s lists %d files, with a staleness of %v", name, view.Catalog().Len(), label.Staleness)
		}
	}
	c.bucket.down.Store(false)
	c.checkSaved()
	for name, n := range c.nodes {
		c.save(name)
		c.await("an order is saved through "+name, func() bool { return c.order(name) == nil })
		c.must(n.ConfirmEpoch(t.Context()))
	}
}

func TestWritersThatAreRolledWithoutTheBucketGoOnSaving(t *testing.T) {
	c := newSettledCluster(t)
	c.bucket.down.Store(true)
	for _, name := range threeWriters {
		c.stop(name)
		c.startWriters(name)
		c.awaitReady()
		c.save(name)
	}
	c.checkSaved()
}

func TestAStartOnARestoredCopyCostsNoDirectory(t *testing.T) {
	c := newSettledCluster(t)
	backup := c.backUp()
	c.stopAll()
	second := c.copyBucket()
	second.restore(backup, 0)
	for _, name := range threeWriters {
		n := second.start(name, model.Writer)
		second.await(name+" stops or joins", func() bool { return len(n.ended) > 0 || n.replica.Roster().Epoch == 2 })
		if len(n.ended) == 0 {
			t.Fatalf("%s has joined the copy", name)
		}
		if err := <-n.ended; err == nil || !strings.Contains(err.Error(), "restored copy") {
			t.Errorf("%s ended with %v", name, err)
		}
	}
	second.stopAll()
	if aside, _ := filepath.Glob(filepath.Join(c.dir, "*", "set-aside")); len(aside) > 0 {
		t.Errorf("these were set aside: %v", aside)
	}
	c.startWriters(threeWriters...)
	c.checkSaved()
}

func TestADirectoryOfAnEarlierRestoreOfTheSameNumberIsSetAside(t *testing.T) {
	c := newCluster(t, 1)
	c.save("w1")
	early := c.backUp()
	c.save("w1")
	late := c.backUp()
	c.stopAll()
	for _, backup := range []*state.State{early, late} {
		files := backup.View().Catalog().Len()
		staging := c.copyBucket()
		staging.dir = filepath.Join(c.dir, "staging")
		staging.restore(backup, 0)
		staging.startWriters("w1")
		staging.awaitRestored()
		if got := staging.nodes["w1"].replica.View().Catalog().Len(); got != files {
			t.Errorf("%d files are listed, and %d were restored", got, files)
		}
		staging.stopAll()
	}
}

func TestNoWriterStartsOnACopyFromJustBeforeItsStop(t *testing.T) {
	c := newSettledCluster(t)
	early := c.copyBucket()
	c.save("w1")
	c.checkSaved()
	c.stopAll()
	c.checkRefused(early)
}

func TestNoWriterGoesOnOnACopyThatIsBehindAndAnswersLate(t *testing.T) {
	need.Long(t)
	c := newSettledCluster(t)
	early := c.copyBucket()
	c.save("w1")
	c.checkSaved()
	c.stopAll()
	early.sockets = c.sockets
	early.bucket.down.Store(true)
	early.startWriters(threeWriters...)
	early.awaitReady()
	early.bucket.down.Store(false)
	for name, n := range early.nodes {
		early.await(name+" stops", func() bool { return len(n.ended) > 0 })
		if err := <-n.ended; err == nil || !strings.Contains(err.Error(), "older copy") {
			t.Errorf("%s ended with %v", name, err)
		}
	}
	early.stopAll()
	c.startWriters(threeWriters...)
	c.checkSaved()
}

func TestADamagedWitnessStopsNoChangeOfTheEndpoint(t *testing.T) {
	c := newSettledCluster(t)
	c.stopAll()
	moved := c.copyBucket()
	moved.put(moved.keys("_keelson/writers/")[0], []byte("damaged"))
	moved.startWriters(threeWriters...)
	for name, n := range moved.nodes {
		moved.await(name+" stops or is ready", func() bool { return len(n.ended) > 0 || n.Status().Waiting == "" })
		if len(n.ended) > 0 {
			t.Fatalf("%s ended with %v", name, <-n.ended)
		}
	}
	moved.checkSaved()
}

func TestAReaderAtANewEndpointFollowsARestoreThere(t *testing.T) {
	need.Long(t)
	c := newSettledCluster(t)
	awaitPlace := func(c *cluster) {
		c.await("the reader has recorded its bucket", func() bool {
			identity, _ := os.ReadFile(filepath.Join(c.dir, "reader", "identity.json"))
			return bytes.Contains(identity, []byte(strconv.Quote(c.place.String())))
		})
	}
	c.start("reader", model.Reader)
	awaitPlace(c)
	c.stopAll()
	moved := c.copyBucket()
	moved.startWriters(threeWriters...)
	reader := moved.start("reader", model.Reader)
	awaitPlace(moved)
	moved.awaitReady()
	backup := moved.backUp()
	for _, name := range threeWriters {
		moved.stop(name)
	}
	moved.restore(backup, 0)
	for _, name := range threeWriters {
		c.must(os.RemoveAll(filepath.Join(c.dir, name)))
	}
	moved.startWriters(threeWriters...)
	moved.await("the reader stops or reloads", func() bool { return len(reader.ended) > 0 || reader.replica.Roster().Epoch == 2 })
	if len(reader.ended) > 0 {
		t.Errorf("it ended with %v", <-reader.ended)
	}
}

// checkRefused starts the writers on an older copy of the bucket, and then on their own.
func (c *cluster) checkRefused(early *cluster) {
	t := c.T
	early.sockets = c.sockets
	early.startWriters(threeWriters...)
	for name, n := range early.nodes {
		early.await(name+" stops or is ready", func() bool { return len(n.ended) > 0 || n.Status().Waiting == "" })
		if len(n.ended) == 0 {
			t.Fatalf("%s runs on the copy", name)
		}
		if err := <-n.ended; err == nil || !strings.Contains(err.Error(), "older copy") {
			t.Errorf("%s ended with %v", name, err)
		}
	}
	early.stopAll()
	c.startWriters(threeWriters...)
	c.checkSaved()
}
