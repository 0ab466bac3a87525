package budget

import (
	"math"
	"runtime"
	"runtime/metrics"
	"sync"
)

// The brake looks at the heap whenever work has taken this fraction of the limit, or mostBetweenLooks.
const brakeFraction, mostBetweenLooks = 128, 8 << 20

// brake holds work back while a collection is late. Memory that work gives back is free only once it is collected, and
// Go's limit is soft: on a crowded machine, writes that were each refused halfway left 100 MiB during one collection.
type brake struct {
	// heap returns the runtime's limit, what the last collection found alive, and what the heap holds with its garbage.
	heap func() (limit, live, objects int64)
	pace func() pace
	// collect returns once the garbage is gone.
	collect func()

	mu sync.Mutex
	// untilLook is how much more work may take before the next look.
	untilLook int64
	// first is what the first look after the last collection found.
	first pace
}

// pace is how many collections have ended, what the last found alive, how many bytes were ever allocated, and the size
// of the heap at which the next collection is meant to end.
type pace struct{ cycles, live, allocated, goal int64 }

func newBrake() *brake { return &brake{heap: runtimeHeap, pace: runtimePace, collect: runtime.GC} }

// pass is called before work uses more memory. A collection needs no lock of the caller's, so it may hold any.
func (b *brake) pass(bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.untilLook -= bytes; b.untilLook > 0 {
		return
	}
	limit, live, objects := b.heap()
	if limit == math.MaxInt64 { // The collector is that of a program which embeds the node, and has set no limit.
		b.untilLook = limit
		return
	}
	b.untilLook = min(limit/brakeFraction, mostBetweenLooks)
	// That is half as much again as collectorPercent ever allows.
	if objects-live > max((limit-live)/2, live/100*garbagePercent)/2*3 || b.farPastGoal() {
		b.collect()
	}
}

// farPastGoal holds however far off the limit is, which may be that of a machine that others use too. All that is made
// during a collection passes for alive, so a late one also puts the next one off.
func (b *brake) farPastGoal() bool {
	now := b.pace()
	if now.cycles != b.first.cycles {
		b.first = now
	}
	return now.live+now.allocated-b.first.allocated-now.goal > max(garbageBytes, now.goal/2)
}

func runtimePace() pace {
	live, cycles := liveHeap()
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	return pace{int64(cycles), live, int64(samples[0].Value.Uint64()), int64(min(samples[1].Value.Uint64(), math.MaxInt64))}
}

func runtimeHeap() (limit, live, objects int64) {
	samples := []metrics.Sample{{Name: "/gc/gomemlimit:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	live, _ = liveHeap()
	return int64(samples[0].Value.Uint64()), live, int64(samples[1].Value.Uint64())
}
