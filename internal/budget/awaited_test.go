package budget

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

func TestAWaitingCheckHoldsUpNoSmallRollup(t *testing.T) {
	for _, waits := range []model.Part{model.CheckMemory, model.RewriteMemory} {
		synctest.Test(t, func(t *testing.T) {
			b := New(Config{Heap: testHeap})
			rollups := b.Part(model.RollupMemory)
			if _, err := rollups.Reserve(t.Context(), "wide", rollups.Size()); err != nil {
				t.Fatal(err)
			}
			go func() { _, _ = b.Part(waits).Reserve(t.Context(), "wide", b.Part(waits).Limit()) }()
			synctest.Wait()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := rollups.Reserve(ctx, "tiny", 1000); err != nil || !b.awaited {
				t.Errorf("behind %s, which waits: %t, it ended with %v", waits, b.awaited, err)
			}
		})
	}
}

func TestARollupThatWaitsForACheckHoldsUpNoSmallOneAndIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(Config{Heap: testHeap})
		rollups, checks := b.Part(model.RollupMemory), b.Part(model.CheckMemory)
		if _, err := checks.Reserve(t.Context(), "wide", checks.Size()); err != nil {
			t.Fatal(err)
		}
		go func() { _, _ = rollups.Reserve(t.Context(), "wide", rollups.Size()) }()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := rollups.Reserve(ctx, "tiny", 1000); err != nil {
			t.Error(err)
		}
		for range 15 {
			b.noteShortages(time.Now())
			time.Sleep(time.Second)
		}
		if short := b.Shortages(); !slices.Equal(short, []string{"memory for rollups"}) {
			t.Errorf("the node is short of %q", short)
		}
	})
}
