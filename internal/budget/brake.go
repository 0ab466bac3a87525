package budget

import (
	"runtime"
	"runtime/metrics"
	"sync"
)

// The brake looks at the heap whenever work has taken this fraction of the limit.
const brakeFraction = 128

// brake holds work back while a collection is late. Memory that work gives back is free only once it is collected, and
// Go's limit is soft: on a crowded machine, writes that were each refused halfway left 100 MiB during one collection.
type brake struct {
	// heap returns the runtime's limit, what the last collection found alive, and what the heap holds with its garbage.
	heap func() (limit, live, objects int64)
	// collect returns once the garbage is gone.
	collect func()

	mu sync.Mutex
	// untilLook is how much more work may take before the next look.
	untilLook int64
}

func newBrake() *brake { return &brake{heap: runtimeHeap, collect: runtime.GC} }

// pass is called before work uses more memory. A collection needs no lock of the caller's, so it may hold any.
func (b *brake) pass(bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.untilLook -= bytes; b.untilLook > 0 {
		return
	}
	limit, live, objects := b.heap()
	b.untilLook = limit / brakeFraction
	// That is half as much again as collectorPercent ever allows.
	if objects-live > max((limit-live)/2, live/100*garbagePercent)/2*3 {
		b.collect()
	}
}

func runtimeHeap() (limit, live, objects int64) {
	samples := []metrics.Sample{{Name: "/gc/gomemlimit:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	live, _ = liveHeap()
	return int64(samples[0].Value.Uint64()), live, int64(samples[1].Value.Uint64())
}
