package discovery_test

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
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

// eachFlip calls check with each bit of the only object in the store flipped in turn.
func eachFlip(t *testing.T, store bucket.Store, check func(body []byte)) {
	objects, _, _ := store.List(t.Context(), "", "")
	key := objects[0].Key
	sound, etag, err := store.Get(t.Context(), key)
	for bit := 0; bit < 8*len(sound) && err == nil; bit++ {
		body := slices.Clone(sound)
		body[bit/8] ^= 1 << (bit % 8)
		etag, err = store.Swap(t.Context(), key, body, etag)
		check(body)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestNoFlippedBitMakesARecordSayAnotherThing(t *testing.T) {
	ctx, cluster, at := t.Context(), discovery.Cluster{ID: "c", Epoch: 1}, model.Position{Term: 2, Index: 468}
	for name, c := range map[string]struct {
		write func(bucket.Store) error
		// read returns nil for a record that counts as lost.
		read func(bucket.Store) any
	}{
		"claim": {
			func(s bucket.Store) error { return discovery.Replace(ctx, s, discovery.Claim{Cluster: cluster}, "") },
			func(s bucket.Store) any {
				if claim, err := discovery.ReadClaim(ctx, s); !errors.Is(err, bucket.ErrNotFound) {
					return claim
				}
				return nil
			},
		},
		"witness": {
			func(s bucket.Store) error {
				return discovery.NewKeeper(s, discovery.Witness{Cluster: cluster, Writer: 1}).Raise(ctx, discovery.Progress{Term: 2, Commit: at})
			},
			func(s bucket.Store) any {
				if witness, err := discovery.ReadWitness(ctx, s, 1); err != nil || witness != (discovery.Witness{}) {
					return witness
				}
				return nil
			},
		},
		"ledger": {
			func(s bucket.Store) error {
				_, err := discovery.WriteLedger(ctx, machine.System(), s, cluster, trust.Stored{Ledger: trust.Ledger{Term: 2, Saved: at}})
				return err
			},
			func(s bucket.Store) any {
				if stored, err := discovery.ReadLedger(ctx, s, cluster); err != nil || !reflect.DeepEqual(stored.Ledger, trust.Ledger{}) {
					return stored.Ledger
				}
				return nil
			},
		},
		"head": {
			func(s bucket.Store) error {
				_, err := layout.WriteHead(ctx, s, layout.Head{Cluster: "c", Epoch: 1, Term: 2}, "")
				return err
			},
			func(s bucket.Store) any {
				if head, _, err := layout.ReadHead(ctx, s); !errors.Is(err, layout.ErrHeadDamaged) {
					return head
				}
				return nil
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := bucket.NewMemory(time.Now)
			if err := c.write(store); err != nil {
				t.Fatal(err)
			}
			sound := c.read(store)
			eachFlip(t, store, func(body []byte) {
				if got := c.read(store); sound == nil || got != nil && !reflect.DeepEqual(got, sound) {
					t.Fatalf("%s reads as %+v", body, got)
				}
			})
		})
	}
}
