package node

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
)

// Writers that all start on one copy of the bucket see each other at work there, however old it is. So each
// directory remembers how far its witness had come. A witness never falls, and is written every second.

// recordInterval bounds how much older than a crash a copy can be, and still pass. A stop records at once.
const recordInterval = 10 * time.Second

// recordWitnessed keeps the identity's Witnessed up with the witness.
func (w *writer) recordWitnessed(ctx context.Context) error {
	var recorded uint64
	for ctx.Err() == nil {
		_ = w.cfg.Runtime.Sleep(ctx, recordInterval) // The last record follows the end of ctx.
		index := w.witnessed.Load()
		if index > recorded && w.node.amendIdentity(func(id *identity) { id.Witnessed = index }) == nil {
			recorded = index
		}
	}
	return nil
}

// checkNotBehind refuses a new place that lacks what this directory has written to its bucket. It would lack
// saved files too, and new ones would be split between the two. A store that does not answer proves nothing.
func (n *Node) checkNotBehind(ctx context.Context, id identity) error {
	if id.Witnessed == 0 || id.Bucket == "" {
		return nil
	}
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, tracesTimeout)
	defer cancel()
	if witness, err := discovery.ReadWitness(ctx, n.records, id.ID); err == nil && witness.Commit.Index < id.Witnessed {
		return fmt.Errorf("%v is an older copy of %s: it knows this writer up to index %d, and not %d. "+
			"Correct the bucket, or copy it again with every node stopped", n.cfg.Place, id.Bucket, witness.Commit.Index, id.Witnessed)
	}
	return nil
}
