package budget

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/model"
)

func TestAWaitingCheckHoldsUpNoSmallRollup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(Config{Heap: testHeap})
		rollups, checks := b.Part(model.RollupMemory), b.Part(model.CheckMemory)
		if _, err := rollups.Reserve(t.Context(), "wide", rollups.Size()); err != nil {
			t.Fatal(err)
		}
		go func() { _, _ = checks.Reserve(t.Context(), "wide", checks.Limit()) }()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := rollups.Reserve(ctx, "tiny", 1000)
		known.Bug(t, err)
	})
}
