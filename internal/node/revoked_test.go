package node_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/node"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// revokingAlice is a writer whose file lists her, until she is pardoned.
type revokingAlice struct {
	identity.Revocations
	pardoned atomic.Bool
}

func (r *revokingAlice) Own() []string {
	if r.pardoned.Load() {
		return nil
	}
	return []string{"alice"}
}

func (r *revokingAlice) All() []string { return slices.Concat(r.Own(), r.Revocations.All()) }

// newClusterRevokingAlice returns once every node has heard the name, which only the file of w1 lists.
func newClusterRevokingAlice(t *testing.T) (*cluster, *revokingAlice) {
	t.Parallel()
	c, first := newSite(t, bucket.NewMemory(time.Now), 3), new(revokingAlice)
	c.revocations = map[string]node.Revocations{"w1": first}
	c.start("w1", model.Writer)
	for name, role := range map[string]model.Role{"w2": model.Writer, "w3": model.Writer, "r1": model.Reader, "c1": model.Compactor} {
		c.revocations[name] = new(identity.Revocations)
		c.start(name, role)
	}
	c.awaitReady()
	for name, told := range c.revocations {
		c.await(name+" has heard", func() bool { return slices.Contains(told.All(), "alice") })
	}
	return c, first
}

func (c *cluster) awaitNobodyRevoked() {
	c.Helper()
	for name := range c.nodes {
		c.await(name+" has forgotten", func() bool { return len(c.revocations[name].All()) == 0 })
	}
}

func TestARevocationAtOneWriterReachesEveryNode(t *testing.T) {
	c, first := newClusterRevokingAlice(t)
	first.pardoned.Store(true)
	c.awaitNobodyRevoked()
}

func TestAWritersRevocationsCountUntilItIsRemoved(t *testing.T) {
	need.Long(t)
	c, _ := newClusterRevokingAlice(t)
	c.revocations["w4"] = new(identity.Revocations)
	c.start("w4", model.Writer)
	c.awaitReady()
	c.stop("w1")
	time.Sleep(2 * time.Second)
	if !slices.Contains(c.revocations["w2"].All(), "alice") {
		t.Fatal("w2 has forgotten the names of a writer that is only down")
	}
	c.await("w1 is removed", func() bool {
		_, _ = c.nodes["w2"].Remove(t.Context(), "w1") // The roster shows the outcome.
		_, member := c.nodes["w2"].replica.Roster().Named("w1")
		return !member
	})
	c.awaitNobodyRevoked()
}

func TestARevocationOutlastsARestartWhileItsWriterIsDown(t *testing.T) {
	need.Long(t)
	c, _ := newClusterRevokingAlice(t)
	c.await("all writers vote", func() bool { return len(c.nodes["w2"].replica.Roster().Voters().New) == 3 })
	c.save("w2")
	c.stop("w1")
	c.stop("w2")
	c.revocations["w2"] = new(identity.Revocations)
	c.start("w2", model.Writer)
	c.save("w2")
	time.Sleep(2 * time.Second)
	if !slices.Contains(c.revocations["w2"].All(), "alice") {
		t.Error("w2 takes the name again, though it has reached w3")
	}
}

func TestANodeThatRestartsAloneKnowsTheRevokedNamesAtOnce(t *testing.T) {
	c, first := newClusterRevokingAlice(t)
	for name := range c.revocations {
		c.stop(name)
	}
	for name, role := range map[string]model.Role{"w2": model.Writer, "r1": model.Reader, "c1": model.Compactor} {
		c.revocations[name] = new(identity.Revocations)
		c.start(name, role)
		if !slices.Contains(c.revocations[name].All(), "alice") {
			t.Errorf("%s takes the name again", name)
		}
	}
	first.pardoned.Store(true)
	c.start("w1", model.Writer)
	c.start("w3", model.Writer)
	c.awaitNobodyRevoked()
}

// newClusterWhoseSecondWriterMissedAlice returns with w1 and w2 stopped.
func newClusterWhoseSecondWriterMissedAlice(t *testing.T) (*cluster, *revokingAlice) {
	c, first := newClusterRevokingAlice(t)
	c.await("all writers vote", func() bool { return len(c.nodes["w2"].replica.Roster().Voters().New) == 3 })
	first.pardoned.Store(true)
	c.awaitNobodyRevoked()
	c.stop("w2")
	first.pardoned.Store(false)
	c.await("w3 has heard", func() bool { return slices.Contains(c.revocations["w3"].All(), "alice") })
	c.await("r1 has heard", func() bool { return slices.Contains(c.revocations["r1"].All(), "alice") })
	c.stop("w1")
	return c, first
}

