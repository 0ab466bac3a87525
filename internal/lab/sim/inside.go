package sim

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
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
