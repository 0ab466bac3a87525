package discovery_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

func TestOnlyItsOwnClusterRaisesAClaimAndNoneLowersIt(t *testing.T) {
	store, own := bucket.NewMemory(time.Now), discovery.Cluster{ID: "test", Epoch: 2}
	if _, err := discovery.Stake(t.Context(), store, discovery.Claim{Cluster: own, Founder: 1, Level: level.One}); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		by       discovery.Cluster
		to, want level.Level
	}{
		{discovery.Cluster{ID: "test", Epoch: 1}, level.Two, level.One},
		{discovery.Cluster{ID: "other", Epoch: 2}, level.Two, level.One},
		{own, level.Two, level.Two},
		{own, level.One, level.Two},
	} {
		raising := discovery.RaiseClaim(t.Context(), store, step.by, step.to)
		claim, err := discovery.ReadClaim(t.Context(), store)
		if err = errors.Join(raising, err); err != nil || claim != (discovery.Claim{Cluster: own, Founder: 1, Level: step.want}) {
			t.Fatalf("after %v asked for level %d: %+v, %v", step.by, step.to, claim, err)
		}
	}
}
