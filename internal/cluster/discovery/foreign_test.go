package discovery_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
)

// gateway answers every Get with a page that has an ETag.
type gateway struct{ bucket.Store }

func (gateway) Get(context.Context, string) ([]byte, string, error) {
	return []byte("<html>Down for maintenance</html>"), `"page"`, nil
}

func TestAGatewaysPageIsNeitherAbsenceNorDamage(t *testing.T) {
	store := gateway{bucket.NewMemory(time.Now)}
	_, claimErr := discovery.ReadClaim(t.Context(), store)
	_, ledgerErr := discovery.ReadLedger(t.Context(), store, discovery.Cluster{ID: "c", Epoch: 1})
	_, witnessErr := discovery.ReadWitness(t.Context(), store, 1)
	_, manifestErr := checkpoint.ReadManifest(t.Context(), store, "manifest")
	for i, err := range []error{claimErr, ledgerErr, witnessErr, manifestErr} {
		if err == nil || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, snapshot.ErrDamaged) {
			t.Errorf("read %d got %v", i, err)
		}
	}
}
