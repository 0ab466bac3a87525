package node_test

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

func TestAnyNodeSavesAndReads(t *testing.T) {
	c := newCluster(t, 3)
	c.start("r1", model.Reader)
	c.awaitReady()
	for name := range c.nodes {
		c.save(name)
	}
	c.checkSaved()
	if reader, _ := c.nodes["w1"].replica.Roster().Named("r1"); reader.ID == 0 || reader.Votes() {
		t.Fatalf("the reader is %+v, want a member with no vote", reader)
	}
}

func TestSavedChangesSurviveEachLeader(t *testing.T) {
	c := newCluster(t, 3)
	for range 3 {
		leader := c.leader()
		c.save(leader)
		c.stop(leader)
		c.save(c.follower())
		c.start(leader, model.Writer)
		c.awaitReady()
	}
	c.checkSaved()
}

func TestRestartOfEveryWriter(t *testing.T) {
	need.Long(t)
	for _, tc := range []struct {
		name             string
		writers, restart int
	}{{"one of one", 1, 1}, {"three of three", 3, 3}, {"two of three", 3, 2}, {"three of five", 5, 3}} {
		t.Run(tc.name, func(t *testing.T) {
			c := newCluster(t, tc.writers)
			c.save("w1")
			names := slices.Sorted(maps.Keys(c.nodes))
			for _, name := range names {
				c.stop(name)
			}
			for _, name := range names[:tc.restart] {
				c.start(name, model.Writer)
			}
			c.save("w1")
			c.checkSaved()
		})
	}
}

// A leader that has only just lost its majority may answer that the outcome is unknown, which is an open bug.
// The tests of package voter have a steady clock, and say from when it must refuse.
func TestNoMajorityIsRefused(t *testing.T) {
	c := newCluster(t, 3)
	c.stop(c.follower())
	c.stop(c.follower())
	for _, n := range c.nodes {
		c.await("the loss shows", func() bool { return n.Status().Tolerance < 0 && n.Status().Leader == "" })
		_, command := c.newChange()
		if _, err := n.Propose(t.Context(), command); !refusedFor(err, model.NoMajority) {
			t.Fatalf("got %v, want a refusal for no majority", err)
		}
	}
}

func TestTransferMovesTheLeadOnlyToAWriter(t *testing.T) {
	c := newCluster(t, 3)
	reader := c.start("r1", model.Reader)
	c.awaitReady()
	if _, err := reader.Transfer(t.Context(), "r1"); !refusedFor(err, model.Precondition) {
		t.Fatalf("a transfer to a reader got %v, want a refusal", err)
	}
	target := c.follower()
	var term uint64
	c.await("the transfer is made", func() bool {
		var err error
		term, err = reader.Transfer(t.Context(), target)
		return err == nil
	})
	c.save("r1")
	c.checkSaved()
	// A busy machine may have ended that term since. The simulator checks that nothing else does.
	terms := reader.replica.Roster().Terms
	if !slices.ContainsFunc(terms, func(t roster.Term) bool { return t.Term == term && t.Leader == target && t.Reason == "transfer" }) {
		t.Fatalf("the terms are %+v, want %s in term %d by transfer", terms, target, term)
	}
}

// One call gives up after 3 s, which a busy machine can use up. The test of the same name in package voter times it.
func TestResignHandsOver(t *testing.T) {
	c := newCluster(t, 3)
	leader := c.leader()
	c.await("the followers are known", func() bool { return c.nodes[leader].Status().Tolerance == 1 })
	c.await("it has resigned", func() bool { return c.nodes[leader].Resign(t.Context()) == nil })
	c.save(leader)
	if c.leader() == leader {
		t.Fatal("the writer that resigned still leads")
	}
}

func TestRemoveKeepsAMajority(t *testing.T) {
	c := newCluster(t, 3)
	dead := c.follower()
	c.stop(dead)
	leader := c.nodes[c.leader()]
	c.await("the loss shows", func() bool { return leader.Status().Tolerance == 0 })
	if _, err := leader.Remove(t.Context(), c.follower()); !refusedFor(err, model.Precondition) {
		t.Fatalf("removing a needed voter got %v, want a refusal", err)
	}
	_, err := leader.Remove(t.Context(), dead)
	c.must(err)
	if voters := leader.replica.Roster().Voters(); len(voters.New) != 2 || voters.Joint() {
		t.Fatalf("the voters are %v, want two", voters)
	}
	if err := <-c.start(dead, model.Writer).ended; err == nil || !strings.Contains(err.Error(), "removed") {
		t.Fatalf("the removed writer ended with %v", err)
	}
}

