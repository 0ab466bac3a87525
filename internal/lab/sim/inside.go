package sim

import (
	"context"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// Feeder returns what a running writer's feed does each time that it wakes. Any goroutine may call
// that, so a test can race with the writer's loop, which no simulated task does.
func (n *Node) Feeder() func(after model.Position) *peerpb.Entries {
	log, replica := n.writer.core.Log(), n.replica
	return func(after model.Position) *peerpb.Entries {
		batch, _ := log.Following(after, replica.Position().Index)
		return batch
	}
}

// Sheds reports whether a running writer tells its database to shed ingest.
func (n *Node) Sheds() bool { return n.writer.core.Overloaded() }

// StampError returns how far ahead of the true time a running writer would stamp a row, if it would.
func (n *Node) StampError() (_ time.Duration, known bool) {
	stamp, known := n.writer.core.Clock.Correction().Apply(n.process.Now(), n.process.Wall())
	return stamp.Sub(n.c.trueTime()), known
}

// ExceedPromises ends every check but that for panics. It is for a test of what follows a loss
// against which nothing is promised, and which would otherwise end the run.
func (s *Script) ExceedPromises() { s.unchecked = true }

// SuspectBucket tells a learner that a query's read has failed.
func (n *Node) SuspectBucket() { n.learner.core.SuspectBucket() }

// Deny has the bucket refuse the node's writes of the keys that contain one of some parts, and no others.
func (n *Node) Deny(parts ...string) { n.denied = parts }

// FailReads has the bucket throttle the node's reads of the whole objects under a prefix. An empty one ends that.
func (n *Node) FailReads(prefix string) { n.unreadable = prefix }

// LogLength returns how many applied entries a running writer holds.
func (n *Node) LogLength() uint64 {
	return n.replica.Position().Index + 1 - n.writer.core.Log().First()
}

// Forget deletes the objects under some prefixes, as a careless operator might.
func (c *Cluster) Forget(prefixes ...string) {
	for _, prefix := range prefixes {
		for o, err := range bucket.Objects(context.Background(), c.store, prefix) {
			must(o, c.store.Delete(context.Background(), []string{must(o, err).Key}))
		}
	}
}
