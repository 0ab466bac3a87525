package recovery

import (
	"cmp"
	"context"
	"errors"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// traces is what the old cluster has left in the bucket. An ETag is empty for an absent object.
type traces struct {
	claim               discovery.Claim
	head                layout.Head
	claimETag, headETag string
	witnesses           []discovery.Witness
	ledgers             []discovery.Cluster
	// cluster is the id of whoever has left them.
	cluster string
	// epoch is the highest anywhere.
	epoch uint64
	// reached holds the highest index and the highest term anywhere.
	reached model.Position
}

func readTraces(ctx context.Context, store bucket.Store) (t traces, err error) {
	if t.claim, t.claimETag, err = discovery.ReadClaimToReplace(ctx, store); err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return t, err
	}
	t.head, t.headETag, err = layout.ReadHead(ctx, store)
	if err != nil && !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, layout.ErrHeadDamaged) {
		return t, err
	}
	t.cluster = cmp.Or(t.claim.ID, t.head.Cluster)
	t.note(max(t.claim.Epoch, t.head.Epoch), t.head.Term, t.head.Index)
	// With the claim lost, any writer may be the old cluster's.
	old := func(c discovery.Cluster) bool { return t.claim.ID == "" || c.ID == t.claim.ID }
	witnesses, err := discovery.AllWitnesses(ctx, machine.System(), store)
	if err != nil {
		return t, err
	}
	for _, w := range witnesses {
		if old(w.Cluster) {
			t.witnesses, t.cluster = append(t.witnesses, w), cmp.Or(t.cluster, w.ID)
			t.note(w.Epoch, w.Term, w.Commit.Index)
		}
	}
	ledgers, err := discovery.AllLedgers(ctx, store)
	for _, l := range ledgers {
		if old(l.Cluster) {
			t.ledgers = append(t.ledgers, l.Cluster)
			t.note(l.Epoch, l.Term, l.Saved.Index)
		}
	}
	return t, err
}

func (t *traces) note(epoch, term, index uint64) {
	t.epoch, t.reached = max(t.epoch, epoch), model.Position{Index: max(t.reached.Index, index), Term: max(t.reached.Term, term)}
}
