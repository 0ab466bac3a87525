package discovery_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// ledgerGuard counts the writes under the ledger's prefix, and may deny them.
type ledgerGuard struct {
	bucket.Store
	denies bool
	writes int
}

func (g *ledgerGuard) Swap(ctx context.Context, key string, body []byte, etag string) (string, error) {
	if strings.HasPrefix(key, bucket.LedgerPrefix) {
		if g.writes++; g.denies {
			return "", errors.New("AccessDenied")
		}
	}
	return g.Store.Swap(ctx, key, body, etag)
}

func TestTheLedgerIsTriedWithoutBeingWritten(t *testing.T) {
	members := roster.Roster{Cluster: "ours", Members: []roster.Member{{ID: 1, Role: model.Writer}, {ID: 2, Role: model.Writer}}}
	for denies, want := range map[bool]int{false: 3, true: 20} {
		synctest.Test(t, func(t *testing.T) {
			store := &ledgerGuard{Store: bucket.NewMemory(time.Now), denies: denies}
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second+time.Millisecond)
			defer cancel()
			discovery.KeepTryingLedger(ctx, machine.System(), store, "writer-1", func() roster.Roster { return members }, func() bool { return false })
			if objects, _, err := store.List(t.Context(), "", ""); store.writes != want || len(objects) > 0 || err != nil {
				t.Errorf("denied %v: %d trials in 10 s left %v, %v", denies, store.writes, objects, err)
			}
		})
	}
}
