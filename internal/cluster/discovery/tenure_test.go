package discovery_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

func TestOnlyOneProcessOfASoleWriterHoldsItsWitness(t *testing.T) {
	for name, c := range map[string]struct {
		address string
		last    uint64
		// running is set if the first process goes on.
		running bool
		// after is how many seconds the second takes to hold the witness, or -1 if it stops.
		after int
	}{
		"a restart":                   {address: "here", last: 7},
		"a move":                      {address: "there", last: 7, after: 3},
		"an old disk":                 {address: "here", last: 6, after: 3},
		"a copy elsewhere":            {address: "there", last: 7, running: true, after: -1},
		"an old copy, at the address": {address: "here", last: 6, running: true, after: -1},
	} {
		t.Run(name, func(t *testing.T) {
			store, now := bucket.NewMemory(time.Now), time.Unix(1_800_000_000, 0)
			process := func(boot uint64, address string, last uint64) *discovery.Tenure {
				own := discovery.Witness{Cluster: discovery.Cluster{ID: "test", Epoch: 1}, Writer: 1, Boot: boot, Address: address}
				return &discovery.Tenure{Keeper: discovery.NewKeeper(store, own), Last: model.Position{Index: last, Term: 2}}
			}
			renew := func(p *discovery.Tenure) error {
				return p.Renew(t.Context(), discovery.Progress{Term: 2, Commit: p.Last}, now)
			}
			first, second, after := process(1, "here", 7), process(2, c.address, c.last), 0
			for ; after < 10; after, now = after+1, now.Add(time.Second) {
				if after == 0 || c.running {
					if err := renew(first); err != nil {
						t.Fatalf("the first ended with %v", err)
					}
				}
				if errors.Is(renew(second), discovery.ErrTwin) {
					after = -1
				}
				if after < 0 || second.Held() {
					break
				}
			}
			if after != c.after || second.Held() != (c.after >= 0) {
				t.Fatalf("after %d s the second holds the witness: %v", after, second.Held())
			}
			if stopped := errors.Is(errors.Join(renew(first), renew(first)), discovery.ErrTwin); stopped != second.Held() {
				t.Errorf("the first has stopped: %v", stopped)
			}
		})
	}
}

// soleWriter is a process at the one address, on a directory.
func soleWriter(store bucket.Store, boot uint64, directory string) *discovery.Tenure {
	own := discovery.Witness{Cluster: discovery.Cluster{ID: "test", Epoch: 1}, Writer: 1, Boot: boot, Address: "here", Directory: directory}
	return &discovery.Tenure{Keeper: discovery.NewKeeper(store, own)}
}

func TestACopyOfASoleWriterThatStartsAtItsAddressJustAfterItDoesNotTakePart(t *testing.T) {
	store, now := bucket.NewMemory(time.Now), time.Unix(1_800_000_000, 0)
	original, copied := soleWriter(store, 1, "original"), soleWriter(store, 2, "copy")
	for ended := error(nil); !errors.Is(ended, discovery.ErrTwin); now = now.Add(time.Second) {
		if err := original.Renew(t.Context(), discovery.Progress{}, now); err != nil {
			t.Fatal(err)
		}
		if ended = copied.Renew(t.Context(), discovery.Progress{}, now); copied.Held() {
			t.Fatal("both take part")
		}
	}
}