func TestAWriterThatNeverHeardARevocationLearnsItFromAnother(t *testing.T) {
	c, first := newClusterWhoseSecondWriterMissedAlice(t)
	c.revocations["w2"] = new(identity.Revocations)
	c.start("w2", model.Writer)
	c.await("w2 has heard", func() bool { return slices.Contains(c.revocations["w2"].All(), "alice") })
	first.pardoned.Store(true)
	c.start("w1", model.Writer)
	c.awaitNobodyRevoked()
}

func TestANameThatWasTakenBackDoesNotReturnWithAWriterThatWasDown(t *testing.T) {
	c, first := newClusterRevokingAlice(t)
	c.await("all writers vote", func() bool { return len(c.nodes["w3"].replica.Roster().Voters().New) == 3 })
	c.stop("w3")
	first.pardoned.Store(true)
	c.awaitNobodyRevoked()
	c.stop("w1")
	c.stop("w2")
	for _, name := range []string{"w3", "w2"} {
		c.revocations[name] = new(identity.Revocations)
		c.start(name, model.Writer)
	}
	c.awaitNobodyRevoked()
}

// A writer that starts again with what it had in memory is like one that was paused.
func TestAWriterThatHeardAnOlderListTakesNoNameAway(t *testing.T) {
	need.Long(t)
	c, _ := newClusterWhoseSecondWriterMissedAlice(t)
	c.stop("w3")
	c.start("w2", model.Writer)
	time.Sleep(3 * time.Second)
	if !slices.Contains(c.revocations["r1"].All(), "alice") {
		t.Error("r1 takes the name again")
	}
	c.start("w3", model.Writer)
	c.await("w2 has heard", func() bool { return slices.Contains(c.revocations["w2"].All(), "alice") })
}

func TestAWritersListCountsThoughItsClockWasOnceFast(t *testing.T) {
	c, first := newClusterRevokingAlice(t)
	fast := time.Now().AddDate(1, 0, 0).UnixNano()
	for _, name := range []string{"w2", "r1"} {
		c.revocations[name].Hear("w1", c.nodes["w1"].Status().Self.ID, fast, []string{"alice"})
	}
	first.pardoned.Store(true)
	c.awaitNobodyRevoked()
}

func (c *cluster) awaitRecorded(names ...string) {
	c.Helper()
	c.await("the bucket has the revoked names", func() bool {
		record, _, err := discovery.ReadRevoked(c.Context(), c.bucket)
		return err == nil && slices.Equal(record.Names(), names)
	})
}

func TestANewReaderLearnsTheRevokedNamesFromTheBucket(t *testing.T) {
	c, _ := newClusterRevokingAlice(t)
	c.awaitRecorded("alice")
	c.stopAll()
	c.bucket.down.Store(true)
	told := new(identity.Revocations)
	c.revocations["r2"] = told
	if c.start("r2", model.Reader); !told.InDoubt() {
		t.Error("it takes tokens, though it has reached neither the bucket nor a writer")
	}
	c.bucket.down.Store(false)
	c.await("it knows the names", func() bool { return !told.InDoubt() })
	if !slices.Contains(told.All(), "alice") {
		t.Error("it takes the name")
	}
}

func TestARevocationOutlivesARestoreUntilAFileTakesItBack(t *testing.T) {
	need.Long(t)
	c, _ := newClusterRevokingAlice(t)
	c.save("w1")
	c.awaitRecorded("alice")
	c.stopAll()
	c.restore(nil, 1)
	file := new(revokingAlice)
	file.pardoned.Store(true)
	c.writers, c.revocations["w9"] = 1, file
	c.start("w9", model.Writer)
	c.awaitReady()
	awaitRecord := func(what string, holds func(discovery.Revoked) bool) {
		c.await(what, func() bool {
			record, _, _ := discovery.ReadRevoked(t.Context(), c.bucket)
			return holds(record)
		})
	}
	awaitRecord("the new epoch has the name", func(r discovery.Revoked) bool { return slices.Contains(r.Inherited, "alice") })
	if !slices.Contains(file.All(), "alice") {
		t.Fatal("the new writer takes the name")
	}
	file.pardoned.Store(false)
	awaitRecord("the file has the name", func(r discovery.Revoked) bool { return len(r.Inherited) == 0 })
	file.pardoned.Store(true)
	c.awaitNobodyRevoked()
}
