package discovery_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

func vacant() error { return nil }

func TestOnlyItsOwnClusterRaisesAClaimAndNoneLowersIt(t *testing.T) {
	store, own := bucket.NewMemory(time.Now), discovery.Cluster{ID: "test", Epoch: 2}
	if _, err := discovery.Stake(t.Context(), store, discovery.Claim{Cluster: own, Founder: 1, Level: level.One}, func(discovery.Claim) error { return nil }); err != nil {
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
		_, raising := discovery.KeepClaim(t.Context(), store, discovery.Claim{Cluster: step.by, Level: step.to}, vacant)
		claim, err := discovery.ReadClaim(t.Context(), store)
		if err = errors.Join(raising, err); err != nil || claim != (discovery.Claim{Cluster: own, Founder: 1, Level: step.want}) {
			t.Fatalf("after %v asked for level %d: %+v, %v", step.by, step.to, claim, err)
		}
	}
}

func TestAClaimThatIsPutBackMakesNobodyAFounder(t *testing.T) {
	errTraces := errors.New("traces")
	occupied := func() error { return errTraces }
	for _, body := range []string{"", "notes", "[]", "{}", `{"version":1}`, `{"version":1,"value":7}`} {
		store, own := bucket.NewMemory(time.Now), discovery.Claim{Cluster: ours, Level: level.Two}
		if _, err := store.Create(t.Context(), layout.ClaimKey, []byte(body)); err != nil {
			t.Fatal(err)
		}
		joiner := discovery.Claim{Cluster: discovery.Cluster{ID: "second", Epoch: 1}, Founder: 7}
		if _, err := discovery.Stake(t.Context(), store, joiner, func(discovery.Claim) error { return occupied() }); !errors.Is(err, errTraces) {
			t.Errorf("over %q a joiner got %v", body, err)
		}
		if _, err := discovery.KeepClaim(t.Context(), store, own, occupied); !errors.Is(err, errTraces) {
			t.Errorf("over %q a writer with no right to the bucket got %v", body, err)
		}
		_, keeping := discovery.KeepClaim(t.Context(), store, own, vacant)
		claim, err := discovery.Stake(t.Context(), store, joiner, func(discovery.Claim) error { return occupied() })
		if err = errors.Join(keeping, err); err != nil || claim.Cluster != ours || claim.Level != level.Two || claim.Founder == joiner.Founder {
			t.Errorf("over %q the claim is now %+v, %v", body, claim, err)
		}
	}
}