func TestRemoveTheLeader(t *testing.T) {
	c := newCluster(t, 3)
	leader, follower := c.leader(), c.follower()
	c.await("the leader is removed", func() bool { _, err := c.nodes[follower].Remove(t.Context(), leader); return err == nil })
	c.stop(leader)
	c.save(follower)
	c.checkSaved()
}

func TestUntrustedDiskIsReplaced(t *testing.T) {
	need.Long(t)
	harms := map[string]func(c *cluster, name string){
		"empty":       func(c *cluster, name string) { c.must(os.RemoveAll(filepath.Join(c.dir, name))) },
		"old":         nil,
		"no log":      func(c *cluster, name string) { c.must(os.RemoveAll(filepath.Join(c.dir, name, "log"))) },
		"no snapshot": func(c *cluster, name string) { c.must(os.RemoveAll(filepath.Join(c.dir, name, "snapshot"))) },
		"flipped bit in the identity": func(c *cluster, name string) {
			path := filepath.Join(c.dir, name, "identity.json")
			data, err := os.ReadFile(path)
			c.must(errors.Join(err, os.WriteFile(path, bytes.Replace(data, []byte("writer"), []byte("writes"), 1), 0o600)))
		},
	}
	for kind, harm := range harms {
		t.Run(kind, func(t *testing.T) {
			c := newCluster(t, 3)
			victim := c.follower()
			old := c.nodes[victim].Status().Self.ID
			c.stop(victim)
			c.copyDir(victim, "copy")
			c.start(victim, model.Writer)
			c.save(victim)
			c.checkSaved()
			c.stop(victim)

			if kind == "old" {
				c.replaceOldDisk(victim, old, "copy")
			} else {
				harm(c, victim)
				c.start(victim, model.Writer)
				c.awaitReplaced(victim, old)
			}
			c.checkSaved()
			if aside, _ := os.ReadDir(filepath.Join(c.dir, victim, "set-aside")); len(aside) == 0 && kind != "empty" {
				t.Fatal("the old data was not set aside")
			}
		})
	}
}

func TestACopyFromBeforeTheDirectoryJoinedIsReplaced(t *testing.T) {
	c := newCluster(t, 3)
	c.bucket.down.Store(true)
	c.start("w4", model.Writer)
	c.await("it has an id", func() bool { return strings.Contains(c.nodes["w4"].Status().Waiting, "looking for the cluster") })
	c.stop("w4")
	c.copyDir("w4", "copy")
	c.bucket.down.Store(false)
	c.writers++
	c.start("w4", model.Writer)
	c.awaitReady()
	old := c.nodes["w4"].Status().Self.ID
	c.stop("w4")
	c.start("w4", model.Writer) // Its first probe witnesses the writes so far.
	c.awaitReady()
	c.stop("w4")

	c.replaceOldDisk("w4", old, "copy")
	c.save("w4")
	c.checkSaved()
}

// Peers keep the first process unless it falls silent for a moment, as it may on a busy machine.
// TestASecondProcessOnACopyIsTurnedAway holds them to that on a steady clock.
func TestOfTwoProcessesOnCopiesOneEndsAndTheOtherSaves(t *testing.T) {
	need.Long(t)
	c := newCluster(t, 3)
	victim := c.follower()
	c.stop(victim)
	c.copyDir(victim, "copy")
	first := c.start(victim, model.Writer)
	c.awaitReady()
	id := first.Status().Self.ID
	twin, err := c.open(victim, model.Writer, filepath.Join(c.dir, "copy"))
	c.must(err)
	defer twin.stop()
	defer first.stop()
	select {
	case err = <-twin.ended:
	case err = <-first.ended:
		c.nodes[victim] = twin
	case <-time.After(time.Minute):
	}
	if err == nil {
		t.Fatal("neither process ended with a reason")
	}
	c.save(victim)
	if m, _ := c.nodes[victim].replica.Roster().Named(victim); m.ID != id || !m.Votes() {
		t.Fatalf("%s is now %+v", victim, m)
	}
}

