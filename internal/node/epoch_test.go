package node_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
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

func TestAWriterThatAMoveLeftOnTheOldStoreTalksToNobody(t *testing.T) {
	need.Long(t)
	c := newSettledCluster(t)
	c.save("w3") // The witnesses are behind the disks.
	c.save("w3")
	c.stopAll()
	moved := c.copyBucket()
	moved.sockets = c.sockets
	moved.startWriters("w1", "w2")
	moved.save("w1")

	left := c.start("w3", model.Writer)
	c.await("it is ready or complains", func() bool {
		waiting := left.Status().Waiting
		return waiting == "" || strings.Contains(waiting, "one of the two is a copy")
	})
	time.Sleep(2 * timers.Witness) // Its witness there catches up with its disk, which makes the copy no older.
	if left.Status().Waiting == "" {
		t.Fatal("it has joined")
	}
	c.stop("w3")
	moved.startWriters("w3")
	moved.awaitReady()
	moved.checkSaved()
}

func TestNoWriterStartsOnACopyThatIsBehind(t *testing.T) {
	need.Long(t)
	c := newSettledCluster(t)
	early := c.copyBucket()
	c.save("w1")
	c.checkSaved()
	for name := range c.nodes {
		before := c.witnessed(name)
		c.await(name+" has witnessed the change", func() bool { return c.witnessed(name) >= before+3 })
	}
	c.stopAll()
	c.checkRefused(early)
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

func TestNothingIsTakenOnACopyThatHasShownOnlyItsClaim(t *testing.T) {
	need.Long(t)
	c := newSettledCluster(t)
	early := c.copyBucket()
	c.save("w1")
	c.checkSaved()
	c.stopAll()
	early.sockets = c.sockets
	early.bucket.witnessesDown.Store(true)
	early.bucket.down.Store(true)
	early.startWriters(threeWriters...)
	early.awaitReady()
	early.bucket.down.Store(false)
	for name, n := range early.nodes {
		if n.ConfirmEpoch(t.Context()) == nil {
			t.Errorf("%s may upload", name)
		}
		if err := early.order(name); !refusedFor(err, model.Unreachable) {
			t.Errorf("an order through %s got %v", name, err)
		}
	}
	early.checkNoCommit()
}

func TestNoWriterGoesBackToTheOldStoreAfterAMoveThatAnsweredLate(t *testing.T) {
	need.Long(t)
	c := newSettledCluster(t)
	c.stopAll()
	moved := c.copyBucket()
	moved.sockets = c.sockets
	moved.bucket.down.Store(true)
	moved.startWriters(threeWriters...)
	moved.awaitReady()
	moved.bucket.down.Store(false)
	moved.save("w1")
	moved.checkSaved()
	for _, name := range threeWriters {
		before := moved.witnessed(name)
		c.await(name+" has witnessed the change", func() bool { return moved.witnessed(name) >= before+3 })
	}
	moved.stopAll()
	moved.checkRefused(c)
}

func TestAWriterThatMayUploadInANewPlaceRefusesTheOldOne(t *testing.T) {
	c := newSettledCluster(t)
	c.stopAll()
	moved := c.copyBucket()
	moved.sockets = c.sockets
	moved.startWriters(threeWriters...)
	moved.await("w1 has started", func() bool { return moved.nodes["w1"].Status().Leader != "" })
	moved.await("w1 may upload", func() bool { return moved.nodes["w1"].ConfirmEpoch(t.Context()) == nil })
	identity, err := os.ReadFile(filepath.Join(c.dir, "w1", "identity.json"))
	c.must(err)
	moved.stopAll()
	c.must(os.WriteFile(filepath.Join(c.dir, "w1", "identity.json"), identity, 0o600)) // as a crash would have left it
	n := c.start("w1", model.Writer)
	c.await("it stops or waits for its peers", func() bool { return len(n.ended) > 0 || strings.Contains(n.Status().Waiting, "too few") })
	if len(n.ended) == 0 {
		t.Fatal("it runs on the old store")
	}
	if err := <-n.ended; err == nil || !strings.Contains(err.Error(), "older copy") {
		t.Errorf("it ended with %v", err)
	}
}

func TestNothingLandsInANewPlaceUntilAMajorityRefusesTheOldOne(t *testing.T) {
	need.Long(t)
	for name, hasLanded := range map[string]func(moved *cluster, head string) bool{
		"a commit": func(moved *cluster, _ string) bool {
			_, command := moved.newChange()
			_, err := moved.nodes["w1"].Propose(moved.Context(), command)
			return err == nil
		},
		"maintenance": func(moved *cluster, head string) bool {
			_, etag, _ := layout.ReadHead(moved.Context(), moved.bucket)
			return etag != head
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t)
			c.stopAll()
			moved := c.copyBucket()
			_, head, _ := layout.ReadHead(t.Context(), moved.bucket)
			witnessed := func() (indexes []string) {
				for _, name := range threeWriters {
					identity, err := os.ReadFile(filepath.Join(c.dir, name, "identity.json"))
					c.must(err)
					indexes = append(indexes, regexp.MustCompile(`"witnessed":"\d+"`).FindString(string(identity)))
				}
				return indexes
			}
			before, recorded := witnessed(), 0
			moved.startWriters(threeWriters...)
			moved.await("it has landed", func() bool { return hasLanded(moved, head) })
			for i, index := range witnessed() {
				if index != before[i] {
					recorded++
				}
			}
			if recorded < 2 {
				t.Errorf("%d writers have recorded the move", recorded)
			}
		})
	}
}

