package restore_test

import (
	"context"
	"testing"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

type beforeTheClaim struct {
	bucket.Store
	do func()
}

func (b beforeTheClaim) Swap(ctx context.Context, key string, body []byte, etag string) (string, error) {
	if key == layout.ClaimKey {
		b.do()
	}
	return b.Store.Swap(ctx, key, body, etag)
}

func TestARestoreThatBeganDuringAnotherLeavesItsClusterAlone(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	var second *restore.Restore
	store := beforeTheClaim{r.store, func() { second = must(r.plan(t, toTheEnd)) }}
	first := must(restore.Plan(t.Context(), on(store), toTheEnd))
	check(t, first.Apply(t.Context(), restore.Options{}))
	expectRefusal(t, second.Apply(t.Context(), restore.Options{}), "another restore")
	head, _, err := layout.ReadHead(t.Context(), r.store)
	if err != nil || head.Nonce != first.Nonce {
		t.Errorf("the head is %+v, %v", head, err)
	}
}

func TestARestoreThatIsRunAgainKeepsTheNumberOfWriters(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	for _, options := range []restore.Options{{ExpectWriters: 3}, {}} {
		check(t, must(r.plan(t, toTheEnd)).Apply(t.Context(), options))
	}
	claim := must(discovery.ReadClaim(t.Context(), r.store))
	if claim.ExpectWriters != 3 {
		t.Errorf("it expects %d writers", claim.ExpectWriters)
	}
}
