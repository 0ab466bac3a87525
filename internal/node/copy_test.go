package node_test

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// A follower can be stopped after it has stored a saved change, and before it has heard that. It has then applied no more
// than its witness names, just like the last writer here.
func TestAWriterRefusesACopyFromBeforeItsStopThatNamesAllThatItApplied(t *testing.T) {
	need.Long(t)
	for name, delay := range map[string]time.Duration{"on a quick bucket": 0, "on a slow bucket": 1100 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t)
			c.stop("w1")
			c.stop("w2")
			before := c.witnessedByW3()
			c.await("w3 has witnessed all that it will apply", func() bool { return c.witnessedByW3() >= before+2 })
			early := c.copyBucket()
			c.bucket.swapDelay.Store(int64(delay))
			c.stop("w3")

			n := early.start("w3", model.Writer)
			early.await("it stops", func() bool { return len(n.ended) > 0 })
			if err := <-n.ended; err == nil || !strings.Contains(err.Error(), "older copy") {
				t.Errorf("it ended with %v", err)
			}
		})
	}
}

func (c *cluster) awaitMostToRefuse(words string) {
	refusals := 0
	c.await("most writers have stopped", func() bool {
		for name, n := range c.nodes {
			if len(n.ended) == 0 {
				continue
			}
			refusals++
			if err := <-n.ended; err == nil || !strings.Contains(err.Error(), words) {
				c.Errorf("%s ended with %v", name, err)
			}
		}
		return 2*refusals > len(c.nodes)
	})
}

// uploadSaved gives each saved file an object.
func (c *cluster) uploadSaved() {
	for _, id := range c.saved {
		c.put("t/"+id.String(), []byte("rows"))
	}
}

func TestAWitnessWithAHigherIndexAndALowerCountIsOfNoOlderCopy(t *testing.T) {
	if err := moveAfterARollback(t, 1); err != nil {
		t.Error(err)
	}
}

func TestAWitnessWhoseCountAloneHasBegunAnewIsOfNoOlderCopy(t *testing.T) {
	if err := moveAfterARollback(t, 0); err != nil {
		t.Error(err)
	}
}

// moveAfterARollback returns the error of a writer that starts on a sound copy, after release 79c5c2f has witnessed some
// more entries. That release counts the writes of a witness from zero in each process.
func moveAfterARollback(t *testing.T, entries uint64) error {
	c := newSettledCluster(t)
	c.stopAll()
	moved := c.copyBucket()
	witnesses, err := discovery.AllWitnesses(t.Context(), machine.System(), moved.bucket)
	c.must(err)
	witness := slices.MinFunc(witnesses, func(a, b discovery.Witness) int { return cmp.Compare(a.Commit.Index, b.Commit.Index) })
	witness.Count, witness.CountsOn = 0, false
	witness.Commit.Index += entries
	c.must(moved.bucket.Delete(t.Context(), []string{layout.WitnessKey(witness.Writer)}))
	c.must(discovery.NewKeeper(moved.bucket, witness).Raise(t.Context(), witness.Progress))
	n := moved.start(witness.Name, model.Writer)
	moved.await("it stops or runs", func() bool { return len(n.ended) > 0 || n.Status().Self.ID != 0 })
	if len(n.ended) > 0 {
		return <-n.ended
	}
	return nil
}

func TestNoWriterStartsOnAnOlderCopyInTheSamePlace(t *testing.T) {
	c, early := replacedByAnOlderCopy(t)
	for range 2 { // A supervisor starts them again.
		early.startWriters(threeWriters...)
		for _, n := range early.nodes {
			if early.serves(n) {
				t.Fatal("it serves on a copy that lacks a saved file")
			}
		}
		early.awaitMostToRefuse("older copy")
		early.stopAll()
	}
	c.startWriters(threeWriters...)
	c.save("w1")
	c.checkSaved()
}

func TestNoWriterStartsOnAnOlderCopyThatItsWitnessDoesNotGiveAway(t *testing.T) {
	need.Long(t)
	for name, replace := range map[string]func(*testing.T) *cluster{"with no witness": olderCopyWithNoWitness, "from just before a crash": copyFromBeforeACrash} {
		t.Run(name, func(t *testing.T) {
			early := replace(t)
			early.database.Executor = ownsAll{}
			servesOnlyWithTheLastObject(early)
		})
	}
}

