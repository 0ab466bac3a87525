package bucket_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/bucket/buckettest"
)

func TestAnOldVersionIsFoundBehindAPageOfCurrentOnes(t *testing.T) {
	cfg := buckettest.SeaweedFS(t)
	buckettest.EnableVersions(t, cfg)
	store, keys := buckettest.Open(t, cfg), make([]string, bucket.MaxBatch+20)
	err := machine.EachAtMost(machine.System(), keys, 8, func(i int, _ string) error {
		keys[i] = fmt.Sprintf("data/%d/%04d", i/600, i)
		_, err := store.Create(t.Context(), keys[i], []byte("rows"))
		return err
	})
	if err != nil || !store.KeepsVersions() {
		t.Fatalf("it keeps versions: %t, and %v", store.KeepsVersions(), err)
	}
	oldest := func() time.Time {
		for after := ""; ; {
			at, next, err := store.OldestDeletion(t.Context(), "data/", after)
			if err != nil {
				t.Fatal(err)
			}
			if after = next; next == "" || !at.IsZero() {
				return at
			}
		}
	}
	if at := oldest(); !at.IsZero() {
		t.Errorf("before any deletion it finds %v", at)
	}
	time.Sleep(2 * time.Second) // The store's times have whole seconds.
	deleted := time.Now().Add(-time.Second)
	if err := store.Delete(t.Context(), keys[len(keys)-1:]); err != nil {
		t.Fatal(err)
	}
	if at := oldest(); at.Before(deleted) {
		t.Errorf("it finds %v for a deletion after %v", at, deleted)
	}
}

func TestAnObjectFromBeforeVersioningIsFoundBeneathItsMarker(t *testing.T) {
	cfg := buckettest.SeaweedFS(t)
	store := buckettest.Open(t, cfg)
	if _, err := store.Create(t.Context(), "old/day.parquet", []byte("rows")); err != nil {
		t.Fatal(err)
	}
	buckettest.EnableVersions(t, cfg)
	if err := store.Delete(t.Context(), []string{"old/day.parquet"}); err != nil {
		t.Fatal(err)
	}
	if at, _, err := store.OldestDeletion(t.Context(), "old/day.parquet", ""); at.IsZero() || err != nil {
		t.Errorf("it finds %v, and %v", at, err)
	}
}
