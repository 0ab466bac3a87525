package discovery_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

var ours = discovery.Cluster{ID: "ours", Epoch: 1}

func expectSaved(t *testing.T, store bucket.Store, want model.Position) {
	t.Helper()
	if records, err := discovery.ReadRecords(t.Context(), machine.System(), store, ours); err != nil || records.Saved() != want {
		t.Fatalf("the bucket names %v, with error %v; want %v", records.Saved(), err, want)
	}
}

func raise(t *testing.T, store bucket.Store, w discovery.Witness, to model.Position) {
	t.Helper()
	if err := discovery.NewKeeper(store, w).Raise(t.Context(), discovery.Progress{Commit: to}); err != nil {
		t.Fatal(err)
	}
}

func TestAnOldDiskDoesNotLowerItsWitness(t *testing.T) {
	store, reached := bucket.NewMemory(time.Now), model.Position{Index: 10, Term: 2}
	raise(t, store, discovery.Witness{Cluster: ours, Writer: 1, Boot: 1}, reached)
	raise(t, store, discovery.Witness{Cluster: ours, Writer: 1, Boot: 2}, model.Position{Index: 5, Term: 2})
	raise(t, store, discovery.Witness{Cluster: discovery.Cluster{ID: "ours"}, Writer: 2}, model.Position{Index: 99, Term: 9})
	expectSaved(t, store, reached)
}

func TestObjectsThatKeelsonDidNotWriteBreakNothing(t *testing.T) {
	store, reached := bucket.NewMemory(time.Now), model.Position{Index: 10, Term: 2}
	for _, key := range []string{"writers/", "writers/.DS_Store", "writers/0000000000000001", "writers/0000000000000002", "ledger/ours/1"} {
		if _, err := store.Create(t.Context(), "_keelson/"+key, []byte("not ours")); err != nil {
			t.Fatal(err)
		}
	}
	expectSaved(t, store, model.Position{})
	raise(t, store, discovery.Witness{Cluster: ours, Writer: 1}, reached)
	expectSaved(t, store, reached)
}

func TestOfTwoWritesOfTheLedgerOneWinsAndTheOtherLearnsOfIt(t *testing.T) {
	store := bucket.NewMemory(time.Now)
	for _, owner := range []uint64{1, 2} {
		stands, err := discovery.WriteLedger(t.Context(), machine.System(), store, ours, trust.Stored{Ledger: trust.Ledger{Term: 3, Owner: owner}})
		if err != nil || stands.Owner != 1 || stands.ETag == "" {
			t.Fatalf("process %d is told %+v, %v", owner, stands, err)
		}
	}
}

// throttling refuses reads while that is set, and so many writes.
type throttling struct {
	bucket.Store
	reads  bool
	writes int
}

func (s *throttling) Get(ctx context.Context, key string) ([]byte, string, error) {
	if s.reads {
		return nil, "", bucket.ErrThrottled
	}
	return s.Store.Get(ctx, key)
}

func (s *throttling) Swap(ctx context.Context, key string, body []byte, etag string) (string, error) {
	if s.writes--; s.writes >= 0 {
		return "", bucket.ErrThrottled
	}
	return s.Store.Swap(ctx, key, body, etag)
}

func TestAThrottledRaiseIsRetriedWithoutARead(t *testing.T) {
	store := &throttling{Store: bucket.NewMemory(time.Now)}
	keeper := discovery.NewKeeper(store, discovery.Witness{Writer: 1})
	first := keeper.Raise(t.Context(), discovery.Progress{})
	store.reads, store.writes = true, 1
	second, third := keeper.Raise(t.Context(), discovery.Progress{}), keeper.Raise(t.Context(), discovery.Progress{})
	if first != nil || !errors.Is(second, bucket.ErrThrottled) || third != nil {
		t.Fatalf("got %v, %v and %v; want only the second to fail", first, second, third)
	}
}
