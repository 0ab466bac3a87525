package node_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/identity"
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

func TestARevocationAtOneWriterReachesEveryNode(t *testing.T) {
	t.Parallel()
	c, first := newSite(t, bucket.NewMemory(time.Now), 3), new(revokingAlice)
	c.revocations = map[string]node.Revocations{"w1": first}
	c.start("w1", model.Writer)
	for name, role := range map[string]model.Role{"w2": model.Writer, "w3": model.Writer, "r1": model.Reader, "c1": model.Compactor} {
		c.revocations[name] = new(identity.Revocations)
		c.start(name, role)
	}
	for name, known := range c.revocations {
		c.await(name+" has heard", func() bool { return slices.Contains(known.All(), "alice") })
	}
	first.pardoned.Store(true)
	for name, known := range c.revocations {
		c.await(name+" has forgotten", func() bool { return len(known.All()) == 0 })
	}
}