func servesOnlyWithTheLastObject(early *cluster) {
	lacking := early.saved[len(early.saved)-1].String()
	for range 2 { // Neither a new witness nor a clean stop ends the doubt.
		early.stopAll()
		early.startWriters(threeWriters...)
		for name, n := range early.nodes {
			early.await(name+" is ready or names the file", func() bool {
				waiting := n.Status().Waiting
				return waiting == "" || strings.Contains(waiting, lacking)
			})
			if n.Status().Waiting == "" || n.ConfirmEpoch(early.Context()) == nil {
				early.Fatal("it serves on a copy that lacks a saved file")
			}
			_, command := early.newChange()
			if _, err := n.Propose(early.Context(), command); err == nil {
				early.Fatal("it takes a commit on a copy that lacks a saved file")
			}
		}
	}
	early.uploadSaved()
	early.awaitReady()
	early.must(early.nodes["w1"].ConfirmEpoch(early.Context()))
}

func TestNoWriterStartsOnAnOlderCopyThatLacksOnlyAnotherProgramsFile(t *testing.T) {
	need.Long(t)
	servesOnlyWithTheLastObject(olderCopyWithNoWitness(t))
}

func TestNoWriterStartsOnAnOlderCopyThatLacksAllOfTheNewestFiles(t *testing.T) {
	need.Long(t)
	servesOnlyWithTheLastObject(copyWithoutNewestObjects(t))
}

func TestALostWitnessStopsNoClusterWhoseObjectsAreElsewhere(t *testing.T) {
	need.Long(t)
	c := newSettledCluster(t)
	c.save("w1")
	c.stopAll()
	c.must(c.bucket.Delete(t.Context(), c.keys(layout.WitnessPrefix)))
	c.startWriters(threeWriters...)
	c.awaitReady()
	c.uploadSaved()
	c.save("w1") // Its object is absent, and the doubt has ended.
	c.checkSaved()
	c.stopAll()
	c.startWriters(threeWriters...)
	c.awaitReady()
}

// withoutNewestObjects returns writers whose bucket has only the objects of their first files, and a copy from before the rest.
func withoutNewestObjects(t *testing.T) (c, early *cluster) {
	c = newSettledCluster(t)
	c.uploadSaved()
	early = c.copyBucket()
	for range 20 {
		c.save("w1")
	}
	c.stopOnceNamed()
	early.place, early.sockets, early.saved = c.place, c.sockets, c.saved
	return c, early
}

// copyWithoutNewestObjects returns writers that run on that copy, which has lost their witnesses too.
func copyWithoutNewestObjects(t *testing.T) *cluster {
	_, early := withoutNewestObjects(t)
	early.must(early.bucket.Delete(t.Context(), early.keys(layout.WitnessPrefix)))
	early.startWriters(threeWriters...)
	return early
}

// stopOnceNamed stops the writers once all have applied a tick from after the archive had every saved file.
func (c *cluster) stopOnceNamed() {
	c.checkSaved()
	for name, n := range c.nodes {
		c.await(name+" knows of the segment", func() bool { return n.AwaitArchived(c.Context(), n.replica.Position().Index) == nil })
	}
	for range 2 { // The first may have been made before.
		ticked := c.nodes["w1"].replica.View().Clock().Wall
		c.await("the leader ticks", func() bool { return c.nodes["w1"].replica.View().Clock().Wall != ticked })
	}
	c.checkSaved()
	c.stopAll()
}

func TestADropEndsTheWaitForATablesObjects(t *testing.T) {
	need.Long(t)
	c := copyWithoutNewestObjects(t)
	c.await("the lack is named", func() bool { return strings.Contains(c.nodes["w1"].Status().Waiting, "older copy") })
	all := &logpb.RowDelete{Id: model.NewID().Bytes(), MinTime: model.AllTime().Min, MaxTime: model.AllTime().Max}
	order := &logpb.Order{Table: "t", Action: &logpb.Order_Delete{Delete: all}}
	drop, err := state.EncodeJobs(model.NewID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: order}})
	c.must(err)
	c.await("the drop is saved", func() bool {
		_, err := c.nodes["w1"].Propose(c.Context(), drop)
		return err == nil
	})
	c.awaitReady()
}