func TestAWriterThatRestartsAfterRecordingAMoveAloneLandsNoMaintenance(t *testing.T) {
	need.Long(t)
	c := newSettledCluster(t)
	c.stopAll()
	moved := c.copyBucket()
	moved.sockets = c.sockets
	headTag := func() string {
		_, etag, err := layout.ReadHead(t.Context(), moved.bucket)
		if !errors.Is(err, bucket.ErrNotFound) {
			c.must(err)
		}
		return etag
	}
	before, obstacles := headTag(), []string{filepath.Join(c.dir, "w2", "identity.json.tmp"), filepath.Join(c.dir, "w3", "identity.json.tmp")}
	for _, path := range obstacles {
		c.must(os.Mkdir(path, 0o700))
	}
	moved.startWriters(threeWriters...)
	moved.await("w1 has recorded the move", func() bool {
		identity, _ := os.ReadFile(filepath.Join(c.dir, "w1", "identity.json"))
		return bytes.Contains(identity, []byte(strconv.Quote(moved.place.String())))
	})
	moved.stop("w1")
	moved.startWriters("w1")
	moved.await("w1 leads", func() bool {
		_, _ = moved.nodes["w1"].Transfer(t.Context(), "w1") // It is asked for again.
		return moved.nodes["w1"].Status().Leading
	})
	time.Sleep(3 * time.Second)
	if headTag() != before {
		t.Fatal("maintenance has passed the gate")
	}
	for _, path := range obstacles {
		c.must(os.Remove(path))
	}
	moved.await("maintenance passes the gate", func() bool { return headTag() != before })
	moved.save("w1")
	moved.checkSaved()
}

// pairingStore answers no read of the claim before it has been asked for a witness.
type pairingStore struct {
	bucket.Store
	asked     chan struct{}
	ask       func()
	abandoned *atomic.Bool
}

func (s pairingStore) Get(ctx context.Context, key string) ([]byte, string, error) {
	if strings.HasPrefix(key, "_keelson/writers/") {
		s.ask()
	} else if key == layout.ClaimKey {
		select {
		case <-s.asked:
		case <-ctx.Done():
			select {
			case <-s.asked:
			default:
				s.abandoned.Store(true)
			}
		}
	}
	return s.Store.Get(ctx, key)
}

func TestAWriterThatMovesReadsItsWitnessBesideTheClaim(t *testing.T) {
	c := newSettledCluster(t)
	c.stopAll()
	moved := c.copyBucket()
	store := pairingStore{Store: moved.bucket.Store, asked: make(chan struct{}), abandoned: new(atomic.Bool)}
	store.ask = sync.OnceFunc(func() { close(store.asked) })
	moved.bucket.Store = store
	moved.startWriters(threeWriters...)
	moved.save("w1")
	if store.abandoned.Load() {
		t.Error("no witness was asked for until a read of the claim had been given up")
	}
}

func TestADamagedWitnessStopsNoMove(t *testing.T) {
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

func TestAReaderThatHasMovedFollowsARestoreInItsNewPlace(t *testing.T) {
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

func TestAWriterThatWasAloneOnACopyThatAnsweredLateGoesBack(t *testing.T) {
	need.Long(t)
	c := newSettledCluster(t)
	c.stop("w3")
	stray := c.copyBucket()
	stray.sockets = c.sockets
	stray.bucket.down.Store(true)
	c.bucket.down.Store(true) // Otherwise the others would see that it is on another store.
	stray.startWriters("w3")
	stray.awaitReady()
	c.bucket.down.Store(false)
	stray.bucket.down.Store(false)
	count := stray.witnessed("w3")
	c.await("w3 has written to the copy", func() bool { return stray.witnessed("w3") >= count+3 })
	stray.stop("w3")
	c.startWriters("w3")
	c.save("w3")
	c.checkSaved()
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
