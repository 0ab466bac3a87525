package inventory_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/inventory"
	"github.com/tidewell-grid/keelson/model"
)

// failing answers the reads of some keys with an error.
type failing struct {
	bucket.Store
	answers map[string]error
}

func (s failing) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if err := s.answers[key]; err != nil {
		return nil, err
	}
	return s.Store.GetRange(ctx, key, offset, length)
}

func TestAskTellsAColdOrChangedObjectFromAnAbsentOne(t *testing.T) {
	store := failing{bucket.NewMemory(time.Now), map[string]error{"cold": bucket.ErrDenied, "throttled": bucket.ErrThrottled}}
	for key, body := range map[string]string{"whole": "rows", "sealed": "", "empty": "", "old/f": "other rows"} {
		if _, err := store.Create(t.Context(), key, []byte(body)); err != nil {
			t.Fatal(err)
		}
	}
	adopted := model.Alias{Object: "old/f", ID: model.NewID(), ETag: "e"}.Key()
	files := []model.File{{Key: "empty"}}
	for _, key := range []string{"whole", "lost", "sealed", "cold", adopted} {
		files = append(files, model.File{Key: key, Bytes: 4})
	}
	found, err := inventory.Ask(t.Context(), machine.System(), store, files)
	has := func(files []model.File, keys ...string) bool {
		return slices.EqualFunc(files, keys, func(file model.File, key string) bool { return file.Key == key })
	}
	if err != nil || !has(found.Present, "empty", "whole") || !has(found.Absent, "lost", "sealed") || !has(found.Locked, "cold") || !has(found.Changed, adopted) {
		t.Errorf("it finds %+v, %v", found, err)
	}
	if _, err := inventory.Ask(t.Context(), machine.System(), store, []model.File{{Key: "throttled"}}); !errors.Is(err, bucket.ErrThrottled) {
		t.Errorf("a store that has not answered gives %v", err)
	}
}