func TestOfTwoCopiesOfASoleWriterOneEnds(t *testing.T) {
	need.Long(t)
	c := newCluster(t, 1)
	sole := c.leader()
	c.stop(sole)
	c.copyDir(sole, "copy")
	c.start(sole, model.Writer)
	c.save(sole)
	twin, err := c.open(sole, model.Writer, filepath.Join(c.dir, "copy"))
	c.must(err)
	defer twin.stop()
	c.await("one of them ends", func() bool { return len(twin.ended)+len(c.nodes[sole].ended) > 0 })
}

func TestDirectoryIsBoundToItsNode(t *testing.T) {
	c := newCluster(t, 1)
	dir := filepath.Join(c.dir, "w1")
	if _, err := c.open("w1", model.Writer, dir); err == nil || !strings.Contains(err.Error(), "another process") {
		t.Fatalf("opening a directory in use got %v", err)
	}
	c.stop("w1")
	if _, err := c.open("w1", model.Reader, dir); err == nil || !strings.Contains(err.Error(), "belongs to a writer") {
		t.Fatalf("opening under another role got %v", err)
	}
	if _, err := c.open("w2", model.Writer, dir); err == nil || !strings.Contains(err.Error(), "belongs to w1") {
		t.Fatalf("opening under another name got %v", err)
	}
	c.bucket = &flakyBucket{Store: bucket.NewMemory(time.Now)}
	if err := <-c.start("w1", model.Writer).ended; err == nil || !strings.Contains(err.Error(), "holds no cluster") {
		t.Fatalf("running against an empty bucket got %v", err)
	}
	c.stop("w1")
	c.start("other", model.Writer)
	c.awaitReady()
	if err := <-c.start("w1", model.Writer).ended; err == nil || !strings.Contains(err.Error(), "the bucket belongs to cluster") {
		t.Fatalf("running against another cluster's bucket got %v", err)
	}
}

func TestAReaderRestartsWithNoBucketAndNoMajority(t *testing.T) {
	need.Long(t)
	c := newCluster(t, 3)
	c.start("r1", model.Reader)
	c.save("r1")
	c.checkSaved()
	c.await("the reader has recorded the writers", func() bool {
		data, _ := os.ReadFile(filepath.Join(c.dir, "r1", "identity.json"))
		return bytes.Contains(data, []byte(`"w1"`))
	})
	for _, name := range []string{"r1", "w2", "w3"} {
		c.stop(name)
	}
	c.bucket.down.Store(true)
	reader := c.start("r1", model.Reader)
	c.await("the reader serves", func() bool { return reader.Status().Waiting == "" })
	if files := reader.replica.View().Catalog().Len(); files != 1 {
		t.Fatalf("the reader lists %d files, want 1", files)
	}
	_, command := c.newChange()
	if _, err := reader.Propose(t.Context(), command); !refusedFor(err, model.NoMajority) {
		t.Fatalf("got %v, want a refusal for no majority", err)
	}
}

func TestAReaderCannotProposeALeadersCommand(t *testing.T) {
	c := newCluster(t, 1)
	reader := c.start("r1", model.Reader)
	c.awaitReady()
	tick := statetest.Tick(level.Newest, time.Now().Add(time.Hour), time.Hour)
	c.await("it is denied", func() bool { // After a link has timed out, the denial of a second attempt is an unknown outcome.
		_, err := reader.Propose(t.Context(), tick)
		denied := refusedFor(err, model.Denied)
		if !denied && (err == nil || !strings.HasPrefix(err.Error(), "the outcome is unknown")) {
			t.Fatalf("got %v, want it denied", err)
		}
		return denied
	})
}

func TestASilentRouteIsClosedByItsReceiver(t *testing.T) {
	need.Long(t)
	c := newCluster(t, 1)
	stranger := peer.Identity{
		Member: roster.Member{ID: 7, Name: "w7", Role: model.Writer, Address: "127.0.0.1:1"},
		Bucket: strconv.QuoteToASCII(c.place.Location.String()),
		Boot:   7, Cluster: c.nodes["w1"].replica.Roster().Cluster + "/1", Level: level.Newest,
	}
	conn, err := peer.TCP{}.Dial(t.Context(), stranger, c.nodes["w1"].Status().Self, peer.Purpose{Kind: peer.Control})
	c.must(err)
	defer conn.Close()
	c.await("the keepalives end", func() bool { _, err := conn.Receive(); return err != nil })
}
