package bucket_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

func TestAWriteToMemoryDoesNotLandOnceItsContextHasEnded(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	store := bucket.NewMemory(func() time.Time { cancel(); return time.Now() }) // in the middle of the write
	if _, err := store.Create(ctx, "late", nil); !errors.Is(err, context.Canceled) {
		t.Errorf("the write got %v", err)
	}
	if _, _, err := store.Get(t.Context(), "late"); !errors.Is(err, bucket.ErrNotFound) {
		t.Errorf("reading it got %v", err)
	}
}
