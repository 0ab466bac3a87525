package budget

import (
	"runtime"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

func TestANodeIsTightBeforeItIsCramped(t *testing.T) {
	for heap, spare := range map[int64]int64{160 << 20: 20 << 20, 2400 << 20: 300 << 20, 64 << 30: spareBytes} {
		b, most := New(Config{Heap: heap}), heap-heap/leastRoomFraction
		if b.SetResident(most - spare); b.Tight() {
			t.Errorf("a heap of %d is tight with %d to spare", heap, spare)
		}
		if b.SetResident(most - spare + 1); !b.Tight() || b.Cramped() {
			t.Errorf("with less to spare, a heap of %d is tight: %v, and cramped: %v", heap, b.Tight(), b.Cramped())
		}
	}
}

func TestAnIdleNodeNoticesThatItsMemoryHasBeenFreed(t *testing.T) {
	need.Long(t)
	runtime.GC()
	others, _ := liveHeap()
	heap := 2*others + 128<<20
	b, held := New(Config{Heap: heap}), make([]byte, heap)
	await := func(cramped bool) {
		for began := time.Now(); b.Cramped() != cramped; time.Sleep(lookEvery) {
			if time.Since(began) > 30*time.Second { // Go itself collects every two minutes.
				t.Fatalf("cramped is still %v", !cramped)
			}
		}
	}
	runtime.GC()
	go b.Follow(t.Context(), func() int { return 0 })
	await(true)
	runtime.KeepAlive(held)
	await(false)
}
