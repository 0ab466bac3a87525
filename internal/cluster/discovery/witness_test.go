package discovery_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

func TestADiskBehindItsWitnessPassesNeitherCheck(t *testing.T) {
	const witnessed = 10
	for writes, want := range map[uint64]error{witnessed - 1: discovery.ErrBehind, witnessed: nil} {
		store, own := bucket.NewMemory(time.Now), discovery.Witness{Writer: 1, Boot: 1}
		if err := discovery.NewKeeper(store, own).Raise(t.Context(), discovery.Progress{Writes: witnessed}); err != nil {
			t.Fatal(err)
		}

		own.Boot, own.Writes = 2, writes
		if _, err := discovery.Testify(t.Context(), store, own); !errors.Is(err, want) {
			t.Errorf("Testify with %d writes: got %v, want %v", writes, err, want)
		}
		// What the new process has written since it started does not make up for what was lost.
		if err := discovery.NewKeeper(store, own).Raise(t.Context(), discovery.Progress{Writes: 2 * witnessed}); !errors.Is(err, want) {
			t.Errorf("Raise with %d writes: got %v, want %v", writes, err, want)
		}
	}
}