func TestALostWitnessStopsNoClusterThatKeepsSomeObjectsElsewhere(t *testing.T) {
	need.Long(t)
	c, _ := withoutNewestObjects(t)
	c.must(c.bucket.Delete(t.Context(), c.keys(layout.WitnessPrefix)))
	c.startWriters(threeWriters...)
	c.awaitReady()
	c.save("w1")
}

func TestNoWriterStartsOnACopyFromJustBeforeACrashThatLacksOnlyAnotherProgramsFile(t *testing.T) {
	need.Long(t)
	servesOnlyWithTheLastObject(copyFromBeforeACrash(t))
}

// By then the others have written the lost end of the archive again.
func TestAWriterThatStartsLateOnAnOlderCopyNoticesItToo(t *testing.T) {
	need.Long(t)
	early := copyFromBeforeACrash(t)
	early.startWriters("w1", "w2")
	for range 10 {
		early.await("an order is archived", func() bool { return early.order("w1") == nil })
	}
	late := early.start("w3", model.Writer)
	early.await("it is ready or names a file", func() bool {
		waiting := late.Status().Waiting
		return waiting == "" || strings.Contains(waiting, "older copy")
	})
	if late.Status().Waiting == "" {
		t.Error("it serves on a copy that lacks a saved file")
	}
}

// ownsAll is an executor for a cluster in which no job falls due.
type ownsAll struct{ model.Streamer }

func (ownsAll) Owns(model.File) bool       { return true }
func (ownsAll) Abilities() model.Abilities { return model.Abilities{Private: true} }

func olderCopyWithNoWitness(t *testing.T) *cluster {
	_, early := replacedByAnOlderCopy(t)
	early.must(early.bucket.Delete(t.Context(), early.keys(layout.WitnessPrefix)))
	return early
}

// copyFromBeforeACrash puts back the identities from before the copy, since a crash records no mark.
func copyFromBeforeACrash(t *testing.T) *cluster {
	c := newSettledCluster(t)
	for _, name := range threeWriters {
		path := filepath.Join(c.dir, name, "identity.json")
		identity, err := os.ReadFile(path)
		c.must(err)
		defer func() { c.must(os.WriteFile(path, identity, 0o600)) }()
	}
	return c.stopAfterACopy()
}

// replacedByAnOlderCopy returns a cluster that has stopped, and the same on a copy that lacks its last file.
func replacedByAnOlderCopy(t *testing.T) (c, early *cluster) {
	c = newSettledCluster(t)
	return c, c.stopAfterACopy()
}

func (c *cluster) stopAfterACopy() (early *cluster) {
	c.uploadSaved()
	early = c.copyBucket()
	c.save("w1")
	c.uploadSaved()
	c.stopOnceNamed()
	early.place, early.sockets, early.saved = c.place, c.sockets, c.saved
	return early
}

func (c *cluster) serves(n *member) bool {
	c.await("it stops or is ready", func() bool { return len(n.ended) > 0 || n.Status().Waiting == "" })
	return len(n.ended) == 0
}

// careless is a store that overwrites an object which is to be created.
type careless struct{ bucket.Store }

func (s careless) Create(ctx context.Context, key string, body []byte) (string, error) {
	if strings.Contains(key, "/probe/") { // The verdict comes after the election.
		time.Sleep(3 * time.Second)
	}
	_, etag, _ := s.Get(ctx, key) // An absent object has none.
	return bucket.Replace(ctx, s.Store, key, body, etag)
}

func TestWritersCanGoBackFromAnEndpointThatTheyRefuse(t *testing.T) {
	need.Long(t)
	c := newSettledCluster(t)
	c.uploadSaved()
	c.stopAll()
	unfit := c.copyBucket()
	unfit.sockets, unfit.bucket.Store = c.sockets, careless{c.bucket.Store}
	unfit.startWriters(threeWriters...)
	unfit.awaitMostToRefuse(bucket.ErrUnfit.Error())
	unfit.stopAll()
	c.sameStore = true
	c.startWriters(threeWriters...)
	c.save("w1")
	c.checkSaved()
}
